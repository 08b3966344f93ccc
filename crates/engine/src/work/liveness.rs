//! Connects a member's shards, peers, memory budget and disk to the liveness check.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use fleetcheck_liveness::{Error, FactTable, Host, Member, NodeSpace, Operation, Report};
use parking_lot::{Mutex, RwLock};

use super::chunk_stream::ChunkStream;
use super::executor::RoundInput;
use super::round::Round;
use super::router::Destinations;
use super::wire;
use crate::EngineError;
use crate::error::{Interruption, RoundError, RoundResult};
use crate::search::report::Traffic;
use crate::space::StateSpace;
use crate::store::batch_store::RoundBatches;
use crate::store::chunk::ChunkSlice;
use crate::store::directory::Importance;
use crate::store::memory::{MemoryAccount, MemoryBudget, Pressure, describe_spill_error};
use crate::store::record_file::RecordFile;

/// The part of a flat graph that cannot spill. The threads of the check share the rest of the memory.
const GRAPH_BYTES_PER_ENTRY: u64 = 12;
/// The same if the memory is too small for that, so that only the pruning can decide a property.
const PRUNING_BYTES_PER_ENTRY: u64 = 7;
/// One task loads at least this many entries, so that few blocks of the graph are partly empty.
const LOAD_TASK_LENGTH: usize = 1 << 14;
/// A task of wide states ends after this many words instead, because it unpacks all its entries.
const LOAD_TASK_WORDS: usize = 1 << 17;

/// This member's part of the graph, from the first operation of a check to its last.
pub struct LivenessGraph<S: StateSpace> {
    member: Member<S::Nodes>,
    storage: GraphStorage<S>,
}

/// What a member keeps of its graph for the next epoch.
pub struct RetainedFacts {
    table: FactTable,
    _memory: MemoryAccount,
}

impl<S: StateSpace> LivenessGraph<S> {
    pub fn into_facts(self, budget: &Arc<MemoryBudget>) -> Option<RetainedFacts> {
        let (table, mut memory) = (self.member.into_facts()?, MemoryAccount::new(budget));
        memory.set_bytes(table.count_bytes());
        Some(RetainedFacts {
            table,
            _memory: memory,
        })
    }
}

struct GraphStorage<S: StateSpace> {
    /// One for each thread, so that none waits for another.
    slots: Vec<ThreadSlot<S>>,
    memory: Mutex<MemoryAccount>,
    has_visited_sets: AtomicBool,
}

struct ThreadSlot<S: StateSpace> {
    /// For [`Host::unpack_states`].
    context: Mutex<Option<Box<S::Context>>>,
    /// The address of a record is its offset times the number of slots, plus the index of its slot.
    file: RwLock<Option<RecordFile>>,
}

impl<S: StateSpace> GraphStorage<S> {
    fn get_slot_index(&self) -> usize {
        rayon::current_thread_index().map_or(0, |index| index + 1) % self.slots.len()
    }
}

impl<S: StateSpace> Drop for ThreadSlot<S> {
    fn drop(&mut self) {
        self.file.get_mut().iter_mut().for_each(RecordFile::remove);
    }
}

impl From<Error> for RoundError {
    fn from(error: Error) -> Self {
        match error {
            Error::OutOfMemory => Interruption::OutOfMemory.into(),
            Error::DataLoss => Interruption::DataLoss.into(),
            other => EngineError::from(other).into(),
        }
    }
}

pub fn run_operations<S: StateSpace>(
    round: &mut Round<S>,
    input: RoundInput,
    operations: &[Operation],
    graph: &mut Option<LivenessGraph<S>>,
    facts: &mut Option<RetainedFacts>,
) -> RoundResult<Report> {
    let destinations = round.destinations;
    let graph = match graph {
        Some(graph) => graph,
        None => graph.insert(load_graph(round, facts.take().map(|it| it.table))?),
    };
    let host = EngineHost::new(destinations, &graph.storage, input.batches);
    let result = graph.member.run_round(operations, &host);
    let router = &mut round.threads.get_first_state(destinations.space).router;
    router.sent += host.sent.into_inner();
    router.received += host.received.into_inner();
    match host.error.into_inner() {
        Some(error) => Err(error),
        None => Ok(result?),
    }
}

