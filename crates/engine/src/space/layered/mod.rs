//! The layered space: an entry is a core and the id of a set of the other fields' values.
//!
//! It holds concrete states, also under symmetry. Each then weighs as much as its stabilizer has
//! permutations, so every orbit weighs as much as the whole group.

mod checks;
mod codec;
mod shallow_search;
mod table;

use std::sync::Arc;
use std::time::Duration;

use fleetcheck_liveness::{LayeredNodes, LeastState};
use fleetcheck_sets::{Plan, RuleSelection, SetContext, SetId, SetSpace, SymbolicModel};
use parking_lot::Mutex;

use table::hash_core;
use table::{CoreTable, push_entry, split_entry};

use super::flat::BatchEvaluator;
use super::{CompiledProblem, StateSpace, Visit};
use crate::error::{RoundResult, ensure};
use crate::search::findings::{Findings, Statistics};
use crate::search::report::AuditReport;
use crate::search::weight::Weight;
use crate::{CountChecksum, MemoryLease, SearchOrder};

pub struct LayeredSpace {
    compiled: Arc<CompiledProblem>,
    sets: Arc<SetSpace>,
    lease: Arc<MemoryLease>,
    core_mask: Vec<u64>,
    order: SearchOrder,
    group_order: u128,
}

pub struct LayeredContext {
    sets: SetContext,
    /// Created for the first violation or sample.
    evaluator: Option<BatchEvaluator>,
    entry: Vec<u64>,
    /// The audited entries that await their statistics.
    audited: Vec<u64>,
}

impl LayeredContext {
    fn get_evaluator(&mut self, compiled: &Arc<CompiledProblem>) -> &mut BatchEvaluator {
        self.evaluator
            .get_or_insert_with(|| BatchEvaluator::new(compiled, fleetcheck_model::Firing::Reduced))
    }
}

impl LayeredSpace {
    pub fn new(
        compiled: &Arc<CompiledProblem>,
        model: &Arc<SymbolicModel>,
        plan: &Plan,
        order: SearchOrder,
        (lease, memory_limit): (&Arc<MemoryLease>, u64),
        thread_count: usize,
    ) -> Self {
        let stop = compiled.stop.clone();
        let sets = SetSpace::new(Arc::clone(model), plan, memory_limit, stop, thread_count);
        let sets = Arc::new(sets);
        *compiled.running_sets.lock() = Arc::downgrade(&sets);
        Self {
            compiled: Arc::clone(compiled),
            sets,
            lease: Arc::clone(lease),
            core_mask: plan.get_core_mask(compiled.get_description()),
            order,
            group_order: model.get_group_order(),
        }
    }

    fn extract_core(&self, state: &[u64]) -> Vec<u64> {
        state
            .iter()
            .zip(&self.core_mask)
            .map(|(word, mask)| word & mask)
            .collect()
    }

    #[inline]
    fn iterate_entries<'a>(
        &self,
        entries: &'a [u64],
    ) -> impl Iterator<Item = (&'a [u64], SetId)> + use<'a> {
        entries
            .chunks_exact(self.get_entry_length())
            .map(split_entry)
    }

    /// Rules and covers are counted once, on the final sets, unless the last level may have no firings.
    fn counts_in_audit(&self) -> bool {
        let problem = &self.compiled.problem;
        problem.max_depth.is_none()
            && !(self.order == SearchOrder::Levels && problem.omits_last_firings())
    }

    fn compute_findings(
        &self,
        sets: &mut SetContext,
        entries: &[u64],
        is_expanded: bool,
        may_violate: bool,
    ) -> RoundResult<Findings> {
        let entries = Vec::from_iter(self.iterate_entries(entries));
        let statistics = sets.compute_statistics(&entries, is_expanded, may_violate)?;
        let problem = &self.compiled.problem;
        let learned = problem.model.list_learned_remarks();
        let exact =
            (learned.iter()).filter(|(_, is_exact)| *is_exact && problem.max_depth.is_none());
        Ok(Findings {
            state_weight: Weight(statistics.stabilizer_sum),
            statistics: Statistics {
                rule_weights: statistics.rule_counts.into_iter().map(Weight).collect(),
                covers: statistics.covers,
                remarks: exact.map(|(remark, _)| remark.clone()).collect(),
                learned_remarks: learned.into_iter().map(|(remark, _)| remark).collect(),
            },
            ..Findings::default()
        })
    }
}

impl StateSpace for LayeredSpace {
    type Context = LayeredContext;
    type Table = CoreTable;
    type Set = SetId;
    type Nodes = LayeredNodes;

    const MIN_TASK_LENGTH: usize = 1;
    const MAX_TASK_LENGTH: usize = 64;

    fn get_compiled(&self) -> &CompiledProblem {
        &self.compiled
    }

    fn create_context(&self) -> LayeredContext {
        LayeredContext {
            sets: self.sets.create_context(),
            evaluator: None,
            entry: Vec::new(),
            audited: Vec::new(),
        }
    }

