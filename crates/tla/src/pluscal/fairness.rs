//! Compares `fair` and the modifiers of labels with the fairness in the translation's `Spec`.

use super::matcher::{Comparison, Matcher, require_match};
use super::term::Head;
use crate::Builtin::{StrongFairness, WeakFairness};

pub fn compare_fairness(matcher: &Matcher) -> Comparison {
    let algorithm = matcher.algorithm;
    let has_option = |name| matcher.options.contains(&name);
    let has_fair_next = algorithm.is_fair || has_option("wfNext");
    let default_fairness = match has_option("sf") {
        true => Some(StrongFairness),
        false => (has_option("wf") || has_option("termination")).then_some(WeakFairness),
    };
    let nodes = (matcher.find_body("Spec")).map_or(Vec::new(), |it| it.list_nodes(|_| true));
    // The kind of each condition, and the name of its action, which may follow a test of `pc`.
    let conditions = Vec::from_iter(nodes.iter().filter_map(|node| match node.head {
        Head::Builtin(kind @ (WeakFairness | StrongFairness)) => {
            Some((kind, node.children[0].list_conjuncts().pop()?.get_name()?))
        }
        _ => None,
    }));
    if has_option("nof") {
        // The translator keeps only the `--fair` of an algorithm without processes.
        let is_fair = algorithm.is_fair && algorithm.routines.iter().all(|it| it.process.is_none());
        return require_match(conditions.is_empty() != is_fair, algorithm.span);
    }
    let find_fairness = |name: &str| conditions.iter().find(|it| it.1 == name).map(|it| it.0);
    let mut overall_fairness = has_fair_next.then_some(WeakFairness);
    for routine in algorithm.routines.iter().filter(|it| !it.is_procedure) {
        let expected = routine.fairness.or(default_fairness);
        if routine.process.is_some() {
            let (name, _) = matcher.find_action(routine).ok_or(routine.span)?;
            require_match(find_fairness(name) == expected, routine.span)?;
        } else {
            overall_fairness = overall_fairness.or(expected);
        }
    }
    // Weak and strong fairness of `Next` are equivalent.
    require_match(
        find_fairness("Next").is_some() == overall_fairness.is_some(),
        algorithm.span,
    )?;
    let tested_labels = Vec::from_iter(
        (nodes
            .iter()
            .flat_map(|it| [it.get_operands("#"), it.get_operands(r"\notin")]))
        .filter_map(|operands| operands.get(1))
        .flat_map(|it| it.list_nodes(|_| true))
        .filter_map(|it| it.get_string()),
    );
    for statement in &algorithm.statements {
        let routine = &algorithm.routines[statement.routine_index];
        if let Some(label) = statement.label.as_ref().filter(|_| routine.name != "Next")
            && let Some(name) = matcher.find_label(statement)
            && let Some((action_name, _)) = matcher.find_action(routine)
            && find_fairness(action_name).is_some()
        {
            // A procedure has one condition for each fair process that calls it.
            let is_match = (label.modifier == Some("-")) == tested_labels.contains(&name)
                && (!conditions.contains(&(WeakFairness, action_name))
                    || (label.modifier == Some("+")) == find_fairness(name).is_some());
            require_match(is_match, label.span)?;
        }
    }
    Ok(())
}
