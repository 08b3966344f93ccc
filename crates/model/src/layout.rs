//! Assigns the scalars of a state to bits, in the canonical encoding.

use crate::Field;
use crate::ir::Domain;

/// The fields of a state. The index of a field is its slot in the IR.
#[derive(Clone, Debug, Default)]
pub struct Layout {
    fields: Vec<Field>,
    domains: Vec<Domain>,
}

impl Layout {
    /// Appends a field and returns its index.
    pub fn add_field(&mut self, name: String, domain: Domain) -> usize {
        let width = domain.get_codes().high.ilog2() + 1;
        let (word, shift) = match self.fields.last() {
            None => (0, 0),
            Some(last) if last.shift + last.width + width > 64 => (last.word + 1, 0),
            Some(last) => (last.word, last.shift + last.width),
        };
        self.fields.push(Field {
            name,
            word,
            shift,
            width,
            code_exponents: None,
        });
        self.domains.push(domain);
        self.fields.len() - 1
    }

    pub fn get_fields(&self) -> &[Field] {
        &self.fields
    }

    pub fn get_fields_mut(&mut self) -> &mut [Field] {
        &mut self.fields
    }

    pub fn get_domain(&self, field: usize) -> Domain {
        self.domains[field]
    }

    /// Returns the length of a state in words; at least 1.
    pub fn get_word_count(&self) -> usize {
        self.fields.last().map_or(1, |last| last.word + 1)
    }

    /// Encodes one value per field, `None` being undefined. Each value lies in its domain.
    pub fn pack_state(&self, values: impl IntoIterator<Item = Option<i64>>) -> Vec<u64> {
        let mut state = vec![0; self.get_word_count()];
        for ((field, domain), value) in self.fields.iter().zip(&self.domains).zip(values) {
            let code = value.map_or(0, |value| value.abs_diff(domain.get_values().low) + 1);
            state[field.word] |= code << field.shift;
        }
        state
    }

    /// The inverse of [`Layout::pack_state`].
    pub fn unpack_state(&self, state: &[u64]) -> Vec<Option<i64>> {
        let decode = |(field, domain): (&Field, &Domain)| {
            Some(domain.get_values().low + field.get_code(state).checked_sub(1)? as i64)
        };
        self.fields.iter().zip(&self.domains).map(decode).collect()
    }
}
