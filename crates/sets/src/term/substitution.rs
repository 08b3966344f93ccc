//! Partial evaluation of terms for the label of one layer.

use super::{Shape, TermId, Terms};
use crate::store::mix_bits;

const MEMO_LENGTH: usize = 1 << 15;

/// One thread's memo of substitutions. It is valid for one [`Terms`].
pub struct Substitution {
    /// A term with the bits that it reads, and the result.
    memo: Box<[(u64, TermId); MEMO_LENGTH]>,
    /// The terms that were rebuilt.
    pub work: u64,
}

impl Default for Substitution {
    fn default() -> Self {
        let memo = vec![(u64::MAX, TermId::FALSE); MEMO_LENGTH];
        Self {
            memo: memo.try_into().expect("the length matches"),
            work: 0,
        }
    }
}

impl Substitution {
    /// Replaces the fields of `layer` by their codes in `label`. `term` reads no higher layer, and
    /// writes none.
    #[inline]
    pub fn substitute_label(
        &mut self,
        terms: &Terms,
        term: TermId,
        layer: usize,
        label: u32,
    ) -> TermId {
        let support = terms.get_support(term);
        if usize::from(support.layer) > layer || support.read_mask == 0 {
            return term;
        }
        if !support.pattern.matches_label(label) {
            return TermId::FALSE;
        }
        let label = label & support.read_mask;
        let key = u64::from(term.0) << 32 | u64::from(label);
        let index = mix_bits(key) as usize % MEMO_LENGTH;
        if self.memo[index].0 != key {
            self.memo[index] = (key, self.rebuild_term(terms, term, layer, label));
        }
        self.memo[index].1
    }

    fn rebuild_term(&mut self, terms: &Terms, term: TermId, layer: usize, label: u32) -> TermId {
        self.work += 1;
        let mut substitute = |operand| self.substitute_label(terms, operand, layer, label);
        let shape = match terms.get_shape(term) {
            Shape::Field(field) => {
                return TermId::from_code(label >> terms.get_position(field).shift);
            }
            Shape::And(left, right) => match substitute(left) {
                TermId::FALSE => return TermId::FALSE,
                left => Shape::And(left, substitute(right)),
            },
            Shape::Or(left, right) => match substitute(left) {
                TermId::TRUE => return TermId::TRUE,
                left => Shape::Or(left, substitute(right)),
            },
            Shape::Select(test, then, other) => match substitute(test) {
                TermId::TRUE => return substitute(then),
                TermId::FALSE => return substitute(other),
                test => Shape::Select(test, substitute(then), substitute(other)),
            },
            Shape::Guarded(guard, _) | Shape::Query(guard, _)
                if substitute(guard) == TermId::FALSE =>
            {
                return TermId::FALSE;
            }
            shape => shape.map_operands(substitute),
        };
        terms.create_term(shape)
    }
}
