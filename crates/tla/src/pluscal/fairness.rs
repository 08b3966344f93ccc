//! The fairness conditions of `Spec`.

use itertools::Itertools;

use super::algorithm::{Fairness, StatementKind};
use super::context::{Context, format_constant, quote_string};
use super::options::FairnessOption;
use super::text::Text;
use crate::Result;

pub fn list_fairness_conditions(
    context: &Context,
    option: Option<FairnessOption>,
) -> Result<Vec<Text>> {
    let algorithm = context.algorithm;
    let (has_fair_next, default) = match (option, algorithm.has_processes()) {
        (Some(FairnessOption::None), true) => return Ok(Vec::new()),
        (Some(FairnessOption::Processes(fairness)), true) => (algorithm.is_fair, Some(fairness)),
        (Some(FairnessOption::None) | None, _) => (algorithm.is_fair, None),
        // Weak and strong fairness of `Next` are equivalent.
        (Some(_), _) => (true, None),
    };
    let mut conditions = Vec::from_iter(has_fair_next.then(|| Text::from("WF_vars(Next)")));
    for (index, routine) in algorithm.routines.iter().enumerate() {
        let (Some(process), Some(fairness)) = (&routine.process, routine.fairness.or(default))
        else {
            continue;
        };
        let identifier = context.format_self(index).unwrap_or_default();
        let routines = list_called_routines(context, index)?.into_iter();
        let items =
            routines.flat_map(|it| list_routine_conditions(context, it, &identifier, fairness));
        let condition = match process.is_set {
            true => Text::from(r"\A self \in ") + format_constant(&process.identifiers) + " : ",
            false => Text::default(),
        } + match items.collect_vec() {
            mut items if items.len() == 1 => items.remove(0),
            items => Text::create_bulleted_list(r"/\", items),
        };
        conditions.push(condition.set_origin(routine.span));
    }
    Ok(conditions)
}

/// Lists `process_index` and the procedures that it calls, directly or not.
fn list_called_routines(context: &Context, process_index: usize) -> Result<Vec<usize>> {
    let (mut indexes, mut position) = (vec![process_index], 0);
    while let Some(&index) = indexes.get(position) {
        for statement in context.algorithm.routines[index].list_statements() {
            if let StatementKind::Call(name, _) = &statement.kind {
                let callee = context.scope.find_procedure(name, statement.span)?;
                indexes.extend((!indexes.contains(&callee)).then_some(callee));
            }
        }
        position += 1;
    }
    Ok(indexes)
}

/// A label with `-` is exempt from `fairness`, and one with `+` is strongly fair.
fn list_routine_conditions(
    context: &Context,
    routine_index: usize,
    process: &Text,
    fairness: Fairness,
) -> Vec<Text> {
    let list_labels = |modifier| {
        let labels = context.algorithm.routines[routine_index].list_labels();
        (labels.filter(move |it| it.modifier == Some(modifier)))
            .map(|it| context.get_label(routine_index, &it.name))
    };
    let format_action = |name| context.format_action(routine_index, name, process.clone());
    let (pc, action) = (
        Text::from("(pc[") + process.clone() + "]",
        format_action(context.get_routine_name(routine_index)),
    );
    let action = match list_labels("-").map(quote_string).collect_vec() {
        labels if labels.is_empty() => action,
        mut labels if labels.len() == 1 => pc + " # " + labels.remove(0) + r") /\ " + action,
        labels => pc + r" \notin {" + Text::join_items(labels, ",") + r"}) /\ " + action,
    };
    let format_condition =
        |operator: &str, action: Text| Text::from(operator) + action.parenthesize();
    match fairness {
        Fairness::Strong => vec![format_condition("SF_vars", action)],
        Fairness::Weak => {
            let strong =
                list_labels("+").map(|label| format_condition("SF_vars", format_action(label)));
            [format_condition("WF_vars", action)]
                .into_iter()
                .chain(strong)
                .collect()
        }
    }
}
