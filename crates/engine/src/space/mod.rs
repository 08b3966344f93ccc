//! The two representations of states, behind one trait.
//!
//! An *entry* is a short run of words that stands for a *core* and a set of states with that
//! core. In the flat space a core is a whole state. Entries mean something only on the member that
//! made them, so they are encoded for the network and the disk. Every argument named `entries` is a
//! concatenation of them. A *message* is an entry on its way to or from another member.

mod compiled;
pub mod flat;
pub mod layered;
mod preparation;

use std::borrow::Cow;
use std::ops::Range;

use fleetcheck_flat::{Codec, CodecSummary, KeyBits, NewValues, RowFormat, RowTally};
use fleetcheck_liveness::{LeastState, NodeSpace};
use parking_lot::Mutex;

pub use compiled::CompiledProblem;

use crate::CountChecksum;
use crate::error::RoundResult;
use crate::search::distribution::{DistributionProposal, WireAgreement};
use crate::search::findings::Findings;
use crate::search::report::AuditReport;

/// What to do with the states of a level.
#[derive(Clone, Copy, Debug)]
pub struct Visit {
    /// Evaluate the properties. A level that was closed before needs no checks.
    pub is_checked: bool,
    /// Fire the rules. The level at the depth bound is only checked.
    pub is_expanded: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Form {
    #[default]
    Entries,
    Messages,
}

/// The form of entries that are the key of one state, followed by a payload.
#[derive(Clone, Copy)]
pub struct KeyForm<'a> {
    pub codec: &'a Codec,
    pub payload_length: usize,
    /// Of equal states, the one whose last `rank_length` words are least stays.
    pub rank_length: usize,
}

impl KeyForm<'_> {
    pub fn get_format(&self) -> RowFormat {
        RowFormat::new(self.codec, self.payload_length)
    }
}

