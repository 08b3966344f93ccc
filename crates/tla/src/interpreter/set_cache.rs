//! The latest results of set constructors, which a nested quantifier evaluates once per outer binding.

use std::cell::RefCell;
use std::collections::VecDeque;

use crate::{Builtin, Result, Value};

const MAX_ENTRY_COUNT: usize = 16;
/// A result is not cached if it, or one of its operands, has more elements.
const MAX_ELEMENT_COUNT: usize = 1024;

struct Entry {
    builtin: Builtin,
    operands: Box<[Value]>,
    result: Value,
}

#[derive(Default)]
pub struct SetCache {
    /// The newest entry is the first.
    entries: RefCell<VecDeque<Entry>>,
}

impl SetCache {
    /// Returns the result of `compute`, which must depend only on `builtin` and `operands`.
    pub fn get_or_compute(
        &self,
        builtin: Builtin,
        operands: &[Value],
        compute: impl FnOnce() -> Result<Value>,
    ) -> Result<Value> {
        let mut entries = self.entries.borrow_mut();
        // Unlike `==`, `cmp` skips the subvalues that both sides share.
        let is_match = |it: &&Entry| it.builtin == builtin && (*it.operands).cmp(operands).is_eq();
        if let Some(entry) = entries.iter().find(is_match) {
            return Ok(entry.result.clone());
        }
        let result = compute()?;
        let is_small = |set: &Value| matches!(set, Value::Set(it) if it.len() <= MAX_ELEMENT_COUNT);
        if is_small(&result) && operands.iter().all(is_small) {
            entries.truncate(MAX_ENTRY_COUNT - 1);
            entries.push_front(Entry {
                builtin,
                operands: operands.into(),
                result: result.clone(),
            });
        }
        Ok(result)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_result_is_reused_only_for_the_same_builtin_and_operands() {
        let cache = SetCache::default();
        let create_singleton = |element| Value::create_set([Value::Int(element)]);
        for (builtin, operand, computed, expected) in [
            (Builtin::PowerSet, 1, 10, 10),
            (Builtin::PowerSet, 2, 20, 20),
            (Builtin::BigUnion, 1, 30, 30),
            (Builtin::PowerSet, 1, 40, 10),
        ] {
            let compute = || Ok(create_singleton(computed));
            let result = cache.get_or_compute(builtin, &[create_singleton(operand)], compute);
            assert_eq!(result.unwrap(), create_singleton(expected));
        }
    }
}
