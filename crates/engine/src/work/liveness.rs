//! Connects a member's shards, peers and memory budget to the liveness check.

use std::sync::atomic::Ordering::Relaxed;

use fleetcheck_liveness::{Entries, Error, Host, Member, NodeSpace, Operation, Report};
use parking_lot::Mutex;

use super::executor::RoundInput;
use super::round::Round;
use super::router::Destinations;
use super::wire;
use crate::EngineError;
use crate::error::{Interruption, RoundError, RoundResult};
use crate::search::report::Traffic;
use crate::space::StateSpace;
use crate::space::layered::hash_core;
use crate::store::history::ChunkSlice;
use crate::store::memory::{MemoryAccount, Pressure};

/// This member's part of the graph, from the first operation of a check to its last.
pub struct LivenessGraph<S: StateSpace> {
    member: Member<S::Nodes>,
    memory: Mutex<MemoryAccount>,
}

impl From<Error> for RoundError {
    fn from(error: Error) -> Self {
        match error {
            Error::OutOfMemory => Interruption::OutOfMemory.into(),
            other => EngineError::from(other).into(),
        }
    }
}

pub fn run_operation<S: StateSpace>(
    round: &mut Round<S>,
    input: RoundInput,
    operation: &Operation,
    graph: &mut Option<LivenessGraph<S>>,
) -> RoundResult<Report> {
    let destinations = round.destinations;
    let (shards, space) = (destinations.shards, destinations.space);
    let graph = match graph {
        Some(graph) => graph,
        None => graph.insert(load_graph(round)?),
    };
    shards.has_liveness_graph.store(true, Relaxed);
    let batches = round.receive_opaque_batches(input.batches)?;
    let host = EngineHost::new(destinations, &graph.memory);
    let result = graph.member.run_operation(operation, &batches, &host);
    round.threads.get_first_state(space).router.sent += host.sent.into_inner();
    match host.error.into_inner() {
        Some(error) => Err(error.into()),
        None => Ok(result?),
    }
}

/// Reads the states of the histories.
fn load_graph<S: StateSpace>(round: &mut Round<S>) -> RoundResult<LivenessGraph<S>> {
    let destinations = round.destinations;
    let (shards, space) = (destinations.shards, destinations.space);
    let memory = Mutex::new(MemoryAccount::new(&shards.storage.budget));
    let entry_count: u64 = shards.measure_shards().0.into_iter().sum();
    let word_count = space.get_compiled().get_description().word_count;
    EngineHost::new(destinations, &memory)
        .reserve_memory(entry_count as usize * word_count * size_of::<u64>())?;
    let mut chunks = Vec::new();
    for shard in &shards.owned {
        let history = &shard.states.lock().history;
        let indexes = 0..history.get_chunk_count();
        chunks.extend(
            indexes.map(|index| (history.get_chunk_level(index), history.get_chunk(index))),
        );
    }
    let read_chunk = |context: &mut S::Context, (level, chunk): &(u32, ChunkSlice)| {
        let (mut words, mut entries) = (
            Vec::new(),
            Entries {
                level: *level,
                ..Entries::default()
            },
        );
        chunk.read_entries(space, context, &mut words)?;
        space.unpack_cores(context, &words, &mut entries.cores);
        let words = words.chunks_exact(space.get_entry_length());
        entries.sets.extend(words.map(|entry| space.get_set(entry)));
        Ok(vec![entries])
    };
    // A chunk on disk decodes to sets that no shard refers to.
    shards.has_liveness_graph.store(true, Relaxed);
    let entries = round.run_tasks(&chunks, |state, chunk| {
        read_chunk(&mut state.context, chunk)
    })?;
    let member = Member::new(
        space.create_nodes()?,
        round.threads.get_thread_count(),
        entries,
    );
    Ok(LivenessGraph { member, memory })
}

struct EngineHost<'a, S: StateSpace> {
    destinations: &'a Destinations<'a, S>,
    memory: &'a Mutex<MemoryAccount>,
    sent: Mutex<Traffic>,
    /// The first failure to send a batch.
    error: Mutex<Option<EngineError>>,
}

impl<'a, S: StateSpace> EngineHost<'a, S> {
    fn new(destinations: &'a Destinations<'a, S>, memory: &'a Mutex<MemoryAccount>) -> Self {
        Self {
            destinations,
            memory,
            sent: Mutex::default(),
            error: Mutex::default(),
        }
    }
}

impl<S: StateSpace> Host<<S::Nodes as NodeSpace>::Set> for EngineHost<'_, S> {
    fn get_member(&self) -> u32 {
        self.destinations.shards.member
    }

    fn is_alone(&self) -> bool {
        self.destinations.shards.map.get_sole_owner() == Some(self.get_member())
    }

    /// In the layered space this is the owner of the core's shard, so no set moves.
    fn find_owner(&self, core: &[u64]) -> u32 {
        let map = &self.destinations.shards.map;
        map.shards[map.find_shard(self.destinations.table.get_placement(hash_core(core)))].owner
    }

    fn send_batch(&self, member: u32, batch: Vec<u8>) {
        let batch = wire::compress_batch(self.destinations.space, batch);
        *self.sent.lock() += wire::tally_opaque_batch(&batch);
        if let Err(error) = self.destinations.outbox.send_batch(member as usize, batch) {
            self.error.lock().get_or_insert(error);
        }
    }

    /// The visited sets make way for the graph. A recovery rebuilds them from the histories.
    fn reserve_memory(&self, byte_count: usize) -> Result<(), Error> {
        let (budget, memory) = (self.destinations.budget, &mut *self.memory.lock());
        memory.set_bytes(memory.get_bytes().max(byte_count));
        if budget.get_pressure() > Pressure::None {
            for shard in &self.destinations.shards.owned {
                shard.states.lock().discard_table();
            }
        }
        if byte_count as u64 <= budget.get_available_bytes() && budget.update_pressure().is_ok() {
            return Ok(());
        }
        Err(Error::Exhausted(format!(
            "out of memory: safety holds, but the liveness graph needs over {byte_count} bytes on one worker and cannot be spilled; add workers, or give --skip-liveness"
        )))
    }

    fn should_collect_garbage(&self) -> bool {
        self.destinations.space.should_collect_garbage()
    }

    fn collect_garbage(&self, roots: Vec<S::Set>) {
        let Destinations { shards, space, .. } = self.destinations;
        shards.collect_sets(&mut space.create_context(), Some(roots));
    }
}
