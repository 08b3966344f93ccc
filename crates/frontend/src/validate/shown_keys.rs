//! Finds an object that omits a key which an earlier line had. Only the log is read, so this covers
//! only the arrays and functions whose keys no step changes.

use rustc_hash::FxHashMap;

use super::event::Event;
use super::pattern::{find_component, split_component};
use super::tape::{Kind, Pattern};
use crate::{Notation, Outline, Selector, Value, format_path};

pub(super) struct ShownKeys<'a> {
    outline: &'a Outline,
    /// By the address of a part of an initial value.
    histories: FxHashMap<*const Value, History>,
    /// The values above the current one, each with the index of its child.
    parents: Vec<(&'a Value, usize)>,
    line: u64,
    pub first_partial_line: Option<u64>,
}

#[derive(Default)]
struct History {
    /// The last line that had all keys, or 0.
    complete_line: u64,
    /// By key, the last line whose partial object had it, or 0.
    key_lines: Vec<u64>,
}

impl<'a> ShownKeys<'a> {
    pub fn new(outline: &'a Outline) -> Self {
        Self {
            outline,
            histories: FxHashMap::default(),
            parents: Vec::new(),
            line: 0,
            first_partial_line: None,
        }
    }

    /// `event` is explained. Describes a key that it omits, and that an earlier line of its behaviour had.
    pub fn add_event(
        &mut self,
        event: &Event,
        line: u64,
        initial_values: &'a [Option<Value>],
    ) -> Option<String> {
        if event.is_start {
            self.histories.clear();
        }
        self.line = line;
        event.fields.iter().find_map(|field| {
            self.parents.clear();
            let value = initial_values[field.variable].as_ref()?;
            let depth = self.outline.fixed_depths[field.variable];
            let earlier_line = self.add_pattern(field.pattern, field.path, value, depth)?;
            let root = Selector::Field(self.outline.variables[field.variable][..].into());
            let selectors = self
                .parents
                .iter()
                .map(|(it, index)| it.get_selector(*index));
            let selectors = Vec::from_iter(std::iter::once(root).chain(selectors));
            let path = format_path(&selectors, self.outline.notation);
            Some(format!(
                "{path} is in the model and in line {earlier_line}, but missing in line {line}"
            ))
        })
    }

    /// Returns the earlier line of an omitted key, whose path it leaves in `self.parents`.
    fn add_pattern(
        &mut self,
        pattern: Pattern,
        path: &str,
        value: &'a Value,
        fixed_depth: usize,
    ) -> Option<u64> {
        if fixed_depth == 0 || value.count_children() == 0 || !is_container(pattern) {
            return None;
        }
        let notation = self.outline.notation;
        let add_child = |keys: &mut Self, child, path, index| {
            keys.parents.push((value, index));
            let line = keys.add_pattern(child, path, value.get_child(index), fixed_depth - 1);
            keys.parents.pop_if(|_| line.is_none());
            line
        };
        if let Some((component, rest)) = split_component(path) {
            let index = find_component(value, component, 0, notation)?;
            return add_child(self, pattern, rest, index);
        }
        let find_index = |(position, child): (usize, Pattern)| match pattern.get_kind() {
            Kind::Object => find_component(value, child.get_key(), position, notation),
            _ => Some(position),
        };
        let children = pattern.list_children().enumerate();
        // A Murphi record is never a table.
        if !(notation == Notation::Murphi && matches!(value, Value::Record(_))) {
            let history = self.histories.entry(value).or_default();
            if children.clone().count() == value.count_children() {
                history.complete_line = self.line;
            } else {
                self.first_partial_line.get_or_insert(self.line);
                let key_lines = &mut history.key_lines;
                key_lines.resize(value.count_children(), 0);
                (children.clone().filter_map(find_index)).for_each(|it| key_lines[it] = self.line);
                let last_lines = key_lines.iter().map(|&it| it.max(history.complete_line));
                let mut last_lines = last_lines.enumerate();
                if let Some((index, line)) = last_lines.find(|it| (1..self.line).contains(&it.1)) {
                    self.parents.push((value, index));
                    return Some(line);
                }
            }
        }
        (children.filter(|it| is_container(it.1)))
            .find_map(|it| add_child(self, it.1, "", find_index(it)?))
    }
}

fn is_container(pattern: Pattern) -> bool {
    matches!(pattern.get_kind(), Kind::Object | Kind::Array)
}
