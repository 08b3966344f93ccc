//! Edits of a model's text that drop or weaken one of its rules. See `journal/design/mutation.md`.

use std::collections::BTreeSet;
use std::ops::Range;

use indexmap::IndexMap;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::SourceFile;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum MutationKind {
    /// Changes a condition of a rule.
    Guard,
    /// Drops an assignment.
    Effect,
    Fairness,
    /// Makes the conclusion of an implication in a property false. A model that still passes never has the premise.
    Premise,
    /// Turns a property off.
    Property,
}

#[derive(Clone, Debug)]
pub struct Mutation {
    pub kind: MutationKind,
    /// An index into [`MutationList::sources`].
    pub file: usize,
    /// 1-based, in [`MutationList::stored_sources`].
    pub line: u32,
    /// The bytes that `replacement` replaces.
    pub range: Range<usize>,
    pub replacement: String,
    /// Stands for a long `replacement` that an unrelated edit can change, in ids and reports.
    pub summary: Option<String>,
    /// The rule, definition or property that has the text.
    pub declaration: String,
    /// Indexes into [`Outline::rules`](crate::Outline::rules) of the rules whose steps can change.
    pub rules: BTreeSet<usize>,
}

pub struct MutationList {
    /// The texts as the front end has read them.
    pub sources: Vec<SourceFile>,
    /// The same, without a generated PlusCal translation.
    pub stored_sources: Vec<SourceFile>,
    /// In source order.
    pub mutations: Vec<Mutation>,
}

impl MutationList {
    /// Merges equal edits, and omits those that change nothing.
    pub fn new(sources: Vec<SourceFile>, mutations: Vec<Mutation>) -> Self {
        let mut edits = IndexMap::<_, Mutation>::new();
        for mut mutation in mutations {
            let Range { start, end } = mutation.range;
            if sources[mutation.file].text[start..end] != mutation.replacement {
                let key = (mutation.file, start, !end, mutation.replacement.clone());
                let rules = std::mem::take(&mut mutation.rules);
                edits.entry(key).or_insert(mutation).rules.extend(rules);
            }
        }
        edits.sort_keys();
        let mutations = edits.into_values().collect();
        Self {
            stored_sources: sources.clone(),
            sources,
            mutations,
        }
    }

    pub fn get_original_text(&self, mutation: &Mutation) -> &str {
        &self.sources[mutation.file].text[mutation.range.clone()]
    }

    /// Returns the files that `mutations` change, each with its index. Their ranges must not overlap.
    pub fn apply_mutations(&self, mutations: &[&Mutation]) -> Vec<(usize, SourceFile)> {
        let groups = mutations.iter().into_group_map_by(|it| it.file).into_iter();
        let apply_group = |(file, group): (usize, Vec<&&Mutation>)| {
            let mut source = self.sources[file].clone();
            for mutation in group.iter().sorted_by_key(|it| it.range.start).rev() {
                let text = pad_replacement(&source.text, &mutation.range, &mutation.replacement);
                source.text.replace_range(mutation.range.clone(), &text);
            }
            (file, source)
        };
        groups.map(apply_group).collect()
    }
}

/// Pads `replacement` so that the text after `range` keeps its lines, and the bullets of TLA+ their columns.
fn pad_replacement(text: &str, range: &Range<usize>, replacement: &str) -> String {
    let get_last_line = |text: &str| text.rsplit('\n').next().unwrap_or_default().to_owned();
    let count_newlines = |text: &str| text.matches('\n').count();
    let missing_count =
        count_newlines(&text[range.clone()]).saturating_sub(count_newlines(replacement));
    let padded = replacement.to_owned() + &"\n".repeat(missing_count);
    let rest = text[range.end..].lines().next().unwrap_or_default();
    if ![r"/\", r"\/", r"\land", r"\lor", "∧", "∨"]
        .iter()
        .any(|it| rest.contains(it))
    {
        return padded;
    }
    let blanks = get_last_line(&text[..range.end]).replace(|it| it != '\t', " ");
    let last_line = get_last_line(&(get_last_line(&text[..range.start]) + &padded));
    match blanks.get(last_line.chars().count()..) {
        Some(padding) if !blanks.contains('\t') => padded + padding,
        _ => padded + "\n" + &blanks,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replacement_keeps_later_lines_and_the_columns_of_bullets() {
        for (text, range, expected) in [
            ("A == x >\n 1\nB", 5..11, "TRUE\n"),
            (r"A == x > 10 /\ \/ B", 5..11, "TRUE  "),
            (r"A == x /\ \/ B", 5..6, "TRUE\n      "),
        ] {
            assert_eq!(pad_replacement(text, &range, "TRUE"), expected);
        }
    }
}
