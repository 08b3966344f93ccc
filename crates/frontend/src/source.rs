//! What a front end reads, and what it offers for a model that it has checked.

use std::collections::BTreeMap;
use std::sync::Arc;

use fleetcheck_model::ir::Program;
use fleetcheck_model::{CancellationToken, FailureId, Model, ScalarsetLayout, Symmetry, Throttle};
use serde::{Deserialize, Serialize};

use crate::{Doubt, MutationList, Oracle, Outline, Value, Violation};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceFile {
    /// The path as the user would type it. It appears in diagnostics and is never opened.
    pub name: String,
    pub text: String,
}

impl SourceFile {
    /// Whether the name has the extension of a TLA+ module.
    pub fn is_module(&self) -> bool {
        (std::path::Path::new(&self.name).extension())
            .is_some_and(|it| it.eq_ignore_ascii_case("tla"))
    }
}

/// The environment variables that a model names, with their values if they are set.
pub type Environment = BTreeMap<String, Option<String>>;

/// An operator of a TLA+ module that the project's own Java code may implement.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JavaOperator {
    pub module: String,
    pub operator: String,
    /// The path of the class, source or archive. It appears in diagnostics and is never opened.
    pub file: String,
}

/// All input of a front end.
#[derive(Clone, Copy, Debug)]
pub struct Sources<'a> {
    pub file_name: &'a str,
    pub text: &'a str,
    /// The configuration file of a TLA+ specification.
    pub config: Option<&'a SourceFile>,
    /// The files that the main file imports, directly or not, and then those that it reads as data.
    pub modules: &'a [SourceFile],
    /// The `--const` overrides, as source text.
    pub constants: &'a BTreeMap<String, String>,
    pub environment: &'a Environment,
    pub java_operators: &'a [JavaOperator],
    /// The name after `--witness`, which in TLA+ may be that of any state predicate.
    pub witness: Option<&'a str>,
}

/// A complete diagnostic about an invalid or unsupported model.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct SourceError(pub String);

/// What a model prints.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrintedText {
    /// Each distinct line once, in breadth-first order.
    pub lines: Vec<String>,
    /// The number of states that `lines` cover, if those are not all.
    pub state_count: Option<usize>,
}

/// A model that was parsed and checked.
pub trait SourceModel: Send + Sync {
    fn get_outline(&self) -> &Outline;

    /// Returns the number of fields of a state, as an estimate of its size.
    fn count_fields(&self) -> usize {
        self.get_outline().variables.len()
    }

    /// Whether the model declares a symmetry under which only orbits can be searched.
    fn has_symmetry(&self) -> bool {
        false
    }

    /// Whether a search identifies states that agree in a part of their values.
    fn has_view(&self) -> bool {
        false
    }

    /// Whether those states may differ in a declared variable.
    fn has_hidden_variables(&self) -> bool {
        false
    }

    /// Whether a search keeps some variables constant, so that it misses their overflow after very many steps.
    fn has_frozen_variables(&self) -> bool {
        false
    }

    /// Whether the model declares a view that hides values, proved or not, and can be searched without it.
    fn has_removable_view(&self) -> bool {
        false
    }

    /// Whether the model is known to have finitely many states if it has finitely many views.
    fn is_finite_without_view(&self) -> bool {
        false
    }

    /// Whether every path is known to have a continuation that satisfies the fairness conditions.
    fn is_machine_closed(&self, _stop: &CancellationToken) -> bool {
        true
    }

    /// Whether the state digest does not distinguish some values, so that different sets of states can share it.
    fn has_partial_digest(&self) -> bool {
        false
    }

    /// Whether a state holds the length of the path on which it was reached.
    fn has_level_variable(&self) -> bool {
        false
    }

    /// Maps a label, such as `rule "worker crashes"`, to the text of that declaration without
    /// comments and layout, and to what else its meaning depends on.
    fn normalize_declarations(&self) -> BTreeMap<String, [String; 2]>;

    fn list_mutations(&self, stop: &CancellationToken) -> MutationList;

    /// Reports the mistakes for which [`Self::lower_model`] refuses the model, and which the interpreter
    /// does not: a false assumption about the constants, or an error in the initial predicate.
    fn check_preconditions(&self, _stop: &CancellationToken) -> Result<(), SourceError> {
        Ok(())
    }

    /// Names a line whose meaning depends on the order of the search. Only [`Self::search_sequentially`] can check such a model.
    fn find_order_dependency(&self) -> Option<String> {
        None
    }

