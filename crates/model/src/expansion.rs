//! The successors of a batch of states.

use std::sync::Arc;

use crate::{FailureId, Outcome};

/// One firing of a rule.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
#[repr(C)]
pub struct Transition {
    /// Index of the state in the batch.
    pub source: u32,
    pub rule: u32,
}

/// The result of [`Expander::expand_states`](crate::Expander::expand_states). No list has a specified
/// order, except that the successors of one state are in the model's order if it has a
/// [`Description::key_word_count`](crate::Description).
#[derive(Debug, Default)]
pub struct Expansion {
    /// The firings with the outcome [`Outcome::Pruned`].
    pub pruned: Vec<Transition>,
    pub failures: Vec<(Transition, FailureId)>,
    /// Rules, each with a number of firings that were only counted. A rule may recur.
    pub skipped_counts: Vec<(usize, u32)>,
    /// After [`Expander::expand_numbered_states`](crate::Expander::expand_numbered_states): the index of each successor
    /// among those of its source, and their number for each source. Both are functions of the source.
    pub successor_indexes: Vec<u32>,
    pub successor_counts: Vec<u32>,
    /// States that are known to have a successor other than themselves, which may have been only counted.
    pub moving_sources: Vec<u32>,
    word_count: usize,
    successor_count: usize,
    /// Both buffers keep their length, so that reuse initializes nothing.
    transitions: Vec<Transition>,
    successors: Vec<u64>,
    /// If given, every successor in the buffer began as a copy of this state.
    template: Option<Arc<[u64]>>,
}

impl Expansion {
    /// Empties the expansion, for states of `word_count` words.
    pub fn reset(&mut self, word_count: usize) {
        self.reset_with_template(word_count, None);
    }

    /// Like `reset`. Reserved successors then hold the constant words of `template`, provided that
    /// only reachable states are written.
    pub fn reset_with_template(&mut self, word_count: usize, template: Option<&Arc<[u64]>>) {
        if self.template.as_ref().map(Arc::as_ptr) != template.map(Arc::as_ptr) {
            self.template = template.cloned();
            self.successors.clear();
        }
        self.pruned.clear();
        self.failures.clear();
        self.skipped_counts.clear();
        self.moving_sources.clear();
        self.word_count = word_count;
        self.successor_count = 0;
    }

    /// Sets the indexes and counts of the successors of `source_count` states, of which none was dropped.
    pub fn index_successors(&mut self, source_count: usize) {
        let counts = &mut self.successor_counts;
        counts.clear();
        counts.resize(source_count, 0);
        self.successor_indexes.clear();
        for transition in &self.transitions[..self.successor_count] {
            self.successor_indexes
                .push(counts[transition.source as usize]);
            counts[transition.source as usize] += 1;
        }
    }

    /// Returns one transition per successor.
    #[inline]
    pub fn get_transitions(&self) -> &[Transition] {
        &self.transitions[..self.successor_count]
    }

    /// Returns the concatenated successors.
    #[inline]
    pub fn get_successors(&self) -> &[u64] {
        &self.successors[..self.successor_count * self.word_count]
    }

    #[inline]
    pub fn get_successors_mut(&mut self) -> &mut [u64] {
        &mut self.successors[..self.successor_count * self.word_count]
    }

    /// Whether a firing failed, or one of the successors from index `first` on differs from `state`.
    #[inline]
    pub fn has_left_state(&self, state: &[u64], first: usize) -> bool {
        let successors = &self.get_successors()[first * self.word_count..];
        !self.failures.is_empty() || (successors.chunks(self.word_count)).any(|it| it != state)
    }

    /// Returns the memory that [`Self::reserve_successors`] would add.
    #[inline]
    pub fn count_missing_bytes(&self, count: usize) -> usize {
        8 * ((self.successor_count + count) * self.word_count).saturating_sub(self.successors.len())
    }

    /// Returns space for `count` more successors, which [`Self::commit_successors`] then adds.
    #[inline]
    pub fn reserve_successors(&mut self, count: usize) -> (&mut [Transition], &mut [u64]) {
        let (start, end) = (self.successor_count, self.successor_count + count);
        if self.transitions.len() < end {
            self.transitions.resize(end, Transition::default());
        }
        while self.successors.len() < end * self.word_count {
            match &self.template {
                Some(template) => self.successors.extend_from_slice(template),
                None => self.successors.resize(end * self.word_count, 0),
            }
        }
        (
            &mut self.transitions[start..end],
            &mut self.successors[start * self.word_count..end * self.word_count],
        )
    }

    /// Adds the first `count` of the reserved successors.
    #[inline]
    pub fn commit_successors(&mut self, count: usize) {
        self.successor_count += count;
    }

    /// Records the outcome of `fire`, which writes the successor to its argument.
    #[inline]
    pub fn record_firing(
        &mut self,
        transition: Transition,
        fire: impl FnOnce(&mut [u64]) -> Outcome,
    ) {
        let (transitions, successor) = self.reserve_successors(1);
        transitions[0] = transition;
        match fire(successor) {
            Outcome::Disabled => {}
            Outcome::Fired => self.commit_successors(1),
            Outcome::Pruned => self.pruned.push(transition),
            Outcome::Failed(failure) => self.failures.push((transition, failure)),
        }
    }
}
