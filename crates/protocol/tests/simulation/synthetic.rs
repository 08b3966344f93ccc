//! A participant without a model, for tests of the protocol alone.
//!
//! Each level is a fixed set of numbered chunks. Expanding a chunk sends one batch to a
//! pseudo-random member, and a level closes only if every chunk and every batch was counted once.

use std::sync::{Arc, Mutex};

use fleetcheck_engine::{
    Advance, CountChecksum, EngineError, LedgerEntry, LedgerUpdate, Outbox, Participant, Progress,
    StealReply, Summary,
};
use fleetcheck_protocol::Search;
use fleetcheck_protocol::message::{Outcome, decode_message, encode_message};
use serde::de::DeserializeOwned;

use crate::faults::PlantedFault;
use crate::network::Host;
use crate::process::{SimulatedSearch, Workload};

const EXHAUSTION_LEVEL: u64 = 3;

#[derive(Clone, Copy)]
pub struct SyntheticWorkload {
    pub level_count: u64,
    pub chunks_per_level: u64,
    /// Member 0 owns this many of each level's chunks, besides its share of the rest.
    pub skewed_chunk_count: u64,
    pub batch_bytes: usize,
    pub is_stealing_enabled: bool,
    /// Fewer members run out of memory in level `EXHAUSTION_LEVEL` or later.
    pub min_member_count: u64,
    /// What each member reports. A simulated worker has a limit of one byte.
    pub memory_bytes: u64,
    /// Whether the members report how many chunks remain.
    pub has_forecast: bool,
}

impl SyntheticWorkload {
    pub fn new(level_count: u64, chunks_per_level: u64) -> Self {
        Self {
            level_count,
            chunks_per_level,
            skewed_chunk_count: 0,
            batch_bytes: 8,
            is_stealing_enabled: false,
            min_member_count: 1,
            memory_bytes: 0,
            has_forecast: false,
        }
    }

    /// Returns the summary of every run that does not end with an error.
    pub fn compute_summary(&self) -> Summary {
        Summary {
            level_counts: Some(vec![
                self.chunks_per_level.into();
                self.level_count as usize
            ]),
            ..Summary::default()
        }
    }

    fn compute_count_checksum(&self, level: u64) -> CountChecksum {
        let (first, count) = (level * self.chunks_per_level, self.chunks_per_level);
        CountChecksum {
            count: count.into(),
            checksum: sum_squares(first + count) - sum_squares(first),
        }
    }
}

/// Returns the sum of the squares of `0..end`.
fn sum_squares(end: u64) -> u128 {
    let end = u128::from(end);
    (2 * end.pow(3) + end - 3 * end.pow(2)) / 6
}

fn add_count_checksum(sum: &mut CountChecksum, count_checksum: CountChecksum) {
    sum.count = sum.count.wrapping_add(count_checksum.count);
    sum.checksum = sum.checksum.wrapping_add(count_checksum.checksum);
}

fn create_count_checksum(chunk: u64) -> CountChecksum {
    CountChecksum {
        count: 1,
        checksum: u128::from(chunk).pow(2),
    }
}

fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, EngineError> {
    decode_message(bytes).map_err(|error| EngineError::Internal(error.to_string()))
}

impl Workload for SyntheticWorkload {
    fn can_exhaust_memory(&self) -> bool {
        self.min_member_count > 1
    }

    fn create_search(
        &self,
        _host: Host,
        _planted_fault: Option<PlantedFault>,
    ) -> Arc<dyn SimulatedSearch> {
        Arc::new(SyntheticSearch {
            workload: *self,
            state: Mutex::default(),
        })
    }
}

/// What has been received, and the least request to stop.
type Report = (CountChecksum, Option<usize>);

#[derive(Default)]
struct State {
    member: u64,
    member_count: u64,
    first_level: u64,
    round: u64,
    /// `None` until `run_round`.
    queue: Option<Vec<u64>>,
    /// The batches of the previous, the current and the next round.
    received: [CountChecksum; 3],
    work_units: u32,
    /// The number of leaving members.
    stop_request: Option<usize>,
    drained_count: Option<usize>,
}

struct SyntheticSearch {
    workload: SyntheticWorkload,
    state: Mutex<State>,
}

impl SyntheticSearch {
    fn expand_chunk(&self, state: &mut State, chunk: u64, outbox: &dyn Outbox) {
        state.work_units += 1;
        let destination = (chunk.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) % state.member_count;
        if destination == state.member {
            return add_count_checksum(&mut state.received[1], create_count_checksum(chunk));
        }
        let mut batch = encode_message(&chunk);
        batch.resize(self.workload.batch_bytes, 0);
        outbox
            .send_batch(destination as usize, batch)
            .expect("the simulator takes every batch");
    }
}

impl Participant for SyntheticSearch {
    fn begin_epoch(
        &self,
        member: usize,
        member_count: usize,
        committed: &[LedgerEntry],
    ) -> Result<(), EngineError> {
        let (member, member_count, first_level) =
            (member as u64, member_count as u64, committed.len() as u64);
        *self.state.lock().unwrap() = State {
            member,
            member_count,
            first_level,
            ..State::default()
        };
        Ok(())
    }

    fn abort_epoch(&self) {
        self.state.lock().unwrap().queue = Some(Vec::new());
    }

