//! Runs `Print` and `PrintT`. The search memoizes its evaluations, so the interpreter repeats the
//! first of them in TLC's order.

use std::cell::LazyCell;

use fleetcheck_frontend::{PrintedText, StopFlag};
use indexmap::IndexSet;

use super::CheckedSpecification;
use crate::{Builtin, Expr, ExprKind, Interpreter, Named, Specification, State};

/// The evaluated expressions after which no further state is expanded. They take about 0.1 s.
const MAX_STEP_COUNT: u64 = 2_000_000;
/// The same if those states print nothing, and no later one is known to print.
const MAX_SILENT_STEP_COUNT: u64 = 50_000;

struct Printer<'a> {
    specification: &'a Specification,
    interpreter: Interpreter<'a>,
}

impl Printer<'_> {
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
    fn search_states(&self, max_depth: usize, may_print_later: &dyn Fn() -> bool) -> Option<usize> {
        let line_count = self.interpreter.count_output_lines();
        let is_silent = LazyCell::new(|| {
            self.interpreter.count_output_lines() == line_count && !may_print_later()
        });
        let (mut states, mut depths) = (IndexSet::<State>::new(), Vec::new());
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
                {
                    return Some(states.len());
                }
                if self.check_step(source.as_ref(), &state) && states.insert(state) {
                    depths.push(depth);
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
    pub fn collect_printed_text(
        &self,
        max_depth: usize,
        (path, has_failed): (&[State], bool),
        may_print_later: &dyn Fn() -> bool,
        stop: &StopFlag,
    ) -> PrintedText {
        let specification = &self.specification;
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
        let interpreter =
            Interpreter::with_stop_flag(specification, stop.clone()).record_output(lines.clone());
        let printer = Printer {
            specification,
            interpreter,
        };
        let has_print = specification.find_used_node(formulas, is_print).is_some();
        let state_count = has_print
            .then(|| printer.search_states(max_depth, may_print_later))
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
