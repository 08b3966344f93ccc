//! The shared and the private data of a running operation.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use itertools::Itertools;
use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;

use fleetcheck_model::{CancellationToken, memory_shares};

use super::event_store::{EventStore, Source};
use super::import::{ImportCache, Importer};
use crate::plan::{FieldParts, Layer};
use crate::store::{Cache, Edge, Edges, NodeStore, Operation, Span, mix_bits};
use crate::term::{Position, Substitution, TermId, Terms};
use crate::{Plan, SetError, SetId, SetResult, SymbolicModel};

/// The work between two checks of the cancellation token, the memory and the size of the caches.
const POLL_INTERVAL: u64 = 2048;
/// The work of rebuilding one term, or of one memoized result, relative to that of one edge.
const TERM_WORK: u64 = 4;
const RESULT_WORK: u64 = 4;
const FRONT_CACHE_LENGTH: usize = 1 << 14;
const MAX_RECENT_CLOSURE_COUNT: usize = 1 << 10;

/// The labels of the core's layers.
pub type Labels = smallvec::SmallVec<[u32; 16]>;

pub struct Tables {
    pub model: Arc<SymbolicModel>,
    pub plan: Plan,
    pub parts: FieldParts,
    pub layers: Vec<Layer>,
    pub nodes: NodeStore,
    pub memos: Memos,
    pub memory_limit: u64,
    pub shard_count: usize,
    pub stop: CancellationToken,
    pub collection_count: u64,
}

impl Tables {
    /// Returns the term of this space that equals `term` of the model.
    pub fn import_term(&self, term: TermId) -> TermId {
        self.run_import(|importer| importer.import_term(term).0)
    }

    pub(super) fn run_import<T>(&self, import: impl FnOnce(&mut Importer) -> T) -> T {
        import(&mut Importer {
            source: &self.model.terms,
            target: &self.memos.terms,
            references: self.model.keyed_fields.get_references(self.parts.grouping),
            parts: &self.parts,
            cache: &mut self.memos.imported.lock(),
        })
    }

    pub fn get_used_bytes(&self) -> u64 {
        let memos = &self.memos;
        self.nodes.get_used_bytes()
            + memos.terms.get_used_bytes()
            + memos.events.get_used_bytes()
            + memos.results.get_used_bytes()
            + memos.wide_results.get_used_bytes()
    }
}

/// Everything that a garbage collection discards.
pub struct Memos {
    pub terms: Terms,
    pub events: EventStore,
    imported: Mutex<ImportCache>,
    /// The cores that were closed last, with their sets. The planner samples them.
    pub recent_closures: Mutex<VecDeque<(Labels, SetId)>>,
    /// By the core and the set with which a closure began, the last superset that it is known to reach.
    pub known_closures: RwLock<FxHashMap<(Labels, SetId), SetId>>,
    results: Cache<0>,
    wide_results: Cache<2>,
    /// Into `results` and `wide_results`.
    insertion_counts: [AtomicU64; 2],
}

impl Memos {
    pub fn new(positions: Vec<Position>, memory_limit: u64, shard_count: usize) -> Self {
        Self {
            terms: Terms::new(positions, shard_count),
            events: EventStore::new(shard_count),
            imported: Mutex::default(),
            recent_closures: Mutex::default(),
            known_closures: RwLock::default(),
            results: Cache::new(memory_shares::SET_RESULTS.compute_bytes(memory_limit)),
            wide_results: Cache::new(memory_shares::WIDE_SET_RESULTS.compute_bytes(memory_limit)),
            insertion_counts: Default::default(),
        }
    }

    /// Lists each of the recent cores with its closures under successive versions and arrivals, the last one last.
    pub fn list_closure_histories(&self) -> Vec<(Labels, Vec<SetId>)> {
        let histories = self.recent_closures.lock().iter().cloned().into_group_map();
        Vec::from_iter(histories.into_iter().sorted_unstable())
    }