    fn run_round(&self, outbox: &dyn Outbox) -> Result<(), EngineError> {
        let mut state = self.state.lock().unwrap();
        let SyntheticWorkload {
            chunks_per_level,
            skewed_chunk_count,
            ..
        } = self.workload;
        if state.member_count < self.workload.min_member_count
            && state.first_level + state.round >= EXHAUSTION_LEVEL
        {
            return Err(EngineError::Exhausted("out of memory".into()));
        }
        let first_chunk = (state.first_level + state.round) * chunks_per_level;
        let skewed = 0..if state.member == 0 {
            skewed_chunk_count
        } else {
            0
        };
        let balanced = (skewed_chunk_count + state.member..chunks_per_level)
            .step_by(state.member_count as usize);
        let mut queue: Vec<u64> = skewed
            .chain(balanced)
            .map(|index| first_chunk + index)
            .collect();
        if !self.workload.is_stealing_enabled {
            queue
                .drain(..)
                .for_each(|chunk| self.expand_chunk(&mut state, chunk, outbox));
        }
        state.queue = Some(queue);
        Ok(())
    }

    fn deliver_batch(&self, round: u64, batch: Vec<u8>) -> Result<(), EngineError> {
        let mut state = self.state.lock().unwrap();
        assert!(
            round == state.round || round == state.round + 1,
            "round {round} is closed or too far ahead"
        );
        let index = (round + 1 - state.round) as usize;
        add_count_checksum(
            &mut state.received[index],
            create_count_checksum(decode_value(&batch)?),
        );
        Ok(())
    }

    fn request_stop(&self, leaving_members: &[u32]) {
        self.state.lock().unwrap().stop_request = Some(leaving_members.len());
    }

    fn get_drained_count(&self) -> Option<usize> {
        self.state.lock().unwrap().drained_count
    }

    fn is_stealing_enabled(&self) -> bool {
        self.workload.is_stealing_enabled
    }

    fn take_chunk(&self, round: u64) -> StealReply {
        let mut state = self.state.lock().unwrap();
        assert_eq!(round, state.round);
        match state.queue.as_mut().map(Vec::pop) {
            None => StealReply::NotYet,
            Some(None) => StealReply::Empty,
            Some(Some(chunk)) => StealReply::Chunk(encode_message(&chunk)),
        }
    }

    fn run_chunk(&self, chunk: &[u8], outbox: &dyn Outbox) -> Result<(), EngineError> {
        self.expand_chunk(
            &mut self.state.lock().unwrap(),
            decode_value(chunk)?,
            outbox,
        );
        Ok(())
    }

    fn take_report(&self) -> Vec<u8> {
        let state = self.state.lock().unwrap();
        encode_message(&(state.received[0], state.stop_request))
    }

    fn merge_reports(&self, reports: &[Vec<u8>]) -> Result<Vec<u8>, EngineError> {
        let (mut sum, mut stop_requests) = (CountChecksum::default(), Vec::new());
        for report in reports {
            let (received, stop_request): Report = decode_value(report)?;
            add_count_checksum(&mut sum, received);
            stop_requests.push(stop_request);
        }
        Ok(encode_message(&(
            sum,
            stop_requests.into_iter().min().flatten(),
        )))
    }

    fn advance_round(&self, merged_report: &[u8]) -> Result<Advance, EngineError> {
        let mut state = self.state.lock().unwrap();
        let (round, level) = (state.round, state.first_level + state.round);
        state.received = [
            state.received[1],
            state.received[2],
            CountChecksum::default(),
        ];
        (state.round, state.queue) = (round + 1, None);
        if round == 0 {
            return Ok(Advance::Continue(LedgerUpdate::default()));
        }
        let received;
        (received, state.drained_count) = decode_value::<Report>(merged_report)?;
        if received != self.workload.compute_count_checksum(level - 1) {
            return Err(EngineError::Internal(format!(
                "level {} does not balance",
                level - 1
            )));
        }
        Ok(if level >= self.workload.level_count {
            Advance::Finished(Box::new(self.workload.compute_summary()))
        } else {
            Advance::Continue(LedgerUpdate {
                first_level: level as u32 - 1,
                levels: vec![LedgerEntry::Level(received)],
            })
        })
    }

    fn get_progress(&self) -> Progress {
        let state = self.state.lock().unwrap();
        let (workload, level) = (self.workload, state.first_level + state.round);
        let remaining_count =
            workload.level_count.saturating_sub(level) * workload.chunks_per_level;
        Progress {
            expanded_entry_count: level * workload.chunks_per_level,
            remaining_entry_count: workload.has_forecast.then_some(remaining_count),
            memory_bytes: workload.memory_bytes,
            phase: "exploring".into(),
            depth: (state.first_level + state.round) as u32,
            ..Progress::default()
        }
    }
}

impl Search for SyntheticSearch {
    fn get_participant(&self) -> &dyn Participant {
        self
    }

    fn encode_result(&self, summary: Summary) -> Result<Vec<u8>, Outcome> {
        Ok(encode_message(&summary))
    }
}

impl SimulatedSearch for SyntheticSearch {
    fn take_work_units(&self) -> u32 {
        std::mem::take(&mut self.state.lock().unwrap().work_units)
    }

    fn run_deferred_chunk(&self, outbox: &dyn Outbox) -> bool {
        let mut state = self.state.lock().unwrap();
        let chunk = state.queue.as_mut().and_then(Vec::pop);
        chunk
            .map(|chunk| self.expand_chunk(&mut state, chunk, outbox))
            .is_some()
    }
}
