//! A uniform sample of a growing sequence of states.

const MAX_SAMPLE_SIZE: usize = 4096;
const MIN_SAMPLE_SIZE: usize = 64;
const MAX_SAMPLE_WORDS: usize = 1 << 17;

pub struct StateSample {
    word_count: usize,
    states: Vec<u64>,
    /// One of this many states is kept.
    interval: u64,
    random: fastrand::Rng,
}

impl StateSample {
    pub fn new(word_count: usize) -> Self {
        Self {
            word_count,
            states: Vec::new(),
            interval: 1,
            random: fastrand::Rng::with_seed(0),
        }
    }

    /// Adds `state`, and returns the distance to the next state that the caller should add.
    pub fn add_state(&mut self, state: &[u64]) -> u64 {
        self.states.extend_from_slice(state);
        let max_size = (MAX_SAMPLE_WORDS / self.word_count).clamp(MIN_SAMPLE_SIZE, MAX_SAMPLE_SIZE);
        if self.iterate_states().len() >= max_size {
            let states = self.states.chunks_exact(self.word_count);
            self.states = states
                .filter(|_| self.random.bool())
                .flatten()
                .copied()
                .collect();
            self.interval *= 2;
        }
        // Geometric distances let the sample hold neighbours, which are often similar.
        let distance = (1.0 - self.random.f64()).ln() / (-1.0 / self.interval as f64).ln_1p();
        1 + distance as u64
    }

    /// Estimates the length of the sequence.
    pub fn estimate_state_count(&self) -> f64 {
        self.iterate_states().len().max(1) as f64 * self.interval as f64
    }

    pub(crate) fn get_interval(&self) -> u64 {
        self.interval
    }

    pub(crate) fn iterate_states(&self) -> impl ExactSizeIterator<Item = &[u64]> {
        self.states.chunks_exact(self.word_count)
    }

    /// Returns the mask of the bits in which the states differ.
    pub(crate) fn find_varying_bits(&self) -> Vec<u64> {
        let mut mask = vec![0; self.word_count];
        for state in self.iterate_states() {
            for ((bits, word), first) in mask.iter_mut().zip(state).zip(&self.states) {
                *bits |= word ^ first;
            }
        }
        mask
    }
}
