//! Turns the firings of a batch into successors: applies them, and checks the constraints.

use fleetcheck_flat::{run_vectorized, specialize_constant};
use fleetcheck_model::{Expansion, FailureId, Transition};

use crate::fault::{Fallible, Fault};
use crate::layout::Halt;
use crate::memo::UpdateCache;
use crate::tables::{Batch, Firing, RowOrigin, TableContext, TaskKind, TaskTables, reserve_buffer};
use crate::tasks::Tasks;

/// Rows, each with the transition that leads to it. The buffers never shrink.
#[derive(Clone, Default)]
pub struct Successors {
    transitions: Vec<Transition>,
    rows: Vec<u64>,
    count: usize,
    stride: usize,
}

impl Successors {
    /// Returns the successors from index `start` on.
    #[inline(always)]
    pub fn get_suffix(&mut self, start: usize) -> (&mut [Transition], &mut [u64]) {
        (
            &mut reserve_buffer(&mut self.transitions, self.count)[start..],
            &mut reserve_buffer(&mut self.rows, self.count * self.stride)[start * self.stride..],
        )
    }

    fn get_batch(&self, start: usize) -> Batch<'_> {
        Batch {
            words: &self.rows[start * self.stride..self.count * self.stride],
            stride: self.stride,
        }
    }

    fn count_bytes(&self) -> usize {
        8 * (self.transitions.len() + self.rows.len())
    }

    /// Removes the successors at `start` plus the ascending indexes of `faults`, and reports them.
    fn remove_faults(
        &mut self,
        start: usize,
        faults: &[(usize, Fault)],
        expansion: &mut Expansion,
    ) {
        let (stride, end) = (self.stride, self.count);
        let Some(first) = faults.first() else {
            return;
        };
        self.count = start + first.0;
        for index in self.count..end {
            let transition = self.transitions[index];
            if let Ok(position) = faults.binary_search_by_key(&(index - start), |fault| fault.0) {
                (expansion.failures).push((transition, faults[position].1 as FailureId));
                continue;
            }
            self.transitions[self.count] = transition;
            (self.rows).copy_within(index * stride..(index + 1) * stride, self.count * stride);
            self.count += 1;
        }
    }

    /// From index `start` on, keeps the successors whose result is true. Those with false move to
    /// `rejected`.
    fn filter_rows(
        &mut self,
        start: usize,
        results: &mut Vec<Fallible<bool>>,
        rejected: &mut Self,
        expansion: &mut Expansion,
    ) {
        if results
            .iter()
            .fold(false, |has_fault, result| has_fault | result.is_err())
        {
            let faults = results
                .iter()
                .enumerate()
                .filter_map(|(index, it)| Some((index, it.err()?)));
            self.remove_faults(start, &Vec::from_iter(faults), expansion);
            results.retain(Result::is_ok);
        }
        let (stride, first_rejected, mut count) = (self.stride, rejected.count, 0);
        rejected.count += results.len();
        let (transitions, rows) = self.get_suffix(start);
        let (other_transitions, other_rows) = rejected.get_suffix(first_rejected);
        specialize_constant!(stride, STRIDE in 1 | 2 | 3 | 4 | 5 | 6 => {
            let stride = if STRIDE == 0 { stride } else { STRIDE };
            for (index, &result) in results.iter().enumerate() {
                let words = index * stride..(index + 1) * stride;
                other_rows[(index - count) * stride..][..stride].copy_from_slice(&rows[words.clone()]);
                rows.copy_within(words, count * stride);
                (other_transitions[index - count], transitions[count]) = (transitions[index], transitions[index]);
                count += usize::from(result == Ok(true));
            }
        });
        (self.count, rejected.count) = (start + count, rejected.count - count);
    }

    /// Orders the successors by their source, and keeps the order of those of one. The buffers of `spare`
    /// and `positions` are overwritten.
    fn sort_by_source(&mut self, source_count: usize, spare: &mut Self, positions: &mut Vec<u32>) {
        (spare.count, spare.stride) = (self.count, self.stride);

        let (stride, (transitions, rows)) = (self.stride, self.get_suffix(0));
        positions.clear();
        positions.resize(source_count, 0);
        (transitions.iter()).for_each(|transition| positions[transition.source as usize] += 1);
        (positions.iter_mut()).fold(0, |start, position| {
            start + std::mem::replace(position, start)
        });
        let (sorted_transitions, sorted_rows) = spare.get_suffix(0);
        specialize_constant!(stride, STRIDE in 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 => {
            let stride = if STRIDE == 0 { stride } else { STRIDE };
            for (transition, row) in transitions.iter().zip(rows.chunks_exact(stride)) {
                let position = &mut positions[transition.source as usize];
                sorted_transitions[*position as usize] = *transition;
                sorted_rows[*position as usize * stride..][..stride].copy_from_slice(row);
                *position += 1;
            }
        });
        std::mem::swap(self, spare);
    }

    /// Overwrites `changed_bits` with those in which a successor from index `start` on differs from its
    /// source. If `omits_repeats`, it removes those that equal their source or the previous successor
    /// of the same transition, and counts them by rule.
    fn compare_with_sources(
        &mut self,
        start: usize,
        sources: Batch,
        omits_repeats: bool,
        changed_bits: &mut [u64],
        omitted_counts: &mut [u32],
    ) {
        let (transitions, rows) = self.get_suffix(start);
        let count = run_vectorized(
            #[inline(always)]
            || {
                specialize_constant!(sources.stride, STRIDE in 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 => {
                    let omitted_counts = omits_repeats.then_some(omitted_counts);
                    compare_rows::<STRIDE>(transitions, rows, sources, changed_bits, omitted_counts)
                })
            },
        );
        self.count = start + count;
    }
}