    fn search_sequentially(
        &self,
        _options: &SequentialOptions,
        _stop: &CancellationToken,
    ) -> Result<SequentialOutcome, SourceError> {
        Err(SourceError(
            "this language has no sequential search".to_owned(),
        ))
    }

    /// Decides the covers that the search does not check.
    fn decide_possibilities(&self, _stop: &CancellationToken) -> Vec<Possibility> {
        Vec::new()
    }

    /// Whether the model has a condition on the counts of a complete search in level order.
    fn has_postcondition(&self) -> bool {
        !self.list_postconditions().is_empty()
    }

    /// Lists the names of such conditions.
    fn list_postconditions(&self) -> Vec<&str> {
        Vec::new()
    }

    /// Returns the violation of that condition, if there is one.
    fn check_postcondition(
        &self,
        _state_count: u128,
        _level_count: usize,
        _stop: &CancellationToken,
    ) -> Result<Option<Violation>, SourceError> {
        Ok(None)
    }

    /// Returns a boxed [`Interpreter`](crate::Interpreter). Once `stop` is cancelled, its evaluations
    /// fail promptly with [`EvaluationError::is_limit`](crate::EvaluationError::is_limit).
    fn create_interpreter(&self, stop: &CancellationToken) -> Box<dyn Oracle + '_>;

    /// The result must be a function of the sources and `request` alone, because every member of a
    /// search computes it.
    fn lower_model(
        &self,
        request: &LowerRequest,
        stop: &CancellationToken,
    ) -> Result<Lowered, SourceError>;
}

#[derive(Clone, Debug, Default)]
pub struct LowerRequest {
    /// An index into [`Outline::covers`]. Hitting that cover must become a violation.
    pub witness: Option<usize>,
    pub checks_liveness: bool,
    pub uses_symmetry: bool,
    /// The model is for a search on sets. See [`SetLayout`].
    pub is_for_sets: bool,
    /// Another search checks the model, so the lowered one has no state. See [`SourceModel::search_sequentially`].
    pub is_empty: bool,
    /// Paces a lowering that runs beside a search.
    pub throttle: Option<Arc<Throttle>>,
    /// Names from [`LoweredSymmetry::Scalarsets`] that must not be permuted, each with the reason.
    pub rejected_scalarsets: BTreeMap<String, String>,
    /// The last result of [`Encoding::widen_layout`] in this run.
    pub layout_hint: Option<String>,
    /// No search or walk of the run ends at a deadlock.
    pub ignores_deadlocks: bool,
    /// No search or walk of the run expands a state at this depth.
    pub max_depth: Option<u32>,
}

/// A model in the form that the engine searches. The `declaration` of each instance in it indexes
/// the corresponding list of the [`Outline`].
pub struct Lowered {
    pub executable: Executable,
    pub encoding: Box<dyn Encoding>,
    pub set_layout: SetLayout,
    pub symmetry: LoweredSymmetry,
    /// Why some or all of the model's symmetry is not used.
    pub symmetry_off_reason: Option<String>,
}

/// Whether sets need another layout, which [`LowerRequest::is_for_sets`] selects.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SetLayout {
    /// They use this one, or cannot run.
    None,
    /// The samples seem to hold all of its values.
    Sampled,
    /// Its values must be searched for.
    Unsampled,
}

pub enum Executable {
    /// Is compiled to native code.
    Program(Box<Program>),
    /// Runs as it is. Stubborn sets are not available.
    Model(Arc<dyn Model>),
}

pub enum LoweredSymmetry {
    None,
    /// The caller rejects each scalarset under which the start states are not closed.
    Scalarsets {
        layout: ScalarsetLayout,
        names: Vec<String>,
    },
    Custom(Arc<dyn Symmetry>),
}

/// Relates the states of a lowered model to the values of its variables.
pub trait Encoding: Send + Sync {
    /// Returns the same values as [`Interpreter::describe_state`](crate::Interpreter).
    fn decode_state(&self, state: &[u64]) -> Vec<Value>;

    /// Returns the state that the search stores for `values`, or `None` if the layout has none.
    fn encode_state(&self, values: &[Value]) -> Option<Vec<u64>>;

    /// Removes from `state` whatever records how the search reached it, as `encode_state` does.
    fn normalize_state(&self, state: &[u64]) -> Option<Vec<u64>> {
        self.encode_state(&self.decode_state(state))
    }

