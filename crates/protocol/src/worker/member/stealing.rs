//! A member's requests for chunks, and its answers to those of its neighbors.

use fleetcheck_engine::{Participant, StealReply};

use super::{Effects, EpochMember, Thief};
use crate::message::Item;

impl EpochMember {
    pub(super) fn start_stealing(&mut self) {
        if self.thief.is_none() {
            // Each member starts at a different victim.
            let (link_count, round) = (self.neighbors.len(), self.barrier.get_round());
            let first_link = self.assignment.member as usize;
            let links = (0..link_count).map(|offset| (first_link + offset) % link_count);
            self.thief = Some(Thief::new(
                links.filter(|&link| self.drained_round_counts[link] <= round),
            ));
        }
    }

    pub(super) fn send_steal_requests(&mut self, effects: &mut Effects) {
        let round = self.barrier.get_round();
        while let Some(link) = self.thief.as_mut().and_then(Thief::take_victim) {
            self.waits.set_steal_reply_due(link, true);
            self.send_items(link, vec![Item::StealRequest { round }], effects);
        }
    }

    /// Records that the neighbor on `link` has no more chunks in `round`.
    pub(super) fn mark_drained(&mut self, link: usize, round: u64) {
        self.drained_round_counts[link] = self.drained_round_counts[link].max(round + 1);
        if let Some(thief) = &mut self.thief {
            thief.remove_victim(link);
        }
    }

    pub(super) fn answer_steal_requests(
        &mut self,
        participant: &dyn Participant,
        effects: &mut Effects,
    ) {
        for (link, round) in std::mem::take(&mut self.steal_requests) {
            let has_started = round < self.started_round_count;
            let chunk = match has_started.then(|| participant.take_chunk(round)) {
                Some(StealReply::Chunk(chunk)) => Some(chunk.into()),
                Some(StealReply::Empty) => None,
                Some(StealReply::NotYet) | None => {
                    self.steal_requests.push((link, round));
                    continue;
                }
            };
            self.send_items(link, vec![Item::StealReply { chunk }], effects);
        }
    }
}
