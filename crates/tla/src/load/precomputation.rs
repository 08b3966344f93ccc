//! Evaluates, while a specification is loaded, what only the interpreter can and no step affects: random constants,
//! initial predicates with a random operator or `ENABLED`, and `IsABag` of a constant. See `journal/design/random-operators.md`.

use fleetcheck_frontend::Environment;
use fleetcheck_model::CancellationToken;
use indexmap::IndexSet;

use crate::levels::assign_level;
use crate::resolve::Formulas;
use crate::rewrite::{has_free_locals, list_callees};
use crate::{
    Binder, Bound, Builtin, Diagnostic, DoubtName, Expr, ExprKind, Interpreter, Level, Pattern,
    Result, Specification, State, Value, check_set_size, check_stop,
};

/// The environment variable that selects the values of the random operators.
pub const SEED_VARIABLE: &str = "FLEETCHECK_RANDOM_SEED";

fn list_roots<'a>(
    specification: &'a Specification,
    formulas: &'a Formulas,
) -> impl Iterator<Item = &'a Expr> {
    let formulas = itertools::sorted(formulas.keys()).map(|name| &formulas[name]);
    formulas.chain(specification.assumptions.iter().map(|it| &it.formula))
}

/// Returns a call of a random operator that `formulas` or the assumptions use.
pub fn find_random_call<'a>(
    specification: &'a Specification,
    formulas: &'a Formulas,
) -> Option<&'a Expr> {
    let roots = list_roots(specification, formulas);
    specification.find_reachable_node(roots, specification.create_random_test(), true)
}

/// Adds the doubt about a random operator, and gives each random constant one value, as TLC does.
pub fn draw_constants(
    specification: &mut Specification,
    formulas: &Formulas,
    environment: &Environment,
    stop: &CancellationToken,
) -> Result<()> {
    let Some(span) = find_random_call(specification, formulas).map(|it| it.span) else {
        return Ok(());
    };
    if let Some(Some(text)) = environment.get(SEED_VARIABLE) {
        specification.random_seed = text.parse().map_err(|_| {
            let message = format!("{SEED_VARIABLE} must be a 64-bit integer, not {text:?}");
            Diagnostic::invalid(span, message)
        })?;
    }
    let message = format!(
        "this operator draws a random sample, so the search covers only that of {SEED_VARIABLE}={}",
        specification.random_seed
    );
    let doubt = specification.create_doubt(DoubtName::RandomSample, span, message);
    specification.search_doubts.push(doubt);
    let (is_random, is_register) = (
        specification.create_random_test(),
        specification.create_register_test(),
    );
    let used_ids = list_callees(
        &specification.definitions,
        list_roots(specification, formulas),
    );
    let bound = specification.bind_registers();
    let interpreter = Interpreter::with_cancellation_token(&bound, stop.clone());
    let draw_constant = |id: usize| {
        let definition = &specification.definitions[id];
        let is_drawn = definition.level == Level::Constant
            && definition.parameters.is_empty()
            && (specification.find_used_node([&definition.body], &is_random)).is_some()
            && (specification.find_reachable_node([&definition.body], &is_register, true))
                .is_none();
        let call = is_drawn.then(|| Expr::new(ExprKind::Call(id, Vec::new()), definition.span))?;
        // A definition that has no value stays, and a sequential search evaluates it where it is used.
        Some((id, interpreter.evaluate(&call, &[], None, None).ok()?))
    };
    for (id, value) in Vec::from_iter(itertools::sorted(used_ids).filter_map(draw_constant)) {
        let definition = &mut specification.definitions[id];
        (definition.body.kind, definition.is_recursive) = (ExprKind::Constant(value), false);
    }
    check_stop(stop)
}

/// Replaces an initial predicate with a random operator or `ENABLED` by the list of its states.
pub fn enumerate_initial_states(
    specification: &mut Specification,
    stop: &CancellationToken,
) -> Result<()> {
    let Some(init) = specification.behavior.as_ref().map(|it| &it.init) else {
        return Ok(());
    };
    let is_random = specification.create_random_test();
    let is_interpreted = |node: &Expr| {
        is_random(node) || matches!(node.kind, ExprKind::Builtin(Builtin::Enabled, _))
    };
    if specification
        .find_used_node([init], is_interpreted)
        .is_none()
        || (specification.find_reachable_node([init], specification.create_register_test(), true))
            .is_some()
    {
        return Ok(());
    }
    let mut bound = specification.bind_registers();
    // The constants and the steps have the sequence of the seed itself.
    bound.random_seed = !bound.random_seed;
    let mut states = IndexSet::<State>::new();
    let interpreter = Interpreter::with_cancellation_token(&bound, stop.clone());
    let result = interpreter.visit_initial_states(&mut |state| {
        states.insert(state);
        check_set_size(states.len() as f64)
    });
    // A false assumption explains a failure best.
    result.map_err(|error| interpreter.check_assumptions().err().unwrap_or(error))?;
    let (span, index_id) = (init.span, specification.local_names.len());
    specification.local_names.push("index".to_owned());
    let create_node = |kind| Expr::new(kind, span);
    let create_builtin = |builtin, operands| create_node(ExprKind::Builtin(builtin, operands));
    let assignments = (0..specification.variables.len()).map(|variable| {
        let values = Value::Tuple(states.iter().map(|it| it[variable].clone()).collect());
        let operands = [
            ExprKind::Constant(values),
            ExprKind::Local(index_id, Vec::new()),
        ];
        let value = create_builtin(Builtin::Apply, operands.map(create_node).into());
        create_builtin(
            Builtin::Equal,
            vec![create_node(ExprKind::Variable(variable)), value],
        )
    });
    let indexes = Value::create_set((1..=states.len() as i32).map(Value::Int));
    let bound = Bound {
        pattern: Pattern::Name(index_id),
        set: create_node(ExprKind::Constant(indexes)),
    };
    let body = create_builtin(Builtin::And, assignments.collect());
    let list = create_node(ExprKind::Binder(Binder::Exists, vec![bound], body.into()));
    if let Some(behavior) = &mut specification.behavior {
        behavior.init = list;
    }
    Ok(())
}

/// Replaces `IsABag` of a constant that is no function by `FALSE`, as in TLC. Of any other such value it is an error.
pub fn decide_bag_tests(specification: &mut Specification, stop: &CancellationToken) {
    let ids = specification.find_builtin_definitions("IsABag");
    if ids.is_empty() {
        return;
    }
    let original = specification.clone();
    let interpreter = Interpreter::with_cancellation_token(&original, stop.clone());
    specification.replace_nodes(&|node| match &node.kind {
        ExprKind::Call(id, arguments)
            if ids.contains(id)
                && !has_free_locals(node)
                && assign_level(&mut node.clone(), &original.definitions) == Level::Constant =>
        {
            let value = interpreter
                .evaluate(arguments.last()?, &[], None, None)
                .ok()?;
            (value.get_function_values().is_none())
                .then_some(ExprKind::Constant(Value::Bool(false)))
        }
        _ => None,
    });
}
