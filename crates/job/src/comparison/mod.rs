//! Compares a compiled model with the reference interpreter on states that a search reaches.

mod background;

use std::collections::{BTreeSet, HashMap};
use std::fmt::Debug;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use fleetcheck_frontend::{StateFacts, Value};
use fleetcheck_model::{CancellationToken, Expander, Expansion, Fairness, Oracle, PropertyKind};
use itertools::Itertools;
use rustix::time::{ClockId, clock_gettime};

pub(crate) use self::background::BackgroundComparison;
use crate::compilation::compile::Compiled;
use crate::compilation::language::{BoxedOracle, LoadedModel};

/// The interpreter is about 50 times slower than compiled code, and may take 2% of the time.
const COST_FACTOR: u32 = 2_500;
/// A state that compiled code evaluates within this time is always compared.
const CHEAP_STATE_TIME: Duration = Duration::from_millis(1);
/// Every state is compared until a member has expanded this many, or comparisons have taken this CPU time.
const MAX_EXHAUSTIVE_STATE_COUNT: u64 = 1_000;
const MAX_EXHAUSTIVE_TIME: Duration = Duration::from_millis(500);
/// Replaces [`CHEAP_STATE_TIME`] until then. The interpreter would need all of that time for a slower state.
const MAX_EXHAUSTIVE_STATE_TIME: Duration = Duration::from_millis(10);
/// The interpreter abandons a state after this time, or after this fraction of a longer run.
const MIN_INTERPRETER_TIMEOUT: Duration = Duration::from_secs(1);
const INTERPRETER_TIMEOUT_DIVISOR: u32 = 50;

self_cell::self_cell!(
    /// An interpreter whose evaluations have a timeout. It memoizes nothing, so it can be exponentially
    /// slower than compiled code.
    struct TimedInterpreter {
        owner: Arc<LoadedModel>,
        #[covariant]
        dependent: BoxedOracle,
    }
);

pub(crate) struct Comparison {
    model: Arc<LoadedModel>,
    interpreter: TimedInterpreter,
    interpreter_stop: CancellationToken,
    compiled: Arc<Compiled>,
    checks_liveness: bool,
    /// Created on first use.
    expander: Mutex<Option<Box<dyn Expander>>>,
    start_time: Instant,
    /// The sum of the arguments of [`Oracle::reserve_comparisons`].
    reserved_count: AtomicU64,
    /// The CPU time of all comparisons.
    spent_nanos: AtomicU64,
    /// The successors of a state have differed from the encodings of their values.
    needs_normalization: AtomicBool,
}

/// Returns the CPU time of the calling thread, which other load on the machine does not lengthen.
fn read_cpu_time() -> Duration {
    (clock_gettime(ClockId::ThreadCPUTime).try_into()).unwrap_or_default()
}

/// What both sides must agree on.
#[derive(Default)]
struct Evaluation {
    /// Sorted; with the rule's declaration if the lowered rules are those of the source.
    successors: Vec<(Option<usize>, Option<Vec<u64>>)>,
    has_pruned_successor: bool,
    is_terminal: bool,
    covers_hit: BTreeSet<usize>,
    goals: Vec<bool>,
    predicate_values: Vec<bool>,
    enabled_values: Vec<bool>,
    /// Per successor, its step predicates, and whether it takes each fairness constraint.
    step_values: HashMap<Option<Vec<u64>>, [Vec<bool>; 2]>,
}

impl Oracle for Comparison {
    fn compare_state(&self, state: &[u64]) -> Result<(), String> {
        self.compare_within(
            state,
            match self.is_exhaustive() {
                true => MAX_EXHAUSTIVE_STATE_TIME,
                false => CHEAP_STATE_TIME,
            },
        )
    }

    fn reserve_comparisons(&self, state_count: u128) -> bool {
        let state_count = state_count.min(u128::from(MAX_EXHAUSTIVE_STATE_COUNT) + 1);
        self.reserved_count.fetch_add(state_count as u64, Relaxed);
        self.is_exhaustive()
    }
}

