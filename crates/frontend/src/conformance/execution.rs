//! Runs one trace on an adapter, and follows its replies in the model.

use indexmap::IndexSet;
use itertools::Itertools;
use serde::Deserialize;
use serde_json::{Value as Json, json};

use super::generation::is_refusal_required;
use super::{
    Divergence, DivergenceKind, Exchange, ExecutedStep, StepStatus, TestContext, TestOutcome,
    TestStep, convert_bindings,
};
use crate::catalog::Catalogs;
use crate::validate::{Event, Names};
use crate::{Effect, Firing, Interpreter};

/// The most states that the replies so far may leave possible.
const MAX_STATE_COUNT: usize = 10_000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Reply {
    #[serde(default)]
    state: serde_json::Map<String, Json>,
    #[serde(default)]
    refused: bool,
    #[serde(default)]
    skipped: bool,
}

struct Execution<'a, I: Interpreter> {
    interpreter: &'a I,
    context: &'a TestContext<'a>,
    names: Names<'a>,
    catalogs: Catalogs<'a>,
    /// The states that explain all replies. `None` precedes the start states.
    states: IndexSet<Option<I::State>>,
    outcome: TestOutcome,
}

/// What the model does with a step in one state.
struct Prediction<State> {
    state: Option<State>,
    firings: Vec<(usize, Firing<State>)>,
}

impl<State> Prediction<State> {
    fn iter_successors(&self) -> impl Iterator<Item = &State> + Clone {
        self.firings
            .iter()
            .filter_map(|(_, firing)| match &firing.effect {
                Effect::Fired(state) => Some(state),
                _ => None,
            })
    }
}

/// The error is one of the adapter, or of a step that names something which the model lacks.
pub(crate) fn run_test<I: Interpreter>(
    interpreter: &I,
    steps: &[TestStep],
    context: &TestContext,
    exchange: Exchange,
) -> Result<TestOutcome, String> {
    let mut execution = Execution {
        interpreter,
        context,
        names: Names::new(
            interpreter,
            context.allows_partial_objects,
            "the implementation",
        ),
        catalogs: Catalogs::new(interpreter.get_outline()),
        states: [None].into(),
        outcome: TestOutcome::default(),
    };
    for (index, step) in steps.iter().enumerate() {
        execution.run_step(step, exchange)?;
        let is_taken =
            (execution.outcome.steps.get(index)).is_some_and(|it| it.status == StepStatus::Taken);
        if execution.outcome.divergence.is_some()
            || !is_taken && (index == 0 || context.is_schedule)
        {
            break;
        }
    }
    Ok(execution.outcome)
}

