//! The reference interpreter. It evaluates the resolved tree directly, and shares no code with
//! lowering.

mod actions;
mod applied_key;
mod binders;
mod causes;
mod enabled;
mod environment;
mod evaluator;
mod expressions;
mod functions;
mod guarded_calls;
mod logged_arguments;
mod random;
mod registers;
mod reuse;
mod set_cache;
mod sets;
pub(crate) mod steps;
mod text;
mod unchanged;
mod validation;

pub use applied_key::AppliedKey;
use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use fleetcheck_model::CancellationToken;
use indexmap::IndexSet;
use itertools::Itertools;
use parking_lot::ReentrantMutex;

pub use self::causes::FalsePart;
use self::environment::{Frame, StateView};
use self::evaluator::{Environment, ReferenceEvaluator};
use self::guarded_calls::{CallSearch, Callers, GUARDED_CALL_BUDGET};
pub(crate) use self::reuse::PlantedFault;
pub use self::steps::{ActionId, ActionLabel};
use crate::{Diagnostic, Expr, LocalId, Result, Span, Specification, State, Value};

pub struct Interpreter<'a> {
    specification: &'a Specification,
    /// The value of each constant definition without parameters, once it is known.
    constants: Vec<OnceLock<Value>>,
    /// Held while a constant is evaluated, so that a large one is not built by every thread at once.
    constant_lock: ReentrantMutex<()>,
    /// The actions of each definition, once they are known.
    actions: Vec<OnceLock<Vec<ActionId>>>,
    /// The callers of each definition, once they are known.
    callers: Vec<OnceLock<Callers>>,
    stop: CancellationToken,
    /// If given, records what is printed.
    output: Option<Mutex<text::Output>>,
    /// Only a specification from [`Specification::bind_registers`] uses them.
    registers: parking_lot::Mutex<registers::Registers>,
    /// If given, records the values of these sets of bounds.
    recorded_sets: Option<parking_lot::Mutex<RecordedSets>>,
    /// If given, evaluations whose outcome is known are skipped. The reference never does that.
    result_cache: Option<reuse::ResultCache>,
}

/// By the span of the set of a bound, its distinct values.
pub(crate) type RecordedSets = HashMap<Span, IndexSet<Arc<[Value]>>>;

fn view_state(state: Option<&[Value]>) -> StateView<'_> {
    state.map_or(StateView::Absent, StateView::Complete)
}

impl<'a> Interpreter<'a> {
    pub fn new(specification: &'a Specification) -> Self {
        Self::with_cancellation_token(specification, CancellationToken::default())
    }

    /// Evaluations fail with `ErrorKind::Exhausted` once `stop` is cancelled.
    pub fn with_cancellation_token(
        specification: &'a Specification,
        stop: CancellationToken,
    ) -> Self {
        Self {
            specification,
            constants: vec![OnceLock::new(); specification.definitions.len()],
            constant_lock: ReentrantMutex::new(()),
            actions: vec![OnceLock::new(); specification.definitions.len()],
            callers: (specification.definitions.iter().map(|_| OnceLock::new())).collect(),
            stop,
            output: None,
            registers: registers::Registers::new(specification.random_seed).into(),
            recorded_sets: None,
            result_cache: None,
        }
    }

    /// Makes the interpreter [skip repeated evaluations](reuse), so it is no reference any more.
    pub(crate) fn reuse_evaluations(self) -> Self {
        Self {
            result_cache: Some(reuse::ResultCache::new(self.specification)),
            ..self
        }
    }

    /// Makes the interpreter record the values of the sets of bounds at `spans`.
    pub(crate) fn record_sets(self, spans: impl IntoIterator<Item = Span>) -> Self {
        let sets = RecordedSets::from_iter(spans.into_iter().map(|it| (it, IndexSet::new())));
        Self {
            recorded_sets: Some(sets.into()),
            ..self
        }
    }

    pub(crate) fn take_recorded_sets(self) -> RecordedSets {
        self.recorded_sets.unwrap_or_default().into_inner()
    }

