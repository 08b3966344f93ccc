//! `-dump` and `-coverage`, for which this process enumerates the states again.

use std::io::{self, Write};
use std::path::Path;

use anyhow::Result;
use fleetcheck_job::tla::frontend::{CheckedSpecification, GraphEdge};
use fleetcheck_job::{CancellationToken, RunResult};

use super::flags::DumpFormat;
use super::messages::{Code, Printer, format_action, format_range, format_state, format_time};
use crate::files::stream_file;
use crate::output::trace::describe_failed_step;

/// The most states for which the coverage counts the distinct states of each action. The interpreter
/// enumerates them in about a second.
const MAX_COVERAGE_STATE_COUNT: u128 = 10_000;

/// Writes the states of the search or, after a safety violation, those through its level.
pub fn write_dump(
    checked: &CheckedSpecification,
    result: &RunResult,
    (format, path): (DumpFormat, &Path),
    stop: &CancellationToken,
) -> Result<()> {
    let violation = result
        .violation
        .as_ref()
        .filter(|it| it.has_stopped_search());
    let max_depth =
        violation.and_then(|it| Some(it.length? - usize::from(describe_failed_step(it).is_some())));
    stream_file(path, |output| {
        if format != DumpFormat::States {
            writeln!(
                output,
                "strict digraph DiskGraph {{\nnode [shape=box,style=rounded]\nnodesep=0.35;"
            )?;
            writeln!(output, "subgraph cluster_graph {{\ncolor=\"white\";")?;
        }
        let mut outcome = Ok(());
        let visit_edge = &mut |edge| {
            outcome = write_edge(output, checked, format, edge);
            outcome.is_ok()
        };
        (checked.visit_graph(max_depth.unwrap_or(usize::MAX), stop, visit_edge))
            .map_err(io::Error::other)?;
        outcome.and_then(|()| {
            write!(
                output,
                "{}",
                if format == DumpFormat::States {
                    ""
                } else {
                    "}\n}\n"
                }
            )
        })
    })
}

fn write_edge(
    output: &mut dyn Write,
    checked: &CheckedSpecification,
    format: DumpFormat,
    edge: GraphEdge,
) -> io::Result<()> {
    let (target, state) = (edge.target + 1, edge.new_state.as_ref().map(format_state));
    let DumpFormat::Dot { has_action_labels } = format else {
        return state.map_or(Ok(()), |state| {
            writeln!(output, "State {target}:\n{state}\n")
        });
    };
    let escape_text = |text: &str| {
        text.replace('\\', r"\\")
            .replace('"', "\\\"")
            .replace('\n', r"\n")
    };
    if let Some((source, (rule_index, arguments))) = edge.source.zip(edge.action) {
        let action = has_action_labels
            .then(|| format_action(&checked.outline.rules[rule_index].name, &arguments));
        let label = escape_text(&action.unwrap_or_default());
        writeln!(
            output,
            r#"{} -> {target} [label="{label}",color="black",fontcolor="black"];"#,
            source + 1
        )?;
    }
    match (state.map(|it| escape_text(&it)), edge.source) {
        (Some(state), None) => writeln!(output, r#"{target} [label="{state}",style = filled]"#),
        (Some(state), Some(_)) => {
            writeln!(output, r#"{target} [label="{state}",tooltip="{state}"];"#)
        }
        (None, _) => Ok(()),
    }
}

/// Returns, by rule, the number of states that it is the first to reach, if the search was small and complete.
fn count_distinct_states(
    checked: &CheckedSpecification,
    result: &RunResult,
    stop: &CancellationToken,
) -> Option<Vec<u128>> {
    let is_countable = !result.is_partial()
        && result.states <= MAX_COVERAGE_STATE_COUNT
        && checked.specification.symmetry.is_empty();
    let mut counts = is_countable.then(|| vec![0; checked.outline.rules.len()])?;
    let visit_edge = &mut |edge: GraphEdge| {
        if let Some((rule_index, _)) = edge.action.filter(|_| edge.new_state.is_some()) {
            counts[rule_index] += 1;
        }
        true
    };
    checked
        .visit_graph(usize::MAX, stop, visit_edge)
        .ok()
        .map(|()| counts)
}

pub fn print_coverage(
    printer: &Printer,
    checked: &CheckedSpecification,
    result: &RunResult,
    stop: &CancellationToken,
) -> Result<()> {
    let distinct_counts = count_distinct_states(checked, result, stop);
    let note = match distinct_counts {
        Some(_) => "",
        None => " (the distinct states of an action are an upper bound)",
    };
    printer.print_info(
        Code::CoverageStart,
        &format!("The coverage statistics at {}{note}", format_time()),
    )?;
    let print_counts = |code, name: &str, index, distinct: u128, generated: u128| {
        let range = checked
            .locate_action(index)
            .map(|it| format_range(&it.header))
            .unwrap_or_default();
        printer.print_info(code, &format!("<{name} {range}>: {distinct}:{generated}"))
    };
    if let Some(&count) = result.level_counts.iter().flatten().next() {
        print_counts(
            Code::InitialCoverage,
            &checked.outline.start_states[0].name,
            None,
            count,
            count,
        )?;
    }
    for (index, rule) in result.rule_coverage.iter().enumerate() {
        let bound = if result.simulation.is_some() {
            rule.fired
        } else {
            rule.fired.min(result.states)
        };
        let distinct = distinct_counts.as_ref().map_or(bound, |it| it[index]);
        print_counts(
            Code::ActionCoverage,
            &rule.name,
            Some(index),
            distinct,
            rule.fired,
        )?;
    }
    printer.print_info(Code::CoverageEnd, "End of statistics.")
}