    /// Whether the lowered model itself replaces each state by a representative of its orbit.
    fn is_symmetric(&self) -> bool {
        false
    }

    /// Whether the `remarks` of a search show that such a symmetry holds, but that another state of an orbit may
    /// fail where the search has evaluated one.
    fn may_skip_error(&self, _remarks: &[String]) -> bool {
        false
    }

    /// Whether such a symmetry is proved, and no view merges further states. A search then reports a doubt if it
    /// may miss a violation.
    fn is_symmetry_proved(&self) -> bool {
        false
    }

    /// Lists the reductions that the lowered model applies without proof that they are sound.
    fn list_assumptions(&self) -> Vec<String> {
        Vec::new()
    }

    /// Lists the doubts that every search of the lowered model has, unless the run settles them.
    fn list_doubts(&self) -> Vec<Doubt> {
        Vec::new()
    }

    /// Names the parts of rules, each with whether a finished search has fired it. `rule_counts` are by lowered rule.
    /// It removes those of the search's `remarks` that only tell which have fired.
    fn list_part_coverage(
        &self,
        _rule_counts: &[u128],
        _remarks: &mut Vec<String>,
    ) -> Vec<(String, bool)> {
        Vec::new()
    }

    /// Returns the state digest of the states whose checksum in the search is `checksum`.
    fn compute_digest(&self, checksum: u128) -> u128 {
        checksum
    }

    /// Whether each rule and start state instance has the declaration and the parameters of one
    /// [`Firing`](crate::Firing) of the interpreter. If not, a step of a schedule is the
    /// interpreter's first firing that leads to the same state.
    fn has_source_instances(&self) -> bool {
        false
    }

    /// Returns the diagnostic for a limit or an unsupported feature that the search met in or after
    /// the last state of `path`, if the failure itself has no location.
    fn locate_limit(
        &self,
        _failure: Option<FailureId>,
        _path: &[Vec<u64>],
        _stop: &CancellationToken,
    ) -> Option<SourceError> {
        None
    }

    /// Returns what the model prints through `max_depth`, and in the last step of `path`. With
    /// `has_failed`, that step starts in the last state. After `timeout`, only that step is evaluated.
    fn collect_printed_text(
        &self,
        _max_depth: usize,
        _timeout: std::time::Duration,
        _path: &[Vec<u64>],
        _has_failed: bool,
        _stop: &CancellationToken,
    ) -> PrintedText {
        PrintedText::default()
    }

    /// Whether `failure` only means that a value lies outside the layout.
    fn is_overflow(&self, _failure: FailureId) -> bool {
        false
    }

    /// Returns a [`LowerRequest::layout_hint`] that holds the value which overflowed. The run then
    /// restarts with it. `path` holds the states before the overflow, and is empty if a start
    /// state overflowed. One member calls this, and the log carries the hint to the others.
    fn widen_layout(
        &self,
        _failure: FailureId,
        _path: &[Vec<u64>],
        _stop: &CancellationToken,
    ) -> Result<String, SourceError> {
        Err(SourceError("the layout cannot be widened".to_owned()))
    }
}

pub struct SequentialOptions {
    pub allowed_doubts: std::collections::BTreeSet<crate::DoubtName>,
    pub deadlock: fleetcheck_model::DeadlockMode,
    pub max_depth: Option<u32>,
    pub checks_liveness: bool,
    pub uses_symmetry: bool,
    /// The newest state is expanded first. `max_depth` must then be `None`.
    pub is_depth_first: bool,
    /// For the properties that have no effect. The outcome does not depend on it.
    pub thread_count: usize,
}

#[derive(Default)]
pub struct SequentialOutcome {
    pub level_counts: Vec<u128>,
    /// By the index of [`Outline::rules`], the number of steps.
    pub rule_counts: Vec<u128>,
    /// The names of the alternatives within steps, each with whether it has fired.
    pub handlers: Vec<(String, bool)>,
    pub violation: Option<Violation>,
    /// A step of the violation's trace starts in another state of the view or the orbit of the state before it.
    pub has_merged_trace: bool,
    pub reached_max_depth: bool,
    pub doubts: Vec<crate::Doubt>,
    pub printed_lines: Vec<String>,
}

pub struct Possibility {
    pub declaration: crate::Declaration,
    pub is_hit: bool,
    /// Present if it is not hit, but may be possible.
    pub doubt: Option<crate::Doubt>,
}
