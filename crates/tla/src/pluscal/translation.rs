//! Translates an algorithm to the declarations and definitions of a module.

use itertools::Itertools;

use super::algorithm::{Algorithm, Declaration, StatementKind};
use super::context::{
    Context, DEFAULT_VALUE, format_constant, format_initial_value, is_endless, quote_string,
};
use super::fairness::list_fairness_conditions;
use super::labels::complete_labels;
use super::names::assign_names;
use super::options::Options;
use super::scope::Scope;
use super::steps::translate_steps;
use super::text::Text;
use crate::{Diagnostic, Result};

pub fn translate_algorithm(mut algorithm: Algorithm, options: &Options) -> Result<Text> {
    let scope = Scope::new(&algorithm)?;
    complete_labels(&mut algorithm, &scope, options)?;
    let names = assign_names(&algorithm)?;
    let context = &Context::new(&algorithm, &scope, &names.names);
    if context.variables.is_empty() {
        return Err(Diagnostic::invalid(
            algorithm.span,
            "this algorithm has no variable and only one step",
        ));
    }
    let comments = names
        .renamings
        .iter()
        .map(|it| Text::from(format!(r"\* {it}")));
    let mut units = list_declarations(context);
    units[0] = Text::stack_items(comments.chain([units[0].clone()]));
    units.push(define_operator("Init", format_init(context)));
    let mut disjuncts = Vec::new();
    for routine_index in 0..algorithm.routines.len() {
        disjuncts.extend(add_actions(context, routine_index, &mut units)?);
    }
    let is_done = match algorithm.has_processes() {
        true => r#"\A self \in ProcSet: pc[self] = "Done""#,
        false => r#"pc = "Done""#,
    };
    let can_terminate = algorithm.routines.iter().any(|routine| {
        let mut statements = routine.list_statements().into_iter();
        statements.any(|it| matches!(&it.kind, StatementKind::Goto(label) if label == "Done"))
    }) || !algorithm
        .routines
        .iter()
        .any(|it| !it.is_procedure && is_endless(it));
    disjuncts.sort_by_key(|it| it.0);
    let mut disjuncts = disjuncts.into_iter().map(|it| it.1).collect_vec();
    if can_terminate && !options.omits_final_stuttering {
        let conjuncts = [is_done, "UNCHANGED vars"].map(Text::from);
        units.push(define_operator(
            "Terminating",
            Text::create_bulleted_list(r"/\", conjuncts),
        ));
        disjuncts.push("Terminating".into());
    }
    units.push(define_operator("Next", format_junction(r"\/", disjuncts)));
    let mut conjuncts = list_fairness_conditions(context, options.fairness)?;
    conjuncts.insert(0, r"Init /\ [][Next]_vars".into());
    units.push(define_operator("Spec", format_junction(r"/\", conjuncts)));
    units.extend(
        can_terminate.then(|| define_operator("Termination", format!("<>({is_done})").into())),
    );
    Ok(Text::stack_items(units.into_iter().map(|it| it.start_line(0))).set_origin(algorithm.span))
}

fn define_operator(signature: impl Into<Text>, body: Text) -> Text {
    signature.into() + " == " + body
}

fn format_junction(bullet: &str, mut items: Vec<Text>) -> Text {
    match items.len() {
        1 => items.remove(0),
        _ => Text::create_bulleted_list(bullet, items),
    }
}

/// Lists all units before `Init`.
fn list_declarations(context: &Context) -> Vec<Text> {
    let Context {
        algorithm,
        variables,
        ..
    } = context;
    let join_names = |names: &[&str]| Text::join_items(names.iter().copied(), ",");
    let declare_variables =
        |names: &[&str]| (!names.is_empty()).then(|| Text::from("VARIABLES ") + join_names(names));
    let mut declarations =
        (algorithm.variables.iter()).chain(algorithm.routines.iter().flat_map(|it| &it.variables));
    let uninitialized = declarations.find(|it| it.value.is_none());
    let mut units = Vec::from_iter(
        uninitialized.map(|it| (Text::from("CONSTANT ") + DEFAULT_VALUE).set_origin(it.span)),
    );
    if algorithm.definitions.is_empty() {
        units.extend(declare_variables(variables));
    } else {
        let (globals, locals) = variables.split_at(context.global_count);
        units.extend(declare_variables(globals));
        units.push(algorithm.definitions.format_text(&|name| name.into()));
        units.extend(declare_variables(locals));
    }
    units.push(define_operator(
        "vars",
        Text::from("<< ") + join_names(variables) + " >>",
    ));
    let sets = algorithm
        .routines
        .iter()
        .filter_map(|it| it.process.as_ref())
        .map(|process| match format_constant(&process.identifiers) {
            set if process.is_set => set.parenthesize(),
            identifier => Text::from("{") + identifier + "}",
        });
    units.extend(
        algorithm
            .has_processes()
            .then(|| define_operator("ProcSet", Text::join_items(sets, r" \cup"))),
    );
    units
}

fn format_init(context: &Context) -> Text {
    let algorithm = context.algorithm;
    let format_conjunct = |name: &str, variable: &Declaration, value: Text| {
        (Text::from(name)
            + if variable.is_membership {
                r" \in "
            } else {
                " = "
            }
            + value)
            .set_origin(variable.span)
    };
    let format_function =
        |domain: Text, value: Text| Text::from(r"[self \in ") + domain + " |-> " + value + "]";
    let globals = algorithm.variables.iter();
    let mut conjuncts = globals
        .map(|it| format_conjunct(&it.name, it, format_initial_value(it, &|name| name.into())))
        .collect_vec();
    for (index, routine) in algorithm.routines.iter().enumerate() {
        let domain = (context.has_parameter(index)).then(|| {
            routine
                .process
                .as_ref()
                .map_or("ProcSet".into(), |it| format_constant(&it.identifiers))
        });
        for (id, variable) in context.scope.list_variables(index).zip(&routine.variables) {
            // The set of `\in` is that of one process for all, as in the reference translator.
            let process = domain.clone().map(|domain| match variable.is_membership {
                true => Text::from(r"CHOOSE self \in ") + domain + " : TRUE",
                false => "self".into(),
            });
            let value = format_initial_value(variable, &|name| match (
                context.find_variable(index, name),
                &process,
            ) {
                (Some((name, true)), Some(process)) => {
                    Text::from(name) + "[" + process.clone() + "]"
                }
                (found, _) => found.map_or(name, |it| it.0).into(),
            });
            let value = match domain.clone() {
                Some(domain) if variable.is_membership => {
                    Text::from("[") + domain + " -> " + value + "]"
                }
                Some(domain) => format_function(domain, value),
                None => value,
            };
            conjuncts.push(format_conjunct(
                context.get_variable_name(id),
                variable,
                value,
            ));
        }
    }
    let format_for_all = |value: Text| match algorithm.has_processes() {
        true => format_function("ProcSet".into(), value),
        false => value,
    };
    conjuncts.extend(
        algorithm
            .has_procedures()
            .then(|| Text::from("stack = ") + format_for_all("<< >>".into())),
    );
    conjuncts.extend(
        context
            .has_pc
            .then(|| Text::from("pc = ") + format_for_all(format_first_labels(context))),
    );
    Text::create_bulleted_list(r"/\", conjuncts)
}

/// Returns the label at which the process `self` starts.
fn format_first_labels(context: &Context) -> Text {
    let routines = context.algorithm.routines.iter().enumerate();
    let bodies = routines.filter(|it| !it.1.is_procedure).collect_vec();
    if let [(index, _)] = bodies[..] {
        return quote_string(context.get_first_label(index));
    }
    let processes = bodies
        .iter()
        .filter_map(|(index, it)| Some((*index, it.process.as_ref()?)));
    Text::stack_items(processes.enumerate().map(|(position, (index, process))| {
        Text::from(if position == 0 {
            "CASE self"
        } else {
            "  [] self"
        }) + if process.is_set { r" \in " } else { " = " }
            + format_constant(&process.identifiers)
            + " -> "
            + quote_string(context.get_first_label(index))
    }))
}

/// Adds the actions of a routine to `units`. Returns its disjuncts of `Next`, each with its rank there.
fn add_actions(
    context: &Context,
    routine_index: usize,
    units: &mut Vec<Text>,
) -> Result<Vec<(u8, Text)>> {
    let routine = &context.algorithm.routines[routine_index];
    let format_action = |name| context.format_action(routine_index, name, "self");
    let (action, mut steps) = (
        format_action(context.get_routine_name(routine_index)),
        Vec::new(),
    );
    for (label, formula, span) in translate_steps(context, routine_index)? {
        if context.has_pc {
            units.push(define_operator(format_action(label), formula).set_origin(span));
            steps.push(format_action(label));
        } else {
            steps.push(formula.set_origin(span));
        }
    }
    if routine.name.is_empty() {
        return Ok(steps.into_iter().map(|it| (1, it)).collect());
    }
    units.push(
        define_operator(action.clone(), Text::join_items(steps, r" \/")).set_origin(routine.span),
    );
    let quantify = |set: Text| Text::from(r"\E self \in ") + set + ": " + action.clone();
    let (rank, disjunct) = match &routine.process {
        _ if !context.has_parameter(routine_index) => (0, action.clone()),
        None => (1, quantify("ProcSet".into())),
        Some(process) => (2, quantify(format_constant(&process.identifiers))),
    };
    Ok(vec![(rank, disjunct.set_origin(routine.span))])
}
