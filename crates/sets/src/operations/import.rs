//! Converts the terms of a model into those of a plan, which may store [keyed fields](crate::symbolic::KeyedFields).

use fleetcheck_model::KeyReference;
use fleetcheck_model::ir::{Interval, Operator};
use itertools::Itertools;
use rustc_hash::FxHashMap;

use crate::plan::FieldParts;
use crate::planted::ImportFault;
use crate::symbolic::{RuleTerms, create_table, list_runs};
use crate::term::{Shape, TermId, Terms};

/// A rule becomes one action for each combination of the keys of at most this many references.
const MAX_SPLIT_COUNT: usize = 2;

/// Some references, each with the key that it names.
type Assumption = [Option<(usize, u32)>; MAX_SPLIT_COUNT];
const NO_ASSUMPTION: Assumption = [None; MAX_SPLIT_COUNT];

#[derive(Default)]
pub struct ImportCache {
    /// Each term comes with the set of the references on which it depends.
    general: FxHashMap<TermId, (TermId, u64)>,
    specialized: FxHashMap<(TermId, Assumption), TermId>,
}

pub struct Importer<'a> {
    pub source: &'a Terms,
    pub target: &'a Terms,
    pub references: &'a [KeyReference],
    pub parts: &'a FieldParts,
    pub cache: &'a mut ImportCache,
}

fn find_assumed_key(assumption: Assumption, reference: usize) -> Option<u32> {
    let mut entries = assumption.into_iter().flatten();
    entries.find(|it| it.0 == reference).map(|it| it.1)
}

fn list_members(set: u64) -> impl Iterator<Item = usize> + Clone {
    fleetcheck_model::iterate_bits(set)
}

