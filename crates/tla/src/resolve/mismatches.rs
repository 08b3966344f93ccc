//! Finds the values of the configuration that differ from what they were meant to equal. A model value
//! differs from every other value without an error.

use std::collections::{BTreeSet, HashMap, HashSet};

use super::comparisons::{Uses, analyze_uses, collect_scalars, list_unquoted_words};
use super::overrides::AppliedOverride;
use crate::config::{Override, Replacement};
use crate::spelling::is_misspelling;
use crate::{DefinitionId, Specification, Value};

pub struct ValueChecker<'a> {
    specification: &'a Specification,
    overrides: &'a [AppliedOverride<'a>],
    used_ids: &'a HashSet<DefinitionId>,
    values: HashMap<DefinitionId, &'a Value>,
    uses: HashMap<DefinitionId, Uses>,
}

fn get_value(entry: &Override) -> Option<&Value> {
    match &entry.replacement {
        Replacement::Value(value) => Some(value),
        _ => None,
    }
}

fn list_scalars<'a>(values: impl IntoIterator<Item = &'a Value>) -> BTreeSet<Value> {
    let mut scalars = BTreeSet::new();
    (values.into_iter()).for_each(|value| collect_scalars(value, &mut scalars));
    scalars
}

fn is_model_value(value: &Value) -> bool {
    matches!(value, Value::Model(_))
}

fn get_word(value: &Value) -> Option<&str> {
    match value {
        Value::Model(word) | Value::String(word) => Some(word.as_str()),
        Value::Bool(true) => Some("TRUE"),
        Value::Bool(false) => Some("FALSE"),
        _ => None,
    }
}

fn describe_scalar(value: &Value) -> String {
    match value {
        Value::Model(_) => format!("the model value {value}"),
        Value::String(_) => format!("the string {value}"),
        _ => value.to_string(),
    }
}