/// Reads the states of the histories.
fn load_graph<S: StateSpace>(
    round: &mut Round<S>,
    facts: Option<FactTable>,
) -> RoundResult<LivenessGraph<S>> {
    let destinations = round.destinations;
    let (shards, space) = (destinations.shards, destinations.space);
    let create_slot = |index| ThreadSlot {
        context: Mutex::default(),
        file: (shards
            .storage
            .create_temporary_file(&format!("{index}.liveness")))
        .into(),
    };
    let storage = GraphStorage {
        slots: (0..round.threads.pool.get_thread_count())
            .map(create_slot)
            .collect(),
        memory: Mutex::new(MemoryAccount::new(&shards.storage.budget)),
        has_visited_sets: true.into(),
    };
    let host = EngineHost::new(destinations, &storage, &[]);
    let entry_count = shards.measure_shards().0.into_iter().sum::<u64>() as usize;
    let graph_bytes = match GRAPH_BYTES_PER_ENTRY * entry_count as u64 {
        bytes if bytes <= shards.storage.budget.get_memory_limit() || !S::Nodes::IS_FLAT => bytes,
        _ => PRUNING_BYTES_PER_ENTRY * entry_count as u64,
    };
    let thread_count = (round.threads.pool.get_thread_count())
        .min(shards.storage.budget.count_fitting_threads(graph_bytes) as usize);
    let nodes = space.create_nodes(
        round
            .threads
            .pool
            .iterate_states()
            .map(|it| &mut it.context),
    )?;
    // Threads that have merged levels keep much free memory, which the graph needs.
    if (shards.owned.iter()).any(|shard| !shard.states.lock().is_warm()) {
        round.threads.pool.discard_states();
    }
    // A flat graph reuses their memory.
    if S::Nodes::IS_FLAT {
        host.discard_visited_sets();
    }
    let member = Member::new(nodes, thread_count, entry_count, facts, &host);
    round.visit_shards(|state, shard| {
        shard.states.lock().spill_if_over_budget(&mut state.context)
    })?;
    // A chunk on disk decodes to sets that no shard refers to.
    shards.has_liveness_graph.store(true, Relaxed);
    let word_count = space.get_compiled().get_description().word_count;
    let task_length =
        (LOAD_TASK_LENGTH.min(4 * S::MAX_TASK_LENGTH)).min(LOAD_TASK_WORDS.div_ceil(word_count));
    let source = Mutex::new((0.., ChunkStream::new(&shards.owned)?));
    let take_task = || {
        let (ranks, stream) = &mut *source.lock();
        Ok(ranks.next().zip(take_load_task(stream, task_length)?))
    };
    let max_task_count = entry_count.div_ceil(task_length);
    round.run_task_stream(max_task_count, take_task, |state, (rank, chunks)| {
        let (context, mut chunk_entries, mut entries) =
            (&mut state.context, Vec::new(), Vec::new());
        // The index at which each chunk ends, and its level.
        let mut levels = Vec::new();
        for (level, chunk) in chunks {
            chunk.read_entries(space, context, &mut chunk_entries)?;
            entries.append(&mut chunk_entries);
            levels.push((entries.len(), level));
        }
        let entry_length = space.get_entry_length();
        let block_length = member.get_max_block_length() * entry_length;
        for (index, entries) in entries.chunks(block_length).enumerate() {
            let level = levels[levels.partition_point(|it| it.0 <= index * block_length)].1;
            let mut cores = Vec::new();
            match S::Nodes::IS_FLAT {
                true => cores = space.pack_entries(context, entries).into(),
                false => space.unpack_cores(context, entries, &mut cores),
            }
            let sets = entries
                .chunks_exact(entry_length)
                .map(|it| space.get_set(it));
            member.add_block((rank, level), &cores, sets.collect(), &host)?;
        }
        Ok(())
    })?;
    round.visit_shards(|state, shard| {
        shard.states.lock().spill_if_over_budget(&mut state.context)
    })?;
    // The check has a pool of its own, with larger stacks. The buffers of the search are not charged.
    round.threads.pool.discard_states();
    Ok(LivenessGraph { member, storage })
}

