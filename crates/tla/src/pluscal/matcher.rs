//! Compares an expression of an algorithm with one of its translation.

use std::collections::{HashMap, HashSet};

use indexmap::IndexMap;

use super::algorithm::{Algorithm, Routine, Statement, StatementId};
use super::term::{Arguments, Head, Term, convert_unit};
use crate::limits::grow_stack;
use crate::syntax::ast::Unit;
use crate::{Binder, Builtin, Span};

/// The error is the span of the part of the algorithm that differs.
pub type Comparison<T = ()> = Result<T, Span>;

pub fn require_match(is_match: bool, span: Span) -> Comparison {
    is_match.then_some(()).ok_or(span)
}

/// An `expected` term or name is the algorithm's, and an `actual` one the translation's. A `routine` is the
/// one in which the term is written.
pub struct Matcher<'a> {
    pub algorithm: &'a Algorithm,
    /// Those of the translation, by name.
    pub definitions: IndexMap<String, Term>,
    /// The translator's options in the file.
    pub options: Vec<&'a str>,
    /// By the index of the routine and the name.
    pub labels: HashMap<(usize, &'a str), StatementId>,
    /// The number of variables, labels and routines with each name.
    declaration_counts: HashMap<&'a str, usize>,
    /// The variables that may have a value per process.
    local_variables: HashSet<&'a str>,
}

impl<'a> Matcher<'a> {
    pub fn new(algorithm: &'a Algorithm, translation: &[Unit], options: Vec<&'a str>) -> Self {
        let definitions = translation.iter().filter_map(|unit| {
            let definition = convert_unit(unit, &Arguments::new())?;
            Some((definition.children[0].get_name()?.to_owned(), definition))
        });
        let labels: HashMap<_, _> = (algorithm.statements.iter().enumerate())
            .filter_map(|(id, it)| Some(((it.routine_index, it.label.as_ref()?.name.as_str()), id)))
            .collect();
        let locals = algorithm.routines.iter().flat_map(|it| &it.variables);
        let names = (locals.clone().chain(&algorithm.variables))
            .map(|it| it.name.as_str())
            .chain(algorithm.routines.iter().map(|it| it.name.as_str()))
            .chain(labels.keys().map(|it| it.1));
        Self {
            algorithm,
            definitions: definitions.collect(),
            options,
            declaration_counts: itertools::Itertools::counts(names),
            labels,
            local_variables: locals.map(|it| it.name.as_str()).chain(["stack"]).collect(),
        }
    }

    /// Returns the body of the translation's definition `name`.
    pub fn find_body(&self, name: &str) -> Option<&Term> {
        Some(&self.definitions.get(name)?.children[1])
    }

    /// Returns the name and the body of the translation's action for `routine`.
    pub fn find_action(&self, routine: &Routine) -> Option<(&str, &Term)> {
        let mut definitions = self.definitions.iter();
        let (name, definition) = definitions.rfind(|it| self.matches_name(&routine.name, it.0))?;
        Some((name, &definition.children[1]))
    }

    /// Returns the translation's name for the label of `statement`.
    pub fn find_label(&self, statement: &Statement) -> Option<&str> {
        let (_, action) = self.find_action(&self.algorithm.routines[statement.routine_index])?;
        let mut names = (action.children.iter().chain([action])).filter_map(Term::get_name);
        let label = statement.label.as_ref()?;
        names.find(|it| self.matches_name(&label.name, it))
    }

