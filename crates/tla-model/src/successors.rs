//! Turns the firings of a batch into successors: applies them, and checks the constraints.

use fleetcheck_model::{Expansion, FailureId, Transition};

use crate::fault::{Fallible, Fault};
use crate::layout::Halt;
use crate::memo::UpdateCache;
use crate::tables::{Batch, Firing, TableContext, TaskKind, TaskTables};
use crate::tasks::Tasks;

/// Rows, each with the transition that leads to it.
#[derive(Clone, Default)]
pub struct Successors {
    pub transitions: Vec<Transition>,
    pub rows: Vec<u64>,
}

impl Successors {
    fn get_batch(&self, stride: usize) -> Batch<'_> {
        let words = &self.rows;
        Batch { words, stride }
    }

    /// Keeps the successors whose result is true. Those with false move to `rejected`.
    fn filter_rows(
        &mut self,
        results: &[Fallible<bool>],
        rejected: &mut Self,
        expansion: &mut Expansion,
    ) {
        let (stride, mut count) = (self.rows.len() / results.len().max(1), 0);
        for (index, &result) in results.iter().enumerate() {
            let (transition, words) = (
                self.transitions[index],
                index * stride..(index + 1) * stride,
            );
            match result {
                Ok(true) => {
                    self.transitions[count] = transition;
                    words
                        .zip(count * stride..)
                        .for_each(|(from, to)| self.rows[to] = self.rows[from]);
                    count += 1;
                }
                Ok(false) => {
                    rejected.transitions.push(transition);
                    rejected.rows.extend(words.map(|word| self.rows[word]));
                }
                Err(fault) => expansion.failures.push((transition, fault as FailureId)),
            }
        }
        self.transitions.truncate(count);
        self.rows.truncate(count * stride);
    }
}

#[derive(Clone)]
pub struct SuccessorBuilder {
    pub invariants: TaskTables,
    constraints: TaskTables,
    action_constraints: TaskTables,
    derivations: TaskTables,
    update_cache: UpdateCache,
    pub firings: Vec<Firing>,
    /// The successors that satisfy the constraints.
    pub kept: Successors,
    excluded: Successors,
    results: Vec<Fallible<bool>>,
    pairs: Vec<u64>,
}

impl SuccessorBuilder {
    pub fn new(tasks: &Tasks) -> Self {
        Self {
            invariants: TaskTables::new(tasks.invariant_groups.clone(), TaskKind::Predicates),
            constraints: TaskTables::new(tasks.constraints.clone(), TaskKind::Predicates),
            action_constraints: TaskTables::new(
                tasks.action_constraints.clone(),
                TaskKind::Predicates,
            ),
            derivations: TaskTables::new(tasks.derivations.clone(), TaskKind::Actions),
            update_cache: UpdateCache::default(),
            firings: Vec::new(),
            kept: Successors::default(),
            excluded: Successors::default(),
            results: Vec::new(),
            pairs: Vec::new(),
        }
    }

    pub fn count_bytes(&self) -> usize {
        let tables = [
            &self.invariants,
            &self.constraints,
            &self.action_constraints,
            &self.derivations,
        ];
        tables.map(TaskTables::count_bytes).iter().sum::<usize>()
            + self.update_cache.count_bytes()
            + size_of::<Firing>() * self.firings.capacity()
            + 8 * (self.kept.rows.capacity() + self.excluded.rows.capacity())
    }

    /// Overwrites `kept` with the successors of `firings` in `sources`. The other firings go to
    /// `expansion`.
    pub fn build_successors(
        &mut self,
        context: &mut TableContext,
        sources: Batch,
        expansion: &mut Expansion,
    ) -> Result<(), Halt> {
        let (stride, kept, excluded) = (sources.stride, &mut self.kept, &mut self.excluded);
        let get_transition = |firing: &Firing| Transition {
            source: firing.row,
            rule: firing.task,
        };
        kept.transitions.clear();
        kept.transitions
            .extend(self.firings.iter().map(get_transition));
        excluded.transitions.clear();
        excluded.rows.clear();
        if !context.apply_firings(
            &self.firings,
            sources,
            &mut self.update_cache,
            &mut kept.rows,
            &mut self.results,
        )? {
            kept.filter_rows(&self.results, excluded, expansion);
        }
        if !self.constraints.is_empty() {
            (self.constraints).test_predicates(context, kept.get_batch(stride), &mut self.results);
            kept.filter_rows(&self.results, excluded, expansion);
        }
        if !self.action_constraints.is_empty() {
            self.pairs.clear();
            for (transition, row) in kept.transitions.iter().zip(kept.rows.chunks_exact(stride)) {
                self.pairs
                    .extend(sources.get_row(transition.source).iter().chain(row));
            }
            let pairs = Batch {
                words: &self.pairs,
                stride: 2 * stride,
            };
            (self.action_constraints).test_predicates(context, pairs, &mut self.results);
            kept.filter_rows(&self.results, excluded, expansion);
        }
        // Like TLC, this checks the invariants in the excluded states too.
        if !excluded.rows.is_empty() {
            (self.invariants).test_predicates(
                context,
                excluded.get_batch(stride),
                &mut self.results,
            );
            for (&transition, result) in excluded.transitions.iter().zip(&self.results) {
                match result.and_then(|holds| holds.then_some(()).ok_or(Fault::Refuted)) {
                    Ok(()) => expansion.pruned.push(transition),
                    Err(fault) => expansion.failures.push((transition, fault as FailureId)),
                }
            }
        }
        if !self.derivations.is_empty() {
            std::mem::swap(&mut self.pairs, &mut kept.rows);
            let batch = Batch {
                words: &self.pairs,
                stride,
            };
            self.firings.clear();
            (self.derivations).collect_firings(context, batch, &mut self.firings)?;
            assert_eq!(
                self.firings.len(),
                batch.count_rows(),
                "a derivation has one step"
            );
            self.firings.sort_by_key(|firing| firing.row);
            if !context.apply_firings(
                &self.firings,
                batch,
                &mut self.update_cache,
                &mut kept.rows,
                &mut self.results,
            )? {
                kept.filter_rows(&self.results, excluded, expansion);
            }
        }
        Ok(())
    }
}