/// Takes chunks from `stream` until they have `task_length` entries. Returns `None` if it has none.
fn take_load_task<S: StateSpace>(
    stream: &mut ChunkStream<S>,
    task_length: usize,
) -> RoundResult<Option<Vec<(u32, ChunkSlice)>>> {
    let (mut task, mut entry_count) = (Vec::new(), 0);
    while entry_count < task_length
        && let Some((level, chunks)) = stream.take_block_chunks()?
    {
        entry_count += chunks.iter().map(|it| it.range.len()).sum::<usize>();
        task.extend(chunks.into_iter().map(|chunk| (level, chunk)));
    }
    Ok((!task.is_empty()).then_some(task))
}

struct EngineHost<'a, S: StateSpace> {
    destinations: &'a Destinations<'a, S>,
    storage: &'a GraphStorage<S>,
    batches: &'a [Arc<RoundBatches>],
    sent: Mutex<Traffic>,
    received: Mutex<Traffic>,
    /// The first failure to send or receive a batch.
    error: Mutex<Option<RoundError>>,
}

impl<'a, S: StateSpace> EngineHost<'a, S> {
    fn new(
        destinations: &'a Destinations<'a, S>,
        storage: &'a GraphStorage<S>,
        batches: &'a [Arc<RoundBatches>],
    ) -> Self {
        Self {
            destinations,
            storage,
            batches,
            sent: Mutex::default(),
            received: Mutex::default(),
            error: Mutex::default(),
        }
    }

    fn pop_batch(&self) -> RoundResult<Option<Vec<u8>>> {
        for batches in self.batches {
            if let Some(batch) = batches.pop_batch()? {
                *self.received.lock() += wire::checksum_opaque_batch(&batch);
                return Ok(Some(
                    wire::decompress_batch(self.destinations.space, &batch)?.into_owned(),
                ));
            }
        }
        Ok(None)
    }

    /// A recovery rebuilds them from the histories.
    fn discard_visited_sets(&self) {
        if self.storage.has_visited_sets.swap(false, Relaxed) {
            for shard in &self.destinations.shards.owned {
                shard.states.lock().discard_table();
            }
        }
    }

    /// Adds to the bytes of the graph, and returns them. The visited sets make way for it.
    fn charge_memory(&self, byte_count: usize) -> usize {
        let memory = &mut *self.storage.memory.lock();
        memory.set_bytes(memory.get_bytes() + byte_count);
        if self.storage.has_visited_sets.load(Relaxed)
            && self.destinations.budget.get_pressure() > Pressure::None
        {
            self.discard_visited_sets();
        }
        memory.get_bytes()
    }
}

