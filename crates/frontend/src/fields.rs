//! Splits states into the fields that a trace lists, and joins fields into states again.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Notation, Value};

/// One component of the path from a state to a field. The first is always a variable's name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Selector {
    /// Of a record.
    Field(Arc<str>),
    /// Of a map.
    Key(Value),
    /// Of a sequence; 1-based.
    Index(usize),
}

/// Returns `path` as source text, such as `workers[1].phase`.
pub fn format_path(path: &[Selector], notation: Notation) -> String {
    let components = path.iter().enumerate().map(|(depth, part)| match part {
        Selector::Field(name) if depth == 0 => name.to_string(),
        Selector::Field(name) => format!(".{name}"),
        Selector::Key(key) => format!("[{}]", key.format_text(notation)),
        Selector::Index(index) => format!("[{index}]"),
    });
    components.collect()
}

impl Value {
    /// Returns the number of components that a [`Selector`] can select.
    pub(crate) fn count_children(&self) -> usize {
        match self {
            Self::Record(fields) => fields.len(),
            Self::Map(entries) => entries.len(),
            Self::Sequence(elements) => elements.len(),
            _ => 0,
        }
    }

    pub(crate) fn get_child(&self, index: usize) -> &Self {
        match self {
            Self::Record(fields) => &fields[index].1,
            Self::Map(entries) => &entries[index].1,
            Self::Sequence(elements) => &elements[index],
            _ => unreachable!("index {index} is below count_children"),
        }
    }

    pub(crate) fn get_child_mut(&mut self, index: usize) -> &mut Self {
        match self {
            Self::Record(fields) => &mut fields[index].1,
            Self::Map(entries) => &mut entries[index].1,
            Self::Sequence(elements) => &mut elements[index],
            _ => unreachable!("index {index} is below count_children"),
        }
    }

    pub(crate) fn get_selector(&self, index: usize) -> Selector {
        match self {
            Self::Record(fields) => Selector::Field(fields[index].0.clone()),
            Self::Map(entries) => Selector::Key(entries[index].0.clone()),
            _ => Selector::Index(index + 1),
        }
    }

    /// Stores `value` at `path`, and appends the components that are missing. With `is_appending`, fields
    /// arrive in order, so that only the last component can exist.
    pub(crate) fn store_field(&mut self, path: &[Selector], value: Self, is_appending: bool) {
        let Some((selector, rest)) = path.split_first() else {
            *self = value;
            return;
        };
        let child = match (selector, &mut *self) {
            (Selector::Field(name), Self::Record(fields)) => {
                find_or_append(fields, name, is_appending)
            }
            (Selector::Key(key), Self::Map(entries)) => find_or_append(entries, key, is_appending),
            (Selector::Index(index), Self::Sequence(elements)) => {
                let offset = index.saturating_sub(1).min(elements.len());
                elements.resize(elements.len().max(offset + 1), Self::Undefined);
                &mut elements[offset]
            }
            _ => {
                *self = match selector {
                    Selector::Field(_) => Self::Record(Vec::new()),
                    Selector::Key(_) => Self::Map(Vec::new()),
                    Selector::Index(_) => Self::Sequence(Vec::new()),
                };
                return self.store_field(path, value, is_appending);
            }
        };
        child.store_field(rest, value, is_appending);
    }
}

fn find_or_append<'a, K: Clone + Eq>(
    entries: &'a mut Vec<(K, Value)>,
    key: &K,
    is_appending: bool,
) -> &'a mut Value {
    let first = if is_appending {
        entries.len().saturating_sub(1)
    } else {
        0
    };
    let index = (first..entries.len()).find(|&index| entries[index].0 == *key);
    let index = index.unwrap_or_else(|| {
        entries.push((key.clone(), Value::Undefined));
        entries.len() - 1
    });
    &mut entries[index].1
}

/// The components that several values have in common. One without children is a field.
pub(crate) struct Shape(Vec<(Selector, Shape)>);

impl Shape {
    pub fn new(value: &Value) -> Self {
        let children = (0..value.count_children())
            .map(|index| (value.get_selector(index), Self::new(value.get_child(index))));
        Self(children.collect())
    }

    /// Turns each component whose selectors differ in `value` into one field.
    pub fn restrict_to(&mut self, value: &Value) {
        let mut selectors = self.0.iter().map(|child| &child.0).enumerate();
        if self.0.len() != value.count_children()
            || selectors.any(|(index, selector)| *selector != value.get_selector(index))
        {
            self.0.clear();
        }
        for (index, (_, shape)) in self.0.iter_mut().enumerate() {
            shape.restrict_to(value.get_child(index));
        }
    }

    /// Calls `visit` with the path and both values of each field that differs. With no `before`,
    /// that is every field.
    pub fn visit_changes(
        &self,
        path: &mut Vec<Selector>,
        (before, after): (Option<&Value>, &Value),
        visit: &mut impl FnMut(&[Selector], Option<&Value>, &Value),
    ) {
        if self.0.is_empty() && *after != Value::Record(Vec::new()) && before != Some(after) {
            visit(path, before, after);
        }
        for (index, (selector, shape)) in self.0.iter().enumerate() {
            let before = before.map(|value| value.get_child(index));
            let after = after.get_child(index);
            if before != Some(after) {
                path.push(selector.clone());
                shape.visit_changes(path, (before, after), visit);
                path.pop();
            }
        }
    }
}