impl Comparison {
    pub fn new(model: Arc<LoadedModel>, compiled: Arc<Compiled>, checks_liveness: bool) -> Self {
        let interpreter_stop = model.get_cancellation_token().create_child();
        Self {
            interpreter: TimedInterpreter::new(model.clone(), |model| {
                model.get_source().create_interpreter(&interpreter_stop)
            }),
            interpreter_stop,
            model,
            compiled,
            checks_liveness,
            expander: Mutex::default(),
            start_time: Instant::now(),
            reserved_count: AtomicU64::new(0),
            spent_nanos: AtomicU64::new(0),
            needs_normalization: AtomicBool::new(false),
        }
    }

    fn is_exhaustive(&self) -> bool {
        self.reserved_count.load(Relaxed) <= MAX_EXHAUSTIVE_STATE_COUNT
            && self.has_exhaustive_time()
    }

    fn has_exhaustive_time(&self) -> bool {
        Duration::from_nanos(self.spent_nanos.load(Relaxed)) < MAX_EXHAUSTIVE_TIME
    }

    /// Compares a state that was expanded while the search was small, unless the time for those is spent.
    fn compare_first_state(&self, state: &[u64]) -> Result<(), String> {
        match self.has_exhaustive_time() {
            true => self.compare_within(state, MAX_EXHAUSTIVE_STATE_TIME),
            false => Ok(()),
        }
    }

    /// Skips a `state` on which compiled code needs much more than `cheap_time`. Successors that equal the
    /// encodings of the interpreter's need no normalization.
    fn compare_within(&self, state: &[u64], cheap_time: Duration) -> Result<(), String> {
        let (start_time, normalizes) = (read_cpu_time(), self.needs_normalization.load(Relaxed));
        let mut result = self.compare_evaluations(state, cheap_time, normalizes);
        if result.is_err() && !normalizes {
            self.needs_normalization.store(true, Relaxed);
            result = self.compare_evaluations(state, cheap_time, true);
        }
        let time = read_cpu_time() - start_time;
        self.spent_nanos.fetch_add(time.as_nanos() as u64, Relaxed);
        result
    }

    fn compare_evaluations(
        &self,
        state: &[u64],
        cheap_time: Duration,
        normalizes: bool,
    ) -> Result<(), String> {
        let mut guard = self.expander.lock().unwrap_or_else(PoisonError::into_inner);
        let expander = guard.get_or_insert_with(|| self.compiled.model.clone().create_expander());
        let max_time = cheap_time.max(self.start_time.elapsed() / COST_FACTOR);
        let end_time = read_cpu_time() + max_time;
        let is_affordable = || read_cpu_time() <= end_time;
        let actual = self.evaluate_compiled(&mut **expander, state, normalizes, &is_affordable);
        // What compiled code reports as a violation is confirmed by replay.
        let Some(actual) = actual.filter(|_| is_affordable()) else {
            return Ok(());
        };
        drop(guard);
        let values = self.compiled.encoding.decode_state(state);
        let result = match self.inspect_state(&values) {
            Ok(Some(facts)) => self.compare_facts(actual, facts),
            result => result.map(drop),
        };
        result.map_err(|difference| {
            let state = self.format_values(&values);
            format!("compiled code and the reference interpreter disagree: {difference}, in the state {state}")
        })
    }

    /// Describes the violation that the interpreter finds in `state`, or in a step from it.
    fn describe_violation(&self, state: &[u64]) -> Option<String> {
        let values = self.compiled.encoding.decode_state(state);
        self.inspect_state(&values).ok()??.violation
    }

