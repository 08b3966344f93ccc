//! Sets the behaviour and the properties that the configuration names.

use fleetcheck_model::CancellationToken;

use crate::config::Config;
use crate::levels::assign_level;
use crate::resolve::Formulas;
use crate::syntax::ast::Name;
use crate::temporal::{Decomposer, conjoin_formulas};
use crate::{
    Behavior, Builtin, Diagnostic, Expr, ExprKind, Interpreter, Level, Named, Result, Span,
    Specification, Temporal, Value,
};

pub fn apply_config(
    specification: &mut Specification,
    config: &Config,
    formulas: &Formulas,
    stop: &CancellationToken,
) -> Result<()> {
    let get_formula = |name: &Name, greatest_level| -> Result<Expr> {
        let mut formula = formulas[&name.text].clone();
        let expected = match greatest_level {
            _ if assign_level(&mut formula, &specification.definitions) <= greatest_level => {
                return Ok(formula);
            }
            Level::Constant => "variables",
            Level::State => "primes or temporal operators",
            _ => "temporal operators",
        };
        let message = format!(
            "`{}` cannot be used here, because it contains {expected}",
            name.text
        );
        Err(Diagnostic::invalid(name.span, message))
    };
    let get_list = |names: &[Name], greatest_level| -> Result<Vec<_>> {
        let named = names.iter().map(|name| {
            let formula = get_formula(name, greatest_level)?;
            let name = name.text.clone();
            Ok(Named { name, formula })
        });
        named.collect()
    };
    let get_optional = |name: &Option<Name>, greatest_level| {
        name.as_ref()
            .map(|name| get_formula(name, greatest_level))
            .transpose()
    };
    let interpreter = &Interpreter::with_cancellation_token(specification, stop.clone());
    let mut decomposer = Decomposer::new(specification, interpreter);
    let only_checks_assumptions = specification.variables.is_empty()
        && config.list_formula_names().count()
            == config.postconditions.len()
                + config.specification.iter().chain(&config.alias).count();
    let behavior = match (&config.specification, &config.init, &config.next) {
        (_, None, None) if only_checks_assumptions => None,
        (Some(name), None, None) => {
            Some(decomposer.split_specification(formulas[&name.text].clone())?)
        }
        (None, Some(init), Some(next)) => Some(Behavior {
            init: get_formula(init, Level::State)?,
            next: get_formula(next, Level::Action)?,
            fairness: Vec::new(),
            temporal_assumptions: Vec::new(),
        }),
        _ => {
            let span = Span {
                file: 1,
                ..Span::default()
            };
            let mut message =
                "the configuration needs either SPECIFICATION, or INIT and NEXT".to_owned();
            if let Some(variable) = specification.variables.first() {
                message += &format!(", because the module declares the variable `{variable}`");
            }
            return Err(Diagnostic::invalid(span, message));
        }
    };
    let mut invariants = get_list(&config.invariants, Level::State)?;
    for name in &config.invariants {
        if let Ok(formula) = get_formula(name, Level::Constant)
            && specification
                .find_used_node([&formula], specification.create_effect_test())
                .is_none()
            && !interpreter.evaluate_predicate(&formula, None, None)?
        {
            // Scripts search for these words of TLC.
            let message = format!(
                "The invariant of {} is equal to FALSE, and has no variable",
                name.text
            );
            return Err(Diagnostic::invalid(name.span, message));
        }
    }
    let (mut initial_properties, mut action_properties) = (Vec::new(), Vec::new());
    let mut temporal_properties = Vec::new();
    let unexpanded_properties = get_list(&config.properties, Level::Temporal)?;
    for Named { name, formula } in unexpanded_properties.clone() {
        let parts = decomposer.split_property(formula)?;
        let attach_name = |formula| Named {
            name: name.clone(),
            formula,
        };
        initial_properties.extend(conjoin_formulas(parts.initial).map(attach_name));
        invariants.extend(conjoin_formulas(parts.invariants).map(attach_name));
        action_properties.extend(conjoin_formulas(parts.actions).map(attach_name));
        if !parts.temporal.is_empty() {
            let formula = Temporal::And(parts.temporal);
            temporal_properties.push(Named { name, formula });
        }
    }
    let possibilities = get_list(&config.possibilities, Level::Action)?;
    // TLC evaluates each everywhere, so an error in one is a violation.
    for (name, Named { formula, .. }) in config.possibilities.iter().zip(&possibilities) {
        let booleans = ExprKind::Constant(Value::create_set([false, true].map(Value::Bool)));
        let operands = vec![formula.clone(), Expr::new(booleans, formula.span)];
        let properties = match get_formula(name, Level::State) {
            Ok(_) => &mut invariants,
            Err(_) => &mut action_properties,
        };
        properties.push(Named {
            name: format!("{} has a value", name.text),
            formula: Expr::new(ExprKind::Builtin(Builtin::In, operands), formula.span),
        });
    }
    let witness = get_list(config.witness.as_slice(), Level::State)?.pop();
    invariants.extend(witness.iter().map(|Named { name, formula }| Named {
        name: name.clone(),
        formula: Expr::new(
            ExprKind::Builtin(Builtin::Not, vec![formula.clone()]),
            formula.span,
        ),
    }));
    let (symmetry, symmetry_span) = match get_optional(&config.symmetry, Level::Constant)? {
        Some(formula) => {
            let span = match formula.kind {
                ExprKind::Call(id, _) => specification.definitions[id].body.span,
                _ => formula.span,
            };
            (evaluate_symmetry(interpreter, &formula)?, span)
        }
        None => Default::default(),
    };
    *specification = Specification {
        behavior,
        invariants,
        initial_properties,
        action_properties,
        temporal_properties,
        unexpanded_properties,
        constraints: get_list(&config.constraints, Level::State)?,
        action_constraints: get_list(&config.action_constraints, Level::Action)?,
        symmetry,
        symmetry_span,
        witness,
        postconditions: get_list(&config.postconditions, Level::Constant)?,
        possibilities,
        view: get_optional(&config.view, Level::State)?,
        alias: get_optional(&config.alias, Level::Action)?,
        check_deadlock: config.check_deadlock.unwrap_or(true),
        ..std::mem::take(specification)
    };
    Ok(())
}

fn evaluate_symmetry(interpreter: &Interpreter, formula: &Expr) -> Result<Vec<Value>> {
    let is_permutation = |value: &Value| match value {
        Value::Function(function) => {
            function
                .keys
                .iter()
                .all(|key| matches!(key, Value::Model(_)))
                && Value::create_set(function.values.iter().cloned())
                    == Value::Set(function.keys.clone())
        }
        _ => matches!(value, Value::Tuple(values) if values.is_empty()),
    };
    match interpreter.evaluate(formula, &[], None, None)? {
        Value::Set(ref elements) if elements.iter().all(is_permutation) => Ok((elements.iter())
            .filter(|it| matches!(it, Value::Function(_)))
            .cloned()
            .collect()),
        _ => {
            let message = "SYMMETRY must be a set of permutations of model values";
            Err(Diagnostic::invalid(formula.span, message))
        }
    }
}
