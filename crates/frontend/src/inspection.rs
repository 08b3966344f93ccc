//! Everything that the interpreter finds in one state, for comparison with compiled code.

use std::collections::BTreeSet;

use itertools::Itertools;

use crate::replay::check_step;
use crate::{Effect, EvaluationError, Form, Formula, Interpreter, Value};

#[derive(Debug, Default)]
pub struct StateFacts {
    /// A violation in the state or in a step from it. The other facts are then incomplete.
    pub violation: Option<String>,
    /// The index of the rule's declaration, and the variables of the successor.
    pub successors: Vec<(usize, Vec<Value>)>,
    pub has_pruned_successor: bool,
    pub is_terminal: bool,
    /// The covers that the state, or a step from it, hits.
    pub covers_hit: BTreeSet<usize>,
    /// Per "stays possible" property, whether its goal holds.
    pub goals: Vec<bool>,
    /// The values of the distinct state conditions of the temporal properties, from left to right.
    pub temporal_values: Vec<bool>,
    /// Per fairness condition, whether it is enabled.
    pub enabled_values: Vec<bool>,
    /// Per successor, the values of the distinct step conditions of the temporal properties, and
    /// then whether it takes each fairness condition. It is `None` if an evaluation fails, which
    /// only the liveness phase reports.
    pub step_values: Vec<Option<Vec<bool>>>,
}

/// Returns `None` if the interpreter reaches a limit.
pub(crate) fn inspect_state<I: Interpreter>(
    interpreter: &I,
    state: &I::State,
    checks_liveness: bool,
) -> Option<StateFacts> {
    let mut facts = StateFacts::default();
    match collect_facts(interpreter, state, checks_liveness, &mut facts) {
        Err(error) if error.is_limit => return None,
        Err(error) => facts.violation = Some(format!("the run-time failure {:?}", error.message)),
        Ok(()) => {}
    }
    Some(facts)
}

fn collect_facts<I: Interpreter>(
    interpreter: &I,
    state: &I::State,
    checks_liveness: bool,
    facts: &mut StateFacts,
) -> Result<(), EvaluationError> {
    let (outline, properties) = (interpreter.get_outline(), interpreter.get_properties());
    let evaluate = |condition| interpreter.evaluate_condition(condition, state, state);
    for property in properties {
        match &property.form {
            Form::Invariant(condition) if !evaluate(*condition)? => {
                let name = &outline.invariants[property.declaration].name;
                facts.violation = Some(format!("a violation of invariant {name:?}"));
            }
            Form::Cover(condition) if evaluate(*condition)? => {
                _ = facts.covers_hit.insert(property.declaration)
            }
            Form::StaysPossible(condition) if checks_liveness => {
                facts.goals.push(evaluate(*condition)?)
            }
            Form::Terminal(condition) => match evaluate(*condition) {
                Err(error) if error.is_limit => return Err(error),
                result => facts.is_terminal |= result == Ok(true),
            },
            _ => {}
        }
    }
    let formulas = properties
        .iter()
        .filter_map(|property| match &property.form {
            Form::Temporal(formula) if checks_liveness => Some(formula),
            _ => None,
        });
    let mut step_conditions = Vec::new();
    for (condition, is_step) in formulas.clone().flat_map(Formula::list_conditions).unique() {
        match is_step {
            true => step_conditions.push(condition),
            false => facts.temporal_values.push(evaluate(condition)?),
        }
    }
    if formulas.count() > 0 {
        for fairness in interpreter.get_fairness() {
            facts.enabled_values.push(evaluate(fairness.enabled)?);
            step_conditions.push(fairness.taken);
        }
    }
    let has_step_property = properties
        .iter()
        .any(|property| matches!(property.form, Form::Step(_)));
    let mut successors = Vec::new();
    for declaration in 0..outline.rules.len() {
        for firing in interpreter.fire_declaration(declaration, &[], Some(state)) {
            facts.covers_hit.extend(firing.covers_hit);
            match firing.effect {
                Effect::Disabled => {}
                Effect::Pruned(_) => facts.has_pruned_successor = true,
                Effect::Failed(error) => return Err(error),
                Effect::Fired(next) => {
                    let findings = has_step_property
                        .then(|| check_step(interpreter, Some(state), &next, true));
                    let step_violation = findings.into_iter().flatten().flatten().find(|finding| {
                        (finding.property)
                            .is_some_and(|index| matches!(properties[index].form, Form::Step(_)))
                    });
                    if let Some(finding) = step_violation {
                        facts.violation =
                            Some(format!("a violation of {:?}", finding.violation.property));
                    }
                    let step_values =
                        step_conditions
                            .iter()
                            .map(|&condition| match next == *state {
                                true => Some(false),
                                false => {
                                    interpreter.evaluate_condition(condition, state, &next).ok()
                                }
                            });
                    facts.step_values.push(step_values.collect());
                    successors.push((declaration, next));
                }
            }
        }
    }
    // Beside a violation, compiled code may not have bounded the size of a successor, and its
    // description can be exponentially larger than its shared representation.
    if facts.violation.is_none() {
        facts.successors = (successors.iter())
            .map(|(declaration, next)| (*declaration, interpreter.describe_state(next)))
            .collect();
    }
    Ok(())
}
