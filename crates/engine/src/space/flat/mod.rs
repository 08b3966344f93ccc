//! The flat space: an entry is one whole state, which is a representative under symmetry.

mod evaluator;
mod table;

use std::sync::Arc;

use fleetcheck_liveness::FlatNodes;
use fleetcheck_model::{StateChecksum, scale_checksum};

pub use evaluator::Evaluator;
use table::{StateTable, hash_state};

use super::{CompiledProblem, StateSpace, Visit};
use crate::Tally;
use crate::error::{RoundResult, ensure};
use crate::search::findings::Findings;
use crate::search::report::AuditReport;

pub struct FlatSpace {
    compiled: Arc<CompiledProblem>,
    word_count: usize,
    checksum: StateChecksum,
}

impl FlatSpace {
    pub fn new(compiled: &Arc<CompiledProblem>) -> Self {
        let description = compiled.get_description();
        let scalarsets = (compiled.problem.symmetry.as_ref()).map(|group| group.get_layout());
        Self {
            compiled: Arc::clone(compiled),
            word_count: description.word_count,
            checksum: StateChecksum::new(&description.fields, scalarsets),
        }
    }
}

impl StateSpace for FlatSpace {
    type Context = Evaluator;
    type Table = StateTable;
    type Set = bool;
    type Nodes = FlatNodes;

    const MIN_TASK_LENGTH: usize = 64;
    const MAX_TASK_LENGTH: usize = 4096;

    fn get_compiled(&self) -> &CompiledProblem {
        &self.compiled
    }

    fn create_context(&self) -> Evaluator {
        Evaluator::new(&self.compiled)
    }

    #[inline]
    fn get_entry_length(&self) -> usize {
        self.word_count
    }

    fn get_weight_divisor(&self) -> u128 {
        1
    }

    #[inline]
    fn hash_core(&self, _: &mut Evaluator, entry: &[u64]) -> u64 {
        hash_state(entry)
    }

    fn create_entry(&self, _: &mut Evaluator, state: &[u64]) -> RoundResult<Vec<u64>> {
        let mut entry = state.to_vec();
        self.compiled.canonicalize_state(&mut entry);
        Ok(entry)
    }

    fn tally_entries(&self, _: &mut Evaluator, entries: &[u64]) -> RoundResult<Tally> {
        let states = entries.chunks_exact(self.word_count);
        let count = states.len() as u128;
        let sum: u128 = states.map(|state| u128::from(hash_state(state))).sum();
        let checksum = scale_checksum(1, sum);
        Ok(Tally { count, checksum })
    }

    fn expand_entries(
        &self,
        evaluator: &mut Evaluator,
        entries: &[u64],
        visit: Visit,
        findings: &mut Findings,
        mut emit: impl FnMut(u64, &[u64]),
    ) -> RoundResult {
        let successors = evaluator.visit_states(entries, visit, findings)?;
        for successor in successors.chunks_exact_mut(self.word_count) {
            self.compiled.canonicalize_state(successor);
            emit(hash_state(successor), successor);
        }
        Ok(())
    }

    fn find_predecessor(
        &self,
        evaluator: &mut Evaluator,
        entries: &[u64],
        target: &[u64],
    ) -> RoundResult<Option<Vec<u64>>> {
        evaluator.fire_rules(entries, false, None);
        let (expansion, word_count) = (&mut evaluator.expansion, self.word_count);
        let successors = expansion.get_successors_mut().chunks_exact_mut(word_count);
        successors.for_each(|successor| self.compiled.canonicalize_state(successor));
        let successors = expansion.get_successors().chunks_exact(word_count);
        let steps = expansion.get_transitions().iter().zip(successors);
        let sources = steps
            .filter(|(_, successor)| successor.iter().eq(target))
            .map(|(transition, _)| {
                &entries[transition.source as usize * word_count..][..word_count]
            });
        Ok(sources.min().map(<[u64]>::to_vec))
    }

