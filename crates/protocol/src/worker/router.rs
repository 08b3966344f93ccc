//! Coalescing, forwarding and credit-based flow control on one member's links.
//!
//! A link may have one window of unacknowledged batches. Credit for a link is returned only while
//! the queues of all later stages are within their limit. Batches move to strictly later stages,
//! and delivery never waits, so no cycle of waits can form.

use std::collections::VecDeque;

use crate::Grid;
use crate::grid::Neighbor;
use crate::message::{Item, Marker, RoutedBatch};

/// Packets per window.
const WINDOW_PACKETS: u64 = 4;
/// Packets per link that a stage may queue before it applies backpressure.
const QUEUE_PACKETS: u64 = 2;
/// What is still queued when the last member enters a barrier delays all, so a packet leaves at this
/// size, and at the smaller one while its sender only waits.
const FLUSH_BYTES: u64 = 56 << 10;
const IDLE_FLUSH_BYTES: u64 = 16 << 10;

struct Channel {
    neighbor: Neighbor,
    queue: VecDeque<Item>,
    queued_bytes: u64,
    queued_marker_count: usize,
    unacknowledged_bytes: u64,
    /// Bytes received for which no credit has been returned.
    owed_bytes: u64,
}

#[derive(Clone, Default)]
struct StageQueue {
    bytes: u64,
    limit: u64,
}

/// Links are indexed as in [`Grid::list_neighbors`].
pub struct BatchRouter {
    grid: Grid,
    member: u32,
    channels: Vec<Channel>,
    stages: Vec<StageQueue>,
    packet_bytes: u64,
}

/// Returns the bytes of credit that `batch` takes, including its header.
fn compute_batch_cost(batch: &RoutedBatch) -> u64 {
    batch.data.len() as u64 + 16
}

impl BatchRouter {
    pub fn new(
        grid: Grid,
        member: u32,
        neighbors: &[Neighbor],
        packet_bytes: Option<usize>,
    ) -> Self {
        // Every member must select the same size, so the default depends only on the grid.
        let packet_bytes = packet_bytes.unwrap_or_else(|| {
            ((4 << 20) / grid.list_neighbors(0).len().max(1)).clamp(16 << 10, 256 << 10)
        });
        let packet_bytes = packet_bytes.clamp(1, 16 << 20) as u64;
        let mut stages = vec![StageQueue::default(); grid.get_stage_count()];
        for neighbor in neighbors {
            stages[neighbor.stage].limit += QUEUE_PACKETS * packet_bytes;
        }
        let channels = neighbors
            .iter()
            .map(|&neighbor| Channel {
                neighbor,
                queue: VecDeque::new(),
                queued_bytes: 0,
                queued_marker_count: 0,
                unacknowledged_bytes: 0,
                owed_bytes: 0,
            })
            .collect();
        Self {
            grid,
            member,
            channels,
            stages,
            packet_bytes,
        }
    }

    /// Whether the queues of `first_stage` and all later stages are within their limit.
    pub fn has_capacity(&self, first_stage: usize) -> bool {
        self.stages[first_stage..]
            .iter()
            .all(|stage| stage.bytes <= stage.limit)
    }

    pub fn is_window_full(&self, link: usize) -> bool {
        self.channels[link].unacknowledged_bytes >= WINDOW_PACKETS * self.packet_bytes
    }

    /// Returns the link of the next hop to `destination`, unless that is this member.
    pub fn find_link(&self, destination: u32) -> Option<usize> {
        let hop = self.grid.find_next_hop(self.member, destination)?;
        let link = (self.channels).binary_search_by_key(&hop, |channel| channel.neighbor.member);
        Some(link.expect("the next hop is a neighbor"))
    }

    /// Queues `batch` for its next hop, or returns it if this member is its destination.
    pub fn route_batch(&mut self, batch: RoutedBatch) -> Option<RoutedBatch> {
        let Some(link) = self.find_link(batch.destination) else {
            return Some(batch);
        };
        let (channel, cost) = (&mut self.channels[link], compute_batch_cost(&batch));
        channel.queued_bytes += cost;
        self.stages[channel.neighbor.stage].bytes += cost;
        channel.queue.push_back(Item::Batch(batch));
        None
    }

    /// Like [`Self::route_batch`], for a batch that arrived on `link`.
    pub fn receive_batch(&mut self, link: usize, batch: RoutedBatch) -> Option<RoutedBatch> {
        self.channels[link].owed_bytes += compute_batch_cost(&batch);
        self.route_batch(batch)
    }

    pub fn receive_credit(&mut self, link: usize, credit: u64) {
        let channel = &mut self.channels[link];
        channel.unacknowledged_bytes = channel.unacknowledged_bytes.saturating_sub(credit);
    }

    /// Queues `marker` behind the batches of every outgoing link of `stage`.
    pub fn queue_marker(&mut self, stage: usize, marker: &Marker) {
        for channel in &mut self.channels {
            if channel.neighbor.stage == stage && channel.neighbor.is_target {
                channel.queue.push_back(Item::Marker(marker.clone()));
                channel.queued_marker_count += 1;
            }
        }
    }

    /// Removes the next packet of `link`, if it is long enough or a marker waits, and credit allows.
    pub fn take_packet(&mut self, link: usize, is_idle: bool) -> Option<Vec<Item>> {
        let is_window_full = self.is_window_full(link);
        let channel = &mut self.channels[link];
        let is_due = channel.queued_marker_count > 0
            || channel.queued_bytes
                >= self.packet_bytes.min(if is_idle {
                    IDLE_FLUSH_BYTES
                } else {
                    FLUSH_BYTES
                });
        if !is_due || is_window_full {
            return None;
        }
        let (mut items, mut bytes) = (Vec::new(), 0);
        while let Some(item) = channel
            .queue
            .pop_front_if(|item| bytes < self.packet_bytes || matches!(item, Item::Marker(_)))
        {
            match &item {
                Item::Batch(batch) => bytes += compute_batch_cost(batch),
                _ => channel.queued_marker_count -= 1,
            }
            items.push(item);
        }
        channel.queued_bytes -= bytes;
        channel.unacknowledged_bytes += bytes;
        self.stages[channel.neighbor.stage].bytes -= bytes;
        Some(items)
    }

    /// Whether `link` needs a message for credit alone, because its sender may soon block.
    pub fn is_credit_due(&self, link: usize) -> bool {
        let channel = &self.channels[link];
        2 * channel.owed_bytes >= WINDOW_PACKETS * self.packet_bytes
            && self.has_capacity(channel.neighbor.stage + 1)
    }

    /// Returns the credit to attach to the next message on `link`.
    pub fn take_credit(&mut self, link: usize) -> u64 {
        if self.has_capacity(self.channels[link].neighbor.stage + 1) {
            std::mem::take(&mut self.channels[link].owed_bytes)
        } else {
            0
        }
    }
}