    /// Does nothing while another thread records one.
    pub fn record_closure(&self, labels: &[u32], set: SetId) {
        if let Some(mut closures) = self.recent_closures.try_lock() {
            if closures.len() == MAX_RECENT_CLOSURE_COUNT {
                closures.pop_front();
            }
            closures.push_back((labels.into(), set));
        }
    }
}

/// A small private memo, in front of a shared one.
pub struct FrontCache(Box<[(u64, u64); FRONT_CACHE_LENGTH]>);

impl Default for FrontCache {
    fn default() -> Self {
        let entries = vec![(u64::MAX, 0); FRONT_CACHE_LENGTH];
        Self(entries.try_into().expect("the length matches"))
    }
}

impl FrontCache {
    #[inline(always)]
    pub fn get_value(&self, key: u64) -> Option<u64> {
        let (stored, value) = self.0[mix_bits(key) as usize % FRONT_CACHE_LENGTH];
        (stored == key).then_some(value)
    }

    pub fn insert_value(&mut self, key: u64, value: u64) -> u64 {
        self.0[mix_bits(key) as usize % FRONT_CACHE_LENGTH] = (key, value);
        value
    }
}

/// What one thread keeps between operations. It is valid until the next garbage collection.
#[derive(Default)]
pub struct Local {
    pub collection_count: u64,
    /// The edges of the nodes that are being built, the innermost last.
    pub stack: Vec<Edge>,
    pub substitution: Substitution,
    pub steps: FrontCache,
    pub dispatches: FrontCache,
    pub top_events: FxHashMap<Source, u32>,
    /// The version of a learned model that replaces the first one.
    pub version: Option<Arc<SymbolicModel>>,
    pub learning_time: std::time::Duration,
    span: Span,
    work: u64,
    next_poll: u64,
    insertion_counts: [u64; 2],
    /// Operations stop soon after the work exceeds this.
    pub work_limit: Option<u64>,
    /// Once the work exceeds this, a saturation returns the part that it has found.
    pub closure_limit: Option<u64>,
}

impl Local {
    /// Returns a deterministic measure of the time spent.
    pub fn get_work(&self) -> u64 {
        self.work + TERM_WORK * self.substitution.work
    }
}

pub struct Scope<'a> {
    pub tables: &'a Tables,
    pub local: &'a mut Local,
}

#[inline(always)]
pub fn create_key(high: u32, low: u32) -> u64 {
    u64::from(high) << 32 | u64::from(low)
}

impl<'a> Scope<'a> {
    pub fn get_model(&self) -> Arc<SymbolicModel> {
        Arc::clone(self.local.version.as_ref().unwrap_or(&self.tables.model))
    }

    pub fn get_version_number(&self) -> u32 {
        self.local
            .version
            .as_ref()
            .unwrap_or(&self.tables.model)
            .get_version_number()
    }

