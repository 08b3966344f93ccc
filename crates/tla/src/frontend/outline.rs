//! The declarations of a specification, as results and schedules name them.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::path::Path;

use fleetcheck_frontend::{Declaration, Location, Notation, Outline, Parameter};
use fleetcheck_model::DeadlockMode;
use itertools::Itertools;

use super::normalization::join_tokens;
use crate::{
    ActionId, Binder, Builtin, Definition, Expr, ExprKind, Interpreter, Level, LocalId, Span,
    Specification,
};

pub fn get_location(specification: &Specification, span: Span) -> Location {
    Location {
        file: (span.file != 0).then(|| specification.sources[span.file as usize].name.clone()),
        line: specification.get_line_number(span),
    }
}

fn declare_span(specification: &Specification, name: &str, span: Span) -> Declaration {
    Declaration {
        name: name.to_owned(),
        location: get_location(specification, span),
        text: specification
            .get_source_text(specification.get_written_span(span))
            .to_owned(),
        ..Declaration::default()
    }
}

/// Names the start state after the definition that `init` calls.
fn declare_start_state(specification: &Specification, init: &Expr) -> Declaration {
    let has_level = specification.has_level_variable();
    let predicate = match &init.kind {
        // The first conjunct assigns the level.
        ExprKind::Builtin(Builtin::And, conjuncts) if has_level => &conjuncts[1],
        _ => init,
    };
    let ExprKind::Call(id, _) = predicate.kind else {
        return declare_span(specification, "Init", init.span);
    };
    let Definition { name, span, .. } = &specification.definitions[id];
    Declaration {
        // The schedules of version 0.2.0 have that name.
        alias: (has_level && name != "Init").then_some("Init"),
        ..declare_span(specification, name, *span)
    }
}

/// Declares a formula that the configuration names.
pub fn declare_property(specification: &Specification, name: &str) -> Declaration {
    let short_name = name.rsplit('!').next();
    let definition = specification
        .definitions
        .iter()
        .rfind(|it| Some(&*it.name) == short_name);
    declare_span(
        specification,
        name,
        definition.map(|it| it.span).unwrap_or_default(),
    )
}

/// Returns the locals that range over constant sets, such as processes, or that receive one.
fn find_constant_locals(definitions: &[Definition]) -> HashSet<LocalId> {
    let is_varying = |node: &Expr| match node.kind {
        ExprKind::Variable(_) => true,
        ExprKind::Call(id, _) => definitions[id].level > Level::Constant,
        _ => false,
    };
    let mut locals = HashSet::new();
    // A caller comes after its callee, and a binder before its body.
    let actions = definitions.iter().filter(|it| it.level >= Level::Action);
    let mut pending = actions.map(|it| &it.body).collect_vec();
    while let Some(node) = pending.pop() {
        match &node.kind {
            ExprKind::Binder(Binder::Exists, bounds, _) => {
                let constant = bounds
                    .iter()
                    .filter(|it| !it.set.contains_node(&is_varying));
                locals.extend(constant.flat_map(|bound| bound.pattern.get_locals()));
            }
            ExprKind::Call(id, arguments) => {
                for (parameter, argument) in definitions[*id].parameters.iter().zip(arguments) {
                    if matches!(argument.kind, ExprKind::Local(id, _) if locals.contains(&id)) {
                        locals.insert(*parameter);
                    }
                }
            }
            _ => {}
        }
        node.visit_children(|child| pending.push(child));
    }
    locals
}

/// Maps each parameter of `actions` to the source texts of its arguments. It omits a name that is not
/// primed, such as `a` in `\E a \in {"a"} : Put(a)`: that has a value, which may equal its text.
fn list_argument_texts(
    specification: &Specification,
    actions: &[ActionId],
) -> HashMap<LocalId, BTreeSet<String>> {
    let (definitions, actions) = (&specification.definitions, HashSet::<_>::from_iter(actions));
    let mut texts = HashMap::<_, BTreeSet<_>>::new();
    let callers = definitions.iter().filter(|it| it.level >= Level::Action);
    let mut pending = callers.map(|it| &it.body).collect_vec();
    let is_primed = |formula: &Expr, primed_locals: &HashSet<LocalId>| {
        formula.contains_node(&|node: &Expr| match node.kind {
            ExprKind::Builtin(Builtin::Prime | Builtin::Unchanged, _) | ExprKind::Lambda(..) => {
                true
            }
            ExprKind::Call(id, _) => definitions[id].level >= Level::Action,
            ExprKind::Local(id, _) => primed_locals.contains(&id),
            _ => false,
        })
    };
    // A caller comes after its callee, and a `LET` before its body.
    let mut primed_locals = HashSet::new();
    while let Some(node) = pending.pop() {
        match &node.kind {
            ExprKind::Let(locals, _) => {
                for (local, definition) in locals {
                    if is_primed(&definition.body, &primed_locals) {
                        primed_locals.insert(*local);
                    }
                }
            }
            ExprKind::Call(id, arguments) => {
                for (parameter, argument) in definitions[*id].parameters.iter().zip(arguments) {
                    let is_primed = is_primed(argument, &primed_locals);
                    primed_locals.extend(is_primed.then_some(*parameter));
                    if !actions.contains(&Some(*id)) {
                        continue;
                    }
                    let text = specification.get_source_line(argument.span);
                    if is_primed || !text.chars().all(|it| it.is_alphanumeric() || it == '_') {
                        texts.entry(*parameter).or_default().insert(text);
                    }
                }
            }
            _ => {}
        }
        node.visit_children(|child| pending.push(child));
    }
    texts
}