/// See [`Successors::compare_with_sources`]. Returns the remaining count. `STRIDE` is that of `sources`, or 0.
#[inline(always)]
fn compare_rows<const STRIDE: usize>(
    transitions: &mut [Transition],
    rows: &mut [u64],
    sources: Batch,
    changed_bits: &mut [u64],
    omitted_counts: Option<&mut [u32]>,
) -> usize {
    let (stride, mut fixed_bits) = (
        if STRIDE == 0 { sources.stride } else { STRIDE },
        [0; STRIDE],
    );
    changed_bits.fill(0);
    let union = if STRIDE == 0 {
        &mut changed_bits[..stride]
    } else {
        &mut fixed_bits
    };
    let (omitted_counts, mut previous, mut count) = (omitted_counts.unwrap_or_default(), None, 0);
    for index in 0..transitions.len() {
        let (transition, row) = (transitions[index], &rows[index * stride..][..stride]);
        let source = &sources.words[transition.source as usize * stride..][..stride];
        let mut difference = 0;
        for word in 0..stride {
            union[word] |= row[word] ^ source[word];
            difference |= row[word] ^ source[word];
        }
        let Some(omitted_count) = omitted_counts.get_mut(transition.rule as usize) else {
            count += 1;
            continue;
        };
        if previous.replace(transition) == Some(transition) {
            let neighbor = &rows[(index - 1) * stride..][..stride];
            let other = (0..stride).fold(0, |bits, word| bits | row[word] ^ neighbor[word]);
            difference = difference.min(other);
        }
        *omitted_count += u32::from(difference == 0);
        rows.copy_within(index * stride..(index + 1) * stride, count * stride);
        transitions[count] = transition;
        count += usize::from(difference != 0);
    }
    changed_bits[..STRIDE].copy_from_slice(&fixed_bits);
    count
}

