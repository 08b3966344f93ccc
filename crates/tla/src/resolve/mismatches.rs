//! Finds the values of the configuration that differ from what they were meant to equal. A model value
//! differs from every other value without an error.

use std::collections::{BTreeSet, HashMap, HashSet};

use super::comparisons::{Uses, analyze_uses, collect_scalars};
use super::overrides::AppliedOverride;
use super::string_literals::{StringLiterals, is_label_beside_process};
use crate::config::{Override, Replacement};
use crate::spelling::{has_same_stem, is_misspelling, is_near_miss};
use crate::{DefinitionId, Expr, Named, Specification, Value};

pub struct ValueChecker<'a> {
    specification: &'a Specification,
    overrides: &'a [AppliedOverride<'a>],
    used_ids: &'a HashSet<DefinitionId>,
    values: HashMap<DefinitionId, &'a Value>,
    uses: HashMap<DefinitionId, Uses>,
    /// Those of the checked formulas.
    used_literals: StringLiterals<'a>,
    /// Those of all definitions and assumptions.
    all_literals: StringLiterals<'a>,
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

/// Returns the scalars that `entry` spells.
fn list_entry_scalars(entry: &Override) -> BTreeSet<Value> {
    match &entry.replacement {
        Replacement::Value(value) => list_scalars([value]),
        Replacement::Item(arguments, value) => list_scalars(arguments.iter().chain([value])),
        Replacement::Definition(_) => BTreeSet::new(),
    }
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

/// Whether `entry` is a `--const` that adds the model value `word` to numbered ones, as `n3` to `{n1, n2}`.
fn extends_numbering(entry: &Override, word: &str) -> bool {
    let original = list_scalars(&entry.replaced_value);
    let mut names = (original.iter().filter(|it| is_model_value(it))).filter_map(get_word);
    names.clone().all(|it| it != word) && names.any(|it| has_same_stem(it, word))
}

impl<'a> ValueChecker<'a> {
    /// `winners` has the entry that applies to each overridden definition.
    pub fn new(
        specification: &'a Specification,
        overrides: &'a [AppliedOverride<'a>],
        winners: &HashMap<DefinitionId, &'a Override>,
        used_ids: &'a HashSet<DefinitionId>,
        assumptions: &'a [Named<Expr>],
    ) -> Self {
        let values = HashMap::from_iter(
            (winners.iter()).filter_map(|(&id, entry)| Some((id, get_value(entry)?))),
        );
        let bodies = (specification.definitions.iter().enumerate())
            .filter(|(id, _)| !winners.contains_key(id))
            .map(|(id, definition)| (id, &definition.body));
        let used_bodies = bodies.clone().filter(|(id, _)| used_ids.contains(id));
        let assumed = assumptions.iter().map(|it| &it.formula);
        Self {
            used_literals: StringLiterals::collect_literals(
                &specification.definitions,
                used_bodies.map(|it| it.1),
            ),
            all_literals: StringLiterals::collect_literals(
                &specification.definitions,
                bodies.map(|it| it.1).chain(assumed),
            ),
            uses: analyze_uses(&specification.definitions, used_ids, &values),
            specification,
            overrides,
            used_ids,
            values,
        }
    }

    pub fn describe_mismatch(&self, applied: &AppliedOverride) -> Option<String> {
        let entry = applied.entry;
        let mut targets = applied.targets.iter();
        let mut uses = targets.clone().filter_map(|id| self.uses.get(id));
        if !targets.any(|id| self.used_ids.contains(id)) {
            return None;
        }
        let mismatch = get_value(entry).and_then(|value| {
            (uses.find_map(|uses| self.describe_comparison(entry, value, uses)))
                .or_else(|| self.describe_reference(entry, value))
                .or_else(|| self.describe_lost_inclusion(entry, value))
        });
        mismatch.or_else(|| self.describe_unknown_word(applied))
    }

    /// Reports a string or a model value that the specification never names, but that nearly or exactly spells a
    /// string of the checked formulas or of another entry.
    fn describe_unknown_word(&self, applied: &AppliedOverride) -> Option<String> {
        let used_entries = (self.overrides.iter())
            .filter(|it| it.targets.iter().any(|id| self.used_ids.contains(id)));
        let entries = Vec::from_iter(used_entries.map(|it| list_entry_scalars(it.entry)));
        let configured = BTreeSet::from_iter(entries.iter().flatten());
        let words = Vec::from_iter(configured.iter().filter_map(|it| get_word(it)));
        let strings = (configured.iter()).filter(|it| matches!(it, Value::String(_)));
        let strings = Vec::from_iter(strings.filter_map(|it| get_word(it)));
        list_entry_scalars(applied.entry).iter().find_map(|scalar| {
            let (Value::String(word) | Value::Model(word)) = scalar else {
                return None;
            };
            let word = word.as_str();
            let is_computed = self.used_literals.can_concatenate(word, &words);
            let is_known = match is_model_value(scalar) {
                true => self.is_deliberate(scalar) || extends_numbering(applied.entry, word),
                false => is_computed || self.all_literals.contains_text(word),
            };
            if is_known {
                return None;
            }
            // A string that resembles a third one is of a series, as `"nodeA"` and `"nodeB"` are.
            let is_in_series = |other: &str| {
                (strings.iter()).any(|&it| it != word && it != other && is_misspelling(it, other))
            };
            let other_entries = strings.iter().filter(|&&other| match other == word {
                true => is_model_value(scalar),
                false => word.len() > 2 && is_near_miss(word, other) && !is_in_series(other),
            });
            // An entry that lists both spellings means both.
            let is_listed_with = |other: &str| {
                let other = Value::String(self.specification.symbols.get_symbol(other));
                (entries.iter()).any(|it| it.contains(scalar) && it.contains(&other))
            };
            let intended = (is_computed.then(|| word.to_owned()).into_iter())
                .chain(self.used_literals.list_similar_strings(scalar))
                .chain(other_entries.map(|&it| it.to_owned()))
                .filter(|it| !is_listed_with(it))
                .filter(|it| !is_label_beside_process(self.specification, it, &applied.targets))
                .min_by_key(|it| it != word)?;
            Some(format!(
                "`{}` has {}, which the specification never names; did you mean the string {intended:?}?",
                applied.entry.name.text,
                describe_scalar(scalar)
            ))
        })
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
            let has_strings =
                matches!(other, Value::String(_)) && (!is_set(value) || is_only_compared);
            (get_word(scalar).zip(get_word(other))).is_some_and(|(word, other)| {
                let is_named = !is_model_value(scalar) && self.all_literals.contains_text(word);
                word.eq_ignore_ascii_case(other)
                    || has_strings && !is_named && is_misspelling(word, other)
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
        let [scalar, other] = &own.difference(&others).find_map(|scalar| {
            let mut candidates = others.difference(&own);
            let first = candidates.clone().next();
            let other = (candidates.find(|other| is_near_miss(scalar, other)))
                .or(first.filter(|other| is_never_equal && has_other_kind(scalar, other)))?;
            Some([scalar.clone(), other.clone()])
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
