//! Expands batches of states.
//!
//! The filter gives the candidate rules of each of 64 states. Transposing that bit matrix gives the
//! states of each rule, which then fires in all of them. So the indirect call is predicted, and a
//! rule without candidates costs nothing.

use std::sync::Arc;

use fleetcheck_model::{
    CancellationToken, Expander, Expansion, FailureId, Model, PropertyKind, iterate_bits,
};

use crate::CompiledModel;

const GROUP_SIZE: usize = 64;

pub struct NativeExpander {
    model: Arc<CompiledModel>,
    /// One set of live rules per state of a group.
    possible: Vec<u64>,
    failing: Vec<u64>,
    stop: CancellationToken,
    /// The states of a group in which a rule fires between two reads of `stop`.
    slice_mask: u64,
}

#[derive(Clone, Copy)]
enum Selection<'a> {
    All,
    RuleSets(&'a [u64]),
    Tags(&'a [u32]),
}

impl NativeExpander {
    pub fn new(model: Arc<CompiledModel>) -> Self {
        let sets = vec![0; GROUP_SIZE * model.get_filters().live_rules.len().div_ceil(64)];
        // A firing that runs up to an evaluation limit takes about 0.1 s.
        let may_be_slow = (model.get_description().failures.iter()).any(|failure| failure.is_limit);
        Self {
            slice_mask: if may_be_slow { 0xff } else { u64::MAX },
            model,
            possible: sets.clone(),
            failing: sets,
            stop: CancellationToken::default(),
        }
    }

    fn expand_selection(
        &mut self,
        states: &[u64],
        selection: Selection,
        expansion: &mut Expansion,
        covers: &mut [u8],
    ) {
        let (model, set_length) = (&*self.model, self.possible.len() / GROUP_SIZE);
        let word_count = model.get_description().word_count;
        let declared_set_length = model.get_description().rules.len().div_ceil(64);
        expansion.reset_with_template(word_count, model.template.as_ref());
        if set_length == 0 {
            return;
        }
        for (group, first) in states
            .chunks(GROUP_SIZE * word_count)
            .zip((0..).step_by(GROUP_SIZE))
        {
            let sets = (self.possible.chunks_exact_mut(set_length))
                .zip(self.failing.chunks_exact_mut(set_length));
            for (state, (possible, failing)) in group.chunks_exact(word_count).zip(sets) {
                model.get_filters().filter_rules(state, possible, failing);
            }
            for (word, rules) in model.get_filters().live_rules.chunks(64).enumerate() {
                let [mut fired, mut skipped] = [BitMatrix::EMPTY; 2];
                for row in 0..group.len() / word_count {
                    let [possible, failing] =
                        [&self.possible, &self.failing].map(|sets| sets[row * set_length + word]);
                    let selected = match selection {
                        Selection::All => u64::MAX,
                        Selection::RuleSets(sets) => {
                            let set = &sets[(first + row) * declared_set_length..];
                            let select =
                                |bit: usize| (set[rules[bit] / 64] >> (rules[bit] % 64) & 1) << bit;
                            iterate_bits(possible | failing).map(select).sum()
                        }
                        Selection::Tags(tags) => {
                            let rules = model
                                .get_skip_matrix()
                                .get_skipped_rules(tags[first + row], word);
                            skipped.set_row(row, rules & possible & !failing);
                            !rules | failing
                        }
                    };
                    fired.set_row(row, (possible | failing) & selected);
                }
                for (bit, mut remaining) in fired.list_columns() {
                    let rule = (rules[bit], &model.rules[rules[bit]]);
                    while remaining != 0 && !self.stop.is_cancelled() {
                        let sources = remaining & self.slice_mask << remaining.trailing_zeros();
                        remaining ^= sources;
                        let sources = iterate_bits(sources).map(|row| first + row);
                        (model.runner).fire_in_batch(rule, states, sources, expansion, covers);
                    }
                }
                let counts = skipped
                    .list_columns()
                    .map(|(bit, sources)| (rules[bit], sources.count_ones()));
                expansion.skipped_counts.extend(counts);
            }
        }
    }
}

impl Expander for NativeExpander {
    fn expand_states(
        &mut self,
        states: &[u64],
        selected: Option<&[u64]>,
        expansion: &mut Expansion,
        covers: &mut [u8],
    ) {
        let selection = selected.map_or(Selection::All, Selection::RuleSets);
        self.expand_selection(states, selection, expansion, covers);
    }

    fn list_candidate_rules(&mut self, state: &[u64], rules: &mut Vec<u32>) -> bool {
        let (filters, set_length) = (self.model.get_filters(), self.possible.len() / GROUP_SIZE);
        let (possible, failing) = (
            &mut self.possible[..set_length],
            &mut self.failing[..set_length],
        );
        rules.clear();
        if set_length > 0 {
            filters.filter_rules(state, possible, failing);
        }
        for (word, live_rules) in filters.live_rules.chunks(64).enumerate() {
            let bits = iterate_bits(possible[word] | failing[word]);
            rules.extend(bits.map(|bit| live_rules[bit] as u32));
        }
        true
    }

    fn fire_first_rule(
        &mut self,
        state: &[u64],
        rules: &mut dyn Iterator<Item = usize>,
        expansion: &mut Expansion,
        covers: &mut [u8],
    ) {
        let model = &*self.model;
        expansion.reset_with_template(state.len(), model.template.as_ref());
        for rule in rules.take_while(|_| !self.stop.is_cancelled()) {
            let first = expansion.get_transitions().len();
            let action = (rule, &model.rules[rule]);
            (model.runner).fire_in_batch(action, state, 0..1, expansion, covers);
            if expansion.has_left_state(state, first) {
                return;
            }
        }
    }

    fn set_cancellation_token(&mut self, stop: CancellationToken) {
        self.stop = stop;
    }

    fn get_rule_tags(&self) -> Option<&[u32]> {
        Some(&self.model.get_skip_matrix().tags[..]).filter(|tags| tags.iter().any(|&tag| tag != 0))
    }

    fn expand_tagged_states(
        &mut self,
        states: &[u64],
        tags: &[u32],
        expansion: &mut Expansion,
        covers: &mut [u8],
    ) {
        self.expand_selection(states, Selection::Tags(tags), expansion, covers);
    }

    fn check_state(&mut self, state: &[u64], covers: &mut [u8]) -> Result<bool, FailureId> {
        self.model.get_filters().check_state(state, covers)
    }

    fn evaluate_property(
        &mut self,
        kind: PropertyKind,
        index: usize,
        state: &[u64],
    ) -> Result<bool, FailureId> {
        self.model.evaluate_property(kind, index, state)
    }
}

struct BitMatrix {
    rows: [u64; 64],
    used_columns: u64,
}

impl BitMatrix {
    const EMPTY: Self = Self {
        rows: [0; 64],
        used_columns: 0,
    };

    #[inline]
    fn set_row(&mut self, row: usize, bits: u64) {
        self.rows[row] = bits;
        self.used_columns |= bits;
    }

    /// Transposes the matrix, and lists the columns that are not 0 with their indexes.
    #[inline]
    fn list_columns(&mut self) -> impl Iterator<Item = (usize, u64)> {
        if self.used_columns != 0 {
            self.swap_blocks::<32>();
            self.swap_blocks::<16>();
            self.swap_blocks::<8>();
            self.swap_blocks::<4>();
            self.swap_blocks::<2>();
            self.swap_blocks::<1>();
        }
        iterate_bits(self.used_columns).map(|column| (column, self.rows[column]))
    }

    /// Swaps the off-diagonal blocks of `SIZE` bits square in each block of twice that size.
    #[inline(always)]
    fn swap_blocks<const SIZE: usize>(&mut self) {
        let mask = u64::MAX / ((1 << SIZE) + 1);
        for block in self.rows.chunks_exact_mut(2 * SIZE) {
            let (upper_rows, lower_rows) = block.split_at_mut(SIZE);
            for (upper, lower) in upper_rows.iter_mut().zip(lower_rows) {
                let difference = (*upper >> SIZE ^ *lower) & mask;
                *upper ^= difference << SIZE;
                *lower ^= difference;
            }
        }
    }
}