#[derive(Clone)]
pub struct SuccessorBuilder {
    invariants: TaskTables,
    constraints: TaskTables,
    action_constraints: TaskTables,
    derivations: TaskTables,
    update_cache: UpdateCache,
    /// The successors that satisfy the constraints.
    pub kept: Successors,
    excluded: Successors,
    /// Whether the invariants, and the constraints, were tested in the current sources.
    has_tested_invariants: bool,
    has_tested_constraints: bool,
    omits_repeats: bool,
    /// By rule.
    omitted_counts: Vec<u32>,
    changed_bits: Vec<u64>,
    positions: Vec<u32>,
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
            kept: Successors::default(),
            excluded: Successors::default(),
            has_tested_invariants: false,
            has_tested_constraints: false,
            omits_repeats: false,
            omitted_counts: vec![0; tasks.rules.len()],
            changed_bits: Vec::new(),
            positions: Vec::new(),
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
            + self.kept.count_bytes()
            + self.excluded.count_bytes()
    }

    /// Must be called whenever other sources are loaded.
    #[inline]
    pub fn forget_sources(&mut self) {
        (self.has_tested_invariants, self.has_tested_constraints) = (false, false);
    }

    /// Returns whether all invariants hold in all of `sources`.
    pub fn check_invariants(&mut self, context: &mut TableContext, sources: Batch) -> bool {
        self.has_tested_invariants = true;
        (self.invariants).test_predicates(context, sources, RowOrigin::Sources, &mut self.results)
    }

    /// Lets the successors of `sources` skip the conjuncts of the constraints that they do not affect.
    pub fn test_constraints(&mut self, context: &mut TableContext, sources: Batch) {
        self.has_tested_constraints = true;
        if !self.constraints.is_empty() {
            (self.constraints).test_predicates(
                context,
                sources,
                RowOrigin::Sources,
                &mut self.results,
            );
        }
    }

    /// Empties `kept`, for rows of `stride` words. If `omits_repeats`, successors that equal their
    /// source or the previous one are only counted.
    #[inline]
    pub fn begin_expansion(&mut self, stride: usize, omits_repeats: bool) {
        for successors in [&mut self.kept, &mut self.excluded] {
            (successors.count, successors.stride) = (0, stride);
        }
        // An action constraint can fail on a step that changes nothing.
        self.omits_repeats = omits_repeats && self.action_constraints.is_empty();
        self.changed_bits.resize(stride, 0);
        if self.omits_repeats {
            self.omitted_counts.fill(0);
        }
    }

    /// Appends to `kept` the successors of `firings` in `sources`. The other firings go to `expansion`.
    pub fn add_successors(
        &mut self,
        context: &mut TableContext,
        sources: Batch,
        firings: &[Firing],
        expansion: &mut Expansion,
    ) -> Result<(), Halt> {
        if firings.is_empty() {
            return Ok(());
        }
        let (kept, excluded, results) = (&mut self.kept, &mut self.excluded, &mut self.results);
        let start = kept.count;
        (kept.count, excluded.count) = (start + firings.len(), 0);
        let (transitions, rows) = kept.get_suffix(start);
        let faults =
            context.apply_firings(firings, sources, &mut self.update_cache, transitions, rows)?;
        kept.remove_faults(start, &faults, expansion);
        kept.compare_with_sources(
            start,
            sources,
            self.omits_repeats,
            &mut self.changed_bits,
            &mut self.omitted_counts,
        );
        let get_origin = |has_tested_sources| match has_tested_sources {
            true => RowOrigin::Successors(&self.changed_bits),
            false => RowOrigin::Unknown,
        };
        let origin = get_origin(self.has_tested_constraints);
        if !self.constraints.is_empty()
            && !(self.constraints).test_predicates(context, kept.get_batch(start), origin, results)
        {
            kept.filter_rows(start, results, excluded, expansion);
        }
        if !self.action_constraints.is_empty() {
            self.pairs.clear();
            let rows = kept.get_batch(start).iterate_rows();
            for (transition, row) in kept.transitions[start..].iter().zip(rows) {
                (self.pairs).extend(sources.get_row(transition.source).iter().chain(row));
            }
            let pairs = Batch {
                words: &self.pairs,
                stride: 2 * sources.stride,
            };
            if !(self.action_constraints).test_predicates(
                context,
                pairs,
                RowOrigin::Unknown,
                results,
            ) {
                kept.filter_rows(start, results, excluded, expansion);
            }
        }
        if excluded.count == 0 {
            return Ok(());
        }
        // Like TLC, this checks the invariants in the excluded states too.
        let (origin, transitions) = (
            get_origin(self.has_tested_invariants),
            &excluded.transitions[..excluded.count],
        );
        if (self.invariants).test_predicates(context, excluded.get_batch(0), origin, results) {
            expansion.pruned.extend_from_slice(transitions);
            return Ok(());
        }
        for (&transition, result) in transitions.iter().zip(&*results) {
            match result.and_then(|holds| holds.then_some(()).ok_or(Fault::Refuted)) {
                Ok(()) => expansion.pruned.push(transition),
                Err(fault) => expansion.failures.push((transition, fault as FailureId)),
            }
        }
        Ok(())
    }

    /// Puts `kept` in the order of a sequential search, in which the first of equal successors stays.
    pub fn sort_successors(&mut self, sources: Batch) {
        (self.kept).sort_by_source(
            sources.count_rows(),
            &mut self.excluded,
            &mut self.positions,
        );
    }

    /// Updates the derived variables of `kept`, and reports the omitted successors.
    pub fn finish_expansion(
        &mut self,
        context: &mut TableContext,
        expansion: &mut Expansion,
    ) -> Result<(), Halt> {
        if self.omits_repeats {
            let counts = self.omitted_counts.iter().copied().enumerate();
            (expansion.skipped_counts).extend(counts.filter(|&(_, count)| count > 0));
        }
        if self.derivations.is_empty() || self.kept.count == 0 {
            return Ok(());
        }
        let (kept, mut firings) = (&mut self.kept, Vec::new());
        kept.get_batch(0).words.clone_into(&mut self.pairs);
        let batch = Batch {
            words: &self.pairs,
            stride: kept.stride,
        };
        self.derivations.visit_firings(context, batch, |_, run| {
            firings.extend_from_slice(run);
            Ok(())
        })?;
        assert_eq!(firings.len(), kept.count, "a derivation has one step");
        firings.sort_by_key(|firing| firing.row);
        let (transitions, rows) = (
            &mut vec![Transition::default(); kept.count],
            kept.get_suffix(0).1,
        );
        let faults =
            context.apply_firings(&firings, batch, &mut self.update_cache, transitions, rows)?;
        kept.remove_faults(0, &faults, expansion);
        Ok(())
    }
}
