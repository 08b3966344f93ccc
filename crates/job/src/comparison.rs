//! Compares a compiled model with the reference interpreter on states that a search reaches.

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use fleetcheck_frontend::{StateFacts, Value};
use fleetcheck_model::{Expander, Expansion, Oracle, PropertyKind};
use itertools::Itertools;

use crate::compile::Compiled;
use crate::language::LoadedModel;

/// The interpreter is about 50 times slower than compiled code, and may take 2% of the time.
const COST_FACTOR: u32 = 2_500;
/// A state that compiled code evaluates within this time is always compared.
const CHEAP_STATE_TIME: Duration = Duration::from_millis(1);

pub(crate) struct Comparison {
    model: Arc<LoadedModel>,
    compiled: Arc<Compiled>,
    checks_liveness: bool,
    /// Created on first use.
    expander: Mutex<Option<Box<dyn Expander>>>,
    start_time: Instant,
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
    temporal_values: Vec<bool>,
}

impl Oracle for Comparison {
    fn compare_state(&self, state: &[u64]) -> Result<(), String> {
        let mut guard = self.expander.lock().unwrap_or_else(PoisonError::into_inner);
        let expander = guard.get_or_insert_with(|| self.compiled.model.clone().create_expander());
        let start_time = Instant::now();
        // What compiled code reports as a violation is confirmed by replay.
        let Some(actual) = self.evaluate_compiled(&mut **expander, state) else {
            return Ok(());
        };
        drop(guard);
        if start_time.elapsed() > CHEAP_STATE_TIME.max(self.start_time.elapsed() / COST_FACTOR) {
            return Ok(());
        }
        let values = self.compiled.encoding.decode_state(state);
        let result = match self
            .model
            .get_oracle()
            .inspect_state(&values, self.checks_liveness)
        {
            Ok(Some(facts)) => self.compare_facts(actual, facts),
            result => result.map(drop),
        };
        result.map_err(|difference| {
            let state = self.format_values(&values);
            format!("compiled code and the reference interpreter disagree: {difference}, in the state {state}")
        })
    }
}

impl Comparison {
    pub fn new(model: Arc<LoadedModel>, compiled: Arc<Compiled>, checks_liveness: bool) -> Self {
        Self {
            model,
            compiled,
            checks_liveness,
            expander: Mutex::default(),
            start_time: Instant::now(),
        }
    }

    /// Returns `None` if an invariant is false or an evaluation fails.
    fn evaluate_compiled(&self, expander: &mut dyn Expander, state: &[u64]) -> Option<Evaluation> {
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
            (
                has_instances.then_some(declaration as usize),
                self.compiled.encoding.normalize_state(successor),
            )
        });
        let mut evaluate = |kind, index| expander.evaluate_property(kind, index, state).ok();
        let mut evaluation = Evaluation {
            successors: successors.sorted().dedup().collect(),
            has_pruned_successor: !expansion.pruned.is_empty(),
            is_terminal: (0..description.terminals.len())
                .any(|index| evaluate(PropertyKind::Terminal, index) == Some(true)),
            covers_hit: (covers.iter().positions(|&is_hit| is_hit != 0))
                .map(|index| description.covers[index].declaration as usize)
                .collect(),
            ..Evaluation::default()
        };
        if self.checks_liveness && has_instances {
            for index in 0..description.liveness.len() {
                evaluation
                    .goals
                    .push(evaluate(PropertyKind::Liveness, index)?);
            }
            for query in &description.cycle_queries {
                let predicates = [query.premise, query.suffix, query.loop_invariant]
                    .into_iter()
                    .flatten();
                let mut values = (predicates.chain(query.recurring.iter().copied()))
                    .map(|index| evaluate(PropertyKind::Predicate, index));
                evaluation
                    .temporal_values
                    .push(!values.try_fold(true, |all, holds| Some(all & holds?))?);
            }
        }
        Some(evaluation)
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
        if has_instances {
            compare_values("the liveness goals", actual.goals, facts.goals)?;
            compare_values(
                "the temporal properties",
                actual.temporal_values,
                facts.temporal_values,
            )?;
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
mod tests {
    use fleetcheck_frontend::StopFlag;

    use super::*;
    use crate::{RunSpec, prepare};

    const MODEL: &str = r#"
        var x: 0 .. 3; startstate x := 1; end;
        rule "step" x < 3 ==> x := x + 1; cover "stepped" x = 2; end;
        assume x != 0; invariant "small" x >= 1; cover "one" x = 1;
        liveness x = 1; terminal x = 3;"#;

    /// Compares the code of `compiled_text` with the interpreter of `source_text`.
    fn compare_start_state(compiled_text: &str, source_text: &str) -> Result<(), String> {
        let compiled = prepare(&RunSpec::new("model.m", compiled_text))
            .unwrap()
            .compiled;
        let model = LoadedModel::load(&RunSpec::new("model.m", source_text), &StopFlag::default());
        let state = compiled
            .list_start_states()
            .unwrap()
            .into_keys()
            .next()
            .unwrap();
        let comparison = Comparison::new(model.unwrap().into(), compiled.clone(), true);
        let actual =
            comparison.evaluate_compiled(&mut *compiled.model.clone().create_expander(), &state);
        let facts = (comparison.model.get_oracle())
            .inspect_state(&compiled.encoding.decode_state(&state), true);
        comparison.compare_facts(actual.unwrap(), facts.unwrap().unwrap())
    }

    #[test]
    fn each_kind_of_miscompilation_is_a_difference() {
        assert_eq!(compare_start_state(MODEL, MODEL), Ok(()));
        for (compiled, source, expected) in [
            ("x >= 1", "x > 1", "invariant \"small\""),
            ("x + 1", "x + 2", "\"step\" lead to x = 3"),
            ("x + 1", "x + 3", "run-time failure"),
            ("x < 3 ==>", "x < 1 ==>", "number of distinct successors"),
            ("\"stepped\" x = 2", "\"stepped\" x = 3", "covers"),
            ("\"one\" x = 1", "\"one\" x = 2", "covers"),
            ("liveness x = 1", "liveness x = 2", "liveness goals"),
            ("terminal x = 3", "terminal x = 1", "terminal"),
        ] {
            let difference =
                compare_start_state(MODEL, &MODEL.replace(compiled, source)).unwrap_err();
            assert!(difference.contains(expected), "{source}: {difference}");
        }
    }
}
