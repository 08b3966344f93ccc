//! The round in which one member sends the start states.

use std::ops::Range;

use fleetcheck_liveness::NodeSpace;
use fleetcheck_model::Outcome;
use parking_lot::Mutex;

use super::round::Round;
use super::router::Destinations;
use super::threads::ThreadState;
use crate::ViolationKind;
use crate::error::RoundResult;
use crate::search::numbering::ORIGIN_WORD_COUNT;
use crate::search::report::SeedReport;
use crate::space::{Form, StateSpace};
use crate::store::inbox::Channel;

/// On sets, a task unites this many start states before it sends them. Each union with a shard's set can
/// copy a node with a branch for every state, and garbage is collected only between tasks.
const LAYERED_TASK_LENGTH: usize = 512;

impl<S: StateSpace> Round<'_, S> {
    pub fn send_start_states(&mut self) -> RoundResult<SeedReport> {
        let destinations = self.destinations;
        let description = destinations.space.get_compiled().get_description();
        let count = description.start_states.len();
        let task_length = match S::Nodes::IS_FLAT {
            true => count.max(1),
            false => LAYERED_TASK_LENGTH,
        };
        let report = SeedReport {
            covers: vec![0; description.covers.len()],
            failed_start_state: None,
        };
        let progress = Mutex::new(((0..count).step_by(task_length), report));
        self.threads.run_until_idle(1, destinations, |thread| {
            let (starts, report) = &mut *progress.lock();
            let start = (starts.next()).filter(|_| report.failed_start_state.is_none())?;
            let indexes = start..count.min(start + task_length);
            Some(send_start_state_range(
                thread,
                indexes,
                report,
                destinations,
            ))
        })?;
        Ok(progress.into_inner().1)
    }
}

/// Sends the start states at `indexes`, up to the first that fails.
fn send_start_state_range<S: StateSpace>(
    ThreadState {
        context, router, ..
    }: &mut ThreadState<S>,
    indexes: Range<usize>,
    report: &mut SeedReport,
    destinations: &Destinations<S>,
) -> RoundResult {
    let (space, compiled) = (destinations.space, destinations.space.get_compiled());
    let description = compiled.get_description();
    let mut send_entries = |context: &mut S::Context, entries: &[u64]| {
        // A stopped canonicalizer leaves a state as it is, and an open level outlives its epoch.
        compiled.check_abort()?;
        let rows = (entries, Form::Entries);
        router.send_rows(Channel::Successors(0), rows, context, destinations)
    };
    let mut union = (!S::Nodes::IS_FLAT).then(|| space.create_table());
    let mut state = vec![0; description.word_count];
    for index in indexes {
        compiled.check_abort()?;
        match (compiled.problem.model).run_start_state(index, &mut state, &mut report.covers) {
            Outcome::Disabled | Outcome::Pruned => {}
            Outcome::Failed(failure) => {
                report.failed_start_state =
                    Some((index as u32, ViolationKind::StepFailed(failure)));
                break;
            }
            Outcome::Fired => {
                let mut entry = space.create_entry(context, &state)?;
                if description.key_word_count.is_some() {
                    let parent_word = entry.len() - ORIGIN_WORD_COUNT;
                    entry[parent_word] = index as u64;
                }
                match &mut union {
                    Some(table) => space.insert_entries(context, table, &entry)?,
                    None => send_entries(context, &entry)?,
                }
            }
        }
    }
    if let Some(table) = &mut union {
        let entries = space.close_level(context, table, true)?;
        send_entries(context, &entries)?;
    }
    Ok(())
}
