//! Static facts about a compiled model.
//!
//! A state is `word_count` 64-bit words in the canonical encoding: the scalar fields in
//! declaration order from bit 0 of word 0, none straddling a word, each holding 0 for undefined
//! and otherwise 1 plus the offset from its lowest value. Unused bits are 0. A *state mask* has
//! the same length as a state and covers whole fields.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{CycleQuery, Exponent, Fairness};

/// Everything that the engine knows about a model without running it.
#[derive(Clone, Debug, Default)]
pub struct Description {
    /// Length of a state in words; at least 1.
    pub word_count: usize,
    pub fields: Vec<Field>,
    /// If given, these replace `fields` in the [rank](crate::convert_to_rank) of a state, because the
    /// checksum does not tell all states apart.
    pub rank_fields: Option<Vec<Field>>,
    /// The sets of keys by which a search on sets may order the fields, the most promising first.
    pub key_groupings: Vec<crate::KeyGrouping>,
    /// Empty, or per word its value if all reachable states share it. Some word has none.
    pub constant_words: Vec<Option<u64>>,
    /// Start state instances, in source order.
    pub start_states: Vec<Instance>,
    /// Rule instances, in source order. The last ruleset parameter varies fastest.
    pub rules: Vec<Rule>,
    /// So many last rules exist only for a search on sets. If one fails, the source need not.
    pub added_rule_count: usize,
    /// So many last rules repeat steps of the others for a fairness constraint. Their firings are no transitions.
    pub repeated_rule_count: usize,
    /// Invariant instances, in source order.
    pub invariants: Vec<Property>,
    /// Liveness instances, in source order.
    pub liveness: Vec<Property>,
    /// A state without successors is no deadlock if one of these is `Ok(true)` in it.
    pub terminals: Vec<Property>,
    /// The state predicates that `cycle_queries` refer to.
    pub predicates: Vec<Property>,
    /// The number of labels of [`Expander::label_step`](crate::Expander::label_step). It is 0 in a
    /// model with IR.
    pub step_predicate_count: usize,
    /// If given, states that agree in this many leading words are duplicates. Of the duplicates
    /// that are new in one level, the search keeps the one that a sequential breadth-first search
    /// meets first.
    pub key_word_count: Option<usize>,
    /// If given, a search on sets counts the orbits of a symmetry group instead of the states.
    pub orbit_counting: Option<Arc<crate::OrbitCounting>>,
    pub fairness: Vec<Fairness>,
    /// The negations of the temporal properties, in source order.
    pub cycle_queries: Vec<CycleQuery>,
    /// One entry per `cover` statement, and one per instance of a `cover` declaration.
    pub covers: Vec<Instance>,
    /// Run-time failures, indexed by [`FailureId`](crate::FailureId).
    pub failures: Vec<Failure>,
    /// The failure of a step whose successor has no encoding. It needs no schedule, only its state.
    pub overflow_failure: Option<crate::FailureId>,
}

impl Description {
    /// Whether each bit of a state has its own factor in the checksum.
    pub fn has_bitwise_checksum(&self) -> bool {
        (self.fields.iter()).all(|field| field.code_exponents.is_none())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum DeadlockMode {
    Off,
    /// No rule is enabled.
    Stuck,
    /// No enabled rule leads to a different state.
    Stuttering,
}

/// One scalar of the state.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Field {
    /// Source-level path, such as `workers[1].phase`.
    pub name: String,
    pub word: usize,
    pub shift: u32,
    pub width: u32,
    /// If given, the field adds the entry of its code to the exponent of a state's checksum term,
    /// instead of one key per set bit. The first entry is 0.
    pub code_exponents: Option<Arc<[Exponent]>>,
}

/// Returns the mask of the lowest `width` bits, for a `width` in `1..=64`.
#[inline]
pub fn create_low_mask(width: u32) -> u64 {
    u64::MAX >> (64 - width)
}

/// Iterates over the indexes of the set bits of `word`, in ascending order.
#[inline]
pub fn iterate_bits(mut word: u64) -> impl ExactSizeIterator<Item = usize> + Clone {
    (0..word.count_ones()).map(move |_| {
        let index = word.trailing_zeros() as usize;
        word &= word - 1;
        index
    })
}

impl Field {
    /// Returns the bits that the field occupies in its word.
    #[inline]
    pub fn get_mask(&self) -> u64 {
        create_low_mask(self.width) << self.shift
    }

    /// Returns the bits of the field in `state`, which may also be a state mask.
    #[inline]
    pub fn get_code(&self, state: &[u64]) -> u64 {
        (state[self.word] & self.get_mask()) >> self.shift
    }
}

/// A declaration together with the values of its enclosing ruleset parameters.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Instance {
    pub name: String,
    /// Index of the declaration among those of its kind, in source order.
    pub declaration: u32,
    /// Parameter names and their values as source text, outermost first.
    pub parameters: Vec<(String, String)>,
    /// 1-based source line of the declaration.
    pub line: u32,
}

/// A rule instance and its footprint.
#[derive(Clone, Debug, Default)]
pub struct Rule {
    pub instance: Instance,
    /// State mask of every field that can influence the outcome or a written value. It includes
    /// the inputs of each global assumption that has an input in `write_mask`.
    pub read_mask: Arc<[u64]>,
    /// State mask of every field that the guard or the body may write.
    pub write_mask: Arc<[u64]>,
}

/// An instance of a condition on one state.
#[derive(Clone, Debug, Default)]
pub struct Property {
    pub instance: Instance,
    /// State mask of every field that can influence the result.
    pub read_mask: Vec<u64>,
}

/// A way in which evaluation can fail: an assertion, an `error` statement, an undefined read, a
/// range error or an evaluation limit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Failure {
    pub message: String,
    /// 1-based source line.
    pub line: u32,
    /// The loop or recursion limit was reached. That is an invalid model, not a violation.
    pub is_limit: bool,
}
