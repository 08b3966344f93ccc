//! A path that the interpreter has run, and its trace.

use std::collections::HashMap;
use std::sync::Arc;

use indexmap::IndexSet;
use itertools::Itertools;

use crate::fields::Shape;
use crate::{
    Change, Declaration, ElementChanges, Interpreter, Notation, TraceStep, Value, format_path,
};

/// An instance of a rule, or of a start state.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct PathStep {
    pub declaration: usize,
    pub arguments: Arc<[Value]>,
}

/// The first step is a start state. `states` holds the result of each step; a last step that
/// fails has none.
pub(crate) struct Path<State> {
    pub steps: Vec<PathStep>,
    pub states: Vec<State>,
}

/// Returns the trace of `steps`: each has the index of its declaration, its arguments and its result.
pub fn create_trace<I: Interpreter>(
    interpreter: &I,
    steps: Vec<(usize, Arc<[Value]>, I::State)>,
) -> Option<Vec<TraceStep>> {
    let (steps, states) = (steps.into_iter())
        .map(|(declaration, arguments, state)| {
            (
                PathStep {
                    declaration,
                    arguments,
                },
                state,
            )
        })
        .unzip();
    Path { steps, states }.create_trace(interpreter)
}

impl<State> Default for Path<State> {
    fn default() -> Self {
        Self {
            steps: Vec::new(),
            states: Vec::new(),
        }
    }
}

impl<State> Path<State> {
    /// Returns the number of rule firings.
    pub fn get_length(&self) -> usize {
        self.steps.len().saturating_sub(1)
    }

    /// Returns `None` if the interpreter is stopped, as it is at the memory limit.
    pub fn create_trace(
        &self,
        interpreter: &impl Interpreter<State = State>,
    ) -> Option<Vec<TraceStep>> {
        let outline = interpreter.get_outline();
        let changes = self.list_changes(interpreter)?.into_iter();
        let changes = changes.chain(std::iter::repeat(Vec::new()));
        let steps = self.steps.iter().zip(changes).enumerate();
        let steps = steps.map(|(index, (step, changes))| {
            let declarations = if index == 0 {
                &outline.start_states
            } else {
                &outline.rules
            };
            let declaration = &declarations[step.declaration];
            (!interpreter.is_stopped()).then(|| TraceStep {
                rule: declaration.name.clone(),
                parameters: declaration.bind_parameters(&step.arguments, outline.notation),
                arguments: step.arguments.to_vec(),
                file: declaration.location.file.clone(),
                line: declaration.location.line,
                actor: get_actor(declaration, &step.arguments, outline.notation),
                changes,
            })
        });
        steps.collect()
    }

    /// Lists the changed fields of each state. All states are split into the same fields.
    fn list_changes(
        &self,
        interpreter: &impl Interpreter<State = State>,
    ) -> Option<Vec<Vec<Change>>> {
        let outline = interpreter.get_outline();
        let names: Vec<Arc<str>> = outline
            .variables
            .iter()
            .map(|name| name[..].into())
            .collect();
        let describe_alias = |index: usize| {
            let state = &self.states[index];
            interpreter.describe_alias(state, self.states.get(index + 1).unwrap_or(state))
        };
        // A state in which the alias fails shows the variables. Fields that a state lacks are undefined.
        let mut field_names = IndexSet::<Arc<str>>::new();
        for index in 0..self.states.len() {
            match describe_alias(index) {
                Some(alias) => field_names.extend(alias.into_iter().map(|(name, _)| name.into())),
                None => field_names.extend(names.iter().cloned()),
            }
        }
        let describe_state = |index: usize| {
            // A start state that fails leaves every variable undefined.
            let Some(state) = self.states.get(index) else {
                return Value::Record(
                    names
                        .iter()
                        .map(|name| (name.clone(), Value::Undefined))
                        .collect(),
                );
            };
            let mut fields: HashMap<Arc<str>, Value> = match describe_alias(index) {
                Some(alias) => {
                    (alias.into_iter().map(|(name, value)| (name.into(), value))).collect()
                }
                None => (names.iter().cloned().zip(interpreter.describe_state(state))).collect(),
            };
            let take_field =
                |name: &Arc<str>| (name.clone(), fields.remove(name).unwrap_or_default());
            Value::Record(field_names.iter().map(take_field).collect())
        };
        let mut values = (0..self.states.len().max(1)).map(describe_state);
        let mut shape = Shape::new(&describe_state(0));
        if outline.notation != Notation::Murphi {
            values.clone().for_each(|value| shape.restrict_to(&value));
        }
        let format_value = |value: &Value| value.format_text(outline.notation);
        let mut previous = None;
        let lists = values.by_ref().map(|value| {
            let mut changes = Vec::new();
            let values = (previous.as_ref(), &value);
            shape.visit_changes(&mut Vec::new(), values, &mut |path, before, after| {
                changes.push(Change {
                    field: format_path(path, outline.notation),
                    before: format_value(before.unwrap_or(&Value::Undefined)),
                    after: format_value(after),
                    elements: before.and_then(|it| compare_sets(it, after, outline.notation)),
                    path: path.to_vec(),
                    value: after.clone(),
                });
            });
            previous = Some(value);
            (!interpreter.is_stopped()).then_some(changes)
        });
        lists.collect()
    }
}

fn compare_sets(before: &Value, after: &Value, notation: Notation) -> Option<ElementChanges> {
    let (Value::Set(before), Value::Set(after)) = (before, after) else {
        return None;
    };
    let subtract = |left: &[Value], right: &[Value]| {
        // An element of a Murphi multiset may occur several times.
        let mut counts = right.iter().counts();
        let elements = left.iter().filter(|element| match counts.get_mut(element) {
            Some(count @ 1..) => {
                *count -= 1;
                false
            }
            _ => true,
        });
        elements.map(|it| it.format_text(notation)).collect()
    };
    Some(ElementChanges {
        added: subtract(after, before),
        removed: subtract(before, after),
    })
}

fn get_actor(declaration: &Declaration, arguments: &[Value], notation: Notation) -> String {
    let mut parameters = declaration.parameters.iter().zip(arguments);
    match parameters.find(|(parameter, _)| parameter.is_actor) {
        Some((_, value)) => value.format_text(notation),
        None => declaration.name.split_whitespace().take(1).collect(),
    }
}
