//! Compares two translations, apart from what differs between translators and cannot change their meaning.

use std::collections::BTreeMap;

use itertools::Itertools;

use crate::limits::grow_stack;
use crate::syntax::ast::{Name, Segment, Syntax, SyntaxKind, Unit};
use crate::{Builtin, Span};

/// An expression in normal form.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Term(String, Vec<Term>);

/// Returns the name and the span of the first definition of `expected` that `actual` lacks, or has in another form.
pub fn find_differing_definition(expected: &[Unit], actual: &[Unit]) -> Option<(String, Span)> {
    let defines = |name| {
        (expected.iter()).any(|it| matches!(it, Unit::Definition(it) if it.name.text == name))
    };
    // Translators differ in when they omit the stuttering of an algorithm that cannot terminate. Its absence
    // elsewhere can only add a deadlock, so it matters only under the option `noDoneDisjunct`.
    let ignores_stuttering = defines("Terminating") || !defines("Termination");
    let [expected, actual] =
        [expected, actual].map(|it| collect_definitions(it, ignores_stuttering));
    let differing = (expected.into_iter()).filter(|(name, (term, _))| {
        actual
            .get(name)
            .map_or(name != "Termination", |it| it.0 != *term)
    });
    differing
        .map(|(name, (_, span))| (name, span))
        .min_by_key(|it| it.1.start)
}

fn collect_definitions(units: &[Unit], ignores_stuttering: bool) -> BTreeMap<String, (Term, Span)> {
    let definitions = units.iter().filter_map(convert_unit);
    let mut definitions =
        BTreeMap::from_iter(definitions.map(|(name, term)| (name.text.clone(), (term, name.span))));
    // Earlier translators wrote the body of `Terminating` into `Next`.
    let terminating = definitions
        .remove("Terminating")
        .and_then(|mut it| it.0.1.pop());
    for (name, (Term(_, parts), _)) in &mut definitions {
        let body = parts.pop().expect("a definition has a body");
        parts.push(match name.as_str() {
            "vars" => Term(body.0, body.1.into_iter().sorted().collect()),
            "Spec" => sort_conjuncts(body),
            _ => {
                let disjuncts = list_disjuncts(body)
                    .into_iter()
                    .map(|it| match &terminating {
                        Some(body) if it == create_leaf("Terminating") => body.clone(),
                        _ => it,
                    });
                let disjuncts = disjuncts.filter(|it| {
                    !(ignores_stuttering && name == "Next" && it.is_final_stuttering())
                });
                Term("Or".into(), disjuncts.sorted().collect())
            }
        });
    }
    definitions
}

/// Distributes `\E` over the disjuncts of its body.
fn list_disjuncts(term: Term) -> Vec<Term> {
    match (term.0.as_str(), &term.1[..]) {
        ("Or", _) => term.1.into_iter().flat_map(list_disjuncts).collect(),
        ("Exists", [bound, Term(head, items)]) if head == "Or" => (items.iter())
            .map(|it| Term(term.0.clone(), vec![bound.clone(), it.clone()]))
            .collect(),
        _ => vec![term],
    }
}

fn sort_conjuncts(Term(head, children): Term) -> Term {
    let mut children = children
        .into_iter()
        .map(|it| grow_stack(|| sort_conjuncts(it)))
        .collect_vec();
    if head == "And" {
        children.sort();
    }
    Term(head, children)
}

fn create_leaf(text: &str) -> Term {
    Term(text.to_owned(), Vec::new())
}