/// A way to store and expand states. One value is shared by a member's threads.
pub trait StateSpace: Send + Sync + Sized + 'static {
    /// The caches and buffers of one thread.
    type Context: Send;
    /// The visited set of one shard. Inserted states form its *open level* until that is closed.
    type Table: Send;
    /// A set of the states with one core. The default is the empty set.
    type Set: Copy + Default + Eq + Send + Sync;
    /// The same representation, as the liveness check uses it.
    type Nodes: NodeSpace<Set = Self::Set>;

    /// A task for one thread has at least this many entries, if its level does.
    const MIN_TASK_LENGTH: usize;
    /// Garbage is collected only between tasks, and the last task delays the round.
    const MAX_TASK_LENGTH: usize;
    /// Whether packed entries stay valid while they are in a file, where no garbage collection
    /// sees them.
    const CAN_SPILL_PACKED: bool = false;

    fn get_compiled(&self) -> &CompiledProblem;
    fn create_context(&self) -> Self::Context;
    /// Returns the length of an entry in words.
    fn get_entry_length(&self) -> usize;
    /// May change the form and length of entries before `level` is expanded. No entry and no open
    /// level may exist meanwhile; packed and encoded forms stay valid. Unless a change `is_due`, it is made
    /// only to stay within `available_bytes`.
    fn update_encoding(&self, _available_bytes: u64, _level: u32, _is_due: bool) {}
    /// Returns the memory that [`Self::clear_dictionaries`] frees.
    fn get_dictionary_bytes(&self) -> usize {
        0
    }
    /// No entry may exist meanwhile, packed or in a table.
    fn clear_dictionaries(&self) {}
    /// Changes for good to entries without dictionaries, under the conditions of [`Self::update_encoding`].
    fn stop_compressing(&self) {}
    /// Returns `None` if an entry is a core followed by one word for its set.
    fn get_key_form(&self) -> Option<KeyForm<'_>> {
        None
    }
    fn summarize_codec(&self) -> Option<CodecSummary> {
        None
    }
    /// May change to the codec of `summary`, under the conditions of [`Self::update_encoding`].
    fn adopt_codec(&self, _summary: &CodecSummary) {}
    /// Returns the weight of one orbit in [`Findings`].
    fn get_weight_divisor(&self) -> u128;

    /// Overwrites `hashes` with the hash that places each entry's core, the same on every member.
    fn hash_cores(&self, context: &mut Self::Context, entries: &[u64], hashes: &mut Vec<u64>);
    /// Returns the entry that stands for the concrete `state`.
    fn create_entry(&self, context: &mut Self::Context, state: &[u64]) -> RoundResult<Vec<u64>>;
    /// Returns a count and checksum that is the same on every member, however the states are cut into entries.
    fn checksum_entries(
        &self,
        context: &mut Self::Context,
        entries: &[u64],
    ) -> RoundResult<CountChecksum>;

    /// Checks and expands `entries`, and calls `emit` with the core hashes of the successors, and with
    /// these in `form`. Its duration should be proportional to the length of `entries`.
    fn expand_entries(
        &self,
        context: &mut Self::Context,
        entries: &[u64],
        visit: Visit,
        form: Form,
        findings: &mut Findings,
        emit: impl FnMut(&[u64], &[u64]),
    ) -> RoundResult;

    /// Adds the weight of the expanded `entries`, whose count and checksum is `count_checksum`, to `findings`, and any
    /// digest and statistics that neither their expansion nor the audit adds.
    fn count_entries(
        &self,
        context: &mut Self::Context,
        entries: &[u64],
        count_checksum: CountChecksum,
        visit: Visit,
        findings: &mut Findings,
    ) -> RoundResult;

    /// Returns one state of `entry` for the oracle. A space that does not expand with the model's
    /// native code first compares itself with that on the state.
    fn select_sample(
        &self,
        context: &mut Self::Context,
        entry: &[u64],
        _visit: Visit,
        _seed: u64,
    ) -> RoundResult<Vec<u64>> {
        let mut state = Vec::new();
        self.unpack_cores(context, entry, &mut state);
        Ok(state)
    }

    /// Merges into `least` the representatives in `entries` from which a rule leads to the orbit of the
    /// representative `target`.
    fn find_predecessor(
        &self,
        context: &mut Self::Context,
        entries: &[u64],
        target: &[u64],
        least: &Mutex<LeastState>,
    ) -> RoundResult;

    /// Searches from the start states in level order for about `time`, apart from the shards. Only a
    /// space with closure order needs it.
    fn has_shallow_violation(
        &self,
        _: &mut Self::Context,
        _time: std::time::Duration,
    ) -> RoundResult<bool> {
        Ok(false)
    }

    /// Like `hash_cores`, but in the flat space the result does not depend on the ownership key.
    fn hash_states(&self, context: &mut Self::Context, entries: &[u64], hashes: &mut Vec<u64>) {
        self.hash_cores(context, entries, hashes);
    }

    fn create_table(&self) -> Self::Table;
    /// Creates a table that need not grow before it has `entry_count` entries.
    fn create_table_with_capacity(&self, _entry_count: usize) -> Self::Table {
        self.create_table()
    }
    fn get_table_bytes(&self, table: &Self::Table) -> usize;
    /// Returns the memory of a visited set of `entry_count` entries, of which `open_count` are in its open
    /// level, while that is closed. `None` if a table is small beside the sets to which it refers.
    fn estimate_table_bytes(&self, _entry_count: u64, _open_count: u64) -> Option<u64> {
        None
    }
    /// Returns the entries of `table`, with those of its open level.
    fn count_table_entries(&self, table: &Self::Table) -> u64;
    /// Whether no insertion can make `table` larger.
    fn has_fixed_size(&self, _table: &Self::Table) -> bool {
        false
    }
    /// Adds `entries` of a closed level to `table`, which has no open level. Returns the states that it lacked.
    fn insert_closed_entries(
        &self,
        context: &mut Self::Context,
        table: &mut Self::Table,
        entries: &[u64],
    ) -> RoundResult<CountChecksum> {
        self.insert_entries(context, table, entries)?;
        let new_entries = self.close_level(context, table, true)?;
        self.checksum_entries(context, &new_entries)
    }
    /// Adds the states that `table` lacks to its open level.
    fn insert_entries(
        &self,
        context: &mut Self::Context,
        table: &mut Self::Table,
        entries: &[u64],
    ) -> RoundResult;
    /// Returns the entries of the open level that have been added or changed since [`Self::mark_entries_saved`].
    fn list_unsaved_entries(&self, table: &Self::Table) -> Vec<u64>;
    fn mark_entries_saved(&self, table: &mut Self::Table);
    /// Returns by how much the tally of the unsaved entries has changed since the last call. The insertions
    /// accumulate it, so it does not depend on [`Self::list_unsaved_entries`].
    fn take_insertion_tally(&self, table: &mut Self::Table) -> RowTally;
    /// Returns the closed levels of `table` as one, in a space without a [key form](Self::get_key_form).
    fn list_visited_entries(&self, _table: &Self::Table) -> Vec<u64> {
        unreachable!("flat levels are merged from their blocks")
    }
    /// Whether a thread should expand the entries that it has inserted. They must not change afterwards.
    fn uses_frontiers(&self) -> bool {
        false
    }
    /// If the space [uses frontiers](Self::uses_frontiers), returns the indexes of the entries that were
    /// new in the last insertion with `context`.
    fn list_new_rows<'a>(&self, _context: &'a Self::Context) -> &'a [u32] {
        &[]
    }
    /// Does part of the work of [`Self::close_level`]. Returns false if garbage should be collected
    /// before the rest.
    fn prepare_level(&self, _: &mut Self::Context, _: &mut Self::Table) -> RoundResult<bool> {
        Ok(true)
    }
    /// Closes the open level and returns its entries. If it `is_complete`, it is a level that was
    /// closed before, so closure order adds nothing to it. An error invalidates `table`.
    fn close_level(
        &self,
        context: &mut Self::Context,
        table: &mut Self::Table,
        is_complete: bool,
    ) -> RoundResult<Vec<u64>>;
    fn discard_open_level(&self, context: &mut Self::Context, table: &mut Self::Table);
    /// Removes the entries that were closed last. An error invalidates `table`.
    fn remove_entries(
        &self,
        context: &mut Self::Context,
        table: &mut Self::Table,
        entries: &[u64],
    ) -> RoundResult;
    /// Scans `table`, which has no open level.
    fn audit_table(
        &self,
        context: &mut Self::Context,
        table: &Self::Table,
    ) -> RoundResult<AuditReport>;

    /// Returns the weight and statistics of the tables that were audited since the last call, if
    /// the space counts them only then. Those of an audit that failed are discarded instead.
    fn take_audit_findings(
        &self,
        _context: &mut Self::Context,
        _is_complete: bool,
        _has_violation: bool,
    ) -> RoundResult<Option<Findings>> {
        Ok(None)
    }

    /// Returns a compact form of `entries` for the history in memory.
    fn pack_entries(&self, _context: &mut Self::Context, entries: &[u64]) -> Box<[u64]> {
        entries.into()
    }
    /// Appends the entries of `packed` whose indexes are in `range` to `entries`.
    fn unpack_entries(
        &self,
        _context: &mut Self::Context,
        packed: &[u64],
        range: Range<usize>,
        entries: &mut Vec<u64>,
    ) {
        let length = self.get_entry_length();
        entries.extend_from_slice(&packed[length * range.start..length * range.end]);
    }
    /// Appends a form of `entries` that any member can decode, in the same order.
    fn encode_entries(
        &self,
        context: &mut Self::Context,
        entries: &[u64],
        bytes: &mut Vec<u8>,
    ) -> RoundResult;
    /// Appends the result of one call of `encode_entries` to `entries`. Malformed bytes are an error.
    fn decode_entries(
        &self,
        context: &mut Self::Context,
        bytes: &[u8],
        entries: &mut Vec<u64>,
    ) -> RoundResult;
    /// Returns the length of a message in words, or `None` while messages are entries.
    fn get_message_length(&self) -> Option<usize> {
        None
    }
    /// Returns in `form` the `rows` that have the other form.
    fn convert_rows<'a>(&self, _: &mut Self::Context, rows: &'a [u64], _: Form) -> Cow<'a, [u64]> {
        rows.into()
    }
    /// Like `hash_cores`.
    fn hash_messages(&self, context: &mut Self::Context, messages: &[u64], hashes: &mut Vec<u64>) {
        self.hash_cores(context, messages, hashes);
    }
    /// Like `encode_entries`, in any order, for the members of this epoch.
    fn encode_messages(
        &self,
        context: &mut Self::Context,
        messages: &[u64],
        bytes: &mut Vec<u8>,
    ) -> RoundResult {
        self.encode_entries(context, messages, bytes)
    }
    /// The inverse of `encode_messages`. Malformed bytes are an error.
    fn decode_messages(&self, context: &mut Self::Context, bytes: &[u8]) -> RoundResult<Vec<u64>> {
        let mut messages = Vec::new();
        self.decode_entries(context, bytes, &mut messages)?;
        Ok(messages)
    }
    /// Returns the values for which `encode_messages` has lacked an id since the last call.
    fn take_new_values(&self, _context: &mut Self::Context) -> NewValues {
        NewValues::default()
    }
    /// Makes the hashes of cores follow `key`, and messages use the ids of `agreement`.
    fn adopt_distribution(&self, _key: &KeyBits, _agreement: &WireAgreement) {}
    /// Derives a distribution over `member_count` members from the encoded `samples` of a level.
    fn propose_distribution(
        &self,
        _context: &mut Self::Context,
        _samples: &[Vec<u8>],
        _member_count: usize,
    ) -> RoundResult<DistributionProposal> {
        Ok(DistributionProposal::default())
    }

    fn get_set(&self, entry: &[u64]) -> Self::Set;
    /// Appends the core of each of `entries`, as the words of a state.
    fn unpack_cores(&self, context: &mut Self::Context, entries: &[u64], cores: &mut Vec<u64>);
    /// Returns what `hash_cores` gives for the entries with the concatenated, unpacked `cores`.
    fn hash_unpacked_cores(&self, cores: &[u64]) -> Vec<u64>;
    /// The result may take the caches of `contexts`.
    fn create_nodes<'a>(
        &self,
        contexts: impl Iterator<Item = &'a mut Self::Context>,
    ) -> RoundResult<Self::Nodes>;

    /// Returns the memory that belongs to no table and cannot be spilled.
    fn get_shared_bytes(&self) -> usize {
        0
    }
    /// Whether tasks should be small, because garbage is collected only between them.
    fn is_short_of_memory(&self) -> bool {
        false
    }
    fn should_collect_garbage(&self) -> bool {
        false
    }
    /// Appends the sets that `table` refers to.
    fn list_sets(&self, _table: &Self::Table, _sets: &mut Vec<Self::Set>) {}
    /// Frees all sets but those that `list_roots` returns. No context may be in use meanwhile.
    /// With `keeps_edges`, the edges of a liveness graph stay valid.
    fn collect_garbage(&self, _keeps_edges: bool, _list_roots: impl FnOnce() -> Vec<Self::Set>) {}
}
