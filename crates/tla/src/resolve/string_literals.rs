//! Finds the string that a word of the configuration may have been meant to be. It does not follow values, so it
//! does not depend on how the two meet.

use std::collections::{BTreeSet, HashSet};

use crate::spelling::is_near_miss;
use crate::{Builtin, Definition, DefinitionId, Expr, ExprKind, Specification, Value};

/// A model value of fewer characters, such as `a` beside `"A"`, is reported only for a string of the same text.
const MIN_INEXACT_LENGTH: usize = 3;

/// The strings in the text of some formulas.
#[derive(Default)]
pub struct StringLiterals<'a> {
    strings: BTreeSet<&'a str>,
    field_names: BTreeSet<&'a str>,
    /// The literals that are operands of `\o`.
    affixes: BTreeSet<&'a str>,
    builtins: HashSet<Builtin>,
}

fn get_string(node: &Expr) -> Option<&str> {
    match &node.kind {
        ExprKind::Constant(Value::String(text)) => Some(text.as_str()),
        _ => None,
    }
}

impl<'a> StringLiterals<'a> {
    /// Does not follow calls.
    pub fn collect_literals(
        definitions: &[Definition],
        formulas: impl IntoIterator<Item = &'a Expr>,
    ) -> Self {
        let (mut literals, mut pending) = (Self::default(), Vec::from_iter(formulas));
        let is_conversion = |node: &Expr| matches!(node.kind, ExprKind::Call(id, _) if definitions[id].name == "ToString");
        while let Some(node) = pending.pop() {
            literals.strings.extend(get_string(node));
            if let Some((record, Value::String(name))) = node.split_field_selection() {
                literals.field_names.insert(name.as_str());
                pending.push(record);
                continue;
            }
            match &node.kind {
                ExprKind::Record(fields) | ExprKind::RecordSet(fields) => {
                    (literals.field_names).extend(fields.iter().map(|it| it.0.as_str()));
                }
                ExprKind::Except(function, updates) => {
                    for update in updates {
                        let keys = update.path.iter();
                        (literals.field_names).extend(keys.clone().filter_map(get_string));
                        pending.extend(keys.filter(|key| get_string(key).is_none()));
                        pending.push(&update.value);
                    }
                    pending.push(function);
                    continue;
                }
                // A string that is compared with the text of a value may well spell a model value.
                ExprKind::Builtin(Builtin::Equal | Builtin::NotEqual, operands)
                    if operands.iter().any(is_conversion) =>
                {
                    pending.extend(operands.iter().filter(|it| get_string(it).is_none()));
                    continue;
                }
                ExprKind::Builtin(builtin, _) => _ = literals.builtins.insert(*builtin),
                ExprKind::Call(id, operands) if definitions[*id].name == r"\o" => {
                    (literals.affixes).extend(operands.iter().filter_map(get_string));
                }
                _ => {}
            }
            node.visit_children(|child| pending.push(child));
        }
        literals
    }

    pub fn contains_text(&self, text: &str) -> bool {
        self.strings.contains(text) || self.field_names.contains(text)
    }

    /// Whether `\o` can build `text` from a literal and other literals, `configured_words` and numbers.
    pub fn can_concatenate(&self, text: &str, configured_words: &[&str]) -> bool {
        if !self.builtins.contains(&Builtin::Concat) {
            return false;
        }
        let has_numbers = self.builtins.contains(&Builtin::ToString);
        let digits = ["0", "1", "2", "3", "4", "5", "6", "7", "8", "9"];
        let others = (configured_words.iter()).chain(digits.iter().filter(|_| has_numbers));
        let parts = (self.strings.iter().map(|&it| (it, true)))
            .chain(others.map(|&it| (it, false)))
            .filter(|(part, _)| !part.is_empty() && *part != text);
        // The length of a prefix that the parts can build, and whether one of them is a literal.
        let mut prefixes = BTreeSet::from([(0, false)]);
        while let Some((length, has_literal)) = prefixes.pop_first() {
            if length == text.len() && has_literal {
                return true;
            }
            let next = (parts.clone()).filter(|(part, _)| text[length..].starts_with(part));
            prefixes.extend(next.map(|it| (length + it.0.len(), has_literal || it.1)));
        }
        false
    }

    /// Returns the strings that `word`, a string or a model value, nearly or exactly spells.
    pub fn list_similar_strings(&self, word: &Value) -> Vec<String> {
        let (text, is_string) = match word {
            Value::String(text) => (text.as_str(), true),
            Value::Model(text) => (text.as_str(), false),
            _ => return Vec::new(),
        };
        // Without `DOMAIN`, a model value that should be a field name is an evaluation error.
        let has_fields = is_string || self.builtins.contains(&Builtin::Domain);
        let fields = self.field_names.iter().filter(|_| has_fields);
        let concatenations = (self.affixes.iter()).flat_map(|&affix| {
            (self.strings.iter()).flat_map(move |&it| [[affix, it].concat(), [it, affix].concat()])
        });
        // With another first letter, a model value is another word, as `none` is beside `"Done"`.
        let get_initial = |word: &str| word.chars().next().map(|it| it.to_ascii_lowercase());
        let is_inexact = |other: &str| {
            is_string || text.len() >= MIN_INEXACT_LENGTH && get_initial(text) == get_initial(other)
        };
        (self.strings.iter().chain(fields).map(|&it| it.to_owned()))
            .chain(concatenations)
            .filter(|it| it == text || is_inexact(it) && is_near_miss(text, it))
            .collect()
    }
}

/// Whether `text` is a PlusCal label, and the constants `ids` name processes, as in `p1` beside `"p1"`.
pub fn is_label_beside_process(
    specification: &Specification,
    text: &str,
    ids: &[DefinitionId],
) -> bool {
    let definitions = &specification.definitions;
    let process_sets = definitions.iter().filter(|it| it.name == "ProcSet");
    let callees = crate::rewrite::list_callees(definitions, process_sets.map(|it| &it.body));
    ids.iter().any(|id| callees.contains(id)) && definitions.iter().any(|it| it.name == text)
}
