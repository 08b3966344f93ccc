//! A naive checker on the reference interpreter. It stores the whole state graph, and derives
//! the expected result for any options from it.

mod expectation;
mod fairness;
mod orbits;

use std::collections::BTreeSet;

use fleetcheck_model::Failure;
use fleetcheck_murphi::TypedModel;
use fleetcheck_murphi::interpreter::{Effect, Interpreter, Slot, State};
use fleetcheck_murphi::typed::CoverId;
use indexmap::IndexSet;

pub use expectation::{Cause, Expectation, ExpectedViolation, Options};

/// The reachable states in breadth-first order, through the first level with a violated
/// invariant or a run-time failure.
pub struct StateGraph<'m> {
    pub interpreter: Interpreter<'m>,
    pub states: IndexSet<State>,
    /// One entry per state.
    nodes: Vec<Node>,
    /// The firings of the start states.
    origin: Expansion,
}

struct Node {
    level: usize,
    /// The first invariant instance that is false or fails.
    violated_invariant: Option<usize>,
    has_failing_cover: bool,
    /// The cover instances that the properties hit.
    covers_hit: BTreeSet<usize>,
    is_terminal: bool,
    liveness: Vec<Result<bool, Failure>>,
    /// The premise and the negated goal of each `leadsto` instance.
    predicates: Vec<Result<bool, Failure>>,
    expansion: Expansion,
}

#[derive(Default)]
struct Expansion {
    /// One state index per firing that was not pruned.
    successors: Vec<usize>,
    /// The rule of each of `successors`.
    rules: Vec<usize>,
    pruned_count: usize,
    has_failure: bool,
    /// The cover statements that were hit.
    covers_hit: BTreeSet<CoverId>,
}

impl<'m> StateGraph<'m> {
    /// Returns `None` if the search finds more than `state_limit` states.
    pub fn explore_model(model: &'m TypedModel, state_limit: usize) -> Option<Self> {
        let interpreter = Interpreter::new(model);
        let mut states = IndexSet::new();
        let origin = expand_state(&interpreter, None, &mut states);
        let mut nodes: Vec<Node> = Vec::new();
        let mut is_violated = origin.has_failure;
        for level in 0.. {
            let level_range = nodes.len()..states.len();
            // The level after a violation is kept, because a failing step has the length of its
            // source state plus 1, and ties with an invariant there.
            let is_last = is_violated || level_range.is_empty();
            for index in level_range {
                let state = states[index].clone();
                let mut node = evaluate_state(&interpreter, &state, level);
                node.expansion = expand_state(&interpreter, Some(&state), &mut states);
                is_violated |= node.violated_invariant.is_some()
                    || node.has_failing_cover
                    || node.expansion.has_failure;
                nodes.push(node);
                if states.len() > state_limit {
                    return None;
                }
            }
            if is_last {
                break;
            }
        }
        states.truncate(nodes.len());
        Some(Self {
            interpreter,
            states,
            nodes,
            origin,
        })
    }

    /// Whether `assume` discards every start state.
    pub fn is_vacuous(&self) -> bool {
        self.states.is_empty() && !self.origin.has_failure
    }
}

fn evaluate_state(interpreter: &Interpreter, state: &[Slot], level: usize) -> Node {
    let evaluate = |property| interpreter.evaluate_property(property, state);
    let covers = interpreter.list_state_covers(state);
    Node {
        level,
        violated_invariant: interpreter
            .invariants
            .iter()
            .position(|invariant| evaluate(invariant) != Ok(true)),
        has_failing_cover: covers.is_err(),
        covers_hit: covers.unwrap_or_default(),
        is_terminal: interpreter.is_terminal(state),
        liveness: interpreter.liveness.iter().map(evaluate).collect(),
        predicates: (interpreter.leadsto.iter())
            .flat_map(|(premise, goal)| [evaluate(premise), evaluate(goal).map(|holds| !holds)])
            .collect(),
        expansion: Expansion::default(),
    }
}

/// Fires every rule in `state`, or every start state if it is `None`.
fn expand_state(
    interpreter: &Interpreter,
    state: Option<&[Slot]>,
    states: &mut IndexSet<State>,
) -> Expansion {
    let firings: Vec<_> = match state {
        Some(state) => interpreter
            .rules
            .iter()
            .map(|rule| interpreter.fire_rule(rule, state))
            .collect(),
        None => interpreter
            .start_states
            .iter()
            .map(|start| interpreter.run_start_state(start))
            .collect(),
    };
    let mut expansion = Expansion::default();
    for (rule, firing) in firings.into_iter().enumerate() {
        expansion.covers_hit.extend(&firing.covers_hit);
        match firing.effect {
            Effect::Disabled => {}
            Effect::Fired(successor) => {
                expansion.successors.push(states.insert_full(successor).0);
                expansion.rules.push(rule);
            }
            Effect::Pruned => expansion.pruned_count += 1,
            Effect::Failed(_) => expansion.has_failure = true,
        }
    }
    expansion
}