    /// Returns `None` if the interpreter reaches a limit or its timeout, or is cancelled.
    fn inspect_state(&self, values: &[Value]) -> Result<Option<StateFacts>, String> {
        let timeout =
            MIN_INTERPRETER_TIMEOUT.max(self.start_time.elapsed() / INTERPRETER_TIMEOUT_DIVISOR);
        let inspection = self.interpreter_stop.run_with_timeout(timeout, || {
            (self.interpreter.borrow_dependent()).inspect_state(values, self.checks_liveness)
        });
        match inspection {
            Ok((result, false)) if !self.interpreter_stop.is_cancelled() => result,
            _ => Ok(None),
        }
    }

    /// Returns `None` if an invariant is false or an evaluation fails, and soon after `is_affordable` becomes false.
    fn evaluate_compiled(
        &self,
        expander: &mut dyn Expander,
        state: &[u64],
        normalizes: bool,
        is_affordable: &dyn Fn() -> bool,
    ) -> Option<Evaluation> {
        let normalize_state = |state: &[u64]| match normalizes {
            true => self.compiled.encoding.normalize_state(state),
            false => Some(state.to_vec()),
        };
        let description = self.compiled.model.get_description();
        let has_instances = self.compiled.encoding.has_source_instances();
        let (mut covers, mut expansion) = (vec![0; description.covers.len()], Expansion::default());
        expander
            .check_state(state, &mut covers)
            .ok()
            .filter(|holds| *holds)?;
        expander.expand_states(state, None, &mut expansion, &mut covers);
        expansion.failures.is_empty().then_some(())?;
        let successors = (expansion.get_transitions().iter())
            .zip(expansion.get_successors().chunks(description.word_count));
        let successors = successors.map(|(transition, successor)| {
            let declaration = description.rules[transition.rule as usize]
                .instance
                .declaration;
            (!normalizes || is_affordable()).then(|| {
                (
                    has_instances.then_some(declaration as usize),
                    normalize_state(successor),
                )
            })
        });
        let successors = successors.collect::<Option<Vec<_>>>()?;
        let mut evaluate = |kind, index| expander.evaluate_property(kind, index, state).ok();
        let mut evaluation = Evaluation {
            successors: successors.into_iter().sorted().dedup().collect(),
            has_pruned_successor: !expansion.pruned.is_empty(),
            is_terminal: (0..description.terminals.len())
                .any(|index| evaluate(PropertyKind::Terminal, index) == Some(true)),
            covers_hit: (covers.iter().positions(|&is_hit| is_hit != 0))
                .map(|index| description.covers[index].declaration as usize)
                .collect(),
            ..Evaluation::default()
        };
        if self.checks_liveness {
            let goals =
                (0..description.liveness.len()).map(|it| evaluate(PropertyKind::Liveness, it));
            evaluation.goals = goals.collect::<Option<_>>()?;
            let values =
                (0..description.predicates.len()).map(|it| evaluate(PropertyKind::Predicate, it));
            evaluation.predicate_values = values.collect::<Option<_>>()?;
            if !description.cycle_queries.is_empty() {
                self.evaluate_fairness(
                    expander,
                    state,
                    &expansion,
                    &normalize_state,
                    &mut evaluation,
                )?;
            }
        }
        Some(evaluation)
    }

    /// Evaluates the fairness constraints and the step predicates as the liveness check does.
    fn evaluate_fairness(
        &self,
        expander: &mut dyn Expander,
        state: &[u64],
        expansion: &Expansion,
        normalize_state: &dyn Fn(&[u64]) -> Option<Vec<u64>>,
        evaluation: &mut Evaluation,
    ) -> Option<()> {
        let description = self.compiled.model.get_description();
        let steps = (expansion.get_successors().chunks(description.word_count))
            .zip(
                expansion
                    .get_transitions()
                    .iter()
                    .map(|it| it.rule as usize),
            )
            .filter(|(successor, _)| *successor != state)
            .into_group_map();
        let has_rule = |fairness: &Fairness, rules: &[usize]| {
            (rules.iter()).any(|rule| fairness.rules.binary_search(rule).is_ok())
        };
        let is_enabled = |fairness: &Fairness| match fairness.enabled {
            Some(enabled) => evaluation.predicate_values[enabled],
            None => steps.values().any(|rules| has_rule(fairness, rules)),
        };
        evaluation.enabled_values = description.fairness.iter().map(is_enabled).collect();
        let mut words = vec![0; description.step_predicate_count.div_ceil(64)];
        for (successor, rules) in &steps {
            expander.label_step(state, successor, &mut words).ok()?;
            let labels = (0..description.step_predicate_count)
                .map(|index| words[index / 64] >> (index % 64) & 1 == 1)
                .collect_vec();
            let is_taken = |fairness: &Fairness| match fairness.taken {
                Some(taken) => labels[taken],
                None => has_rule(fairness, rules),
            };
            let taken_values = description.fairness.iter().map(is_taken).collect();
            let successor = normalize_state(successor);
            (evaluation.step_values).insert(successor, [labels, taken_values]);
        }
        Some(())
    }

