//! Compares the definitions, variables and process identifiers of an algorithm with its translation.

use super::algorithm::{Declaration, Routine};
use super::matcher::{Comparison, Matcher, require_match};
use super::term::{Head, Term};
use crate::{Binder, Builtin};

pub fn compare_declarations(matcher: &Matcher) -> Comparison {
    let algorithm = matcher.algorithm;
    let mut definitions = matcher.definitions.iter();
    for (expected, span) in &algorithm.definitions {
        let (_, actual) = definitions.next().ok_or(*span)?;
        require_match(matcher.matches_term(None, expected, actual), *span)?;
    }
    let is_generated = |(name, _): (&String, _)| name == "vars" || name == "Init";
    require_match(definitions.next().is_some_and(is_generated), algorithm.span)?;
    compare_processes(matcher)?;
    let has_stack = algorithm.routines[0].is_procedure;
    let mut conjuncts = (matcher.find_body("Init").ok_or(algorithm.span)?).list_conjuncts();
    conjuncts.retain(|it| match it.children.first().and_then(Term::get_name) {
        Some("pc") => false,
        Some("stack") => !has_stack,
        _ => true,
    });
    let mut conjuncts = conjuncts.into_iter();
    let globals = algorithm.variables.iter().map(|it| (None, it));
    let locals = (algorithm.routines.iter())
        .flat_map(|routine| routine.variables.iter().map(move |it| (Some(routine), it)));
    for (routine, variable) in globals.chain(locals) {
        let is_match = (conjuncts.next())
            .is_some_and(|it| matches_initial_value(matcher, routine, variable, it));
        require_match(is_match, variable.span)?;
    }
    require_match(conjuncts.next().is_none(), algorithm.span)
}

fn compare_processes(matcher: &Matcher) -> Comparison {
    let routines = matcher.algorithm.routines.iter();
    let processes = Vec::from_iter(routines.filter_map(|it| it.process.as_ref()));
    let mut remaining = matcher.find_body("ProcSet");
    for (index, process) in processes.into_iter().enumerate().rev() {
        let mut actual = remaining.take().ok_or(process.span)?;
        if let ([left, right], 1..) = (actual.get_operands(r"\cup"), index) {
            (remaining, actual) = (Some(left), right);
        }
        let expected = match process.is_membership {
            true => process.value.clone(),
            false => Term::new(Head::Builtin(Builtin::SetLiteral), [process.value.clone()]),
        };
        require_match(matcher.matches_term(None, &expected, actual), process.span)?;
    }
    Ok(())
}

fn matches_initial_value(
    matcher: &Matcher,
    routine: Option<&Routine>,
    variable: &Declaration,
    conjunct: &Term,
) -> bool {
    let (operator, per_process_head) = match variable.is_membership {
        true => (r"\in", Head::Builtin(Builtin::FunctionSet)),
        false => ("=", Head::Binder(Binder::Function)),
    };
    let [name, value] = conjunct.get_operands(operator) else {
        return false;
    };
    let value = match matcher.needs_subscript(routine, &variable.name) {
        true if value.head != per_process_head => return false,
        true => &value.children[1],
        false => value,
    };
    (name.get_name()).is_some_and(|it| matcher.matches_name(&variable.name, it))
        && matcher.matches_term(routine, &variable.value, value)
}