    /// Makes the interpreter add the distinct lines of `Print` to `lines`, and count its steps.
    pub fn record_output(self, lines: IndexSet<String>) -> Self {
        Self {
            output: Some(Mutex::new(text::Output {
                lines,
                step_count: 0,
            })),
            ..self
        }
    }

    pub(crate) fn lock_registers(&self) -> parking_lot::MutexGuard<'_, registers::Registers> {
        self.registers.lock()
    }

    fn lock_output(&self) -> Option<MutexGuard<'_, text::Output>> {
        Some(
            self.output
                .as_ref()?
                .lock()
                .expect("printing does not panic"),
        )
    }

    pub fn take_output(&self) -> IndexSet<String> {
        (self
            .lock_output()
            .map(|mut it| std::mem::take(&mut it.lines)))
        .unwrap_or_default()
    }

    pub fn count_output_lines(&self) -> usize {
        self.lock_output().map_or(0, |it| it.lines.len())
    }

    pub fn is_output_full(&self) -> bool {
        self.lock_output().is_some_and(|it| it.is_full())
    }

    /// Returns the number of expressions that were evaluated since [`Self::record_output`].
    pub fn count_steps(&self) -> u64 {
        self.lock_output().map_or(0, |it| it.step_count)
    }

    fn run_in_states<T>(
        &self,
        current: StateView,
        next: StateView,
        body: impl FnOnce(Environment) -> T,
    ) -> T {
        let evaluator = &ReferenceEvaluator::new(self);
        let result = body(Environment {
            evaluator,
            scope: None,
            context: &evaluator.create_context(current, next),
        });
        if let Some(mut output) = self.lock_output() {
            output.step_count += evaluator.step_count.get();
        }
        result
    }

    /// `bindings` gives a value to each free local of `expression`.
    pub fn evaluate(
        &self,
        expression: &Expr,
        bindings: &[(LocalId, Value)],
        current: Option<&[Value]>,
        next: Option<&[Value]>,
    ) -> Result<Value> {
        let (locals, values): (Vec<_>, Vec<_>) = bindings.iter().rev().cloned().unzip();
        let frame = Frame::bind_values(None, &locals, &values);
        self.run_in_states(view_state(current), view_state(next), |environment| {
            expressions::evaluate(expression, environment.with_frame(&frame))
        })
    }

    pub fn evaluate_predicate(
        &self,
        predicate: &Expr,
        current: Option<&[Value]>,
        next: Option<&[Value]>,
    ) -> Result<bool> {
        self.run_in_states(view_state(current), view_state(next), |environment| {
            expressions::evaluate_bool(predicate, environment)
        })
    }

    /// Returns the conjunct that makes `formula` false on the step from `current` to `next`.
    pub fn find_false_part(
        &self,
        formula: &Expr,
        current: &[Value],
        next: &[Value],
    ) -> Result<FalsePart> {
        self.run_in_states(
            StateView::Complete(current),
            StateView::Complete(next),
            |environment| causes::find_false_part(formula, false, environment),
        )
    }

    /// Returns the value of a constant `argument` as text, and else its source text.
    pub(crate) fn describe_argument(&self, argument: &Expr) -> String {
        self.run_in_states(StateView::Absent, StateView::Absent, |environment| {
            steps::describe_argument(argument, environment).to_string()
        })
    }

    /// Fails at the first assumption that does not hold.
    pub fn check_assumptions(&self) -> Result<()> {
        for assumption in &self.specification.assumptions {
            if !self.evaluate_predicate(&assumption.formula, None, None)? {
                let kind = crate::ErrorKind::AssumptionFailed;
                return Err(Diagnostic::create(
                    kind,
                    assumption.formula.span,
                    "this assumption is false",
                ));
            }
        }
        Ok(())
    }

    /// May visit a state several times. Does not apply constraints.
    pub fn visit_initial_states(&self, visit: &mut dyn FnMut(State) -> Result<()>) -> Result<()> {
        let Some(behavior) = &self.specification.behavior else {
            return Ok(());
        };
        self.run_in_states(StateView::Partial(None), StateView::Absent, |environment| {
            steps::visit_solutions(&behavior.init, environment, visit)
        })
    }

    /// May visit a state several times. Does not apply constraints.
    pub fn visit_successors(
        &self,
        action: &Expr,
        state: &[Value],
        visit: &mut dyn FnMut(&ActionLabel, State) -> Result<()>,
    ) -> Result<()> {
        self.visit_steps(action, None, state, &mut |label, formula, environment| {
            steps::visit_solutions(formula, environment, &mut |it| visit(label, it)).map(|()| false)
        })
    }

    fn visit_steps(
        &self,
        action: &Expr,
        selection: Option<steps::ActionSelection>,
        state: &[Value],
        visit: steps::StepVisitor,
    ) -> Result<()> {
        let label = ActionLabel {
            action: None,
            arguments: Vec::new(),
        };
        self.run_in_states(
            StateView::Complete(state),
            StateView::Partial(None),
            |environment| {
                steps::visit_steps(action, &label, selection, environment, visit).map(drop)
            },
        )
    }

    pub fn is_stopped(&self) -> bool {
        self.stop.is_cancelled()
    }

    /// Lists the actions of `next` in source order.
    pub fn list_actions(specification: &Specification, next: &Expr) -> Vec<ActionId> {
        let [actions, _] = steps::list_actions(specification, next, None);
        actions
    }

    /// Lists the actions of `next` that have only named disjuncts, which [`Self::list_actions`] omits.
    pub fn list_enclosing_actions(specification: &Specification, next: &Expr) -> Vec<ActionId> {
        let [_, actions] = steps::list_actions(specification, next, None);
        actions
    }

    /// Returns the successors of each selected instance of one action of `next`, or its failure. With
    /// `includes_nested`, they include the steps of its disjuncts and its [guarded calls](guarded_calls).
    pub fn fire_action(
        &self,
        next: &Expr,
        action: ActionId,
        is_selected: &dyn Fn(&[Value]) -> bool,
        hints: logged_arguments::ArgumentHints,
        includes_nested: bool,
        state: &[Value],
    ) -> Vec<(Vec<Value>, Result<Vec<State>>)> {
        let mut outcomes = Vec::new();
        let result = self.visit_steps(
            next,
            Some(steps::ActionSelection {
                hints,
                action,
                includes_nested,
            }),
            state,
            &mut |label, formula, environment| {
                if !is_selected(&label.arguments) {
                    return Ok(false);
                }
                let mut successors = Vec::new();
                let result = steps::visit_solutions(formula, environment, &mut |successor| {
                    successors.push(successor);
                    Ok(())
                });
                outcomes.push((label.arguments.clone(), Ok(successors)));
                outcomes.extend(
                    result
                        .err()
                        .map(|error| (label.arguments.clone(), Err(error))),
                );
                Ok(false)
            },
        );
        outcomes.extend(result.err().map(|error| (Vec::new(), Err(error))));
        if let Some(id) = action.filter(|_| includes_nested) {
            let search = CallSearch {
                callers: self.callers[id].get_or_init(|| Callers::new(self.specification, id)),
                is_selected,
            };
            let (current, partial) = (StateView::Complete(state), StateView::Partial(None));
            let result = self.run_in_states(current, partial, |environment| {
                environment.evaluator.budget.set(GUARDED_CALL_BUDGET);
                search.visit_steps(next, environment, &mut |arguments, successor| {
                    outcomes.push((arguments.to_vec(), Ok(vec![successor])));
                })
            });
            outcomes.extend(result.err().map(|error| (Vec::new(), Err(error))));
        }
        outcomes
    }

    /// Returns the index and the span of the conjunct that disables an instance of an action.
    pub fn find_false_conjunct(
        &self,
        next: &Expr,
        instance: &ActionLabel,
        state: &[Value],
    ) -> Option<(usize, Span)> {
        let mut conjuncts = Vec::new();
        let selection = Some(instance.action);
        let result = self.visit_steps(
            next,
            selection.map(|action| steps::ActionSelection {
                hints: &|_| Vec::new(),
                action,
                includes_nested: false,
            }),
            state,
            &mut |label, formula, environment| {
                if label == instance {
                    conjuncts.push(steps::find_false_conjunct(formula, environment)?);
                }
                Ok(false)
            },
        );
        result.ok()?;
        conjuncts.into_iter().exactly_one().ok()?
    }
}
