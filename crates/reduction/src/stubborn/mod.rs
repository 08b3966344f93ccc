//! Guard-based stubborn sets with a proviso that is a function of the state.

mod closure;
mod graph;
mod sensitivity;

use std::cell::RefCell;
use std::sync::Arc;

use fixedbitset::FixedBitSet;
use fleetcheck_codegen::{CompiledModel, Predicates};
use fleetcheck_model::ir::RECURSION_STACK_BYTES;
use fleetcheck_model::{CompileError, Model, Outcome, StubbornSets};

use closure::{Closure, ClosureInput, Valuation, reset_set};
use graph::Graph;

/// Bound on rule instances plus property conjuncts. The conflict matrix is quadratic in it.
pub const MAX_NODE_COUNT: usize = 1 << 14;

#[derive(Clone, Debug, thiserror::Error)]
pub enum StubbornError {
    #[error(
        "stubborn sets support at most {MAX_NODE_COUNT} rule instances and property conjuncts, \
         and the model has {0}"
    )]
    TooLarge(usize),
    #[error(transparent)]
    Compile(#[from] CompileError),
}

/// Selects the smallest stubborn set that contains a rule whose successor is greater than the
/// state, or all rules if there is none.
pub struct GuardedStubbornSets {
    model: Arc<CompiledModel>,
    graph: Graph,
    predicates: Predicates,
    #[cfg(feature = "fault-injection")]
    has_proviso: bool,
}

/// Buffers that a thread reuses.
#[derive(Default)]
struct Workspace {
    valuation: Valuation,
    active_rules: FixedBitSet,
    affected_nodes: Vec<FixedBitSet>,
    /// The readers of the fields that one rule changes.
    readers: FixedBitSet,
    /// The rules that satisfy the proviso.
    seeds: Vec<usize>,
    closure: Closure,
    successor: Vec<u64>,
    covers: Vec<u8>,
}

thread_local! {
    static WORKSPACE: RefCell<Workspace> = RefCell::default();
}

impl GuardedStubbornSets {
    /// The sets preserve the liveness properties of `model` only if `check_liveness` is set.
    pub fn new(model: Arc<CompiledModel>, check_liveness: bool) -> Result<Self, StubbornError> {
        let (program, description) = (model.get_program(), model.get_description());
        let graph = stacker::grow(RECURSION_STACK_BYTES, || {
            Graph::new(program, description, check_liveness)
        })?;
        Ok(Self {
            predicates: model.compile_predicates(&graph.predicates)?,
            model,
            graph,
            #[cfg(feature = "fault-injection")]
            has_proviso: true,
        })
    }

    /// Makes the reduction **unsound**: a cycle can then postpone a rule forever. It exists so that
    /// a differential test can show that it detects the defect.
    #[cfg(feature = "fault-injection")]
    pub fn remove_proviso(self) -> Self {
        Self {
            has_proviso: false,
            ..self
        }
    }

    /// Fills `valuation`, `active_rules`, `affected_nodes` and `seeds`. Leaves no seed if a rule
    /// fails.
    fn classify_rules(&self, state: &[u64], workspace: &mut Workspace) {
        let description = self.model.get_description();
        let Valuation {
            false_set,
            failing_set,
        } = &mut workspace.valuation;
        false_set.resize(self.graph.predicates.len().div_ceil(64), 0);
        failing_set.resize(false_set.len(), 0);
        self.predicates
            .evaluate_predicates(state, false_set, failing_set);
        workspace.successor.resize(state.len(), 0);
        workspace.covers.resize(description.covers.len(), 0);
        (workspace.affected_nodes).resize_with(description.rules.len(), FixedBitSet::new);
        reset_set(&mut workspace.active_rules, self.graph.nodes.len());
        workspace.seeds.clear();
        let mut has_failure = false;
        for rule in 0..description.rules.len() {
            if workspace.valuation.is_blocked(&self.graph.nodes[rule]) {
                continue;
            }
            workspace.active_rules.insert(rule);
            reset_set(&mut workspace.affected_nodes[rule], self.graph.nodes.len());
            match (self.model).fire_rule(
                rule,
                state,
                &mut workspace.successor,
                &mut workspace.covers,
            ) {
                Outcome::Fired => self.record_changes(rule, state, workspace),
                Outcome::Failed(_) => has_failure = true,
                Outcome::Disabled | Outcome::Pruned => {}
            }
        }
        if has_failure {
            workspace.seeds.clear();
        }
    }

    /// Compares `state` with `workspace.successor`, which `rule` produced. Sets the affected nodes
    /// of `rule`, and makes it a seed if the successor is greater.
    fn record_changes(&self, rule: usize, state: &[u64], workspace: &mut Workspace) {
        let fields = &self.model.get_description().fields;
        let affected_nodes = &mut workspace.affected_nodes[rule];
        reset_set(&mut workspace.readers, self.graph.nodes.len());
        let mut is_greater = None;
        for &index in &self.graph.written_fields[rule] {
            let [old, new] =
                [state, &workspace.successor].map(|words| fields[index].get_code(words));
            if old != new {
                is_greater.get_or_insert(old < new);
                workspace.readers.union_with(&self.graph.readers[index]);
                self.graph.sensitivities[index].add_affected_nodes(old, new, affected_nodes);
            }
        }
        // Sensitivity is that of a whole property, so any change counts for its observers.
        affected_nodes.intersect_with(&workspace.readers);
        #[cfg(feature = "fault-injection")]
        let is_greater = is_greater.map(|is_greater| is_greater || !self.has_proviso);
        if is_greater == Some(true) {
            workspace.seeds.push(rule);
        }
    }
}

impl StubbornSets for GuardedStubbornSets {
    fn select_rules(&self, state: &[u64], selected: &mut [u64]) {
        WORKSPACE.with_borrow_mut(|workspace| {
            self.classify_rules(state, workspace);
            let context = ClosureInput {
                graph: &self.graph,
                valuation: &workspace.valuation,
                active_rules: &workspace.active_rules,
                affected_nodes: &workspace.affected_nodes,
            };
            write_rule_set(context.active_rules.ones(), selected);
            let mut best_count = context.active_rules.count_ones(..);
            let closure = &mut workspace.closure;
            for (index, &seed) in workspace.seeds.iter().enumerate() {
                if closure.close_seed(&context, seed, &workspace.seeds[..index], best_count) {
                    best_count = closure.active_count;
                    write_rule_set(
                        context.active_rules.intersection(&closure.members),
                        selected,
                    );
                }
            }
        });
    }
}

fn write_rule_set(rules: impl Iterator<Item = usize>, rule_set: &mut [u64]) {
    rule_set.fill(0);
    rules.for_each(|rule| rule_set[rule / 64] |= 1 << (rule % 64));
}