    #[inline]
    fn get_entry_length(&self) -> usize {
        self.core_mask.len() + 1
    }

    fn get_weight_divisor(&self) -> u128 {
        self.group_order
    }

    #[inline]
    fn hash_cores(&self, _: &mut LayeredContext, entries: &[u64], hashes: &mut Vec<u64>) {
        let entries = entries.chunks_exact(self.get_entry_length());
        hashes.clear();
        hashes.extend(entries.map(|entry| hash_core(split_entry(entry).0)));
    }

    fn create_entry(&self, context: &mut LayeredContext, state: &[u64]) -> RoundResult<Vec<u64>> {
        let mut entry = Vec::new();
        push_entry(
            &mut entry,
            &self.extract_core(state),
            context.sets.create_singleton(state)?,
        );
        Ok(entry)
    }

    fn checksum_entries(
        &self,
        context: &mut LayeredContext,
        entries: &[u64],
    ) -> RoundResult<CountChecksum> {
        let count_checksums = self.iterate_entries(entries).map(|(core, set)| {
            Ok(CountChecksum {
                count: context.sets.count_states(set)?,
                checksum: context.sets.compute_checksum(core, set)?,
            })
        });
        count_checksums.sum()
    }

    fn expand_entries(
        &self,
        context: &mut LayeredContext,
        entries: &[u64],
        visit: Visit,
        _: super::Form,
        findings: &mut Findings,
        mut emit: impl FnMut(&[u64], &[u64]),
    ) -> RoundResult {
        for (core, set) in self.iterate_entries(entries) {
            if visit.is_checked {
                let violations = self.select_violations(&mut context.sets, (core, set), visit)?;
                if !violations.is_empty() {
                    self.record_violation(context, (core, violations), visit, findings)?;
                }
            }
            // A level with a violation is the last, and only the statistics need its firings.
            if visit.is_expanded && findings.violation.is_none() {
                let (entry, is_closed) = (&mut context.entry, self.order == SearchOrder::Closure);
                context.sets.expand_set(core, set, is_closed, |core, set| {
                    entry.clear();
                    push_entry(entry, core, set);
                    emit(&[hash_core(core)], entry);
                })?;
            }
        }
        Ok(())
    }

    fn count_entries(
        &self,
        context: &mut LayeredContext,
        entries: &[u64],
        count_checksum: CountChecksum,
        visit: Visit,
        findings: &mut Findings,
    ) -> RoundResult {
        let needs_orbits = self.group_order > 1 && self.order == SearchOrder::Levels;
        if self.counts_in_audit() && !needs_orbits {
            // Under symmetry this is a lower bound, until the audit.
            findings.state_weight += count_checksum.count;
        } else {
            let is_expanded = visit.is_expanded && !self.counts_in_audit();
            findings.drain_from(&mut self.compute_findings(
                &mut context.sets,
                entries,
                is_expanded,
                true,
            )?);
        }
        Ok(())
    }

    fn select_sample(
        &self,
        context: &mut LayeredContext,
        entry: &[u64],
        visit: Visit,
        seed: u64,
    ) -> RoundResult<Vec<u64>> {
        self.compare_sample(context, split_entry(entry), visit, seed)
    }

    fn find_predecessor(
        &self,
        context: &mut LayeredContext,
        entries: &[u64],
        target: &[u64],
        least: &Mutex<LeastState>,
    ) -> RoundResult {
        let sets = &mut context.sets;
        let (target_core, targets) = (self.extract_core(target), sets.create_singleton(target)?);
        let canonicalizer = self.compiled.canonicalizer.as_deref();
        for (core, set) in self.iterate_entries(entries) {
            let sources =
                sets.select_predecessors(RuleSelection::All, core, set, &target_core, targets)?;
            if !sources.is_empty() {
                let count = least.lock().get_state_count();
                let found = LeastState::find_in_set(sets, (core, sources), canonicalizer, count)?;
                least.lock().merge(found);
            }
        }
        Ok(())
    }

    fn has_shallow_violation(
        &self,
        context: &mut LayeredContext,
        time: Duration,
    ) -> RoundResult<bool> {
        self.search_levels(context, time)
    }

    fn create_table(&self) -> CoreTable {
        CoreTable::new(self.get_entry_length())
    }

    fn count_table_entries(&self, table: &CoreTable) -> u64 {
        (table.get_entries().len() / self.get_entry_length()) as u64
    }

    fn get_table_bytes(&self, table: &CoreTable) -> usize {
        table.get_byte_count()
    }

    fn insert_entries(
        &self,
        context: &mut LayeredContext,
        table: &mut CoreTable,
        entries: &[u64],
    ) -> RoundResult {
        Ok(table.insert_entries(&mut context.sets, entries)?)
    }

    fn list_unsaved_entries(&self, table: &CoreTable) -> Vec<u64> {
        table.list_unsaved_entries()
    }

    fn mark_entries_saved(&self, table: &mut CoreTable) {
        table.mark_entries_saved();
    }

