//! The reference interpreter behind the interface that all languages share.

use std::collections::BTreeSet;
use std::sync::Arc;

use fleetcheck_frontend::{
    self as frontend, ConditionId, Conjunct, Declaration, EvaluationError, Fairness, Firing, Form,
    Formula, Outline, StopFlag, Value,
};
use fleetcheck_model::{Failure, FairnessKind};

use super::{MurphiModel, locate_line};
use crate::interpreter::{Effect, Instantiation, Interpreter, State};
use crate::typed::{CoverId, Property, Rule};

enum Condition<'m> {
    Property(Instantiation<'m, Property>),
    /// The function of some property hits the `cover` statement.
    CoverStatement(CoverId),
    /// The rule instance changes the state.
    Enabled(usize),
    /// The rule instance changes the state to the next one.
    Taken(usize),
}

/// The instances of one declaration, in source order.
struct Instances {
    first_index: usize,
    arguments: Vec<Arc<[Value]>>,
}

pub(super) struct MurphiInterpreter<'m> {
    source: &'m MurphiModel,
    interpreter: Interpreter<'m>,
    start_states: Vec<Instances>,
    rules: Vec<Instances>,
    conditions: Vec<Condition<'m>>,
    properties: Vec<frontend::Property>,
    fairness: Vec<Fairness>,
}

impl<'m> MurphiInterpreter<'m> {
    pub fn new(source: &'m MurphiModel, stop: &StopFlag) -> Self {
        let mut interpreter = Interpreter::new(&source.model);
        interpreter.stop = stop.clone();
        let mut result = Self {
            source,
            interpreter,
            start_states: list_instances(&source.outline.start_states),
            rules: list_instances(&source.outline.rules),
            conditions: Vec::new(),
            properties: Vec::new(),
            fairness: Vec::new(),
        };
        result.add_properties();
        result.add_fairness();
        result
    }

    fn add_properties(&mut self) {
        let (model, outline, interpreter) =
            (&self.source.model, &self.source.outline, &self.interpreter);
        let mut add_condition = |condition| push_item(&mut self.conditions, condition);
        let mut add_property = |declaration, arguments, form| {
            self.properties.push(frontend::Property {
                declaration,
                arguments,
                form,
            });
        };
        let describe_arguments = |declaration: &Declaration, instance: &Instantiation<Property>| {
            let parameters =
                (declaration.parameters.iter()).zip(&instance.declaration.header.parameters);
            let values = parameters
                .zip(&instance.arguments)
                .map(|((parameter, range), value)| {
                    let index = value.abs_diff(range.first) / range.step.unsigned_abs();
                    get_domain(parameter)[index as usize].clone()
                });
            values.collect::<Vec<_>>()
        };
        let lists = [
            (
                &interpreter.invariants,
                &outline.invariants,
                Form::Invariant as fn(ConditionId) -> Form,
            ),
            (&interpreter.cover_properties, &outline.covers, Form::Cover),
            (
                &interpreter.liveness,
                &outline.liveness,
                Form::StaysPossible,
            ),
        ];
        for (instances, declarations, create_form) in lists {
            for instance in instances {
                let form = create_form(add_condition(Condition::Property(instance.clone())));
                add_property(
                    instance.index,
                    describe_arguments(&declarations[instance.index], instance),
                    form,
                );
            }
        }
        for (premise, goal) in &interpreter.leadsto {
            let [trigger, goal] = [premise, goal].map(|operand| {
                Formula::Condition(add_condition(Condition::Property(operand.clone())))
            });
            let index = model.liveness.len() + premise.index;
            let form = Form::Temporal(Formula::create_leads_to(trigger, goal));
            add_property(
                index,
                describe_arguments(&outline.liveness[index], premise),
                form,
            );
        }
        let statements = model
            .list_properties()
            .flat_map(|(_, property)| &property.covers);
        for &cover in BTreeSet::from_iter(statements) {
            add_property(
                cover,
                Vec::new(),
                Form::Cover(add_condition(Condition::CoverStatement(cover))),
            );
        }
        for terminal in &interpreter.terminals {
            add_property(
                0,
                Vec::new(),
                Form::Terminal(add_condition(Condition::Property(terminal.clone()))),
            );
        }
    }

    fn add_fairness(&mut self) {
        for (index, rule) in self.interpreter.rules.iter().enumerate() {
            let Some(kind) = rule.declaration.fairness else {
                continue;
            };
            let instance = rule.describe_instance(&self.source.model);
            self.fairness.push(Fairness {
                name: instance.name,
                parameters: instance.parameters,
                is_strong: kind == FairnessKind::Strong,
                enabled: push_item(&mut self.conditions, Condition::Enabled(index)),
                taken: push_item(&mut self.conditions, Condition::Taken(index)),
            });
        }
    }

    /// Returns the successor of rule instance `index`, if it differs from `state`.
    fn find_change(&self, index: usize, state: &State) -> Result<Option<State>, Failure> {
        match self
            .interpreter
            .fire_rule(&self.interpreter.rules[index], state)
            .effect
        {
            Effect::Fired(next) if next != *state => Ok(Some(next)),
            Effect::Failed(failure) if failure.is_limit => Err(failure),
            _ => Ok(None),
        }
    }
}

