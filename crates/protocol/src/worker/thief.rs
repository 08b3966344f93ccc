//! The stealing side of one member in one round.

use std::collections::VecDeque;

/// Asks neighbors for chunks until each has answered that it has none.
///
/// The number of concurrent requests doubles with the refusals and returns to 1 with a chunk, so a
/// balanced round ends in a logarithmic number of round trips.
#[derive(Default)]
pub struct Thief {
    /// Links that may have chunks and have no outstanding request.
    victims: VecDeque<usize>,
    chunks: Vec<Vec<u8>>,
    outstanding_count: usize,
    refusal_count: usize,
}

impl Thief {
    pub fn new(victims: impl Iterator<Item = usize>) -> Self {
        Self {
            victims: victims.collect(),
            ..Self::default()
        }
    }

    pub fn remove_victim(&mut self, link: usize) {
        self.victims.retain(|&victim| victim != link);
    }

    /// Returns the link on which to send the next request.
    pub fn take_victim(&mut self) -> Option<usize> {
        if !self.chunks.is_empty() || self.outstanding_count > self.refusal_count {
            return None;
        }
        let victim = self.victims.pop_front()?;
        self.outstanding_count += 1;
        Some(victim)
    }

    pub fn receive_reply(&mut self, link: usize, chunk: Option<Vec<u8>>) {
        self.outstanding_count = self.outstanding_count.saturating_sub(1);
        match chunk {
            Some(chunk) => {
                self.chunks.push(chunk);
                self.victims.push_front(link);
                self.refusal_count = 0;
            }
            None => self.refusal_count += 1,
        }
    }

    pub fn take_chunk(&mut self) -> Option<Vec<u8>> {
        self.chunks.pop()
    }

    /// Whether the compute thread can continue, with a chunk or with the member's report.
    pub fn is_ready(&self) -> bool {
        !self.chunks.is_empty() || self.is_finished()
    }

    /// Whether no chunk is held or can still arrive. Only then may the member send its markers.
    pub fn is_finished(&self) -> bool {
        self.victims.is_empty() && self.chunks.is_empty() && self.outstanding_count == 0
    }
}