impl<S: StateSpace> Host<<S::Nodes as NodeSpace>::Set> for EngineHost<'_, S> {
    fn get_member(&self) -> u32 {
        self.destinations.shards.member
    }

    fn is_single_member(&self) -> bool {
        self.destinations.shards.map.get_sole_owner() == Some(self.get_member())
    }

    /// These are the owners of the shards, so no state moves.
    fn find_owners(&self, cores: &[u64]) -> Vec<u32> {
        let Destinations {
            shards,
            space,
            table,
            ..
        } = self.destinations;
        let find_owner =
            |hash| shards.map.shards[shards.map.find_shard(table.get_placement(hash))].owner;
        space
            .hash_unpacked_cores(cores)
            .into_iter()
            .map(find_owner)
            .collect()
    }

    fn unpack_states(&self, packed: &[u64], range: Range<usize>) -> Vec<u64> {
        let (space, slot) = (self.destinations.space, self.storage.get_slot_index());
        let mut context = self.storage.slots[slot].context.lock();
        let context = context.get_or_insert_with(|| space.create_context().into());
        let (mut entries, mut states) = (Vec::new(), Vec::new());
        space.unpack_entries(context, packed, range, &mut entries);
        space.unpack_cores(context, &entries, &mut states);
        states
    }

    fn send_batch(&self, members: &[u32], batch: Vec<u8>) {
        let batch = wire::compress_batch(self.destinations.space, batch);
        let traffic = wire::checksum_opaque_batch(&batch);
        for (&member, batch) in members
            .iter()
            .zip(std::iter::repeat_n(batch, members.len()))
        {
            *self.sent.lock() += traffic;
            if let Err(error) = self.destinations.outbox.send_batch(member as usize, batch) {
                self.error.lock().get_or_insert(error.into());
            }
        }
    }

    fn receive_batch(&self) -> Result<Option<Vec<u8>>, Error> {
        self.pop_batch().map_err(|error| {
            self.error.lock().get_or_insert(error);
            Error::Stopped
        })
    }

    fn reserve_memory(&self, byte_count: usize) -> Result<(), Error> {
        let total = self.charge_memory(byte_count);
        if byte_count == 0
            || (self.destinations.budget.lease).wait_for_available_bytes(total as u64)
        {
            return Ok(());
        }
        Err(Error::Exhausted(format!(
            "out of memory: safety holds, but the liveness graph needs {total} bytes on one worker that cannot be spilled; add workers, or give --skip-liveness"
        )))
    }

    /// The rest of the memory is for batches and path searches.
    fn try_reserve_memory(&self, byte_count: usize) -> bool {
        self.charge_memory(byte_count);
        let has_room = self.destinations.budget.get_pressure() == Pressure::None;
        if !has_room {
            self.release_memory(byte_count);
        }
        has_room
    }

    fn get_free_bytes(&self) -> usize {
        self.destinations.budget.get_free_bytes() as usize
    }

    fn free_memory(&self, byte_count: usize) -> usize {
        self.charge_memory(byte_count);
        self.release_memory(byte_count);
        self.get_free_bytes()
    }

    fn set_charged_bytes(&self, byte_count: usize) {
        self.storage.memory.lock().set_bytes(byte_count);
        self.charge_memory(0);
    }

    fn release_memory(&self, byte_count: usize) {
        let memory = &mut *self.storage.memory.lock();
        memory.set_bytes(memory.get_bytes() - byte_count);
    }

    fn release_thread_memory(&self) {
        self.destinations.budget.lease.release_thread_memory();
    }

    fn can_spill(&self) -> bool {
        self.destinations.shards.storage.directory.is_some()
    }

    fn write_record(&self, bytes: &[u8]) -> Result<u64, Error> {
        let (slots, index) = (&self.storage.slots, self.storage.get_slot_index());
        let file = &mut *slots[index].file.write();
        let file = file
            .as_mut()
            .expect("only a run with a directory has memory pressure");
        let offset = (file.append_record(bytes, Importance::Required))
            .map_err(|error| Error::Exhausted(describe_spill_error(error).to_string()))?;
        Ok(offset * slots.len() as u64 + index as u64)
    }

    fn read_record(&self, address: u64) -> Result<Vec<u8>, Error> {
        let (slots, slot_count) = (&self.storage.slots, self.storage.slots.len() as u64);
        let file = slots[(address % slot_count) as usize].file.read();
        let record = file
            .as_ref()
            .and_then(|file| file.read_record(&mut (address / slot_count)).ok());
        record.ok_or(Error::DataLoss)
    }

    fn should_collect_garbage(&self) -> bool {
        self.destinations.space.should_collect_garbage()
    }

    fn collect_garbage(&self, roots: Vec<S::Set>) {
        let Destinations { shards, space, .. } = self.destinations;
        shards.collect_sets(&mut space.create_context(), Some(roots));
    }
}
