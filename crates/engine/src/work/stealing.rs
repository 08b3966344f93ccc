//! The encoded chunks of a level, which this member's threads and thieves take from one queue.
//!
//! Nothing tracks a stolen chunk: the thief counts its states as expanded, so the level cannot
//! close without them.

use parking_lot::Mutex;

use crate::StealReply;

/// A thief takes up to this share of the queue at once, to save round trips.
const STOLEN_DIVISOR: usize = 8;
const MAX_STOLEN_BYTES: usize = 256 << 10;
/// The queue takes no more chunks once it holds this share of the memory limit.
const MEMORY_DIVISOR: u64 = 16;
/// Offering a chunk costs its encoding. A member offers this share of a level, and twice the share that
/// thieves took of the last one.
const MIN_OFFERED_SHARE: f64 = 0.25;

#[derive(Default)]
struct Queue {
    chunks: Vec<Vec<u8>>,
    /// The size of the chunks that were pushed in this round.
    pushed_bytes: u64,
    /// Copies of the stolen chunks, for the sender log.
    stolen_chunks: Vec<Vec<u8>>,
    /// The chunks of the level, and those that thieves have taken.
    chunk_count: usize,
    stolen_count: usize,
    last_stolen_share: f64,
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
            byte_limit: memory_limit / MEMORY_DIVISOR,
            is_for_thieves_only,
        }
    }

    /// Whether another chunk may be pushed. Otherwise its owner expands it at once.
    pub fn has_room(&self) -> bool {
        self.queue.lock().pushed_bytes < self.byte_limit
    }

    /// Returns how many of the `chunk_count` chunks of this round should be pushed.
    pub fn count_offered_chunks(&self, chunk_count: usize) -> usize {
        let queue = &mut *self.queue.lock();
        queue.chunk_count = chunk_count;
        match self.is_for_thieves_only {
            true => chunk_count,
            false => (chunk_count as f64 * (MIN_OFFERED_SHARE + 2.0 * queue.last_stolen_share))
                .ceil() as usize,
        }
    }

    /// Empties the queue. Thieves are told to wait until it is complete.
    pub fn open_round(&self, round: u64) {
        let queue = &mut *self.queue.lock();
        *queue = Queue {
            round,
            last_stolen_share: match queue.chunk_count {
                0 => queue.last_stolen_share,
                chunk_count => queue.stolen_count as f64 / chunk_count as f64,
            },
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
        queue.stolen_count += stolen.len();
        let reply = postcard::to_stdvec(&stolen).expect("bytes are serializable");
        queue.stolen_chunks.append(&mut stolen);
        StealReply::Chunk(reply)
    }

    /// Returns the chunks that thieves have taken, unless they can still take more.
    pub fn take_stolen_chunks(&self) -> Option<Vec<Vec<u8>>> {
        let queue = &mut *self.queue.lock();
        (queue.chunks.is_empty()).then(|| std::mem::take(&mut queue.stolen_chunks))
    }
}
