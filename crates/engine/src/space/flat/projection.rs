//! Leaves the constant words out of a state. What remains is the *stored state*.

use fleetcheck_model::{Description, Field};

pub struct Projection {
    varying_words: Vec<usize>,
    /// A state whose varying words are 0.
    pub template: Vec<u64>,
}

impl Projection {
    /// Returns `None` if the model has no constant words.
    pub fn new(description: &Description) -> Option<Self> {
        let words = &description.constant_words;
        (!words.is_empty()).then(|| Self {
            varying_words: (0..words.len())
                .filter(|&word| words[word].is_none())
                .collect(),
            template: words.iter().map(|word| word.unwrap_or(0)).collect(),
        })
    }

    pub fn get_stored_word_count(&self) -> usize {
        self.varying_words.len()
    }

    /// Returns `field` at its position in a stored state, unless it is constant.
    pub fn project_field(&self, field: &Field) -> Option<Field> {
        let word = self.varying_words.binary_search(&field.word).ok()?;
        Some(Field {
            word,
            ..field.clone()
        })
    }

    /// Overwrites `stored`.
    pub fn project_states(&self, states: &[u64], stored: &mut Vec<u64>) {
        stored.clear();
        for state in states.chunks_exact(self.template.len()) {
            stored.extend(self.varying_words.iter().map(|&word| state[word]));
        }
    }

    /// Writes the varying words of `states`, which has at least as many states as `stored`.
    pub fn embed_states(&self, stored: &[u64], states: &mut [u64]) {
        let stored = stored.chunks_exact(self.varying_words.len());
        for (stored, state) in stored.zip(states.chunks_exact_mut(self.template.len())) {
            (self.varying_words.iter().zip(stored)).for_each(|(&word, value)| state[word] = *value);
        }
    }
}
