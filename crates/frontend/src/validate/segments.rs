//! Applies the chunks of a batch in parallel, each from a guess of the state before it.
//!
//! A chunk's result counts only if the guess proves to be the one possible state, so the outcome is
//! that of applying the lines in order.

use rayon::prelude::*;

use super::Candidate;
use super::batch::Batch;
use super::event::Event;
use super::monitor::Monitor;
use super::prediction::Predictor;
use crate::Interpreter;

/// As [`Monitor::apply_events`], for all events of `batch`.
pub(super) fn apply_batch<I: Interpreter>(
    interpreter: &I,
    monitor: &mut Monitor<I>,
    predictor: &mut Predictor,
    batch: &Batch,
) -> Result<(), (usize, Vec<Candidate>)> {
    let variable_count = interpreter.get_outline().variables.len();
    let predict_state = |predictor: &Predictor, event: &Event| {
        let variables =
            (event.count_variables() == variable_count).then(|| predictor.predict_state(event));
        interpreter.create_state(&variables??)
    };
    let learn_state = |predictor: &mut Predictor, monitor: &Monitor<I>| {
        let state = monitor.get_only_state();
        state
            .inspect(|state| predictor.learn_state(interpreter.describe_state(state)))
            .is_some()
    };
    let chunks = 0..batch.lines.len();
    let is_predictable = learn_state(predictor, monitor)
        && (batch.list_events(0..1).last())
            .is_some_and(|(_, it)| predict_state(predictor, it).is_some());
    if !is_predictable {
        return rayon::in_place_scope(|scope| {
            scope.spawn(|_| batch.resolve_chunks());
            monitor.apply_events(batch.list_events(chunks))
        });
    }
    let apply_chunk = |chunk: usize| {
        let start = match chunk.checked_sub(1) {
            None => monitor.get_only_state()?.clone(),
            Some(previous) => {
                predict_state(predictor, batch.list_events(previous..chunk).last()?.1)?
            }
        };
        let events = batch.list_events(chunk..chunk + 1).map(|(_, event)| event);
        Some((monitor.apply_from(start.clone(), events)?, start))
    };
    let outcomes: Vec<_> = chunks.into_par_iter().map(apply_chunk).collect();
    for (chunk, outcome) in outcomes.into_iter().enumerate() {
        match outcome {
            Some((end, start)) if monitor.get_only_state() == Some(&start) => {
                monitor.continue_with(end)
            }
            _ => {
                learn_state(predictor, monitor);
                monitor.apply_events(batch.list_events(chunk..chunk + 1))?;
            }
        }
        if batch.has_invalid_line(chunk) {
            break;
        }
    }
    Ok(())
}
