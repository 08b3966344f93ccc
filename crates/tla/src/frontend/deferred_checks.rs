//! Evaluates the properties of a sequential search that have no effect on several threads, after the search has gone on.
//! See `journal/design/evaluation-reuse.md`.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use fleetcheck_model::CancellationToken;

use crate::interpreter::PlantedFault;
use crate::{Builtin, Expr, ExprKind, Interpreter, Named, Specification, State};

/// The steps that wait for their checks. Tests have small batches.
const BATCH_LENGTH: usize = if cfg!(test) { 5 } else { 1024 };
/// A thread takes consecutive steps, which share most values, and so entries of its cache.
const CHUNK_LENGTH: usize = if cfg!(test) { 2 } else { 32 };
/// The threads share the reference counts of constants and strings.
const MAX_THREAD_COUNT: usize = 8;
const STACK_BYTES: usize = 64 << 20;

pub struct DeferredStep {
    pub previous: Option<State>,
    pub state: State,
    pub is_new: bool,
}

pub struct DeferredChecks<'a> {
    /// One per thread. Without any, no check is deferred.
    interpreters: Vec<Interpreter<'a>>,
    invariants: Vec<&'a Expr>,
    action_properties: Vec<&'a Expr>,
    pending: Vec<DeferredStep>,
    /// The checks hold on so many first steps.
    passed_count: usize,
    step_count: usize,
    has_failed: bool,
}

impl<'a> DeferredChecks<'a> {
    /// The checks must be known to hold on the first `passed_count` steps.
    pub fn new(
        specification: &'a Specification,
        thread_count: usize,
        passed_count: usize,
        stop: &CancellationToken,
    ) -> Self {
        let is_ordered = specification.create_effect_test();
        let has_effect = |node: &Expr| {
            is_ordered(node) || matches!(node.kind, ExprKind::Builtin(Builtin::Print, _))
        };
        let select_formulas = |properties: &'a [Named<Expr>]| {
            let formulas = properties.iter().map(|it| &it.formula);
            Vec::from_iter(formulas.filter(|it| {
                specification
                    .find_reachable_node([*it], has_effect, true)
                    .is_none()
            }))
        };
        let invariants = select_formulas(specification.get_declared_invariants());
        let action_properties = select_formulas(&specification.action_properties);
        let is_parallel = thread_count > 1 && invariants.len() + action_properties.len() > 0;
        let threads = (0..thread_count.min(MAX_THREAD_COUNT)).filter(|_| is_parallel);
        let create_interpreter = |_| {
            Interpreter::with_cancellation_token(specification, stop.clone()).reuse_evaluations()
        };
        Self {
            interpreters: threads.map(create_interpreter).collect(),
            invariants,
            action_properties,
            pending: Vec::new(),
            passed_count,
            step_count: 0,
            has_failed: false,
        }
    }

    /// Counts a step. Returns whether the search may skip the formulas of [`Self::has_formula`] on it.
    pub fn defer_step(&mut self, create_step: impl FnOnce() -> DeferredStep) -> bool {
        self.step_count += 1;
        if self.interpreters.is_empty() {
            return self.step_count <= self.passed_count;
        }
        self.pending.push(create_step());
        if self.pending.len() == BATCH_LENGTH {
            self.check_pending_steps();
        }
        true
    }

    pub fn has_formula(&self, formula: &Expr) -> bool {
        (self.invariants.iter().chain(&self.action_properties)).any(|it| std::ptr::eq(*it, formula))
    }

    /// Whether a check is known to be false or to fail, so that the search must end.
    pub fn has_failed(&self) -> bool {
        self.has_failed
    }

    /// Returns the index of the first step on which a check is false or fails.
    pub fn find_failed_step(&mut self) -> Option<usize> {
        if !PlantedFault::UncheckedLastSteps.is_planted() {
            self.check_pending_steps();
        }
        self.has_failed.then_some(self.passed_count)
    }

    fn check_step(&self, step: &DeferredStep, interpreter: &Interpreter) -> bool {
        let (previous, state) = (step.previous.as_deref(), Some(&step.state[..]));
        let holds = |formula, current, next| {
            interpreter.evaluate_predicate(formula, current, next) == Ok(true)
        };
        (!step.is_new || self.invariants.iter().all(|it| holds(it, state, None)))
            && (previous.is_none()
                || self
                    .action_properties
                    .iter()
                    .all(|it| holds(it, previous, state)))
    }

    fn check_pending_steps(&mut self) {
        let steps = std::mem::take(&mut self.pending);
        if self.has_failed || steps.is_empty() {
            return;
        }
        let (next_index, failed_index) = (AtomicUsize::new(0), AtomicUsize::new(steps.len()));
        let check_chunks = &|interpreter| {
            let starts = std::iter::repeat_with(|| next_index.fetch_add(CHUNK_LENGTH, Relaxed));
            let indexes = starts.flat_map(|start| start..start + CHUNK_LENGTH);
            let mut indexes = indexes.take_while(|&index| index < failed_index.load(Relaxed));
            if let Some(index) = indexes.find(|&it| !self.check_step(&steps[it], interpreter)) {
                failed_index.fetch_min(index, Relaxed);
            }
        };
        std::thread::scope(|scope| {
            for interpreter in &self.interpreters[1..] {
                // This thread takes the chunks of one that cannot start.
                let thread = std::thread::Builder::new().stack_size(STACK_BYTES);
                _ = thread.spawn_scoped(scope, move || check_chunks(interpreter));
            }
            check_chunks(&self.interpreters[0]);
        });
        let failed_index = failed_index.into_inner();
        self.passed_count += failed_index;
        self.has_failed = failed_index < steps.len();
    }
}
