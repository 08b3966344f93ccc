//! A thread's tasks when shards split or move. The ledger checks a transfer like any traffic.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use super::Worker;
use super::router::Destinations;
use crate::error::RoundResult;
use crate::search::{Assignment, Piece};
use crate::store::{Frontier, OwnedShard, Run, iterate_runs};

impl Worker {
    /// Reports a shard as pieces of about `piece_size` states. A group is never cut.
    pub fn survey_shard(&mut self, shard: &OwnedShard, owner: u32, piece_size: u64) -> RoundResult {
        let level_count = shard.level_count.load(Relaxed);
        let mut remaining_count = shard.state_count.load(Relaxed);
        let mut start = shard.range.start;
        let mut add_piece = |range, state_count| {
            let assignment = Assignment {
                range,
                owner,
                level_count,
            };
            self.report.pieces.push(Piece {
                assignment,
                state_count,
            });
        };
        if remaining_count > 2 * piece_size {
            let mut states = shard.states.lock();
            let (table, _) = states.load_table()?;
            let hasher = &self.space.hasher;
            let mut groups = Vec::from_iter((0..table.get_group_count()).map(|group| {
                let placement = hasher.get_placement(hasher.hash_core(table.get_core(group)));
                (placement, table.count_leaves(group))
            }));
            groups.sort_unstable();
            let mut piece_count = 0;
            for (placement, state_count) in groups {
                if piece_count >= piece_size && placement > start {
                    add_piece(start..placement, piece_count);
                    remaining_count -= std::mem::take(&mut piece_count);
                    start = placement;
                }
                piece_count += state_count;
            }
            states.relieve_pressure()?;
        }
        add_piece(start..shard.range.end, remaining_count);
        Ok(())
    }

    /// Sends every level of a shard that the map no longer has, and empties the shard.
    pub fn dissolve_shard(
        &mut self,
        shard: &OwnedShard,
        destinations: &Destinations,
    ) -> RoundResult {
        let mut states = shard.states.lock();
        let (table, history) = states.load_table()?;
        for header in history.iterate_headers() {
            destinations.check_abort()?;
            history.read_level(header.level, &mut self.frontier)?;
            for (group, entries) in self.frontier.iterate_groups() {
                let run = Run {
                    core: table.get_core(group),
                    key: header.level.into(),
                    entries,
                };
                let location = self.router.locate_core(run.core, destinations);
                self.router
                    .send_run(location, run, &mut self.leaves, destinations)?;
            }
        }
        drop(states);
        shard.clear();
        Ok(())
    }

    /// Inserts the transferred levels of a new shard.
    pub fn install_shard(
        &mut self,
        shard: &OwnedShard,
        destinations: &Destinations,
    ) -> RoundResult {
        let space = Arc::clone(&self.space);
        let buffers = destinations.lock_arrivals(shard).take_buffers()?;
        let mut levels = BTreeMap::<u64, Vec<u64>>::new();
        for buffer in buffers {
            for run in iterate_runs(&buffer, space.word_count) {
                run.append_to(levels.entry(run.key).or_default());
            }
        }
        let mut states = shard.states.lock();
        let mut frontier = Frontier::default();
        for (level, buffer) in levels {
            self.insert_level(&mut states, level as u32, &[buffer], true, &mut frontier)?;
        }
        shard.publish_state_count(&states);
        Ok(states.relieve_pressure()?)
    }
}
