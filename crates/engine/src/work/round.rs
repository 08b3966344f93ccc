//! Spreads a round's tasks over a member's threads.

use std::cmp::Reverse;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use super::holdings::Holdings;
use super::router::Destinations;
use super::threads::Threads;
use super::{ChunkQueue, Worker};
use crate::error::RoundResult;
use crate::search::{LevelStep, Report};
use crate::store::{OwnedShard, Replay};

/// The parts of a member that run tasks.
pub struct Round<'a> {
    pub threads: &'a mut Threads,
    pub report: &'a mut Report,
    pub holdings: &'a Holdings,
    pub destinations: Destinations<'a>,
    pub chunks: &'a ChunkQueue,
}

impl Round<'_> {
    pub fn run_tasks<T: Sync>(
        &mut self,
        tasks: &[T],
        run: impl Fn(&mut Worker, &T) -> RoundResult + Sync,
    ) -> RoundResult {
        self.threads
            .run_tasks(tasks, &self.destinations, self.report, run)
    }

    pub fn visit_shards(
        &mut self,
        visit: impl Fn(&mut Worker, usize, &OwnedShard) -> RoundResult + Sync,
    ) -> RoundResult {
        self.run_tasks(&self.holdings.owned, |worker, (index, shard)| {
            visit(worker, *index, shard)
        })
    }

    /// Sends what the log holds of `step`. Returns the replay if it was complete.
    fn replay_level(&mut self, step: LevelStep) -> RoundResult<Option<Replay>> {
        let destinations = self.destinations;
        let Some(replay) = destinations.log.plan_replay(step.level, destinations.map) else {
            return Ok(None);
        };
        let is_damaged = AtomicBool::new(false);
        // Re-expansion repeats the successors that were read before the damage, which is harmless.
        self.run_tasks(replay.get_offsets(), |worker, &offset| {
            match worker.replay_record(&replay, offset, &destinations) {
                Err(error) if error.is_data_loss() => is_damaged.store(true, Relaxed),
                result => result?,
            }
            Ok(())
        })?;
        Ok((!is_damaged.into_inner()).then_some(replay))
    }

    /// Does the part of `member` in a level.
    pub fn explore_level(&mut self, step: LevelStep, member: u32) -> RoundResult {
        let (destinations, chunks) = (self.destinations, self.chunks);
        let count_words = |shard: &OwnedShard| destinations.lock_arrivals(shard).word_count;
        let mut active = self.holdings.owned.clone();
        active.retain(|(_, shard)| step.is_replay || count_words(shard) > 0);
        if let Some(replay) = self.replay_level(step)? {
            for (_, shard) in active.extract_if(.., |(_, shard)| replay.covers_range(&shard.range))
            {
                let tally = shard.states.lock().history.get_level_tally(step.level);
                self.report.inserted += tally;
                self.report.expanded += tally;
            }
        }
        // The largest go first, so that the threads finish together.
        active.sort_by_cached_key(|(_, shard)| Reverse(count_words(shard)));
        let map = &self.holdings.map;
        let sends_every_successor = !step.is_stealing
            && (!step.is_replay
                || map
                    .shards
                    .iter()
                    .all(|shard| shard.level_count <= step.level + 1));
        if sends_every_successor && map.get_sole_owner().is_none() {
            destinations.log.open_level(map, member);
        }
        let result = self.run_tasks(&active, |worker, (_, shard)| {
            worker.explore_shard(shard, step, chunks, &destinations)
        });
        destinations.log.close_level(step.level, result.is_ok());
        result?;
        if !step.is_stealing {
            return Ok(());
        }
        chunks.mark_complete();
        self.threads
            .run_until_idle(usize::MAX, &destinations, self.report, |worker| {
                Some(worker.expand_chunk(&chunks.pop_chunk()?, step, &destinations))
            })
    }
}
