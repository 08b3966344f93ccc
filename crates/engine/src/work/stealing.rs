//! The encoded chunks of a level, which this member's threads and thieves take from one queue.
//!
//! Nothing tracks a stolen chunk: the thief counts its states as expanded, so the piece cannot
//! be committed without them.

use fleetcheck_model::memory_shares;
use parking_lot::Mutex;

use crate::StealReply;

/// A thief takes up to this share of the queue at once, to save round trips.
const STOLEN_DIVISOR: usize = 8;
const MAX_STOLEN_BYTES: usize = 256 << 10;
/// Each request of a thief raises the number of chunks that wait in the queue by this. One that got
/// `NotYet` counts again whenever it is repeated.
const STOCK_PER_REQUEST: usize = 2;

#[derive(Default)]
struct Queue {
    chunks: Vec<Vec<u8>>,
    /// The size of the chunks that were pushed in this round.
    pushed_bytes: u64,
    request_count: usize,
    round: u64,
    /// Every chunk of the round has been pushed.
    is_complete: bool,
}

pub struct ChunkQueue {
    queue: Mutex<Queue>,
    byte_limit: u64,
    is_for_thieves_only: bool,
}

impl ChunkQueue {
    pub fn new(memory_limit: u64, is_for_thieves_only: bool) -> Self {
        Self {
            queue: Mutex::default(),
            byte_limit: memory_shares::STEALING_QUEUE.compute_bytes(memory_limit),
            is_for_thieves_only,
        }
    }

    /// Whether the owner should push its next chunk, after which `remaining_count` follow. Otherwise it
    /// expands the chunk at once. A pushed chunk costs its encoding, so the stock follows the demand.
    pub fn needs_chunk(&self, remaining_count: usize) -> bool {
        let queue = self.queue.lock();
        let stock_limit = (STOCK_PER_REQUEST * queue.request_count + 1).min(4 * remaining_count);
        queue.pushed_bytes < self.byte_limit
            && (self.is_for_thieves_only || queue.chunks.len() < stock_limit)
    }

    /// Empties the queue. Thieves are told to wait until it is complete.
    pub fn open_round(&self, round: u64) {
        *self.queue.lock() = Queue {
            round,
            ..Queue::default()
        };
    }

    pub fn mark_complete(&self) {
        self.queue.lock().is_complete = true;
    }

    pub fn push_chunk(&self, chunk: Vec<u8>) {
        let mut queue = self.queue.lock();
        queue.pushed_bytes += chunk.capacity() as u64;
        queue.chunks.push(chunk);
    }

    pub fn pop_chunk(&self) -> Option<Vec<u8>> {
        self.queue
            .lock()
            .chunks
            .pop_if(|_| !self.is_for_thieves_only)
    }

    /// The reply holds a list of chunks.
    pub fn steal_chunks(&self, round: u64) -> StealReply {
        let queue = &mut *self.queue.lock();
        queue.request_count += usize::from(round == queue.round);
        if round > queue.round
            || round == queue.round && !queue.is_complete && queue.chunks.is_empty()
        {
            return StealReply::NotYet;
        }
        if round < queue.round || queue.chunks.is_empty() {
            return StealReply::Empty;
        }
        let (mut stolen, mut byte_count) = (Vec::new(), 0);
        for _ in 0..queue.chunks.len().div_ceil(STOLEN_DIVISOR) {
            let chunk = queue.chunks.pop_if(|_| byte_count < MAX_STOLEN_BYTES);
            byte_count += chunk.as_ref().map_or(0, Vec::len);
            stolen.extend(chunk);
        }
        let reply = postcard::to_stdvec(&stolen).expect("bytes are serializable");
        StealReply::Chunk(reply)
    }
}
