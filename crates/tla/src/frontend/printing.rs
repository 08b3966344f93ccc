//! Runs `Print` and `PrintT`. The search memoizes its evaluations, so the interpreter repeats the
//! first of them in TLC's order.

use std::cell::LazyCell;
use std::time::{Duration, Instant};

use fleetcheck_frontend::PrintedText;
use fleetcheck_model::CancellationToken;
use indexmap::IndexMap;

use super::CheckedSpecification;
use crate::{Builtin, Expr, ExprKind, Interpreter, Named, Specification, State, Value};

/// The evaluated expressions after which no further state is expanded. They take about 0.1 s.
const MAX_STEP_COUNT: u64 = 2_000_000;
/// The same if those states print nothing, and no later one is known to print.
const MAX_SILENT_STEP_COUNT: u64 = 50_000;

struct Printer<'a> {
    specification: &'a Specification,
    interpreter: Interpreter<'a>,
    /// The variable of [`Specification::add_printed_level`].
    level_variable: Option<usize>,
}

impl Printer<'_> {
    /// Gives `state`, which is `depth` steps from an initial state, its level.
    fn store_level(&self, mut state: State, depth: usize) -> State {
        if let Some(variable) = self.level_variable {
            state.truncate(variable);
            state.push(Value::Int(depth as i32 + 1));
        }
        state
    }

    /// Returns what identifies `state` in the search.
    fn compute_view(&self, state: &State) -> State {
        let view = (self.specification.view.as_ref())
            .and_then(|view| self.interpreter.evaluate(view, &[], Some(state), None).ok());
        let variables = &state[..self.level_variable.unwrap_or(state.len())];
        view.map_or_else(|| variables.to_vec(), |view| vec![view])
    }

    fn test_all(&self, formulas: &[Named<Expr>], state: &State, next: &State) -> bool {
        let test = |it: &Named<Expr>| {
            (self.interpreter).evaluate_predicate(&it.formula, Some(state), Some(next))
        };
        formulas.iter().all(|formula| test(formula) == Ok(true))
    }

    /// Evaluates the properties on a step, and returns whether the constraints admit it.
    fn check_step(&self, previous: Option<&State>, state: &State) -> bool {
        let specification = self.specification;
        let is_admitted = self.test_all(&specification.constraints, state, state)
            && previous
                .is_none_or(|it| self.test_all(&specification.action_constraints, it, state));
        self.test_all(&specification.invariants, state, state);
        if let Some(previous) = previous {
            self.test_all(&specification.action_properties, previous, state);
        }
        is_admitted
    }

    fn list_successors(&self, state: Option<&State>) -> Vec<State> {
        let mut states = Vec::new();
        let mut add_state = |successor| {
            states.push(successor);
            Ok(())
        };
        // The result of the search reports any error.
        _ = match (state, &self.specification.behavior) {
            (Some(state), Some(behavior)) => {
                (self.interpreter)
                    .visit_successors(&behavior.next, state, &mut |_, it| add_state(it))
            }
            _ => self.interpreter.visit_initial_states(&mut add_state),
        };
        states
    }

    /// Evaluates the states through `max_depth`. Returns their number if a limit left some out.
    fn search_states(
        &self,
        max_depth: usize,
        timeout: Duration,
        may_print_later: &dyn Fn() -> bool,
    ) -> Option<usize> {
        let start_time = Instant::now();
        let line_count = self.interpreter.count_output_lines();
        let is_silent = LazyCell::new(|| {
            self.interpreter.count_output_lines() == line_count && !may_print_later()
        });
        let (mut states, mut depths) = (IndexMap::<State, State>::new(), Vec::new());
        for index in std::iter::once(None).chain((0..).map(Some)) {
            let depth = index
                .map_or(Some(0), |it| Some(depths.get(it)? + 1))
                .filter(|&it| it <= max_depth)?;
            let source = index.map(|it| states[it].clone());
            for state in self.list_successors(source.as_ref()) {
                let step_count = self.interpreter.count_steps();
                if step_count > MAX_STEP_COUNT
                    || step_count > MAX_SILENT_STEP_COUNT && *is_silent
                    || self.interpreter.is_output_full()
                    || start_time.elapsed() > timeout
                {
                    return Some(states.len());
                }
                let state = self.store_level(state, depth);
                if self.check_step(source.as_ref(), &state) {
                    states.entry(self.compute_view(&state)).or_insert(state);
                    depths.resize(states.len(), depth);
                }
            }
        }
        unreachable!("the indexes have no end")
    }
}

impl CheckedSpecification {
    /// Returns what the assumptions and the states through `max_depth` print, and then the last
    /// step of `path`, which leads to a violation. With `has_failed`, that step has no successor.
    /// The lines of [`Self::check_postconditions`] come last. [`Self::check_assumptions`] must have succeeded.
    /// After `timeout`, only the step of `path` is evaluated.
    pub fn collect_printed_text(
        &self,
        max_depth: usize,
        timeout: Duration,
        (path, has_failed): (&[State], bool),
        may_print_later: &dyn Fn() -> bool,
        stop: &CancellationToken,
    ) -> PrintedText {
        let with_level = self.specification.add_printed_level();
        let specification = with_level.as_ref().unwrap_or(&self.specification);
        let lists = [
            &specification.invariants,
            &specification.action_properties,
            &specification.constraints,
            &specification.action_constraints,
        ];
        let behavior = specification
            .behavior
            .iter()
            .flat_map(|it| [&it.init, &it.next]);
        let formulas = lists
            .into_iter()
            .flatten()
            .map(|it| &it.formula)
            .chain(behavior);
        let is_print = |node: &Expr| matches!(node.kind, ExprKind::Builtin(Builtin::Print, _));
        let lines = self
            .assumption_lines
            .get()
            .expect("the assumptions were checked");
        let interpreter = Interpreter::with_cancellation_token(specification, stop.clone())
            .record_output(lines.clone());
        let printer = Printer {
            specification,
            interpreter,
            level_variable: with_level
                .as_ref()
                .map(|_| self.specification.variables.len()),
        };
        let first_depth = max_depth
            .saturating_add(usize::from(!has_failed))
            .saturating_sub(path.len());
        let path = Vec::from_iter(
            (path.iter().enumerate())
                .map(|(index, it)| printer.store_level(it.clone(), first_depth + index)),
        );
        let has_print = specification.find_used_node(formulas, is_print).is_some();
        let state_count = has_print
            .then(|| printer.search_states(max_depth, timeout, may_print_later))
            .flatten();
        let mut lines = printer.interpreter.take_output();
        if let Some((last, others)) = path.split_last().filter(|_| has_print) {
            printer.list_successors(if has_failed {
                Some(last)
            } else {
                others.last()
            });
            printer.check_step(others.last(), last);
            lines.extend(printer.interpreter.take_output());
        }
        lines.extend(
            self.postcondition_lines
                .get()
                .into_iter()
                .flatten()
                .cloned(),
        );
        PrintedText {
            lines: lines.into_iter().collect(),
            state_count,
        }
    }
}
