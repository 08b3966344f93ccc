//! Counts over a set of walks.

use fleetcheck_model::Description;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WalkStatistics {
    pub walk_count: u64,
    /// The walks that ended because a value lay outside the state layout.
    pub truncated_count: u64,
    /// The sum of the depths at which the walks ended.
    pub total_depth: u64,
    pub max_depth: u32,
    /// The steps taken, per rule instance. A step that leaves the state unchanged is not taken.
    pub step_counts: Vec<u64>,
    /// Per rule instance, whether it fired, with any outcome.
    pub rules_fired: Vec<bool>,
    /// Per cover instance, 1 if it was hit.
    pub covers: Vec<u8>,
}

impl WalkStatistics {
    pub fn new(description: &Description) -> Self {
        Self {
            step_counts: vec![0; description.rules.len()],
            rules_fired: vec![false; description.rules.len()],
            covers: vec![0; description.covers.len()],
            ..Self::default()
        }
    }

    pub fn count_steps(&self) -> u64 {
        self.step_counts.iter().sum()
    }

    pub fn merge(&mut self, other: &Self) {
        self.walk_count += other.walk_count;
        self.truncated_count += other.truncated_count;
        self.total_depth += other.total_depth;
        self.max_depth = self.max_depth.max(other.max_depth);
        merge_lists(&mut self.step_counts, &other.step_counts, |a, b| a + b);
        merge_lists(&mut self.rules_fired, &other.rules_fired, |a, b| a | b);
        merge_lists(&mut self.covers, &other.covers, |a, b| a | b);
    }
}

fn merge_lists<T: Copy + Default>(list: &mut Vec<T>, other: &[T], combine: impl Fn(T, T) -> T) {
    list.resize(list.len().max(other.len()), T::default());
    for (item, &other) in list.iter_mut().zip(other) {
        *item = combine(*item, other);
    }
}
