//! A member's tasks when it saves or loads a checkpoint.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Instant;

use super::round::Round;
use crate::error::RoundResult;
use crate::space::StateSpace;
use crate::store::checkpoint::SavedShard;
use crate::store::directory::Importance;

/// Appends the unsaved levels to the segments until `deadline`, and returns what the segments then
/// hold. It also runs after an abort.
pub fn save_shards<S: StateSpace>(
    round: &mut Round<S>,
    deadline: Option<Instant>,
) -> RoundResult<Vec<SavedShard>> {
    let (space, shards) = (round.destinations.space, &round.destinations.shards.owned);
    let next_index = AtomicUsize::new(0);
    (round.threads).run_until_idle(shards.len(), round.destinations, |state| {
        let shard = shards.get(next_index.fetch_add(1, Relaxed))?;
        let (level_count, history) = (
            shard.level_count.load(Relaxed),
            &mut shard.states.lock().history,
        );
        while history
            .get_unsaved_level()
            .is_some_and(|level| level < level_count)
            && deadline.is_none_or(|deadline| Instant::now() < deadline)
        {
            match history.save_next_chunks(space, &mut state.context, Importance::Optional) {
                Ok(Ok(())) => {}
                Ok(Err(error)) => {
                    tracing::debug!("cannot save shard {:x?}: {error}", shard.range);
                    break;
                }
                Err(error) => return Some(Err(error)),
            }
        }
        let level_count = level_count.min(history.get_unsaved_level().unwrap_or(u32::MAX));
        let create_shard = |total| SavedShard {
            range: shard.range.clone(),
            level_count,
            total,
        };
        let total = history.get_total_below(level_count).map_err(Into::into);
        Some(total.map(|total| vec![create_shard(total)]))
    })
}

/// Loads as much as is intact of each of `saved_shards` into the owned shard with its index.
pub fn restore_shards<S: StateSpace>(
    round: &mut Round<S>,
    saved_shards: &[SavedShard],
) -> RoundResult {
    let tasks = Vec::from_iter(saved_shards.iter().zip(&round.destinations.shards.owned));
    round.run_tasks(&tasks, |state, (saved, shard)| {
        let mut states = shard.states.lock();
        let level_count =
            states.restore_levels(&mut state.context, saved.level_count, saved.total)?;
        shard.level_count.store(level_count, Relaxed);
        Ok(())
    })
}
