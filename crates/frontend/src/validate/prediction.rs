//! Guesses the state that a line with all variables describes. A wrong guess costs only time.
//!
//! JSON tells neither a set from a sequence nor a symbol from a string, so earlier states decide.

use std::hash::BuildHasher;
use std::sync::Arc;

use rand::prelude::*;
use rustc_hash::{FxBuildHasher, FxHashSet};

use super::event::Event;
use super::pattern::{find_component, split_component};
use super::tape::{Kind, Pattern};
use crate::{Interpreter, Notation, Value};

const WALK_COUNT: usize = 8;
const WALK_LENGTH: usize = 64;

/// A hash of a variable and of the record fields on a path within it. All elements of a collection
/// have one position.
type Position = u64;

pub(super) struct Predictor {
    notation: Notation,
    /// The variables of the last learned state.
    template: Vec<Value>,
    set_positions: FxHashSet<Position>,
    symbols: FxHashSet<Arc<str>>,
}

fn get_child_position(parent: Position, field_name: Option<&str>) -> Position {
    FxBuildHasher.hash_one((parent, field_name))
}

fn get_field_name(value: &Value, index: usize) -> Option<&str> {
    match value {
        Value::Record(fields) => Some(&fields[index].0),
        _ => None,
    }
}

impl Predictor {
    pub fn new(notation: Notation) -> Self {
        Self {
            notation,
            template: Vec::new(),
            set_positions: FxHashSet::default(),
            symbols: FxHashSet::default(),
        }
    }

    /// Learns from random walks that begin in the first of `start_states`.
    pub fn learn_from_walks<'s, I: Interpreter<State: 's>>(
        interpreter: &I,
        mut start_states: impl Iterator<Item = &'s I::State>,
    ) -> Self {
        let (outline, random) = (interpreter.get_outline(), &mut StdRng::seed_from_u64(0));
        let (mut predictor, start) = (Self::new(outline.notation), start_states.next());
        for _ in 0..WALK_COUNT {
            let take_step = |state: &I::State| {
                let mut rules = Vec::from_iter(0..outline.rules.len());
                rules.shuffle(random);
                rules.into_iter().find_map(|rule| {
                    let firings = interpreter.fire_declaration(rule, &[], Some(state));
                    firings
                        .iter()
                        .filter_map(|it| it.get_successor())
                        .choose(random)
                        .cloned()
                })
            };
            for state in std::iter::successors(start.cloned(), take_step).take(WALK_LENGTH) {
                predictor.learn_state(interpreter.describe_state(&state));
            }
        }
        predictor
    }

    pub fn learn_state(&mut self, variables: Vec<Value>) {
        (variables.iter().zip(0..)).for_each(|(value, position)| self.learn_value(value, position));
        self.template = variables;
    }

    fn learn_value(&mut self, value: &Value, position: Position) {
        match value {
            Value::Symbol(name) => _ = self.symbols.insert(name.clone()),
            Value::Set(elements) => {
                self.set_positions.insert(position);
                for element in elements {
                    self.learn_value(element, get_child_position(position, None));
                }
            }
            Value::Map(entries) => {
                (entries.iter()).for_each(|(key, _)| self.learn_value(key, Position::MAX))
            }
            _ => {}
        }
        for index in 0..value.count_children() {
            let position = get_child_position(position, get_field_name(value, index));
            self.learn_value(value.get_child(index), position);
        }
    }

    /// Returns the variables after `event`.
    pub fn predict_state(&self, event: &Event) -> Option<Vec<Value>> {
        let mut variables = self.template.clone();
        for field in &event.fields {
            let value = variables.get_mut(field.variable)?;
            self.store_pattern(field.pattern, field.path, value, field.variable as Position)?;
        }
        Some(variables)
    }

    /// Overwrites the part of `value` at `path`.
    fn store_pattern(
        &self,
        pattern: Pattern,
        path: &str,
        value: &mut Value,
        position: Position,
    ) -> Option<()> {
        let store_child = |pattern, path, value: &mut Value, index| {
            let position = get_child_position(position, get_field_name(value, index));
            self.store_pattern(pattern, path, value.get_child_mut(index), position)
        };
        if let Some((component, rest)) = split_component(path) {
            return store_child(
                pattern,
                rest,
                value,
                find_component(value, component, 0, self.notation)?,
            );
        }
        // The order and the keys of the template apply if `pattern` has the same components.
        let children = pattern.list_children().enumerate();
        let indexes = children.map(|(index, child)| match (pattern.get_kind(), &*value) {
            (Kind::Object { .. }, _) => {
                find_component(value, child.get_key(), index, self.notation)
            }
            (_, Value::Record(_) | Value::Map(_)) => Some(index),
            _ => None,
        });
        match indexes.collect::<Option<Vec<_>>>() {
            Some(indexes) if !indexes.is_empty() && indexes.len() == value.count_children() => {
                (pattern.list_children().zip(indexes))
                    .try_for_each(|(child, index)| store_child(child, "", value, index))
            }
            _ => {
                *value = self.create_value(pattern, position);
                Some(())
            }
        }
    }

    fn create_value(&self, pattern: Pattern, position: Position) -> Value {
        let create_child =
            |child, name| self.create_value(child, get_child_position(position, name));
        match pattern.get_kind() {
            Kind::Null => Value::Undefined,
            Kind::Boolean(value) => Value::Boolean(*value),
            Kind::Integer(value) => Value::Integer(*value),
            Kind::Text(text) => self.create_text(text),
            Kind::Array => {
                let elements = pattern
                    .list_children()
                    .map(|it| create_child(it, None))
                    .collect();
                match self.set_positions.contains(&position) {
                    true => Value::Set(elements),
                    false => Value::Sequence(elements),
                }
            }
            Kind::Object { .. } => {
                let entries = pattern.list_children().map(|child| {
                    let name = child.get_key();
                    let key = name
                        .parse()
                        .map_or_else(|_| self.create_text(name), Value::Integer);
                    let field_name = matches!(key, Value::String(_)).then_some(name);
                    (key, create_child(child, field_name))
                });
                Value::Map(entries.collect())
            }
        }
    }

    fn create_text(&self, text: &str) -> Value {
        match self.notation == Notation::Murphi || self.symbols.contains(text) {
            true => Value::Symbol(text.into()),
            false => Value::String(text.into()),
        }
    }
}
