//! Guard-based stubborn sets with a proviso that is a function of the state.

mod closure;
mod graph;

use std::cell::RefCell;
use std::sync::Arc;

use fixedbitset::FixedBitSet;
use fleetcheck_codegen::{CompiledModel, Predicates};
use fleetcheck_model::{CompileError, Model, Outcome, StubbornSets};

use closure::{Closure, Context, Valuation, reset_set};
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
    has_proviso: bool,
}

/// Buffers that a thread reuses.
#[derive(Default)]
struct Workspace {
    valuation: Valuation,
    active_rules: FixedBitSet,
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
        let graph = Graph::new(model.get_program(), model.get_description(), check_liveness)?;
        Ok(Self {
            predicates: model.compile_predicates(&graph.predicates)?,
            model,
            graph,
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

    /// Fills `valuation`, `active_rules` and `seeds`. Leaves no seed if a rule fails.
    fn classify_rules(&self, state: &[u64], workspace: &mut Workspace) {
        let description = self.model.get_description();
        let Workspace {
            valuation,
            active_rules,
            seeds,
            successor,
            covers,
            ..
        } = workspace;
        let word_count = self.graph.predicates.len().div_ceil(64);
        valuation.false_set.resize(word_count, 0);
        valuation.failing_set.resize(word_count, 0);
        (self.predicates).evaluate(state, &mut valuation.false_set, &mut valuation.failing_set);
        successor.resize(state.len(), 0);
        covers.resize(description.covers.len(), 0);
        reset_set(active_rules, self.graph.nodes.len());
        seeds.clear();
        let mut has_failure = false;
        for rule in 0..description.rules.len() {
            if valuation.is_blocked(&self.graph.nodes[rule]) {
                continue;
            }
            active_rules.insert(rule);
            match self.model.fire_rule(rule, state, successor, covers) {
                Outcome::Fired if self.satisfies_proviso(rule, state, successor) => {
                    seeds.push(rule);
                }
                Outcome::Failed(_) => has_failure = true,
                _ => {}
            }
        }
        if has_failure {
            seeds.clear();
        }
    }

    /// Whether `successor`, which `rule` produced, is greater than `state`.
    fn satisfies_proviso(&self, rule: usize, state: &[u64], successor: &[u64]) -> bool {
        let fields = self.graph.written_fields[rule].iter();
        let mut codes = fields
            .map(|field| [state, successor].map(|words| words[field.word] & field.get_mask()));
        (codes.find(|[old, new]| old != new))
            .is_some_and(|[old, new]| old < new || !self.has_proviso)
    }
}

impl StubbornSets for GuardedStubbornSets {
    fn select_rules(&self, state: &[u64], selected: &mut [u64]) {
        WORKSPACE.with_borrow_mut(|workspace| {
            self.classify_rules(state, workspace);
            let context = Context {
                graph: &self.graph,
                valuation: &workspace.valuation,
                active_rules: &workspace.active_rules,
            };
            write_rule_set(context.active_rules.ones(), selected);
            let mut best_count = context.active_rules.count_ones(..);
            let closure = &mut workspace.closure;
            for &seed in &workspace.seeds {
                if closure.close_seed(&context, seed, best_count) {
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
