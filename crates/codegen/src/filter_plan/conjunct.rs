//! A guard conjunct, and the rule sets to which its result adds rules.

use fleetcheck_model::ir::Expr;

/// A rule is possible if it is outside `NotTrue`, and failing if it is in `Failed` but outside
/// `Disabled`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Column {
    /// A conjunct is false or fails.
    NotTrue,
    /// A conjunct fails.
    Failed,
    /// A conjunct is false, and none before it can fail.
    Disabled,
}

/// The rules in one word of a rule set that a conjunct can add to each column.
pub struct RuleWord {
    /// Relative to the first word of the plan.
    pub word: usize,
    pub(super) masks: [u64; 3],
}

impl RuleWord {
    pub fn get_mask(&self, column: Column) -> u64 {
        self.masks[column as usize]
    }
}

/// A distinct conjunct and the rules that contain it.
pub struct Test {
    pub conjunct: Expr,
    pub rules: Vec<RuleWord>,
}