    /// Like `Term::list_conjuncts`, without `UNCHANGED` of the algorithm's own variables.
    pub fn list_conjuncts<'t>(&self, action: &'t Term) -> Vec<&'t Term> {
        let is_declared = |name: &str| {
            let mut prefixes = (name.match_indices('_').map(|it| &name[..it.0])).chain([name]);
            ["pc", "stack"].contains(&name)
                || prefixes.any(|it| {
                    self.declaration_counts.contains_key(it) && self.matches_name(it, name)
                })
        };
        let mut conjuncts = action.list_conjuncts();
        conjuncts.retain(|it| match it.get_operands("UNCHANGED") {
            [operand] => !(operand
                .list_nodes(|_| true)
                .into_iter()
                .filter_map(Term::get_name))
            .all(is_declared),
            _ => true,
        });
        conjuncts
    }

    /// Whether the algorithm declares `name` more than once.
    pub fn is_ambiguous(&self, name: &str) -> bool {
        self.declaration_counts.get(name) > Some(&1)
    }

    /// Where names collide, the translator appends `_` and a suffix.
    pub fn matches_name(&self, expected: &str, actual: &str) -> bool {
        actual.strip_prefix(expected).is_some_and(|suffix| {
            suffix.is_empty()
                || suffix.starts_with('_')
                    && self.is_ambiguous(expected)
                    && !self.declaration_counts.contains_key(actual)
        })
    }

    /// Whether `actual` is `expected` with the primes and subscripts that the translator adds.
    pub fn matches_term(&self, routine: Option<&Routine>, expected: &Term, actual: &Term) -> bool {
        let matches_head = |actual: &Term| match (expected.get_name(), actual.get_name()) {
            (Some(expected), Some(actual)) => self.matches_name(expected, actual),
            _ => expected.head == actual.head,
        };
        let Some(name) = expected.get_name().filter(|_| expected.children.is_empty()) else {
            return matches_head(actual)
                && grow_stack(|| {
                    self.matches_terms(routine, &expected.children, &actual.children)
                });
        };
        let matches_variable = |actual: &Term| {
            let unprimed = actual.get_operands("'").first().unwrap_or(actual);
            matches_head(unprimed) && unprimed.children.is_empty()
        };
        match (&actual.head, &*actual.children) {
            _ if name == "self" => self.is_self(routine, actual),
            (Head::Builtin(Builtin::Apply), [function, key]) => {
                matches_variable(function) && self.is_subscript(routine, name, key)
            }
            _ => matches_variable(actual) && !self.needs_subscript(routine, name),
        }
    }

    pub fn matches_terms(
        &self,
        routine: Option<&Routine>,
        expected: &[Term],
        actual: &[Term],
    ) -> bool {
        expected.len() == actual.len()
            && (expected.iter().zip(actual))
                .all(|(left, right)| self.matches_term(routine, left, right))
    }

    /// Whether `conjunct` assigns `variable`. Each of `updates` has its keys and then its value.
    pub fn matches_assignment(
        &self,
        routine: &Routine,
        variable: &str,
        updates: &[Vec<Term>],
        conjunct: &Term,
    ) -> bool {
        let routine = Some(routine);
        let assignment = conjunct.split_assignment();
        let Some((name, value)) = assignment.filter(|it| self.matches_name(variable, it.0)) else {
            return false;
        };
        let matches_update = |expected: &[Term], actual: &[Term]| match actual {
            [key, rest @ ..] if rest.len() == expected.len() => {
                self.is_subscript(routine, variable, key)
                    && self.matches_terms(routine, expected, rest)
            }
            _ => {
                !self.needs_subscript(routine, variable)
                    && self.matches_terms(routine, expected, actual)
            }
        };
        matches!(updates, [update] if matches_update(update, std::slice::from_ref(value)))
            || (value.get_operands("EXCEPT").split_first()).is_some_and(|(function, actual)| {
                (function.get_name(), actual.len()) == (Some(name), updates.len())
                    && (updates.iter().zip(actual))
                        .all(|(left, right)| matches_update(left, &right.children))
            })
    }

    /// Whether `key` may be the `[self]` that the translator adds to `variable`.
    fn is_subscript(&self, routine: Option<&Routine>, variable: &str, key: &Term) -> bool {
        // In the set of an initial value, the translator selects an arbitrary process.
        self.local_variables.contains(variable)
            && (self.is_self(routine, key) || key.head == Head::Binder(Binder::Choose))
    }

    fn is_self(&self, routine: Option<&Routine>, actual: &Term) -> bool {
        actual.get_name() == Some("self")
            || (routine.and_then(|it| it.process.as_ref()))
                .is_some_and(|it| !it.is_membership && self.matches_term(None, &it.value, actual))
    }

    /// Whether `variable` belongs to `routine`, and has a value per process.
    pub fn needs_subscript(&self, routine: Option<&Routine>, variable: &str) -> bool {
        let has_processes = (self.algorithm.routines.last()).is_some_and(|it| it.process.is_some());
        routine.is_some_and(|routine| {
            (routine.process.as_ref()).map_or(has_processes, |it| it.is_membership)
                && routine.variables.iter().any(|it| it.name == variable)
        })
    }
}