    #[inline(always)]
    pub fn get_terms(&self) -> &'a Terms {
        &self.tables.memos.terms
    }

    #[inline(always)]
    pub fn get_edges(&mut self, node: SetId) -> Edges<'a> {
        let edges = self.tables.nodes.get_edges(node);
        self.local.work += edges.len() as u64;
        edges
    }

    #[inline(always)]
    pub fn add_work(&mut self, amount: usize) {
        self.local.work += amount as u64;
    }

    #[inline(always)]
    pub fn get_result(&self, operation: Operation, key: u64) -> Option<u32> {
        Some(self.tables.memos.results.get_result(operation, key)?.0)
    }

    #[inline(always)]
    pub fn insert_result(&mut self, operation: Operation, key: u64, result: u32) {
        self.tables
            .memos
            .results
            .insert_result(operation, key, result, []);
        self.local.insertion_counts[0] += 1;
        self.local.work += RESULT_WORK;
    }

    #[inline(always)]
    pub fn get_wide_result(&self, operation: Operation, key: u64) -> Option<(u32, [u64; 2])> {
        self.tables.memos.wide_results.get_result(operation, key)
    }

    #[inline(always)]
    pub fn insert_wide_result(
        &mut self,
        operation: Operation,
        key: u64,
        result: u32,
        words: [u64; 2],
    ) {
        self.tables
            .memos
            .wide_results
            .insert_result(operation, key, result, words);
        self.local.insertion_counts[1] += 1;
        self.local.work += RESULT_WORK;
    }

    #[inline(always)]
    pub fn memoize_set(
        &mut self,
        operation: Operation,
        key: u64,
        compute: impl FnOnce(&mut Self) -> SetResult,
    ) -> SetResult {
        if let Some(result) = self.get_result(operation, key) {
            return Ok(SetId(result));
        }
        let result = compute(self)?;
        self.insert_result(operation, key, result.0);
        self.poll_limits()?;
        Ok(result)
    }

    #[inline(always)]
    pub fn memoize_number(
        &mut self,
        operation: Operation,
        key: u64,
        compute: impl FnOnce(&mut Self) -> SetResult<u128>,
    ) -> SetResult<u128> {
        if let Some((_, [low, high])) = self.get_wide_result(operation, key) {
            return Ok(u128::from(low) | u128::from(high) << 64);
        }
        let number = compute(self)?;
        self.insert_wide_result(operation, key, 0, [number as u64, (number >> 64) as u64]);
        self.poll_limits()?;
        Ok(number)
    }

    #[inline(always)]
    pub fn should_cut_closure(&self) -> bool {
        (self.local.closure_limit).is_some_and(|limit| self.local.get_work() > limit)
    }

    #[inline(always)]
    pub fn poll_limits(&mut self) -> SetResult<()> {
        match self.local.work < self.local.next_poll {
            true => Ok(()),
            false => self.check_limits(),
        }
    }

    #[cold]
    fn check_limits(&mut self) -> SetResult<()> {
        fleetcheck_model::poll_memory();
        let (tables, memos) = (self.tables, &self.tables.memos);
        self.local.next_poll = self.local.work + POLL_INTERVAL;
        let [narrow_count, wide_count] = [0, 1].map(|index| {
            let count = std::mem::take(&mut self.local.insertion_counts[index]);
            memos.insertion_counts[index].fetch_add(count, Relaxed) + count
        });
        memos.results.grow_table(narrow_count);
        memos.wide_results.grow_table(wide_count);
        let is_overdue = (self.local.work_limit).is_some_and(|limit| self.local.get_work() > limit);
        if is_overdue || tables.stop.is_cancelled() {
            return Err(SetError::Stopped);
        }
        match tables.get_used_bytes() > tables.memory_limit {
            true => Err(SetError::OutOfMemory),
            false => Ok(()),
        }
    }

    /// Begins a node, and returns the index of its first edge.
    #[inline(always)]
    pub fn begin_node(&self) -> usize {
        self.local.stack.len()
    }

    #[inline(always)]
    pub fn push_edge(&mut self, label: u32, child: SetId) {
        if !child.is_empty() {
            self.local.stack.push(Edge::new(label, child));
        }
    }

    /// Ends the node that began at `start`, whose labels ascend.
    #[inline(always)]
    pub fn finish_node(&mut self, start: usize) -> SetResult {
        let Local { stack, span, .. } = &mut *self.local;
        let node = self.tables.nodes.intern_node(&stack[start..], span);
        stack.truncate(start);
        node
    }

    /// Returns the node whose edges have the labels of `node` and the children that `map` gives.
    #[inline(always)]
    pub fn map_children(
        &mut self,
        node: SetId,
        mut map: impl FnMut(&mut Self, u32, SetId) -> SetResult,
    ) -> SetResult {
        let start = self.begin_node();
        let mut is_unchanged = true;
        for (label, child) in self.get_edges(node) {
            let mapped = map(self, label, child)?;
            is_unchanged &= mapped == child;
            self.push_edge(label, mapped);
        }
        if is_unchanged {
            self.local.stack.truncate(start);
            return Ok(node);
        }
        self.finish_node(start)
    }

    pub fn create_single_edge(&mut self, label: u32, child: SetId) -> SetResult {
        let start = self.begin_node();
        self.push_edge(label, child);
        self.finish_node(start)
    }
}
