//! A cheap necessary condition for a predicate that should hold in no state, such as a violation.
//!
//! The predicate is a disjunction of *clauses*, each a conjunction of *atoms*. A model has a clause for
//! every way in which a rule can fail, with the whole path to that failure. Two or three of its atoms
//! usually contradict each other in all reachable states, and the same ones serve many clauses.
//!
//! A filter has a subset of the atoms of every clause, so it passes every state that satisfies the
//! predicate. The exact selection decides on what it passes. False positives only choose the subsets.

use std::array::from_fn;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use itertools::Itertools;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::Scope;
use super::cores::{get_lower_events, pass_core};
use super::events::{Source, get_condition_events, split_disjunction};
use super::learning::draw_states;
use super::selection::select_states;
use crate::symbolic::conjoin_all;
use crate::term::{Shape, TermId};
use crate::{Predicate, SetId, SetResult, SymbolicModel};

/// The false positives of one refinement. An atom has one bit for each.
const BATCH_LENGTH: usize = u32::BITS as usize;
/// A refinement takes as long as this much work for each term of the model.
const WORK_PER_TERM: u64 = 2;
/// The values of the terms in a refinement may take this part of the memory limit.
const MEMORY_DIVISOR: u64 = 16;

type Values = [i64; BATCH_LENGTH];

/// The filters of a space.
#[derive(Default)]
pub struct Filters {
    filters: Mutex<FxHashMap<Predicate, Filter>>,
    refinement_count: AtomicU32,
}

/// What one thread knows of a filter.
#[derive(Clone, Copy, Default)]
pub struct LocalFilter {
    /// That of [`Filters`] when `top_events` was read.
    refinement_count: u32,
    top_events: Option<u32>,
    /// The work of exact selections on false positives since the thread's last refinement.
    wasted_work: u64,
}

/// All terms are those of the model.
struct Filter {
    /// Their atoms are sorted.
    clauses: Vec<Vec<TermId>>,
    /// Each clause is a superset of one of these.
    subsets: Vec<Vec<TermId>>,
    /// Per atom and batch, the states in which the atom holds.
    truth_bits: FxHashMap<TermId, Vec<u32>>,
    batch_count: usize,
}

impl Filter {
    fn new(model: &SymbolicModel, predicate: Predicate) -> Self {
        let terms = &model.terms;
        let negate_disjunction = |disjuncts: Vec<TermId>| {
            let atoms = split_disjunction(terms, disjuncts).into_iter();
            Vec::from_iter(atoms.map(|atom| terms.negate_term(atom)).sorted())
        };
        let disjuncts = model.list_disjuncts(predicate);
        let clauses = match predicate.is_negative() {
            true => vec![negate_disjunction(disjuncts)],
            false => (split_disjunction(terms, disjuncts).into_iter())
                .map(|clause| negate_disjunction(vec![terms.negate_term(clause)]))
                .sorted_by_key(Vec::len)
                .collect(),
        };
        Self {
            truth_bits: (clauses.iter().flatten().map(|&atom| (atom, Vec::new()))).collect(),
            clauses,
            subsets: vec![Vec::new()],
            batch_count: 0,
        }
    }

    /// Makes the filter reject those of the `BATCH_LENGTH` concatenated `states` that satisfy no clause.
    fn reject_states(&mut self, model: &SymbolicModel, states: &[u64]) {
        let memo = &mut FxHashMap::default();
        for (&atom, bits) in &mut self.truth_bits {
            let values = evaluate_batch(model, atom, states, memo).into_iter();
            bits.push(values.fold(0, |bits, value| bits << 1 | u32::from(value != 0)));
        }
        let is_rejecting = |subset: &&Vec<TermId>| {
            (subset.iter()).fold(u32::MAX, |bits, atom| {
                bits & self.truth_bits[atom][self.batch_count]
            }) == 0
        };
        self.subsets = self.subsets.iter().filter(is_rejecting).cloned().collect();
        self.batch_count += 1;
        for clause in &self.clauses {
            let is_in_clause = |atom| clause.binary_search(atom).is_ok();
            if !(self.subsets.iter()).any(|subset| subset.iter().all(is_in_clause)) {
                self.subsets.push(self.select_atoms(clause));
            }
        }
    }

    /// Returns few atoms of `clause` that reject the same known states as all do.
    fn select_atoms(&self, clause: &[TermId]) -> Vec<TermId> {
        let (mut subset, mut passed) = (Vec::new(), vec![u32::MAX; self.batch_count]);
        loop {
            let count_rejected = |atom: &TermId| {
                let batches = passed.iter().zip(&self.truth_bits[atom]);
                let counts = batches.map(|(passed, bits)| (passed & !bits).count_ones());
                counts.sum::<u32>()
            };
            // Among equals the oldest term wins, which tends to be the smallest.
            let atom = clause.iter().rev().copied().max_by_key(count_rejected);
            let Some(atom) = atom.filter(|atom| count_rejected(atom) > 0) else {
                subset.sort_unstable();
                return subset;
            };
            (passed.iter_mut().zip(&self.truth_bits[&atom]))
                .for_each(|(passed, bits)| *passed &= bits);
            subset.push(atom);
        }
    }

