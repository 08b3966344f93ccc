//! Bounds the queued models by the memory of the workers, since every node holds all of them.

use fleetcheck_engine::memory_shares;

use crate::log::{LogState, MAX_QUEUE_LENGTH, Submission};

const MIN_QUEUE_BYTES: u64 = 4 << 20;

/// Returns the length up to which the queue takes runs of the size of `submission`. It is a length, so
/// that it also bounds concurrent submissions. An empty queue takes any run.
pub(crate) fn compute_max_queue_length(
    state: &LogState,
    min_memory_limit: Option<u64>,
    submission: &Submission,
) -> usize {
    let max_bytes = memory_shares::RUN_QUEUE
        .compute_bytes(min_memory_limit.unwrap_or(u64::MAX))
        .max(MIN_QUEUE_BYTES);
    let count_bytes = |it: &Submission| {
        it.spec
            .list_texts()
            .map(|text| text.len() as u64)
            .sum::<u64>()
    };
    let queued_bytes: u64 = state
        .queue
        .iter()
        .map(|run| count_bytes(&run.submission))
        .sum();
    let free_count = max_bytes.saturating_sub(queued_bytes) / count_bytes(submission).max(1);
    (state.queue.len() + free_count as usize).clamp(1, MAX_QUEUE_LENGTH)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use fleetcheck_job::RunSpec;

    use super::*;
    use crate::log::{Command, MAX_QUEUE_MIB};

    fn count_accepted_models(model_mib: usize, memory_limit: u64) -> usize {
        let submission = Arc::new(Submission::new(RunSpec::new(
            "model.m",
            " ".repeat(model_mib << 20),
        )));
        let mut state = LogState::default();
        let submit_run = || {
            let command = Command::Submit {
                max_queue_length: compute_max_queue_length(&state, Some(memory_limit), &submission),
                submission: Arc::clone(&submission),
            };
            state.apply_command(command).ok()
        };
        std::iter::from_fn(submit_run).count()
    }

    #[test]
    fn queued_models_get_a_small_part_of_the_memory() {
        assert_eq!(count_accepted_models(1, 128 << 20), 8);
        assert_eq!(count_accepted_models(16, 128 << 20), 1);
        assert_eq!(count_accepted_models(1, 1 << 30), MAX_QUEUE_MIB);
    }

    #[test]
    #[should_panic(expected = "the queue depends on the memory")]
    fn known_issue_small_workers_have_the_whole_queue() {
        assert!(
            count_accepted_models(1, 128 << 20) == MAX_QUEUE_MIB,
            "the queue depends on the memory"
        );
    }
}