    fn compare_facts(&self, actual: Evaluation, facts: StateFacts) -> Result<(), String> {
        if let Some(violation) = facts.violation {
            return Err(format!("only the interpreter finds {violation}"));
        }
        let encoding = &self.compiled.encoding;
        let has_instances = encoding.has_source_instances();
        let successors = (facts.successors.iter())
            .map(|(declaration, values)| {
                (
                    has_instances.then_some(*declaration),
                    encoding.encode_state(values),
                )
            })
            .collect_vec();
        if let Some(index) = successors
            .iter()
            .position(|successor| actual.successors.binary_search(successor).is_err())
        {
            let (declaration, values) = &facts.successors[index];
            let (name, values) = (
                &self.model.get_outline().rules[*declaration].name,
                self.format_values(values),
            );
            return Err(format!(
                "only in the interpreter does {name:?} lead to {values}"
            ));
        }
        compare_values(
            "the number of distinct successors",
            actual.successors.len(),
            successors.iter().unique().count(),
        )?;
        compare_values(
            "whether a successor is discarded",
            actual.has_pruned_successor,
            facts.has_pruned_successor,
        )?;
        compare_values(
            "whether the state is terminal",
            actual.is_terminal,
            facts.is_terminal,
        )?;
        compare_values(
            "the covers that are hit",
            actual.covers_hit,
            facts.covers_hit,
        )?;
        compare_values("the liveness goals", actual.goals, facts.goals)?;
        // A model may append predicates of its own to those of the source.
        compare_values(
            "the list of temporal state predicates",
            actual.predicate_values.get(..facts.temporal_values.len()),
            Some(&facts.temporal_values),
        )?;
        let fairness_count = facts.enabled_values.len();
        compare_values(
            "the list of enabled fairness conditions",
            actual.enabled_values,
            facts.enabled_values,
        )?;
        for ((_, successor), expected) in successors.iter().zip(facts.step_values) {
            if let (Some([labels, taken_values]), Some(expected)) =
                (actual.step_values.get(successor), expected)
            {
                let (expected_labels, expected_taken) =
                    expected.split_at(expected.len() - fairness_count);
                compare_values(
                    "the list of temporal step predicates",
                    labels.get(..expected_labels.len()),
                    Some(expected_labels),
                )?;
                compare_values(
                    "the list of taken fairness conditions",
                    &taken_values[..],
                    expected_taken,
                )?;
            }
        }
        Ok(())
    }

    fn format_values(&self, values: &[Value]) -> String {
        let outline = self.model.get_outline();
        (outline.variables.iter().zip(values))
            .map(|(name, value)| format!("{name} = {}", value.format_text(outline.notation)))
            .join(", ")
    }
}

fn compare_values<T: PartialEq + Debug>(
    subject: &str,
    actual: T,
    expected: T,
) -> Result<(), String> {
    (actual == expected)
        .then_some(())
        .ok_or_else(|| format!("{subject} is {actual:?}, expected {expected:?}"))
}

#[cfg(test)]
mod tests;
