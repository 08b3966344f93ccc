//! Searches for an order of the lines of several clocks that a behaviour explains.
//!
//! The search is depth-first, and tries the earliest line first. So it is linear in the log while the clocks are right.

use rayon::prelude::*;
use rustc_hash::FxHashSet;

use super::event::{Event, Names};
use super::lines::{ParsedLine, parse_line};
use super::monitor::{Losses, Monitor};
use super::{ValidationError, ValidationOptions, ValidationReport, list_unlogged_rules};
use crate::Interpreter;

#[derive(Clone, Copy)]
pub struct TimedLine<'a> {
    /// What a report calls the line.
    pub number: u64,
    /// In billionths of the unit of the log's times.
    pub time: i128,
    pub text: &'a [u8],
}

/// The lines of one behaviour: for each clock, in their order.
pub type Streams<'a> = Vec<Vec<TimedLine<'a>>>;

/// The number of lines of each stream that have been applied.
type Cut = Vec<u32>;

/// Validates `behaviours` in parallel, and returns a report for each. A line may precede one of another clock
/// whose time is at most `max_skew` earlier.
pub(crate) fn validate_behaviours<I: Interpreter>(
    interpreter: &I,
    behaviours: &[Streams],
    max_skew: f64,
    options: &ValidationOptions,
) -> Result<Vec<ValidationReport>, ValidationError> {
    let names = Names::new(interpreter, options.allows_partial_objects, "the log");
    let start = Monitor::new(interpreter, options, list_unlogged_rules(&names, options)?);
    let validate_streams = |streams: &Streams| {
        let mut report = ValidationReport::new(interpreter.get_outline());
        let lines: Vec<Vec<ParsedLine>> = Vec::from_iter(
            streams
                .iter()
                .map(|it| it.par_iter().map(|line| parse_line(line.text)).collect()),
        );
        let mut event_lists = Vec::new();
        for (stream, lines) in streams.iter().zip(&lines) {
            let events: Vec<_> = lines
                .par_iter()
                .map(|it| names.resolve_parsed_line(it))
                .collect();
            let mut list = Vec::with_capacity(events.len());
            for ((timed, line), event) in stream.iter().zip(lines).zip(events) {
                report.add_line(line, &event, timed.number)?;
                list.extend(event.ok().flatten().map(|event| (timed, event)));
            }
            event_lists.push(list);
        }
        search_orders(
            start.clone(),
            &event_lists,
            max_skew,
            options.max_states,
            &mut report,
        )?;
        Ok(report)
    };
    let reports: Vec<_> = behaviours.par_iter().map(validate_streams).collect();
    reports.into_iter().collect()
}

fn search_orders<I: Interpreter>(
    start: Monitor<I>,
    streams: &[Vec<(&TimedLine, Event)>],
    max_skew: f64,
    max_states: usize,
    report: &mut ValidationReport,
) -> Result<(), ValidationError> {
    // The streams whose next line may come next, with the earliest last.
    let list_next_streams = |cut: &Cut| {
        let get_time = |index: usize| Some(streams[index].get(cut[index] as usize)?.0.time);
        let mut heads =
            Vec::from_iter((0..streams.len()).filter_map(|it| Some((get_time(it)?, it))));
        heads.sort_by(|left, right| right.cmp(left));
        let latest_time = heads.last().map_or(0, |(time, _)| {
            time.saturating_add((max_skew * 1e9).round() as i128)
        });
        Vec::from_iter(
            heads
                .into_iter()
                .filter(|(time, _)| *time <= latest_time)
                .map(|(_, it)| it),
        )
    };
    let cut = vec![0; streams.len()];
    let mut stack = vec![(list_next_streams(&cut), cut, start)];
    // Only the nodes that the search has backed out of can be met again.
    let mut failed_nodes = FxHashSet::<(Cut, I::State)>::default();
    // By the number of applied lines.
    let mut node_counts = vec![0; report.explained_line_count as usize];
    let mut losses = Losses::default();
    // The failure after the most lines.
    let mut furthest = None::<(u32, usize, Cut, Monitor<I>)>;
    while let Some((next_streams, cut, monitor)) = stack.last_mut() {
        let applied_count = cut.iter().sum::<u32>();
        if u64::from(applied_count) == report.explained_line_count {
            return Ok(());
        }
        let Some(index) = next_streams.pop() else {
            failed_nodes.extend(monitor.iter_states().map(|it| (cut.clone(), it.clone())));
            stack.pop();
            continue;
        };
        let (mut next_cut, mut next) = (cut.clone(), monitor.clone());
        next_cut[index] += 1;
        next.apply_event(&streams[index][cut[index] as usize].1);
        report.max_state_count = report.max_state_count.max(next.max_state_count);
        losses.add_losses(&next.losses);
        if next.iter_states().len() == 0 && furthest.as_ref().is_none_or(|it| it.0 < applied_count)
        {
            furthest = Some((applied_count, index, cut.clone(), monitor.clone()));
        }
        if !failed_nodes.is_empty() {
            next.retain_states(|state| !failed_nodes.contains(&(next_cut.clone(), state.clone())));
        }
        if streams.len() == 1 {
            stack.pop();
        }
        let node_count = &mut node_counts[applied_count as usize];
        if next.iter_states().len() > 0 && *node_count == max_states {
            losses.note_excess(max_states);
        } else if next.iter_states().len() > 0 {
            *node_count += 1;
            stack.push((list_next_streams(&next_cut), next_cut, next));
        }
    }
    let (applied_count, index, cut, mut monitor) =
        furthest.expect("a search ends early only at a line without a state");
    let (line, event) = &streams[index][cut[index] as usize];
    let candidates = monitor
        .apply_events([(0, event)].into_iter())
        .err()
        .unwrap_or_default()
        .1;
    monitor.losses = losses;
    report.explained_line_count = applied_count.into();
    report.record_failure(monitor, line.number, candidates)
}