impl<'a> ValueChecker<'a> {
    /// `winners` has the entry that applies to each overridden definition.
    pub fn new(
        specification: &'a Specification,
        overrides: &'a [AppliedOverride<'a>],
        winners: &HashMap<DefinitionId, &'a Override>,
        used_ids: &'a HashSet<DefinitionId>,
    ) -> Self {
        let values = HashMap::from_iter(
            (winners.iter()).filter_map(|(&id, entry)| Some((id, get_value(entry)?))),
        );
        Self {
            uses: analyze_uses(&specification.definitions, used_ids, &values),
            specification,
            overrides,
            used_ids,
            values,
        }
    }

    pub fn describe_mismatch(&self, applied: &AppliedOverride) -> Option<String> {
        let (entry, value) = (applied.entry, get_value(applied.entry)?);
        let mut targets = applied.targets.iter();
        let mut uses = targets.clone().filter_map(|id| self.uses.get(id));
        if !targets.any(|id| self.used_ids.contains(id)) {
            return None;
        }
        (uses.find_map(|uses| self.describe_comparison(entry, value, uses)))
            .or_else(|| self.describe_reference(entry, value))
            .or_else(|| self.describe_lost_inclusion(entry, value))
    }

    /// Whether the user has declared `value` as a model value, by `@name` or `name = name`.
    fn is_deliberate(&self, value: &Value) -> bool {
        let Value::Model(name) = value else {
            return false;
        };
        (self.overrides.iter()).any(|AppliedOverride { entry, .. }| {
            let text = &self.specification.sources[entry.name.span.file as usize].text;
            let is_marked = entry.is_option && text.contains(&format!("@{}", name.as_str()));
            is_marked || entry.name.text == name.as_str() && get_value(entry) == Some(value)
        })
    }

    /// Reports a scalar of `value` that equals nothing that it is compared with. It must be written almost like
    /// one of those, or be good for nothing else.
    fn describe_comparison(&self, entry: &Override, value: &Value, uses: &Uses) -> Option<String> {
        let compared = &uses.compared;
        let compared_values = compared.entries.iter().map(|id| self.values[id]);
        let own = list_scalars([value]);
        let others = list_scalars(compared_values.clone().chain(&compared.literals));
        let is_set = |value: &Value| matches!(value, Value::Set(_));
        let is_only_compared = !uses.has_other_uses && !compared.is_incomplete;
        let is_near_miss = |scalar: &Value, other: &Value| {
            let may_be_misspelled =
                matches!(other, Value::String(_)) && (!is_set(value) || is_only_compared);
            (get_word(scalar).zip(get_word(other))).is_some_and(|(word, other)| {
                word.eq_ignore_ascii_case(other) || may_be_misspelled && is_misspelling(word, other)
            })
        };
        // Two single entries may be an option and one of its alternatives, as in `Limit = NoLimit`.
        let is_never_equal = is_only_compared
            && own.is_disjoint(&others)
            && (!compared.literals.is_empty() || compared_values.chain([value]).any(is_set));
        let has_other_kind = |scalar: &Value, other: &Value| {
            (others.iter()).all(|it| is_model_value(it) != is_model_value(scalar))
                && !self.is_deliberate(scalar)
                && !self.is_deliberate(other)
        };
        let mismatch = own.difference(&others).find_map(|scalar| {
            let mut candidates = others.difference(&own);
            let first = candidates.clone().next();
            let other = (candidates.find(|other| is_near_miss(scalar, other)))
                .or(first.filter(|other| is_never_equal && has_other_kind(scalar, other)))?;
            Some([scalar.clone(), other.clone()])
        });
        let [scalar, other] = &mismatch.or_else(|| {
            list_unquoted_words(value, &uses.stored_strings)
                .find(|[word, _]| !self.is_deliberate(word))
        })?;
        Some(format!(
            "`{}` is compared with {}, which {} does not equal",
            entry.name.text,
            describe_scalar(other),
            describe_scalar(scalar)
        ))
    }

    /// Whether a set or another structured value of the configuration contains `value`.
    fn is_declared_element(&self, value: &Value) -> bool {
        (self.values.values()).any(|&other| other != value && list_scalars([other]).contains(value))
    }

    /// Reports a model value that has the name of a Boolean, a constant or a definition.
    fn describe_reference(&self, entry: &Override, value: &Value) -> Option<String> {
        let (Value::Model(word), name) = (value, &entry.name.text) else {
            return None;
        };
        let word = word.as_str();
        let mut definitions = self.specification.definitions.iter().enumerate();
        let advice = if word.to_ascii_lowercase().parse::<bool>().is_ok() {
            format!("= {}", word.to_ascii_uppercase())
        } else {
            definitions.find(|(id, it)| {
                it.name == word && it.parameters.is_empty() && self.values.get(id) != Some(&value)
            })?;
            format!("<- {word}")
        };
        (!self.is_deliberate(value) && !self.is_declared_element(value)).then(|| {
            format!("`{name} = {word}` declares a new model value; did you mean `{name} {advice}`?")
        })
    }

    /// Reports model values that the configuration has within another set, if `--const` separates the two.
    fn describe_lost_inclusion(&self, entry: &Override, value: &Value) -> Option<String> {
        let list_original_scalars =
            |it: &Override| list_scalars(it.replaced_value.as_ref().or(get_value(it)));
        let (original, own) = (list_original_scalars(entry), list_scalars([value]));
        let is_selection = !original.is_empty() && original.iter().all(is_model_value);
        if !is_selection || own.iter().all(|it| self.is_deliberate(it)) {
            return None;
        }
        let mut entries = self.overrides.iter().map(|it| it.entry);
        let superset = entries.find(|other| {
            matches!(get_value(other), Some(set @ Value::Set(elements))
                if !elements.is_empty() && own.is_disjoint(&list_scalars([set])))
                && original.is_subset(&list_original_scalars(other))
        })?;
        Some(format!(
            "`{}` lies within `{}` in the configuration, but now has none of its elements",
            entry.name.text, superset.name.text
        ))
    }
}
