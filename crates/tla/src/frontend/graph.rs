//! Enumerates the state graph with the reference interpreter, in TLC's order.

use fleetcheck_frontend::{SourceError, Value as NeutralValue};
use fleetcheck_model::CancellationToken;
use indexmap::IndexMap;

use super::{CheckedSpecification, export_value};
use crate::{ActionLabel, Expr, Interpreter, LEVEL_VARIABLE, Named, Result, State};

/// An initial state or a step that no constraint excludes.
pub struct GraphEdge {
    /// The number of the state in which the step starts. States are numbered from 0 as they are found.
    pub source: Option<usize>,
    pub target: usize,
    /// An index into `Outline::rules`, and the arguments of that action.
    pub action: Option<(usize, Vec<NeutralValue>)>,
    /// The record of the target's variables, if this edge is the first that reaches it.
    pub new_state: Option<NeutralValue>,
}

impl CheckedSpecification {
    /// Visits the edges to the states through `max_depth`, until `visit` returns `false`. States with the same
    /// `VIEW` are one, but the `SYMMETRY` is ignored.
    pub fn visit_graph(
        &self,
        max_depth: usize,
        stop: &CancellationToken,
        visit: &mut dyn FnMut(GraphEdge) -> bool,
    ) -> std::result::Result<(), SourceError> {
        (self.search_graph(max_depth, stop, visit))
            .map_err(|error| self.specification.report_error(&error))
    }

    fn search_graph(
        &self,
        max_depth: usize,
        stop: &CancellationToken,
        visit: &mut dyn FnMut(GraphEdge) -> bool,
    ) -> Result<()> {
        let specification = &self.specification;
        let Some(behavior) = &specification.behavior else {
            return Ok(());
        };
        let interpreter = Interpreter::with_cancellation_token(specification, stop.clone());
        let test_all = |formulas: &[Named<Expr>], state: &State, next: &State| {
            let mut results = (formulas.iter())
                .map(|it| interpreter.evaluate_predicate(&it.formula, Some(state), Some(next)));
            results.find(|it| *it != Ok(true)).unwrap_or(Ok(true))
        };
        let list_declared = |state: &State| {
            let pairs = specification.variables.iter().zip(state.clone());
            Vec::from_iter(pairs.filter(|it| it.0 != LEVEL_VARIABLE))
        };
        // By their view, the states with their depths.
        let mut states = IndexMap::<State, (State, usize)>::new();
        for source in [None].into_iter().chain((0..).map(Some)) {
            let (previous, depth) = match source.map(|it| states.get_index(it)) {
                None => (None, 0),
                Some(Some((_, (state, depth)))) if *depth < max_depth => {
                    (Some(state.clone()), depth + 1)
                }
                Some(_) => break,
            };
            let mut steps = Vec::<(Option<ActionLabel>, State)>::new();
            let mut add_step = |label, state| {
                steps.push((label, state));
                Ok(())
            };
            match &previous {
                None => interpreter.visit_initial_states(&mut |state| add_step(None, state))?,
                Some(previous) => interpreter.visit_successors(
                    &behavior.next,
                    previous,
                    &mut |label, state| add_step(Some(label.clone()), state),
                )?,
            }
            for (label, state) in steps {
                let test_step =
                    |previous| test_all(&specification.action_constraints, previous, &state);
                if !test_all(&specification.constraints, &state, &state)?
                    || !previous.as_ref().map_or(Ok(true), test_step)?
                {
                    continue;
                }
                let view = match &specification.view {
                    Some(view) => vec![interpreter.evaluate(view, &[], Some(&state), None)?],
                    None => list_declared(&state).into_iter().map(|it| it.1).collect(),
                };
                let (entry, mut new_state) = (states.entry(view), None);
                let target = entry.index();
                entry.or_insert_with(|| {
                    let fields = list_declared(&state)
                        .into_iter()
                        .map(|(name, value)| (name.as_str().into(), export_value(&value)));
                    new_state = Some(NeutralValue::Record(fields.collect()));
                    (state, depth)
                });
                let action = label.map(|label| {
                    let index = self.actions.iter().position(|it| *it == label.action);
                    (
                        index.expect("each step has a listed action"),
                        label.arguments.iter().map(export_value).collect(),
                    )
                });
                if !visit(GraphEdge {
                    source,
                    target,
                    action,
                    new_state,
                }) {
                    return Ok(());
                }
            }
        }
        Ok(())
    }
}
