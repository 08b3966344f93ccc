//! Why a liveness property is violated, as plain text.

use fleetcheck_job::{RuleGroup, Violation};
use indicatif::HumanCount;
use itertools::Itertools;

use super::values::format_bindings;

/// The cause of a lasso is usually a rule that is enabled, so few of the disabled ones are shown.
const MAX_LASSO_DISABLED_COUNT: usize = 8;

/// Lists the false parts of the property, and the rule whose loss probably strands the last state.
pub fn list_causes(violation: &Violation, model_file: &str) -> Vec<String> {
    let causes = violation.causes.iter().map(|cause| {
        let file = cause.file.as_deref().unwrap_or(model_file);
        format!("{}  {file}:{}", cause.description, cause.line)
    });
    let explanation = violation.explanation.as_ref();
    let lost_rule = (explanation.filter(|it| it.untaken_rules.is_empty()))
        .and_then(|explanation| {
            explanation
                .disabled_rules
                .iter()
                .find(|it| it.is_likely_cause)
        })
        .map(|group| {
            let rule = format_group(group, model_file);
            match group.disabling_step {
                Some(step) => format!("Likely cause: step {step} disables {}", rule.trim_start()),
                None => format!("Likely cause: nothing enables {}", rule.trim_start()),
            }
        });
    causes.chain(lost_rule).collect()
}

/// Formats the loop of `violation`, and the rules that never fire.
pub fn format_explanation(violation: &Violation, model_file: &str) -> Option<String> {
    let explanation = violation.explanation.as_ref()?;
    let mut sections = Vec::new();
    let (disabled, untaken) = match violation.loop_start {
        Some(start) if Some(start) == violation.length => {
            sections.push("The last state then lasts forever.".to_owned());
            ("Disabled in it:".to_owned(), "Enabled in it, but not fair:")
        }
        Some(start) => {
            let length = violation.length.unwrap_or_default();
            sections.push(format!(
                "Steps {} to {length} then repeat forever.",
                start + 1
            ));
            (
                "Disabled throughout the loop:".to_owned(),
                "Enabled in the loop, but fairness does not force them:",
            )
        }
        None if explanation.is_exhaustive => ("These rules can never fire again:".to_owned(), ""),
        None => {
            let count = HumanCount(explanation.state_count as u64);
            (
                format!(
                    "These rules fire in none of {count} sampled later states (`replay` checks all):"
                ),
                "",
            )
        }
    };
    let max_disabled_count = violation
        .loop_start
        .map_or(usize::MAX, |_| MAX_LASSO_DISABLED_COUNT);
    for (title, groups, max_count) in [
        (untaken, &explanation.untaken_rules, usize::MAX),
        (&*disabled, &explanation.disabled_rules, max_disabled_count),
    ] {
        let omitted = (groups.len() > max_count).then(|| {
            format!(
                "  and {} more, which --json lists",
                groups.len() - max_count
            )
        });
        let shown = groups.iter().take(max_count);
        let lines = shown
            .map(|group| format_group(group, model_file))
            .chain(omitted);
        sections.extend((!groups.is_empty()).then(|| format!("{title}\n{}", lines.format("\n"))));
    }
    Some(sections.join("\n")).filter(|text| !text.is_empty())
}

fn format_group(group: &RuleGroup, model_file: &str) -> String {
    let instances = group
        .instances
        .iter()
        .take(2)
        .filter(|bindings| !bindings.is_empty());
    let mut instances = instances
        .map(|bindings| format!(" ({})", format_bindings(bindings)))
        .join(",");
    if group.instance_count > 2 {
        instances += &format!(" and {} more", group.instance_count - 2);
    }
    let (file, line) = (group.file.as_deref().unwrap_or(model_file), group.line);
    let cause = (group.conjunct.iter()).map(|conjunct| format!("\n       waits for {conjunct}"));
    format!(
        "  {:?}{instances}  {file}:{line}{}",
        group.rule,
        cause.format("")
    )
}