    fn take_insertion_tally(&self, table: &mut CoreTable) -> fleetcheck_flat::RowTally {
        std::mem::take(&mut table.insertion_tally)
    }

    fn list_visited_entries(&self, table: &CoreTable) -> Vec<u64> {
        let entries = table.get_entries().chunks_exact(self.get_entry_length());
        let entries = entries.filter(|entry| !split_entry(entry).1.is_empty());
        entries.flatten().copied().collect()
    }

    fn prepare_level(
        &self,
        context: &mut LayeredContext,
        table: &mut CoreTable,
    ) -> RoundResult<bool> {
        while self.order == SearchOrder::Closure && table.close_next_core(&mut context.sets)? {
            if self.should_collect_garbage() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn close_level(
        &self,
        context: &mut LayeredContext,
        table: &mut CoreTable,
        is_complete: bool,
    ) -> RoundResult<Vec<u64>> {
        let sets = &mut context.sets;
        let entries =
            table.close_level(sets, self.order == SearchOrder::Closure && !is_complete)?;
        for (_, set) in self.iterate_entries(&entries).filter(|_| !is_complete) {
            let (count, mut total) = (
                sets.count_states(set)?,
                self.compiled.round_orbit_count.lock(),
            );
            *total = total.saturating_add(count / self.group_order);
        }
        Ok(entries)
    }

    fn discard_open_level(&self, _: &mut LayeredContext, table: &mut CoreTable) {
        table.discard_open_level();
    }

    fn remove_entries(
        &self,
        context: &mut LayeredContext,
        table: &mut CoreTable,
        entries: &[u64],
    ) -> RoundResult {
        Ok(table.remove_entries(&mut context.sets, entries)?)
    }

    fn audit_table(
        &self,
        context: &mut LayeredContext,
        table: &CoreTable,
    ) -> RoundResult<AuditReport> {
        let stored = self.checksum_entries(context, table.get_entries())?;
        if self.counts_in_audit() {
            context.audited.extend(table.get_entries());
        }
        Ok(AuditReport {
            stored,
            concrete: stored,
            ..AuditReport::default()
        })
    }

    fn take_audit_findings(
        &self,
        context: &mut LayeredContext,
        is_complete: bool,
        has_violation: bool,
    ) -> RoundResult<Option<Findings>> {
        let entries = std::mem::take(&mut context.audited);
        let is_needed = is_complete && self.counts_in_audit();
        (is_needed.then(|| self.compute_findings(&mut context.sets, &entries, true, has_violation)))
            .transpose()
    }

    fn encode_entries(
        &self,
        context: &mut LayeredContext,
        entries: &[u64],
        bytes: &mut Vec<u8>,
    ) -> RoundResult {
        codec::encode_sets(&mut context.sets, &self.core_mask, entries, bytes)
    }

    fn decode_entries(
        &self,
        context: &mut LayeredContext,
        bytes: &[u8],
        entries: &mut Vec<u64>,
    ) -> RoundResult {
        codec::decode_sets(&mut context.sets, &self.core_mask, bytes, |core, set| {
            ensure!(!set.is_empty(), "malformed entry: its set is empty");
            push_entry(entries, core, set);
            Ok(())
        })
    }

    fn unpack_cores(&self, _: &mut LayeredContext, entries: &[u64], cores: &mut Vec<u64>) {
        cores.extend(self.iterate_entries(entries).flat_map(|(core, _)| core));
    }

    fn hash_unpacked_cores(&self, cores: &[u64]) -> Vec<u64> {
        let word_count = self.compiled.get_description().word_count;
        cores.chunks_exact(word_count).map(hash_core).collect()
    }

    fn create_nodes<'a>(
        &self,
        _: impl Iterator<Item = &'a mut Self::Context>,
    ) -> RoundResult<LayeredNodes> {
        let (problem, sets) = (self.compiled.liveness.clone(), Arc::clone(&self.sets));
        Ok(LayeredNodes::new(problem, sets, self.core_mask.clone()))
    }

    fn get_set(&self, entry: &[u64]) -> SetId {
        split_entry(entry).1
    }

    fn get_shared_bytes(&self) -> usize {
        self.sets.get_used_bytes() as usize
    }

    fn is_short_of_memory(&self) -> bool {
        self.sets.has_collected_garbage()
    }

    fn should_collect_garbage(&self) -> bool {
        self.sets.should_collect_garbage(self.lease.is_congested())
    }

    fn list_sets(&self, table: &CoreTable, sets: &mut Vec<SetId>) {
        sets.extend(table.iterate_sets());
    }

    fn collect_garbage(&self, keeps_edges: bool, list_roots: impl FnOnce() -> Vec<SetId>) {
        let previous_bytes = self.sets.get_used_bytes();
        match keeps_edges {
            true => self.sets.collect_sets(list_roots().into_iter()),
            false => self.sets.collect_garbage(list_roots().into_iter()),
        }
        tracing::debug!(
            previous_bytes,
            bytes = self.sets.get_used_bytes(),
            "collected garbage"
        );
    }
}
