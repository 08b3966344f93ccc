//! Applies the chunks of a batch in parallel, each from a guess of the state before it.
//!
//! A chunk's result counts only if the guess proves to be the one possible state, so the outcome is
//! that of applying the lines in order. A guess may be no state of the model, in which an evaluation need
//! not end, so the first wrong guess cancels the unfinished chunks.

use std::sync::OnceLock;

use fleetcheck_model::CancellationToken;
use rayon::prelude::*;

use super::Candidate;
use super::batch::EventBatch;
use super::event::Event;
use super::monitor::Monitor;
use super::prediction::Predictor;
use crate::Interpreter;

/// As [`Monitor::apply_events`], for all events of `batch`. `stop` is the token of `interpreter`.
pub(super) fn apply_batch<I: Interpreter>(
    interpreter: &I,
    monitor: &mut Monitor<I>,
    predictor: &mut Predictor,
    batch: &EventBatch,
    stop: &CancellationToken,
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
    let guess_start = |chunk: usize| match chunk.checked_sub(1) {
        None => monitor.get_only_state().cloned(),
        Some(previous) => predict_state(predictor, batch.list_events(previous..chunk).last()?.1),
    };
    let starts = Vec::from_iter(chunks.clone().map(|_| OnceLock::new()));
    let ends = Vec::from_iter(chunks.clone().map(|_| OnceLock::new()));
    let get_start = |chunk: usize| starts[chunk].get_or_init(|| guess_start(chunk)).as_ref();
    let get_end = |chunk: usize| {
        let apply_chunk = || {
            let start = get_start(chunk).filter(|_| !stop.is_cancelled())?;
            let events = batch.list_events(chunk..chunk + 1).map(|(_, event)| event);
            (monitor.apply_from(start.clone(), events)).filter(|_| !stop.is_cancelled())
        };
        ends[chunk].get_or_init(apply_chunk).as_ref()
    };
    rayon::in_place_scope(|scope| {
        scope.spawn(|_| {
            chunks
                .clone()
                .par_bridge()
                .for_each(|chunk| _ = get_end(chunk))
        });
        // This thread waits only for a chunk whose guess is right.
        let mut state = monitor.get_only_state();
        for chunk in chunks.clone() {
            if state.is_none() || state != get_start(chunk) {
                break;
            }
            state = get_end(chunk).and_then(Monitor::get_only_state);
            if batch.has_invalid_line(chunk) {
                break;
            }
        }
        stop.set_aborted(true);
    });
    stop.set_aborted(false);
    for (chunk, (end, start)) in ends.into_iter().zip(starts).enumerate() {
        let outcome = (end.into_inner().flatten()).zip(start.into_inner().flatten());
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