fn declare_rules(
    specification: &Specification,
    next: &Expr,
    actions: &[ActionId],
) -> Vec<Declaration> {
    let constant_locals = find_constant_locals(&specification.definitions);
    let argument_texts = list_argument_texts(specification, actions);
    let declare_rule = |action: &ActionId| {
        let Some(definition) = action.map(|id| &specification.definitions[id]) else {
            return declare_span(specification, "Next", next.span);
        };
        let parameters = definition.parameters.iter().map(|local| Parameter {
            name: specification.local_names[*local].clone(),
            domain: None,
            is_actor: constant_locals.contains(local),
            argument_texts: (argument_texts.get(local).into_iter().flatten().cloned()).collect(),
        });
        Declaration {
            parameters: parameters.collect(),
            ..declare_span(specification, &definition.name, definition.span)
        }
    };
    let mut rules = actions.iter().map(declare_rule).collect_vec();
    let shared_names: HashSet<_> = rules
        .iter()
        .map(|it| it.name.clone())
        .duplicates()
        .collect();
    let indexes: HashMap<_, _> = actions.iter().copied().zip(0..).collect();
    for (rule, &action) in rules.iter_mut().zip(actions) {
        let definition = action.map(|id| &specification.definitions[id]);
        // Within a body, `None` stands for the action itself.
        let nested =
            Interpreter::list_actions(specification, definition.map_or(next, |it| &it.body));
        let nested = nested.iter().filter(|it| it.is_some());
        rule.nested_rules = nested.filter_map(|it| indexes.get(it).copied()).collect();
        if let Some(definition) = definition.filter(|_| shared_names.contains(&rule.name)) {
            rule.context = describe_instance(specification, definition);
        }
    }
    rules
}

/// Returns the module of `action`, and the substitutions of `INSTANCE ... WITH` that it uses.
fn describe_instance(specification: &Specification, action: &Definition) -> String {
    let (mut substitutions, mut visited) = (BTreeSet::new(), HashSet::new());
    let mut pending = vec![&action.body];
    while let Some(node) = pending.pop() {
        if let ExprKind::Call(id, _) = node.kind
            && visited.insert(id)
        {
            let callee = &specification.definitions[id];
            let text = specification.get_source_text(callee.span);
            // The span of a substitution is that of its expression, without the name.
            if callee.span == callee.body.span || !text.starts_with(&callee.name) {
                substitutions.insert(format!("{} <- {}", callee.name, join_tokens(text)));
            }
            pending.push(&callee.body);
        }
        node.visit_children(|child| pending.push(child));
    }
    let path = Path::new(&specification.sources[action.span.file as usize].name);
    let module = path.file_stem().filter(|_| action.span.file != 0);
    format!(
        "{} {}",
        module.unwrap_or_default().display(),
        substitutions.iter().join(",")
    )
}

/// The invariants of the outline begin with those of `specification`, in order, and its liveness
/// properties are the temporal properties.
pub fn create_outline(
    specification: &Specification,
    interpreter: &Interpreter,
    actions: &[ActionId],
    enclosing_actions: &[ActionId],
) -> Outline {
    let constants = specification.constants.iter().filter_map(|&id| {
        let Definition {
            name,
            parameters,
            body,
            ..
        } = &specification.definitions[id];
        let value = parameters
            .is_empty()
            .then(|| interpreter.evaluate(body, &[], None, None));
        let text = value?.map_or_else(
            |_| specification.get_source_line(body.span),
            |it| it.abbreviate(),
        );
        Some((name.clone(), text))
    });
    let has_liveness = !specification.temporal_properties.is_empty();
    let constraints = specification
        .constraints
        .iter()
        .chain(&specification.action_constraints);
    let constraints = constraints.map(|constraint| match has_liveness {
        true => format!(
            "{} (liveness ignores the behaviours that leave it)",
            constraint.name
        ),
        false => constraint.name.clone(),
    });
    let behaviors = specification.behavior.iter().filter(|_| has_liveness);
    let temporal_assumptions = (behaviors.flat_map(|it| &it.temporal_assumptions))
        .map(|(span, _)| format!("{} (for liveness)", specification.get_source_line(*span)));
    let mut invariant_names = specification
        .get_declared_invariants()
        .iter()
        .map(|it| &it.name)
        .collect_vec();
    for property in specification
        .initial_properties
        .iter()
        .chain(&specification.action_properties)
    {
        if !invariant_names.contains(&&property.name) {
            invariant_names.push(&property.name);
        }
    }
    let (start_state, rules) = match &specification.behavior {
        Some(behavior) => (
            declare_start_state(specification, &behavior.init),
            declare_rules(specification, &behavior.next, actions),
        ),
        None => (
            declare_span(specification, "Init", Span::default()),
            Vec::new(),
        ),
    };
    let declare = |name: &String| declare_property(specification, name);
    Outline {
        notation: Notation::Tla,
        variables: specification.variables.clone(),
        constants: constants.collect(),
        assumptions: constraints.chain(temporal_assumptions.unique()).collect(),
        has_constraints: !(specification.constraints.is_empty()
            && specification.action_constraints.is_empty()),
        start_states: vec![start_state],
        rules,
        enclosing_actions: (specification.behavior.iter())
            .flat_map(|it| declare_rules(specification, &it.next, enclosing_actions))
            .collect(),
        invariants: invariant_names.into_iter().map(declare).collect(),
        liveness: specification
            .temporal_properties
            .iter()
            .map(|it| declare(&it.name))
            .collect(),
        covers: specification
            .witness
            .iter()
            .map(|it| declare(&it.name))
            .collect(),
        default_deadlock: match specification.check_deadlock {
            true => DeadlockMode::Stuck,
            false => DeadlockMode::Off,
        },
        liveness_off_reason: None,
        doubts: specification.doubts.clone(),
        warnings: specification.warnings.clone(),
    }
}