impl<I: Interpreter> Execution<'_, I> {
    /// Does nothing if the step would leave the bounds of the model, or if no single guard refuses it.
    fn run_step(&mut self, step: &TestStep, exchange: Exchange) -> Result<(), String> {
        let (interpreter, outline) = (self.interpreter, self.interpreter.get_outline());
        let line = json!({"rule": step.rule, "parameters": step.parameters, "state": step.choice});
        let (mut predictions, intended) = self
            .names
            .resolve_json(&line, |event| self.predict_step(event))?;
        for prediction in predictions.iter_mut().filter(|it| it.firings.is_empty()) {
            prediction.firings.extend(
                prediction
                    .state
                    .as_ref()
                    .and_then(|it| self.find_filtered_instance(step, it)),
            );
        }
        let firings = || predictions.iter().flat_map(|it| &it.firings);
        let is_beyond_bounds =
            |effect: &Effect<_>| matches!(effect, Effect::Pruned(_) | Effect::Failed(_));
        let is_enabled = predictions
            .iter()
            .any(|it| it.iter_successors().next().is_some());
        let is_start = self.states.contains(&None);
        let instance =
            (firings().find(|(_, it)| it.effect != Effect::Disabled)).or(firings().next());
        let Some((rule, firing)) = instance else {
            return Ok(());
        };
        if firings().any(|(_, it)| is_beyond_bounds(&it.effect))
            || is_start && intended.is_none()
            || !is_enabled && !self.context.is_schedule && !self.is_refusal_required(&predictions)
        {
            return Ok(());
        }

        let keys = match rule.checked_sub(outline.rules.len()).filter(|_| !is_start) {
            Some(index) => outline.enclosing_actions[index]
                .parameters
                .iter()
                .map(|it| it.name.clone())
                .collect(),
            None => self
                .catalogs
                .get_step_catalog(usize::from(!is_start))
                .get_parameter_keys(*rule)
                .to_vec(),
        };
        let values = intended
            .as_ref()
            .map(|it| interpreter.describe_state(it))
            .unwrap_or_default();
        let variables = || outline.variables.iter().zip(&values);
        let sent_step = TestStep {
            rule: step.rule.clone(),
            parameters: convert_bindings(keys.iter().zip(&*firing.arguments), outline.notation),
            choice: convert_bindings(
                variables().filter(|(name, _)| step.choice.contains_key(*name)),
                outline.notation,
            ),
        };
        let mut request = json!(sent_step);
        if is_start {
            let constants = outline.constants.iter().map(|(name, text)| {
                (
                    name.clone(),
                    serde_json::from_str(&text.to_lowercase())
                        .ok()
                        .filter(|it: &Json| !it.is_string() && !it.is_object())
                        .unwrap_or(text.as_str().into()),
                )
            });
            request["start"] = json!({"constants": Json::from_iter(constants), "state": convert_bindings(variables(), outline.notation)});
        }
        let text = exchange(&request)?;
        let describe_error = |cause: &str| {
            format!(
                "the adapter's reply to {request} is invalid: {cause}. The reply is {:.300}",
                text.trim_end()
            )
        };
        let reply: Reply =
            serde_json::from_str(&text).map_err(|error| describe_error(&error.to_string()))?;
        let status = match (reply.refused, reply.skipped) {
            (true, true) => return Err(describe_error("it is both refused and skipped")),
            (true, _) => StepStatus::Refused,
            (_, true) => StepStatus::Skipped,
            _ => StepStatus::Taken,
        };
        let declaration = if is_start {
            &outline.start_states[*rule]
        } else {
            outline.get_action(*rule)
        };
        let line = declaration.location.line;
        self.outcome.steps.push(ExecutedStep {
            step: sent_step,
            status,
            line,
        });
        if status == StepStatus::Skipped {
            return Ok(());
        }

        let candidates: IndexSet<&I::State> = match (status, &intended) {
            (StepStatus::Taken, Some(state))
                if is_start || self.context.is_schedule && !step.choice.is_empty() =>
            {
                [state].into()
            }
            (StepStatus::Taken, _) => predictions
                .iter()
                .flat_map(Prediction::iter_successors)
                .collect(),
            _ => (predictions
                .iter()
                .filter(|it| it.iter_successors().next().is_none()))
            .flat_map(|it| &it.state)
            .collect(),
        };
        let compare_states = |event: &Event| {
            let variables = event.fields.iter().map(|it| it.variable).collect_vec();
            let differences = candidates
                .iter()
                .map(|it| event.find_difference(interpreter, it));
            (variables, differences.collect_vec())
        };
        let (variables, differences) = (self
            .names
            .resolve_json(&json!({"state": reply.state}), compare_states))
        .map_err(|message| describe_error(&message))?;
        self.outcome.reported_variables.extend(variables);
        let matches = candidates
            .iter()
            .zip(&differences)
            .filter(|(_, it)| it.is_none());
        self.states = matches.map(|(&state, _)| Some(state.clone())).collect();
        if self.states.len() > MAX_STATE_COUNT {
            return Err(format!(
                "the adapter's replies leave more than {MAX_STATE_COUNT} states possible; report more variables"
            ));
        }
        if self.states.is_empty() {
            let (kind, message) = match (
                differences
                    .into_iter()
                    .flatten()
                    .max_by_key(|(index, _)| *index),
                status,
            ) {
                (Some((_, difference)), _) => (DivergenceKind::State, difference),
                (None, StepStatus::Refused) => (
                    DivergenceKind::Refused,
                    "the implementation refuses the step, but the model takes it".to_owned(),
                ),
                (None, _) => (DivergenceKind::Taken, self.describe_refusal(&predictions)),
            };
            self.outcome.divergence = Some(Divergence { kind, message });
        }
        Ok(())
    }

    /// Also returns a successor that has the values of `event`.
    fn predict_step(&self, event: &Event) -> (Vec<Prediction<I::State>>, Option<I::State>) {
        let predict = |state: &Option<I::State>| {
            let mut firings = Vec::new();
            event.visit_firings(self.interpreter, state.as_ref(), |rule, it| {
                firings.push((rule, it))
            });
            Prediction {
                state: state.clone(),
                firings,
            }
        };
        let predictions = self.states.iter().map(predict).collect_vec();
        let mut successors = predictions.iter().flat_map(Prediction::iter_successors);
        let intended = successors
            .find(|it| event.find_difference(self.interpreter, it).is_none())
            .cloned();
        drop(successors);
        (predictions, intended)
    }

    /// Returns `step` as a disabled firing if only a mutant has its arguments, because the model filters them out.
    fn find_filtered_instance(
        &self,
        step: &TestStep,
        state: &I::State,
    ) -> Option<(usize, Firing<I::State>)> {
        let outline = self.interpreter.get_outline();
        let rule = outline.rules.iter().position(|it| it.name == step.rule)?;
        let keys = self.catalogs.get_step_catalog(1).get_parameter_keys(rule);
        let values = self.interpreter.describe_state(state);
        let mutants = self
            .context
            .mutants
            .iter()
            .filter(|it| it.rules.contains(&rule));
        let mut steps = mutants
            .flat_map(|it| it.oracle.list_steps(Some(&values), &|it| it == rule))
            .flatten();
        let found = steps.find(|it| {
            convert_bindings(keys.iter().zip(&*it.arguments), outline.notation) == step.parameters
        })?;
        Some((
            rule,
            Firing {
                arguments: found.arguments,
                effect: Effect::Disabled,
                covers_hit: Vec::new(),
            },
        ))
    }

    /// Returns the state, the rule and the firing of each refusal.
    fn iter_refusals(
        predictions: &[Prediction<I::State>],
    ) -> impl Iterator<Item = (&I::State, usize, &Firing<I::State>)> {
        let pairs = predictions
            .iter()
            .flat_map(|it| it.state.iter().cartesian_product(&it.firings));
        pairs.map(|(state, (rule, firing))| (state, *rule, firing))
    }

    fn is_refusal_required(&self, predictions: &[Prediction<I::State>]) -> bool {
        Self::iter_refusals(predictions).any(|(state, rule, firing)| {
            is_refusal_required(
                self.context.mutants,
                &self.interpreter.describe_state(state),
                rule,
                &firing.arguments,
            )
        })
    }

    fn describe_refusal(&self, predictions: &[Prediction<I::State>]) -> String {
        let rule_count = self.interpreter.get_outline().rules.len();
        let conjunct = (Self::iter_refusals(predictions).filter(|(_, rule, _)| *rule < rule_count))
            .find_map(|(state, rule, firing)| {
                self.interpreter
                    .find_false_conjunct(rule, &firing.arguments, state)
            });
        let cause = conjunct.map(|it| {
            format!(
                ", because `{}` on line {} is false",
                it.text, it.location.line
            )
        });
        format!(
            "the implementation takes the step, but the model refuses it{}",
            cause.unwrap_or_default()
        )
    }
}
