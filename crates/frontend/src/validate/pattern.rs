//! Compares a JSON value of a log line with a model's value.

use super::matching::has_perfect_matching;
use super::tape::{Kind, Pattern};
use crate::{Notation, Outline, Value};

/// Where a value differs from a pattern.
pub(super) struct Mismatch<'a> {
    /// The value and the child index of each level above, innermost first.
    pub parents: Vec<(&'a Value, usize)>,
    pub actual: &'a Value,
    pub expected: Expectation<'a>,
}

pub(super) enum Expectation<'a> {
    Pattern(Pattern<'a>),
    /// A field name or an index.
    Component(&'a str),
    /// The value does not exist, because the object for its function lacks that key.
    Absence,
}

#[derive(Clone, Copy)]
pub(super) struct MatchOptions {
    pub notation: Notation,
    /// Every object counts as marked partial.
    pub allows_partial_objects: bool,
    pub source_name: &'static str,
}

type Comparison<'a> = Result<(), Box<Mismatch<'a>>>;

impl<'a> Pattern<'a> {
    pub fn matches_value(self, value: &Value, options: MatchOptions) -> bool {
        match (self.get_kind(), value) {
            (Kind::Null, Value::Undefined) => true,
            (Kind::Boolean(expected), Value::Boolean(actual)) => expected == actual,
            (Kind::Integer(expected), Value::Integer(actual)) => expected == actual,
            (Kind::Integer(expected), Value::Symbol(name)) => {
                get_scalarset_index(name).and_then(|text| text.parse().ok()) == Some(*expected)
            }
            (Kind::Text(text), _) => has_text(value, text, options.notation),
            (Kind::Array, Value::Set(elements)) => {
                let patterns = Vec::from_iter(self.list_children());
                patterns.len() == elements.len()
                    && has_perfect_matching(elements.len(), |pattern, element| {
                        patterns[pattern].matches_value(&elements[element], options)
                    })
            }
            _ => (self.compare_children(value, options)).is_some_and(|result| result.is_ok()),
        }
    }

    /// Compares the pattern with the part of `value` at `path`, such as `[1].phase`.
    pub fn compare_at(
        self,
        path: &'a str,
        value: &'a Value,
        options: MatchOptions,
    ) -> Comparison<'a> {
        if let Some((component, rest)) = split_component(path) {
            return (self.compare_component(component, rest, value, 0, options)).map(drop);
        }
        match self.compare_children(value, options) {
            Some(result) => result,
            None if self.matches_value(value, options) => Ok(()),
            None => Err(create_mismatch(value, Expectation::Pattern(self))),
        }
    }

    /// Returns a component of `path`, or a key within the pattern, that `value` lacks. An index outside
    /// an array does not count, because the system may have exceeded the bounds of the model.
    pub fn find_missing_component(
        self,
        path: &'a str,
        value: &Value,
        outline: &Outline,
    ) -> Option<&'a str> {
        let descend = |pattern: Self, component, rest| match find_component(
            value,
            component,
            0,
            outline.notation,
        ) {
            Some(index) => pattern.find_missing_component(rest, value.get_child(index), outline),
            None => (!matches!(value, Value::Map(_))).then_some(component),
        };
        match (split_component(path), self.get_kind()) {
            (Some((component, rest)), _) => descend(self, component, rest),
            (None, Kind::Object { .. }) => self
                .list_children()
                .find_map(|it| descend(it, it.get_key(), "")),
            (None, _) => {
                (self.list_children().zip(0..value.count_children())).find_map(|(it, index)| {
                    it.find_missing_component("", value.get_child(index), outline)
                })
            }
        }
    }

    /// Returns `None` unless the pattern describes the children of `value` one by one.
    fn compare_children(self, value: &'a Value, options: MatchOptions) -> Option<Comparison<'a>> {
        let mut children = self.list_children().enumerate();
        match (self.get_kind(), value) {
            (
                &Kind::Object { is_partial },
                Value::Record(_) | Value::Map(_) | Value::Sequence(_),
            ) => Some(self.compare_entries(
                value,
                is_partial || options.allows_partial_objects,
                options,
            )),
            // In TLA+, a record is also a function.
            (Kind::Array, Value::Record(_)) if options.notation != Notation::Tla => None,
            (Kind::Array, Value::Record(_) | Value::Map(_) | Value::Sequence(_))
                if children.clone().count() == value.count_children() =>
            {
                Some(
                    children.try_for_each(|(index, child)| {
                        child.compare_child("", value, index, options)
                    }),
                )
            }
            _ => None,
        }
    }

    /// Compares the entries of this object with `value`. Unless it is partial, it must have every key.
    fn compare_entries(
        self,
        value: &'a Value,
        is_partial: bool,
        options: MatchOptions,
    ) -> Comparison<'a> {
        let mut is_logged = vec![false; value.count_children()];
        for (hint, child) in self.list_children().enumerate() {
            is_logged[child.compare_component(child.get_key(), "", value, hint, options)?] = true;
        }
        let Some(index) = is_logged.iter().position(|&it| !it && !is_partial) else {
            return Ok(());
        };
        let mut mismatch = create_mismatch(value.get_child(index), Expectation::Absence);
        mismatch.parents.push((value, index));
        Err(mismatch)
    }

    /// Returns the index of `component` in `value`.
    fn compare_component(
        self,
        component: &'a str,
        rest: &'a str,
        value: &'a Value,
        hint: usize,
        options: MatchOptions,
    ) -> Result<usize, Box<Mismatch<'a>>> {
        let index = find_component(value, component, hint, options.notation)
            .ok_or_else(|| create_mismatch(value, Expectation::Component(component)))?;
        self.compare_child(rest, value, index, options)
            .map(|()| index)
    }

    fn compare_child(
        self,
        path: &'a str,
        value: &'a Value,
        index: usize,
        options: MatchOptions,
    ) -> Comparison<'a> {
        (self.compare_at(path, value.get_child(index), options)).map_err(|mut mismatch| {
            mismatch.parents.push((value, index));
            mismatch
        })
    }
}