impl frontend::Interpreter for MurphiInterpreter<'_> {
    type State = State;

    fn get_outline(&self) -> &Outline {
        &self.source.outline
    }

    fn get_properties(&self) -> &[frontend::Property] {
        &self.properties
    }

    fn get_fairness(&self) -> &[Fairness] {
        &self.fairness
    }

    fn fire_declaration(
        &self,
        declaration: usize,
        selection: &[Option<usize>],
        state: Option<&State>,
    ) -> Vec<Firing<State>> {
        let (interpreter, outline) = (&self.interpreter, &self.source.outline);
        let (instances, rules, declarations): (_, &[Instantiation<Rule>], _) = match state {
            Some(_) => (&self.rules[declaration], &interpreter.rules, &outline.rules),
            None => (
                &self.start_states[declaration],
                &interpreter.start_states,
                &outline.start_states,
            ),
        };
        let fire_instance = |offset: usize| {
            let rule = &rules[instances.first_index + offset];
            let firing = match state {
                Some(state) => interpreter.fire_rule(rule, state),
                None => interpreter.run_start_state(rule),
            };
            Firing {
                arguments: instances.arguments[offset].clone(),
                effect: match firing.effect {
                    Effect::Disabled => frontend::Effect::Disabled,
                    Effect::Fired(state) => frontend::Effect::Fired(state),
                    Effect::Pruned => frontend::Effect::Pruned(None),
                    Effect::Failed(failure) => frontend::Effect::Failed(convert_failure(failure)),
                },
                covers_hit: firing.covers_hit,
            }
        };
        if selection.is_empty() || instances.arguments.is_empty() {
            return (0..instances.arguments.len()).map(fire_instance).collect();
        }
        let offsets = select_offsets(&declarations[declaration], selection);
        offsets.into_iter().map(fire_instance).collect()
    }

    fn evaluate_condition(
        &self,
        condition: ConditionId,
        state: &State,
        next: &State,
    ) -> Result<bool, EvaluationError> {
        let result = match &self.conditions[condition] {
            Condition::Property(property) => self.interpreter.evaluate_property(property, state),
            Condition::CoverStatement(cover) => {
                let entry = self.source.model.covers[*cover].instances.start;
                (self.interpreter.list_state_covers(state)).map(|hits| hits.contains(&entry))
            }
            Condition::Enabled(rule) => self
                .find_change(*rule, state)
                .map(|change| change.is_some()),
            Condition::Taken(rule) => self
                .find_change(*rule, state)
                .map(|change| change.as_ref() == Some(next)),
        };
        result.map_err(convert_failure)
    }

    fn find_false_conjunct(
        &self,
        declaration: usize,
        arguments: &[Value],
        state: &State,
    ) -> Option<Conjunct> {
        let outline = &self.source.outline.rules[declaration];
        let indexes = (outline.parameters.iter().zip(arguments)).map(|(parameter, argument)| {
            get_domain(parameter)
                .iter()
                .position(|value| value == argument)
        });
        let offset = *select_offsets(outline, &indexes.collect::<Vec<_>>()).first()?;
        let rule = &self.interpreter.rules[self.rules[declaration].first_index + offset];
        let (index, span) = self.interpreter.find_false_conjunct(rule, state)?;
        let words: Vec<_> = self
            .source
            .model
            .get_text(span)
            .split_whitespace()
            .collect();
        Some(Conjunct {
            index,
            text: words.join(" "),
            location: locate_line(span.line),
        })
    }

    fn read_variable(&self, state: &State, variable: usize) -> Value {
        self.source.schema.read_variable(state, variable)
    }

    fn create_state(&self, values: &[Value]) -> Option<State> {
        self.source.schema.create_state(values)
    }
}

fn push_item<T>(items: &mut Vec<T>, item: T) -> usize {
    items.push(item);
    items.len() - 1
}

fn get_domain(parameter: &frontend::Parameter) -> &[Value] {
    parameter.domain.as_deref().unwrap_or_default()
}

fn list_instances(declarations: &[Declaration]) -> Vec<Instances> {
    let mut next_index = 0;
    let describe_declaration = |declaration: &Declaration| {
        let domains = declaration.parameters.iter().map(get_domain);
        let count = domains
            .clone()
            .fold(1, |count: usize, domain| count.saturating_mul(domain.len()));
        let describe_offset = |offset: usize| {
            let values = domains.clone().scan(count, |stride, domain| {
                *stride /= domain.len();
                Some(domain[offset / *stride % domain.len()].clone())
            });
            values.collect()
        };
        next_index += count;
        Instances {
            first_index: next_index - count,
            arguments: (0..count).map(describe_offset).collect(),
        }
    };
    declarations.iter().map(describe_declaration).collect()
}

/// Lists the offsets, among the instances of `declaration`, that agree with `selection`.
fn select_offsets(declaration: &Declaration, selection: &[Option<usize>]) -> Vec<usize> {
    let mut offsets = vec![0];
    for (position, parameter) in declaration.parameters.iter().enumerate() {
        let size = get_domain(parameter).len();
        match selection.get(position).copied().flatten() {
            Some(index) => offsets
                .iter_mut()
                .for_each(|offset| *offset = *offset * size + index),
            None => {
                offsets = (offsets
                    .iter()
                    .flat_map(|offset| offset * size..(offset + 1) * size))
                .collect()
            }
        }
    }
    offsets
}

fn convert_failure(failure: Failure) -> EvaluationError {
    EvaluationError {
        message: failure.message,
        location: locate_line(failure.line),
        is_limit: failure.is_limit,
    }
}