impl Term {
    /// Whether it is a test that ends in `"Done"`, and `UNCHANGED vars`.
    fn is_final_stuttering(&self) -> bool {
        let ("And", [test, unchanged]) = (self.0.as_str(), &self.1[..]) else {
            return false;
        };
        let last_leaf = std::iter::successors(Some(test), |it| it.1.last()).last();
        last_leaf.is_some_and(|it| it.0 == r#""Done""#)
            && unchanged
                .split_assignment()
                .is_some_and(|it| it.1.0 == "vars")
    }

    /// Returns `x` and `e` of `x' = e`.
    fn split_assignment(&self) -> Option<(&Self, &Self)> {
        match (self.0.as_str(), &self.1[..]) {
            ("=", [Self(head, operands), value]) if head == "'" => Some((operands.first()?, value)),
            _ => None,
        }
    }
}

/// Flattens `items`, drops `TRUE`, sorts adjacent assignments, and moves each `x' = x` to the end.
fn create_conjunction(items: impl Iterator<Item = Term>) -> Term {
    let items = items.flat_map(|it| if it.0 == "And" { it.1 } else { vec![it] });
    let (mut unchanged, mut conjuncts): (Vec<_>, Vec<_>) =
        (items.filter(|it| *it != create_leaf("TRUE"))).partition(|it| {
            it.split_assignment()
                .is_some_and(|(target, value)| target == value)
        });
    let is_assignment = |term: &Term| term.split_assignment().is_some();
    (conjuncts.chunk_by_mut(|left, right| is_assignment(left) && is_assignment(right)))
        .for_each(<[_]>::sort);
    unchanged.sort();
    conjuncts.extend(unchanged);
    match conjuncts.len() {
        0 => create_leaf("TRUE"),
        1 => conjuncts.remove(0),
        _ => Term("And".into(), conjuncts),
    }
}

fn convert_segment(segment: &Segment) -> Term {
    let mut arguments = segment.arguments.iter().map(convert_syntax).collect_vec();
    match (segment.name.text.as_str(), &arguments[..]) {
        ("UNCHANGED", [operand]) => {
            let variables = if operand.0 == "Tuple" {
                &operand.1[..]
            } else {
                &arguments[..]
            };
            let keep_value = |it: &Term| {
                Term(
                    "=".into(),
                    vec![Term("'".into(), vec![it.clone()]), it.clone()],
                )
            };
            return create_conjunction(variables.iter().map(keep_value));
        }
        // The message has a line number, which changes with the text above the algorithm.
        ("Assert", [_, message]) if message.0.starts_with("\"Failure of assertion at ") => {
            _ = arguments.pop()
        }
        _ => {}
    }
    // A name must differ from the heads of the other constructs.
    match segment.name.text.as_str() {
        name @ ("And" | "Or" | "Tuple" | "Exists") => Term(format!("`{name}`"), arguments),
        name => Term(name.to_owned(), arguments),
    }
}

fn convert_syntax(syntax: &Syntax) -> Term {
    let convert = |it: &Syntax| grow_stack(|| convert_syntax(it));
    let create = |head: &str, children: Vec<Term>| Term(head.to_owned(), children);
    let convert_name = |name: &Name| create_leaf(&name.text);
    let convert_fields = |fields: &[(Name, Syntax)]| {
        (fields.iter())
            .map(|(name, value)| create(&name.text, vec![convert(value)]))
            .sorted()
            .collect()
    };
    match &syntax.kind {
        SyntaxKind::Integer(value) => create_leaf(&value.to_string()),
        SyntaxKind::String(text) => create_leaf(&format!("{text:?}")),
        SyntaxKind::Unsupported(feature) => create_leaf(feature),
        SyntaxKind::Reference(path) if path.len() == 1 => grow_stack(|| convert_segment(&path[0])),
        SyntaxKind::Reference(path) => create(
            "!",
            grow_stack(|| path.iter().map(convert_segment).collect()),
        ),
        SyntaxKind::Builtin(Builtin::And, items) => create_conjunction(items.iter().map(convert)),
        SyntaxKind::Builtin(Builtin::Or, items) if items.len() == 1 => convert(&items[0]),
        SyntaxKind::Builtin(Builtin::Or, items) => create(
            "Or",
            items
                .iter()
                .map(convert)
                .flat_map(|it| if it.0 == "Or" { it.1 } else { vec![it] })
                .collect(),
        ),
        SyntaxKind::Builtin(Builtin::Tuple, items) => {
            create("Tuple", items.iter().map(convert).collect())
        }
        SyntaxKind::Builtin(builtin, operands) => create(
            &format!("<{builtin:?}>"),
            operands.iter().map(convert).collect(),
        ),
        SyntaxKind::Label(_, body) => convert(body),
        SyntaxKind::Lambda(names, body) => create(
            "LAMBDA",
            names
                .iter()
                .map(convert_name)
                .chain([convert(body)])
                .collect(),
        ),
        SyntaxKind::Let(units, body) => {
            let definitions = units
                .iter()
                .filter_map(convert_unit)
                .map(|it| it.1)
                .collect_vec();
            match (&definitions[..], convert(body)) {
                // The fairness of a process whose identifier has several lines.
                ([Term(name, parts)], body) if name == "self" && parts.len() == 1 => {
                    substitute_self(body, &parts[0])
                }
                (_, body) => create("LET", definitions.into_iter().chain([body]).collect()),
            }
        }
        SyntaxKind::Case(arms, other) => {
            let parts = arms.iter().flat_map(|(test, value)| [test, value]);
            create("CASE", parts.chain(other.as_deref()).map(convert).collect())
        }
        SyntaxKind::Binder(binder, bounds, body) => {
            let bounds = bounds.iter().map(|bound| {
                let parts = bound
                    .names
                    .iter()
                    .map(convert_name)
                    .chain([convert(&bound.set)]);
                create(if bound.is_tuple { "<<" } else { "," }, parts.collect())
            });
            let head = if *binder == crate::Binder::Exists {
                "Exists".to_owned()
            } else {
                format!("<{binder:?}:>")
            };
            Term(head, bounds.chain([convert(body)]).collect())
        }
        SyntaxKind::Record(fields) => create("|->", convert_fields(fields)),
        SyntaxKind::RecordSet(fields) => create(":", convert_fields(fields)),
        SyntaxKind::Except(function, updates) => {
            let updates = (updates.iter()).map(|(keys, value)| {
                create("!", keys.iter().chain([value]).map(convert).collect())
            });
            create(
                "EXCEPT",
                [convert(function)].into_iter().chain(updates).collect(),
            )
        }
    }
}

fn substitute_self(term: Term, value: &Term) -> Term {
    match term == create_leaf("self") {
        true => value.clone(),
        false => Term(
            term.0,
            term.1
                .into_iter()
                .map(|it| grow_stack(|| substitute_self(it, value)))
                .collect(),
        ),
    }
}

/// Converts a definition or a named instance to its name, applied to its parameters and its body.
fn convert_unit(unit: &Unit) -> Option<(&Name, Term)> {
    let convert = |it: &Syntax| grow_stack(|| convert_syntax(it));
    let (name, parameters, body) = match unit {
        Unit::Definition(it) => (&it.name, &it.parameters, convert(&it.body)),
        Unit::Instance(it) => {
            let substitutions = (it.substitutions.iter())
                .map(|(name, value)| Term(name.text.clone(), vec![convert(value)]));
            (
                it.name.as_ref()?,
                &it.parameters,
                Term(
                    format!("INSTANCE {}", it.module.text),
                    substitutions.collect(),
                ),
            )
        }
        _ => return None,
    };
    let parameters = parameters.iter().map(|it| create_leaf(&it.name.text));
    Some((
        name,
        Term(name.text.clone(), parameters.chain([body]).collect()),
    ))
}
