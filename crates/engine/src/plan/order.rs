//! The rule order of edge-lean reduction, and the tags that record it.
//!
//! A state's *tag* names the greatest rule by which it was reached in its level. In that state,
//! every lesser rule that is independent of the tagged one is skipped. Tag 0 skips nothing.

use fleetcheck_model::Rule;

use crate::bits::{create_set, intersects, is_subset};
use crate::{Problem, Reduction};

/// Liveness stores one bit for each of 8 properties in the tag of a message.
const MIN_TAG_BITS: u32 = 8;
/// Only the greatest rules get a tag if there are more; that loses reduction, never states.
const MAX_TAG: usize = (1 << 12) - 1;
/// Bounds tags times rules times state width, which is the cost of the dependence matrix.
const MAX_MATRIX_COST: usize = 1 << 25;

#[derive(serde::Serialize)]
pub struct RuleOrder {
    pub tag_bits: u32,
    /// Length of a rule set in words.
    pub rule_word_count: usize,
    tags: Vec<u32>,
    /// For each tag, the set of rules that are not skipped.
    allowed: Vec<u64>,
}

impl RuleOrder {
    pub fn new(problem: &Problem, leaf_mask: &[u64]) -> Self {
        let rules = &problem.model.get_description().rules;
        // Rules of one orbit share a rank, so the order is invariant under symmetry.
        let ranks = Vec::from_iter((0..rules.len()).map(|index| {
            let symmetry = problem.symmetry.as_ref();
            let orbit = symmetry.map_or(index, |group| group.get_rule_orbit(index));
            (rank_locality(&rules[orbit], leaf_mask), orbit)
        }));
        let mut tagged = match problem.reduction {
            Reduction::EdgeLean => Vec::from_iter(0..rules.len()),
            Reduction::None | Reduction::Stubborn(_) => Vec::new(),
        };
        tagged.sort_by_key(|&index| ranks[index]);
        let max_tag = MAX_TAG.min(MAX_MATRIX_COST / (rules.len() * leaf_mask.len()).max(1));
        let tagged = &tagged[tagged.len().saturating_sub(max_tag)..];

        let mut tags = vec![0; rules.len()];
        let mut allowed = create_set(rules.len(), |_| true);
        for (&last, tag) in tagged.iter().zip(1..) {
            tags[last] = tag;
            allowed.extend(create_set(rules.len(), |next| {
                ranks[next] >= ranks[last] || are_dependent(&rules[next], &rules[last])
            }));
        }
        Self {
            tag_bits: (usize::BITS - tagged.len().leading_zeros()).max(MIN_TAG_BITS),
            rule_word_count: rules.len().div_ceil(64),
            tags,
            allowed,
        }
    }

    #[inline]
    pub fn get_tag(&self, rule: usize) -> u32 {
        self.tags[rule]
    }

    #[inline]
    pub fn get_all_rules(&self) -> &[u64] {
        self.get_allowed_rules(0)
    }

    #[inline]
    pub fn get_allowed_rules(&self, tag: u32) -> &[u64] {
        &self.allowed[tag as usize * self.rule_word_count..][..self.rule_word_count]
    }
}

/// Rules that stay in their group come last, so that they suppress the rules that leave it.
fn rank_locality(rule: &Rule, leaf_mask: &[u64]) -> u8 {
    let touches_leaf =
        intersects(&rule.read_mask, leaf_mask) || intersects(&rule.write_mask, leaf_mask);
    match (
        is_subset(&rule.write_mask, leaf_mask),
        is_subset(&rule.read_mask, leaf_mask),
    ) {
        (true, true) => 3,
        (true, false) => 2,
        (false, _) => u8::from(touches_leaf),
    }
}

fn are_dependent(left: &Rule, right: &Rule) -> bool {
    intersects(&left.write_mask, &right.write_mask)
        || intersects(&left.write_mask, &right.read_mask)
        || intersects(&left.read_mask, &right.write_mask)
}