fn create_mismatch<'a>(actual: &'a Value, expected: Expectation<'a>) -> Box<Mismatch<'a>> {
    let parents = Vec::new();
    Box::new(Mismatch {
        parents,
        actual,
        expected,
    })
}

/// Returns the index of a child of `value`. The search starts at `hint`, because logs mostly keep the
/// order.
pub(super) fn find_component(
    value: &Value,
    component: &str,
    hint: usize,
    notation: Notation,
) -> Option<usize> {
    let count = value.count_children();
    (hint..count)
        .chain(0..hint.min(count))
        .find(|&index| match value {
            Value::Record(fields) => is_string_text(&fields[index].0, component),
            Value::Map(entries) => has_text(&entries[index].0, component, notation),
            _ => component.parse() == Ok(index + 1),
        })
}

/// Splits `path`, such as `[1].phase`, into its first index or field name and the rest.
pub(super) fn split_component(path: &str) -> Option<(&str, &str)> {
    let (component, rest) = match path.strip_prefix('[') {
        _ if path.is_empty() => return None,
        Some(path) => split_index(path),
        None => split_name(path.strip_prefix('.').unwrap_or(path)),
    };
    Some((component, rest.strip_prefix(']').unwrap_or(rest)))
}

/// Splits `path`, which follows a `[`, before the bracket that closes it. An index that is no value,
/// such as a string without quotes, need not be balanced, and then ends at the first `]`.
fn split_index(path: &str) -> (&str, &str) {
    let (mut depth, mut is_quoted, mut is_escaped) = (1, false, false);
    let end = path.bytes().position(|byte| {
        match byte {
            _ if is_escaped => is_escaped = false,
            b'\\' => is_escaped = is_quoted,
            b'"' => is_quoted = !is_quoted,
            b'[' if !is_quoted => depth += 1,
            b']' if !is_quoted => depth -= 1,
            _ => {}
        }
        depth == 0
    });
    path.split_at(end.or_else(|| path.find(']')).unwrap_or(path.len()))
}

/// Splits `path` into its leading name and the rest.
pub(super) fn split_name(path: &str) -> (&str, &str) {
    split_at_byte(path, |byte| matches!(byte, b'.' | b'['))
}

fn split_at_byte(text: &str, is_delimiter: impl FnMut(u8) -> bool) -> (&str, &str) {
    text.split_at(text.bytes().position(is_delimiter).unwrap_or(text.len()))
}

fn get_scalarset_index(name: &str) -> Option<&str> {
    let separator = name.bytes().rposition(|byte| !byte.is_ascii_digit())?;
    (name.as_bytes()[separator] == b'_').then(|| &name[separator + 1..])
}

/// Whether `text` is `content`, without quotes, with them, or as a trace shows it.
fn is_string_text(content: &str, text: &str) -> bool {
    let unquoted = text.strip_prefix('"').and_then(|it| it.strip_suffix('"'));
    content == text
        || unquoted
            .is_some_and(|it| it == content || it.contains('\\') && format!("{content:?}") == text)
}

fn has_text(value: &Value, text: &str, notation: Notation) -> bool {
    match value {
        Value::Symbol(name) => **name == *text || get_scalarset_index(name) == Some(text),
        Value::String(content) => is_string_text(content, text),
        Value::Integer(value) => text.parse() == Ok(*value),
        Value::Boolean(value) => text.eq_ignore_ascii_case(if *value { "true" } else { "false" }),
        _ => value.has_text(text, notation),
    }
}