    fn create_table(&self) -> StateTable {
        StateTable::new(self.word_count)
    }

    fn get_table_bytes(&self, table: &StateTable) -> usize {
        table.get_byte_count()
    }

    fn insert_entries(
        &self,
        _: &mut Evaluator,
        table: &mut StateTable,
        entries: &[u64],
    ) -> RoundResult {
        table.insert_states(entries);
        Ok(())
    }

    fn close_level(
        &self,
        _: &mut Evaluator,
        table: &mut StateTable,
        _: bool,
    ) -> RoundResult<Vec<u64>> {
        Ok(table.close_level().to_vec())
    }

    fn discard_open_level(&self, _: &mut Evaluator, table: &mut StateTable) {
        table.remove_last_states(0);
    }

    fn remove_entries(
        &self,
        _: &mut Evaluator,
        table: &mut StateTable,
        entries: &[u64],
    ) -> RoundResult {
        table.remove_last_states(entries.len());
        Ok(())
    }

    fn audit_table(
        &self,
        evaluator: &mut Evaluator,
        table: &StateTable,
    ) -> RoundResult<AuditReport> {
        let terms = table
            .get_states()
            .chunks_exact(self.word_count)
            .map(|state| {
                let (count, checksum) = (1, self.checksum.compute_term(state));
                let Some(canonicalizer) = &self.compiled.canonicalizer else {
                    return Tally { count, checksum };
                };
                let count = canonicalizer.count_orbit(state);
                let checksum = scale_checksum(checksum, count);
                Tally { count, checksum }
            });
        Ok(AuditReport {
            stored: self.tally_entries(evaluator, table.get_states())?,
            concrete: terms.sum(),
            ..AuditReport::default()
        })
    }

    fn encode_entries(
        &self,
        _: &mut Evaluator,
        entries: &[u64],
        bytes: &mut Vec<u8>,
    ) -> RoundResult {
        bytes.reserve(8 * entries.len());
        bytes.extend(entries.iter().flat_map(|word| word.to_le_bytes()));
        Ok(())
    }

    fn decode_entries(
        &self,
        _: &mut Evaluator,
        bytes: &[u8],
        entries: &mut Vec<u64>,
    ) -> RoundResult {
        ensure!(
            bytes.len().is_multiple_of(8 * self.word_count),
            "malformed states: {} bytes",
            bytes.len()
        );
        entries.extend(
            bytes
                .as_chunks()
                .0
                .iter()
                .map(|&word| u64::from_le_bytes(word)),
        );
        Ok(())
    }

    fn encode_table(&self, evaluator: &mut Evaluator, table: &StateTable) -> RoundResult<Vec<u8>> {
        let mut bytes = Vec::new();
        self.encode_entries(evaluator, table.get_states(), &mut bytes)?;
        Ok(bytes)
    }

    fn decode_table(&self, evaluator: &mut Evaluator, bytes: &[u8]) -> RoundResult<StateTable> {
        let (mut table, mut states) = (self.create_table(), Vec::new());
        table.reserve_words(bytes.len() / 4);
        for bytes in bytes.chunks(1024 * 8 * self.word_count) {
            states.clear();
            self.decode_entries(evaluator, bytes, &mut states)?;
            table.insert_states(&states);
        }
        table.close_level();
        Ok(table)
    }

    fn unpack_cores(&self, _: &mut Evaluator, entries: &[u64], cores: &mut Vec<u64>) {
        cores.extend_from_slice(entries);
    }

    fn create_nodes(&self) -> RoundResult<FlatNodes> {
        let problem = self.compiled.liveness.clone();
        let symbolic = problem
            .needs_concrete_states()
            .then(|| self.compiled.get_symbolic_model());
        Ok(FlatNodes::new(problem, symbolic.transpose()?.flatten()))
    }

    fn get_set(&self, _: &[u64]) -> bool {
        true
    }
}