impl Importer<'_> {
    /// Also returns the set of the references on which `term` depends.
    pub fn import_term(&mut self, term: TermId) -> (TermId, u64) {
        if term.is_immediate() {
            return (term, 0);
        }
        if let Some(&entry) = self.cache.general.get(&term) {
            return entry;
        }
        let mut references = 0;
        let imported = match self.source.get_shape(term) {
            Shape::Field(field) => {
                references = self.parts.get_reference_set(field);
                self.read_field(field, NO_ASSUMPTION)
            }
            shape => self.target.create_term(shape.map_operands(|operand| {
                let (operand, operand_references) = self.import_term(operand);
                references |= operand_references;
                operand
            })),
        };
        self.cache.general.insert(term, (imported, references));
        (imported, references)
    }

    /// The result equals `term` in the states that satisfy `assumption`.
    fn specialize_term(&mut self, term: TermId, assumption: Assumption) -> TermId {
        let (general, references) = self.import_term(term);
        if (assumption.iter().flatten()).all(|it| references >> it.0 & 1 == 0) {
            return general;
        }
        if let Some(&specialized) = self.cache.specialized.get(&(term, assumption)) {
            return specialized;
        }
        let specialized = match self.source.get_shape(term) {
            Shape::Field(field) => self.read_field(field, assumption),
            Shape::Binary(operator, left, right)
                if let Shape::Field(field) = self.source.get_shape(left)
                    && let Some(codes) = self.find_assumed_codes(field, assumption)
                    && let (range, false) =
                        operator.evaluate_range(codes, self.source.get_range(right))
                    && let Some(value) = range.get_constant() =>
            {
                self.target.create_constant(value)
            }
            Shape::Select(test, then, other) => match self.specialize_term(test, assumption) {
                TermId::TRUE => self.specialize_term(then, assumption),
                TermId::FALSE => self.specialize_term(other, assumption),
                test => {
                    let [then, other] =
                        [then, other].map(|it| self.specialize_term(it, assumption));
                    self.target.create_select(test, then, other)
                }
            },
            shape => (self.target)
                .create_term(shape.map_operands(|it| self.specialize_term(it, assumption))),
        };
        (self.cache.specialized).insert((term, assumption), specialized);
        specialized
    }

    /// Returns bounds on the code of `field`, if it is the selector of a reference of `assumption`.
    fn find_assumed_codes(&self, field: u32, assumption: Assumption) -> Option<Interval> {
        let mut entries = assumption.into_iter().flatten();
        let (reference, key) = entries.find(|it| self.references[it.0].selector == field)?;
        let keys = &self.references[reference].code_keys;
        let low = keys.iter().position(|&it| it == key)?;
        let high = keys.iter().rposition(|&it| it == key)?;
        Some(Interval::new(low as i64, high as i64))
    }

    fn create_field(&self, field: u32) -> TermId {
        self.target.create_term(Shape::Field(field))
    }

    fn test_key(&self, actual: TermId, expected: u32) -> TermId {
        (self.target).create_binary(Operator::Equal, actual, TermId::from_code(expected))
    }

    /// Returns the key that the selector of `reference` names if it has `code`.
    fn convert_to_key(&self, reference: usize, code: TermId) -> TermId {
        let keys = self.references[reference].code_keys.iter();
        let entries = (0..).zip(keys.map(|&key| TermId::from_code(key)));
        create_table(self.target, code, &list_runs(entries, None, 0))
    }

    fn read_key(&self, reference: usize, assumption: Assumption) -> TermId {
        let selector = self.references[reference].selector;
        match (
            find_assumed_key(assumption, reference),
            self.parts.find_tag(selector),
        ) {
            (Some(key), _) => TermId::from_code(key),
            (None, Some(tag)) => self.create_field(tag),
            (None, None) => self.convert_to_key(reference, self.create_field(selector)),
        }
    }

    fn read_field(&self, field: u32, assumption: Assumption) -> TermId {
        let codes = self.find_assumed_codes(field, assumption);
        if let Some(code) = codes.and_then(Interval::get_constant) {
            return self.target.create_constant(code);
        }
        let Some((reference, parts)) = self.parts.find_parts(field) else {
            return self.create_field(field);
        };
        let actual = self.read_key(reference, assumption);
        parts.fold(self.create_field(field), |other, (key, part)| {
            (self.target).create_select(self.test_key(actual, key), self.create_field(part), other)
        })
    }

    /// Returns the key that the selector of `reference` names if it has the code `value`, and a set that has that key.
    fn import_key(
        &mut self,
        reference: usize,
        value: TermId,
        assumption: Assumption,
        cache: &mut FxHashMap<TermId, (TermId, u64)>,
    ) -> (TermId, u64) {
        if let Some(&entry) = cache.get(&value) {
            return entry;
        }
        let entry = match self.source.get_shape(value) {
            Shape::Select(test, then, other) => {
                let test = self.specialize_term(test, assumption);
                let mut import = |branch| self.import_key(reference, branch, assumption, cache);
                match test {
                    TermId::TRUE => import(then),
                    TermId::FALSE => import(other),
                    _ => {
                        let (then, other) = (import(then), import(other));
                        let key = self.target.create_select(test, then.0, other.0);
                        (key, then.1 | other.1)
                    }
                }
            }
            shape => {
                let key = match shape == Shape::Field(self.references[reference].selector) {
                    true => self.read_key(reference, assumption),
                    false => {
                        let code = self.specialize_term(value, assumption);
                        self.convert_to_key(reference, code)
                    }
                };
                let Interval { low, high } = self.target.get_range(key);
                (key, (low..=high).fold(0, |keys, key| keys | 1 << key))
            }
        };
        cache.insert(value, entry);
        entry
    }

    /// Appends actions whose steps together are those of `rule`. Each knows the keys of the references that `rule` uses,
    /// so it touches only their parts.
    pub fn import_rule(&mut self, rule: &RuleTerms, actions: &mut Vec<TermId>) {
        let (mut written, mut read) = (0, self.import_term(rule.fires).1);
        for &(field, value) in &rule.writes {
            written |= self.parts.get_reference_set(field);
            read |= self.import_term(value).1;
        }
        let split = [read | written, written, 0]
            .into_iter()
            .find(|it| it.count_ones() as usize <= MAX_SPLIT_COUNT);
        let choices = list_members(split.unwrap_or(0)).map(|reference| {
            let keys = self.references[reference].code_keys.iter().unique();
            keys.map(move |&key| (reference, key))
        });
        for choice in choices.multi_cartesian_product().collect_vec() {
            let assumption = std::array::from_fn(|index| choice.get(index).copied());
            let mut guard = self.specialize_term(rule.fires, assumption);
            if guard == TermId::FALSE {
                continue;
            }
            for &(reference, key) in &choice {
                let test = self.test_key(self.read_key(reference, NO_ASSUMPTION), key);
                guard = self.target.conjoin_terms(test, guard);
            }
            // Per written reference, the cases of its new key, each with its condition.
            let cases = list_members(written).map(|reference| {
                let selector = self.references[reference].selector;
                let write = rule.writes.iter().find(|write| write.0 == selector);
                let value =
                    write.map_or(self.source.create_term(Shape::Field(selector)), |it| it.1);
                let (new, keys) =
                    self.import_key(reference, value, assumption, &mut FxHashMap::default());
                if find_assumed_key(assumption, reference).is_none() {
                    return vec![(reference, new, TermId::TRUE)];
                }
                let keys = list_members(keys).map(|key| key as u32);
                Vec::from_iter(
                    keys.map(|key| (reference, TermId::from_code(key), self.test_key(new, key))),
                )
            });
            for case in cases.collect_vec().into_iter().multi_cartesian_product() {
                let guard =
                    (case.iter()).fold(guard, |guard, it| self.target.conjoin_terms(guard, it.2));
                let mut writes = Vec::new();
                for &(field, value) in &rule.writes {
                    if self.parts.find_parts(field).is_none() {
                        writes.push((field, self.specialize_term(value, assumption)));
                    }
                }
                for &(reference, new_key, _) in &case {
                    self.add_part_writes(rule, (reference, new_key), assumption, &mut writes);
                }
                writes.sort_by_key(|write| self.target.get_position(write.0).layer);
                let writes = writes.iter().rfold(TermId::TRUE, |rest, &(field, value)| {
                    self.target.create_term(Shape::Write(field, value, rest))
                });
                actions.push(self.target.create_term(Shape::Guarded(guard, writes)));
            }
        }
    }

    /// Appends what `rule` writes to the parts and the tag of `reference`, which then names `new_key`.
    fn add_part_writes(
        &mut self,
        rule: &RuleTerms,
        (reference, new_key): (usize, TermId),
        assumption: Assumption,
        writes: &mut Vec<(u32, TermId)>,
    ) {
        let old_key = self.read_key(reference, assumption);
        for &field in &self.references[reference].fields {
            let write = rule.writes.iter().find(|write| write.0 == field);
            let parts = self.parts.find_parts(field);
            let is_moved = new_key != old_key && !ImportFault::UnmovedField.is_planted();
            let Some((_, parts)) = parts.filter(|_| write.is_some() || is_moved) else {
                continue;
            };
            let value = match write {
                Some(write) => self.specialize_term(write.1, assumption),
                None => self.read_field(field, assumption),
            };
            for (key, part) in parts.chain([(0, field)]) {
                let [was_used, is_used] = [old_key, new_key].map(|it| self.test_key(it, key));
                let other = match ImportFault::UnclearedPart.is_planted() {
                    true => self.create_field(part),
                    false => (self.target).create_select(
                        was_used,
                        TermId::FALSE,
                        self.create_field(part),
                    ),
                };
                writes.push((part, self.target.create_select(is_used, value, other)));
            }
            let tag = self
                .parts
                .find_tag(field)
                .filter(|_| new_key != old_key && !ImportFault::StaleTag.is_planted());
            writes.extend(tag.map(|tag| (tag, new_key)));
        }
    }
}
