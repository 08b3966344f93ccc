//! Decides the predicates of `_POSSIBLE` by a bounded search and by random walks, whose outcomes are the same on any machine.

use fleetcheck_frontend::{DoubtName, Possibility};
use fleetcheck_model::CancellationToken;
use indexmap::IndexSet;

use super::CheckedSpecification;
use super::outline::declare_property;
use super::walks::{StepVisitor, is_admitted, list_successors, take_walks};
use crate::levels::assign_level;
use crate::{Expr, Interpreter, Level, Named, State};

const MAX_STATE_COUNT: usize = 1 << 16;
const WALK_COUNT: usize = 500;
const WALK_LENGTH: usize = 200;

impl CheckedSpecification {
    /// Returns `Some` if it has visited every step.
    fn visit_first_steps(&self, interpreter: &Interpreter, visit: StepVisitor) -> Option<()> {
        let (mut states, mut is_complete) = (IndexSet::<State>::new(), true);
        let result = interpreter.visit_initial_states(&mut |state| {
            match is_admitted(interpreter, &self.specification, None, &state) {
                Some(true) => is_complete &= visit(None, &state) && states.len() < MAX_STATE_COUNT,
                is_admitted => {
                    is_complete &= is_admitted.is_some();
                    return Ok(());
                }
            }
            states.extend(is_complete.then_some(state));
            Ok(())
        });
        result.ok().filter(|()| is_complete)?;
        let mut index = 0;
        while let Some(state) = states.get_index(index).cloned() {
            for (_, successor) in list_successors(interpreter, &self.specification, &state)? {
                (visit(Some(&state), &successor) && states.len() < MAX_STATE_COUNT).then_some(())?;
                states.insert(successor);
            }
            index += 1;
        }
        Some(())
    }

    pub fn decide_possibilities(&self, stop: &CancellationToken) -> Vec<Possibility> {
        let specification = &self.specification;
        if specification.possibilities.is_empty() {
            return Vec::new();
        }
        let interpreter = Interpreter::with_cancellation_token(specification, stop.clone());
        let is_action = |it: &Named<Expr>| {
            assign_level(&mut it.formula.clone(), &specification.definitions) == Level::Action
        };
        let mut pending = Vec::from_iter(
            specification
                .possibilities
                .iter()
                .map(|it| (it, is_action(it))),
        );
        let mut has_error = false;
        let visit = &mut |previous: Option<&State>, state: &State| {
            pending.retain(|(predicate, is_action)| {
                let current = if *is_action { previous } else { Some(state) };
                current.is_none_or(|it| {
                    let result =
                        interpreter.evaluate_predicate(&predicate.formula, Some(it), Some(state));
                    has_error |= result.is_err();
                    result != Ok(true)
                })
            });
            !pending.is_empty()
        };
        let is_complete = self.visit_first_steps(&interpreter, visit).is_some();
        if !is_complete {
            take_walks(
                &interpreter,
                specification,
                [WALK_COUNT, WALK_LENGTH],
                visit,
            );
        }
        let describe = |Named { name, formula }: &Named<Expr>| {
            let is_hit = pending.iter().all(|it| it.0.name != *name);
            let message = format!(
                "neither the first states nor random walks show that {name} is possible; `--witness {name}` decides a state predicate"
            );
            Possibility {
                declaration: declare_property(specification, name),
                is_hit,
                doubt: (!is_hit && (has_error || !is_complete)).then(|| {
                    specification.create_doubt(DoubtName::Possibility, formula.span, message)
                }),
            }
        };
        specification.possibilities.iter().map(describe).collect()
    }
}
