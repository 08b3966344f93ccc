//! Pairs the elements of a logged set with those of a model's set.

/// Whether the bipartite graph with `count` nodes on each side, and the edges for which
/// `is_edge(left, right)` holds, has a perfect matching.
pub(super) fn has_perfect_matching(count: usize, is_edge: impl Fn(usize, usize) -> bool) -> bool {
    let mut partners = vec![Partner::default(); count];
    (0..count).all(|left| augment_matching(left, left, &mut partners, &is_edge))
}

/// The state of a right node.
#[derive(Clone, Default)]
struct Partner {
    left: Option<usize>,
    /// The root of the last search that visited the node.
    visitor: Option<usize>,
}

/// Finds a partner for `left`, and moves other left nodes to new partners if necessary.
fn augment_matching(
    root: usize,
    left: usize,
    partners: &mut [Partner],
    is_edge: &impl Fn(usize, usize) -> bool,
) -> bool {
    let free = (0..partners.len()).find(|&it| partners[it].left.is_none() && is_edge(left, it));
    let right = free.or_else(|| {
        (0..partners.len()).find(|&right| match partners[right].left {
            Some(other) if partners[right].visitor != Some(root) && is_edge(left, right) => {
                partners[right].visitor = Some(root);
                augment_matching(root, other, partners, is_edge)
            }
            _ => false,
        })
    });
    right
        .inspect(|&it| partners[it].left = Some(left))
        .is_some()
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    #[test]
    fn matching_agrees_with_all_permutations_on_every_small_graph() {
        let permutations = (0..4).permutations(4).collect_vec();
        for edges in 0..=u16::MAX {
            let is_edge = |left: usize, right: usize| edges >> (4 * left + right) & 1 == 1;
            let expected =
                (permutations.iter()).any(|it| (0..4).all(|left| is_edge(left, it[left])));
            assert_eq!(has_perfect_matching(4, is_edge), expected, "{edges:016b}");
        }
    }
}