    /// Like [`SymbolicModel::list_disjuncts`], for the states that the filter passes.
    fn list_disjuncts(&self, model: &SymbolicModel, is_negative: bool) -> Vec<TermId> {
        let (terms, subsets) = (&model.terms, self.subsets.iter());
        match is_negative {
            true => (subsets.flatten().map(|&atom| terms.negate_term(atom))).collect(),
            false => (subsets.map(|subset| conjoin_all(terms, subset.iter().copied()))).collect(),
        }
    }
}

fn evaluate_batch(
    model: &SymbolicModel,
    term: TermId,
    states: &[u64],
    memo: &mut FxHashMap<TermId, Values>,
) -> Values {
    let mut pending = vec![term];
    while let Some(&term) = pending.last() {
        let (shape, length) = (model.terms.get_shape(term), pending.len());
        shape.visit_operands(|operand| {
            pending.extend((!memo.contains_key(&operand)).then_some(operand))
        });
        if pending.len() == length {
            pending.pop();
            let mut operands = smallvec::SmallVec::<[&Values; 3]>::new();
            let shape = shape.map_operands(|operand| {
                operands.push(&memo[&operand]);
                TermId(operands.len() as u32 - 1)
            });
            let values = from_fn(|index| {
                let state = &states[index * model.word_count..][..model.word_count];
                model.evaluate_shape(shape, state, |operand| operands[operand.0 as usize][index])
            });
            drop(operands);
            memo.insert(term, values);
        }
    }
    memo[&term]
}

fn get_local_filter(scope: &mut Scope, predicate: Predicate) -> LocalFilter {
    let (tables, local) = (
        scope.tables,
        scope.local.filters.entry(predicate).or_default(),
    );
    let refinement_count = tables.filters.refinement_count.load(Relaxed);
    // An earlier filter stays valid while another thread refines it.
    if local.refinement_count != refinement_count
        && let Some(filters) = tables.filters.filters.try_lock()
    {
        local.refinement_count = refinement_count;
        local.top_events = filters.get(&predicate).map(|filter| {
            let disjuncts = filter.list_disjuncts(&tables.model, predicate.is_negative());
            get_condition_events(tables, disjuncts)
        });
    }
    *local
}

/// Returns the states of `set` under the core with `labels` in which `predicate` holds.
pub fn select_by_predicate(
    scope: &mut Scope,
    predicate: Predicate,
    labels: &[u32],
    mut set: SetId,
) -> SetResult {
    let (tables, is_negative) = (scope.tables, predicate.is_negative());
    let select_exactly = |scope: &mut Scope, set| {
        let events = get_lower_events(scope, Source::Disjuncts(predicate), labels);
        select_states(scope, events, set, is_negative)
    };
    // The clauses of a learned model change with each version.
    if tables.model.version.is_some()
        || !matches!(
            predicate,
            Predicate::Violation { .. } | Predicate::Deadlock { .. }
        )
    {
        return select_exactly(scope, set);
    }
    let mut local = get_local_filter(scope, predicate);
    if let Some(top_events) = local.top_events {
        let events = pass_core(scope, top_events, labels);
        set = select_states(scope, events, set, is_negative)?;
        if set.is_empty() {
            return Ok(set);
        }
    }
    let previous_work = scope.local.get_work();
    let selected = select_exactly(scope, set)?;
    local.wasted_work += scope.local.get_work() - previous_work;
    let term_count = tables.model.terms.count_terms() as u64;
    if selected.is_empty()
        && local.wasted_work >= WORK_PER_TERM * term_count
        && term_count * size_of::<Values>() as u64 <= tables.memory_limit / MEMORY_DIVISOR
        && let Some(mut filters) = tables.filters.filters.try_lock()
    {
        let filter = filters.entry(predicate);
        let filter = filter.or_insert_with(|| Filter::new(&tables.model, predicate));
        let random = &mut fastrand::Rng::with_seed(filter.batch_count as u64);
        let states = draw_states(scope, labels, set, BATCH_LENGTH, random);
        filter.reject_states(&tables.model, &states);
        tables.filters.refinement_count.fetch_add(1, Relaxed);
        local.wasted_work = 0;
    }
    scope.local.filters.insert(predicate, local);
    Ok(selected)
}
