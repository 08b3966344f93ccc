//! Turns the firings of a batch into successors: applies them, and checks the constraints.

use fleetcheck_model::{Expansion, FailureId, Transition};

use super::duplicates::{KeyFilter, RecentRows};
use super::successor_list::Successors;
use crate::fault::{Fallible, Fault};
use crate::layout::{Halt, RowLayout};
use crate::memo::UpdateCache;
use crate::planted::PlantedFault;
use crate::tables::{Firing, RowBatch, RowOrigin, TableContext, TaskKind, TaskTables};
use crate::tasks::Tasks;
use crate::value::Value;

#[derive(Clone)]
pub struct SuccessorBuilder {
    invariants: TaskTables,
    constraints: TaskTables,
    action_constraints: TaskTables,
    view_checks: TaskTables,
    derivations: TaskTables,
    update_cache: UpdateCache,
    /// The successors that satisfy the constraints.
    pub kept: Successors,
    /// The others, until [`Self::sort_successors`].
    pub excluded: Successors,
    /// The rows of `kept` whose view says that an invariant is false or fails.
    pub refuted_view_count: usize,
    /// Whether the invariants, and the constraints, were tested in the current sources.
    has_tested_invariants: bool,
    has_tested_constraints: bool,
    omits_repeats: bool,
    /// By rule.
    omitted_counts: Vec<u32>,
    changed_bits: Vec<u64>,
    /// Excluded successors in which the invariants hold.
    checked_rows: RecentRows,
    key_filter: KeyFilter,
    sources: Vec<u32>,
    order: Vec<u32>,
    indexes: Vec<u32>,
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
            view_checks: TaskTables::new(tasks.view_checks.clone(), TaskKind::Predicates),
            derivations: TaskTables::new(tasks.derivations.clone(), TaskKind::Actions),
            update_cache: UpdateCache::default(),
            kept: Successors::default(),
            excluded: Successors::default(),
            refuted_view_count: 0,
            has_tested_invariants: false,
            has_tested_constraints: false,
            omits_repeats: false,
            omitted_counts: vec![0; tasks.rules.len()],
            changed_bits: Vec::new(),
            checked_rows: RecentRows::default(),
            key_filter: KeyFilter::default(),
            sources: Vec::new(),
            order: Vec::new(),
            indexes: Vec::new(),
            results: Vec::new(),
            pairs: Vec::new(),
        }
    }

    pub fn count_bytes(&self) -> usize {
        let tables = [
            &self.invariants,
            &self.constraints,
            &self.action_constraints,
            &self.view_checks,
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
    pub fn check_invariants(&mut self, context: &mut TableContext, sources: RowBatch) -> bool {
        self.has_tested_invariants = true;
        (self.invariants).test_predicates(context, sources, RowOrigin::Sources, &mut self.results)
    }

    /// Lets the successors of `sources` skip the conjuncts of the constraints that they do not affect.
    pub fn test_constraints(&mut self, context: &mut TableContext, sources: RowBatch) {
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
        (self.omits_repeats, self.refuted_view_count) = (omits_repeats, 0);
        self.changed_bits.resize(stride, 0);
        if self.omits_repeats {
            self.omitted_counts.fill(0);
        }
    }

    /// Appends to `kept` the successors of `firings` in `sources`. The other firings go to `expansion`.
    pub fn add_successors(
        &mut self,
        context: &mut TableContext,
        sources: RowBatch,
        firings: &[Firing],
        expansion: &mut Expansion,
    ) -> Result<(), Halt> {
        if firings.is_empty() {
            return Ok(());
        }
        // `excluded` and `pairs` grow with `kept`.
        let has_action_constraints = !self.action_constraints.is_empty();
        let has_excluded =
            has_action_constraints || !self.constraints.is_empty() || !self.view_checks.is_empty();
        let copy_count = 1 + usize::from(has_excluded) + 2 * usize::from(has_action_constraints);
        let bytes = copy_count * self.kept.count_missing_bytes(firings.len());
        if let Err(fault) = context.announce_growth(bytes) {
            (expansion.failures).push((Transition::default(), fault as FailureId));
            return Ok(());
        }
        let (kept, excluded, results) = (&mut self.kept, &mut self.excluded, &mut self.results);
        let (start, first_excluded) = (kept.count, excluded.count);
        kept.count += firings.len();
        let (transitions, rows) = kept.get_suffix(start);
        let faults =
            context.apply_firings(firings, sources, &mut self.update_cache, transitions, rows)?;
        kept.remove_faults(start, &faults, expansion);
        // An action constraint can fail on a step that changes nothing.
        kept.compare_with_sources(
            start,
            sources,
            self.omits_repeats && !has_action_constraints,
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
            let pairs = RowBatch {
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
            if self.omits_repeats {
                let changed_bits = &mut self.changed_bits.clone();
                kept.compare_with_sources(
                    start,
                    sources,
                    true,
                    changed_bits,
                    &mut self.omitted_counts,
                );
            }
        }
        if !self.view_checks.is_empty()
            && !(self.view_checks).test_predicates(
                context,
                kept.get_batch(start),
                RowOrigin::Unknown,
                results,
            )
        {
            kept.filter_rows(start, results, excluded, expansion);
        }
        if excluded.count == first_excluded {
            return Ok(());
        }
        // Like TLC, this checks the invariants in the excluded states too.
        let (origin, transitions) = (
            get_origin(self.has_tested_invariants),
            &excluded.transitions[first_excluded..excluded.count],
        );
        let batch = excluded.get_batch(first_excluded);
        let is_filtered = self.checked_rows.policy.should_filter(transitions.len());
        let new_rows = match is_filtered {
            true => self.checked_rows.insert_rows(batch, &mut self.pairs),
            false => batch,
        };
        if new_rows.words.is_empty()
            || (self.invariants).test_predicates(context, new_rows, origin, results)
        {
            expansion.pruned.extend_from_slice(transitions);
            return Ok(());
        }
        if is_filtered {
            (self.invariants).test_predicates(context, batch, origin, results);
            if !PlantedFault::KeptViolation.is_planted() {
                self.checked_rows.clear();
            }
        }
        for (&transition, result) in transitions.iter().zip(&*results) {
            match result.and_then(|holds| holds.then_some(()).ok_or(Fault::Refuted)) {
                Ok(()) => expansion.pruned.push(transition),
                Err(fault) => expansion.failures.push((transition, fault as FailureId)),
            }
        }
        Ok(())
    }

    /// Puts `kept` in the order of a sequential search, in which the first of equal successors stays. For the `numbers` of
    /// the sources, see [`fleetcheck_model::Expander::expand_numbered_states`].
    pub fn sort_successors(
        &mut self,
        layout: &RowLayout,
        sources: RowBatch,
        numbers: Option<&[u64]>,
        expansion: &mut Expansion,
    ) {
        self.sources.clear();
        self.sources.extend(0..sources.count_rows() as u32);
        if let Some(numbers) = numbers.filter(|_| !PlantedFault::IgnoredNumber.is_planted()) {
            self.sources
                .sort_unstable_by_key(|&source| numbers[source as usize]);
        }
        (self.kept).sort_by_source(
            &self.sources,
            &mut expansion.successor_counts,
            &mut self.indexes,
            &mut self.order,
        );
        let is_filtered =
            numbers.is_some() && self.key_filter.policy.should_filter(self.kept.count);
        if is_filtered {
            (self.kept.transitions[..self.kept.count].iter())
                .for_each(|it| self.omitted_counts[it.rule as usize] += 1);
        }
        let filter = is_filtered.then_some((&mut self.key_filter, &layout.key_mask[..]));
        (self.kept).select_rows(&mut self.order, filter, &mut self.excluded);
        if is_filtered {
            (self.kept.transitions[..self.kept.count].iter())
                .for_each(|it| self.omitted_counts[it.rule as usize] -= 1);
            let counts = &expansion.successor_counts;
            (expansion.moving_sources)
                .extend(self.sources.iter().filter(|&&it| counts[it as usize] > 0));
        }
        expansion.successor_indexes.clear();
        (expansion.successor_indexes)
            .extend(self.order.iter().map(|&it| self.indexes[it as usize]));
    }

    pub fn report_omissions(&self, expansion: &mut Expansion) {
        if self.omits_repeats {
            let counts = self.omitted_counts.iter().copied().enumerate();
            (expansion.skipped_counts).extend(counts.filter(|&(_, count)| count > 0));
        }
    }

    /// Updates the derived variables of `kept`.
    pub fn derive_values(
        &mut self,
        context: &mut TableContext,
        expansion: &mut Expansion,
    ) -> Result<(), Halt> {
        if self.derivations.is_empty() || self.kept.count == 0 {
            return Ok(());
        }
        let (kept, mut firings) = (&mut self.kept, Vec::new());
        kept.get_batch(0).words.clone_into(&mut self.pairs);
        let batch = RowBatch {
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
        if context.runner.tasks.has_view_invariants {
            let codec = &context.runner.evaluator.reader.inputs.codec;
            let root = *codec.layout.roots.last().expect("a view has a variable");
            let slot = codec.layout.shapes[root].slots.start;
            let dictionary = &codec.dictionaries[codec.layout.slots[slot].dictionary];
            self.refuted_view_count = (kept.get_batch(0).iterate_rows())
                .map(|row| dictionary.get_value(context.layout.slots[slot].get_code(row)))
                .filter(|&value| value == Value::from_boolean(false))
                .count();
        }
        Ok(())
    }
}
