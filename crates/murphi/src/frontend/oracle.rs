//! The reference interpreter behind the interface that all languages share.

use std::collections::BTreeSet;

use fleetcheck_frontend::{
    self as frontend, ConditionId, Conjunct, Declaration, EvaluationError, Fairness, Firing, Form,
    Formula, Outline, Value,
};
use fleetcheck_model::{CancellationToken, Failure, FairnessKind};

use super::instances::{Instances, get_domain, list_instances, select_offsets};
use super::{MurphiModel, locate_line};
use crate::interpreter::{Effect, Instantiation, Interpreter, State};
use crate::typed::{CoverId, Property, Rule};

enum Condition<'m> {
    Property(Instantiation<'m, Property>),
    Negation(Instantiation<'m, Property>),
    /// The function of some property hits the `cover` statement.
    CoverStatement(CoverId),
    /// The rule instance changes the state.
    Enabled(usize),
    /// The rule instance changes the state to the next one.
    Taken(usize),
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
    pub fn new(source: &'m MurphiModel, stop: &CancellationToken) -> Self {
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
            let trigger = Formula::Condition(add_condition(Condition::Property(premise.clone())));
            let is_pending = Formula::Condition(add_condition(Condition::Negation(goal.clone())));
            let goal = Formula::Not(is_pending.into());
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
    type PackedState = Box<[u8]>;

    fn pack_state(state: &State) -> Box<[u8]> {
        (postcard::to_stdvec(state).expect("a state is serializable")).into()
    }

    fn unpack_state(state: &Box<[u8]>) -> State {
        postcard::from_bytes(state).expect("the bytes are those of a state")
    }

    fn get_outline(&self) -> &Outline {
        &self.source.outline
    }

    fn is_stopped(&self) -> bool {
        self.interpreter.stop.is_cancelled()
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
            Condition::Negation(property) => {
                (self.interpreter.evaluate_property(property, state)).map(|holds| !holds)
            }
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

    fn has_equal_variable(&self, state: &State, other: &State, variable: usize) -> bool {
        let schema = &self.source.schema;
        schema.get_slots(state, variable) == schema.get_slots(other, variable)
    }

    fn create_state(&self, values: &[Value]) -> Option<State> {
        self.source.schema.create_state(values)
    }
}

fn push_item<T>(items: &mut Vec<T>, item: T) -> usize {
    items.push(item);
    items.len() - 1
}

fn convert_failure(failure: Failure) -> EvaluationError {
    EvaluationError {
        message: failure.message,
        location: locate_line(failure.line),
        is_limit: failure.is_limit,
    }
}
