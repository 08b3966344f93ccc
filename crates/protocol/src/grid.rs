//! The topology of the all-to-all exchange.

use serde::{Deserialize, Serialize};

/// Keeps the arithmetic on cells within 32 bits.
const MAX_MEMBER_COUNT: u32 = 1 << 16;

/// Members arranged as the cells of a grid, in mixed-radix order with dimension 0 varying fastest.
///
/// A batch corrects one coordinate per *stage*, in order of dimension, so it takes at most one hop
/// per dimension. The last slab (the cells with the greatest last coordinate) may be incomplete.
/// The member one slab below a missing cell acts for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grid {
    member_count: u32,
    /// The length of every dimension but the last. At least 2.
    side: u32,
}

/// A member that another one exchanges messages with. A pair is linked in at most one stage.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Neighbor {
    pub member: u32,
    pub stage: usize,
    /// Batches and markers go to this neighbor.
    pub is_target: bool,
    /// Batches and markers come from this neighbor.
    pub is_source: bool,
}

impl Grid {
    /// Returns a grid of at most `dimensions` dimensions; `None` selects by `member_count`.
    pub fn new(member_count: u32, dimensions: Option<u8>) -> Self {
        // More dimensions mean fewer messages and more forwarded bytes; see `journal/design/exchange.md`.
        let default_dimensions = match member_count {
            ..=32 => 1,
            33..=800 => 2,
            _ => 3,
        };
        let dimensions = u32::from(dimensions.unwrap_or(default_dimensions).max(1));
        let side = (2..member_count)
            .find(|side| side.saturating_pow(dimensions) >= member_count)
            .unwrap_or(member_count.max(2));
        Self { member_count, side }
    }

    /// Whether a grid that was received satisfies the invariants of [`Self::new`].
    pub(crate) fn is_valid(&self) -> bool {
        (1..=MAX_MEMBER_COUNT).contains(&self.member_count)
            && (2..=self.member_count.max(2)).contains(&self.side)
    }

    pub fn get_member_count(&self) -> u32 {
        self.member_count
    }

    /// Returns the number of dimensions, which is 0 for a single member.
    pub fn get_stage_count(&self) -> usize {
        self.member_count
            .saturating_sub(1)
            .checked_ilog(self.side)
            .map_or(0, |log| log as usize + 1)
    }

    /// Returns the neighbor to which `member` sends batches for `destination`, or `None` if it is
    /// the destination.
    pub fn find_next_hop(&self, member: u32, destination: u32) -> Option<u32> {
        (0..self.get_stage_count()).find_map(|stage| {
            let cell =
                self.replace_coordinate(member, stage, self.get_coordinate(destination, stage));
            (cell != member).then(|| self.find_host(cell))
        })
    }

    /// Returns the neighbors of `member`, sorted by member index. The relation is symmetric.
    pub fn list_neighbors(&self, member: u32) -> Vec<Neighbor> {
        let mut neighbors = Vec::new();
        let stage_count = self.get_stage_count();
        for stage in 0..stage_count {
            let mut add_neighbor = |member, is_target, is_source| {
                neighbors.push(Neighbor {
                    member,
                    stage,
                    is_target,
                    is_source,
                });
            };
            let is_last_stage = stage + 1 == stage_count;
            for cell in self.list_line(member, stage) {
                if cell < self.member_count {
                    add_neighbor(cell, true, true);
                } else if !is_last_stage {
                    add_neighbor(self.find_host(cell), true, false);
                }
            }
            let hosted_cell = member + self.get_slab_size();
            if !is_last_stage && hosted_cell >= self.member_count {
                self.list_line(hosted_cell, stage)
                    .filter(|&cell| cell < self.member_count)
                    .for_each(|cell| add_neighbor(cell, false, true));
            }
        }
        neighbors.sort_by_key(|neighbor| neighbor.member);
        neighbors
    }

    /// Returns the other cells that differ from `cell` only in dimension `stage`.
    fn list_line(&self, cell: u32, stage: usize) -> impl Iterator<Item = u32> {
        (0..self.side)
            .map(move |coordinate| self.replace_coordinate(cell, stage, coordinate))
            .filter(move |&other| other != cell)
    }

    fn find_host(&self, cell: u32) -> u32 {
        if cell < self.member_count {
            cell
        } else {
            cell - self.get_slab_size()
        }
    }

    fn get_slab_size(&self) -> u32 {
        self.side.pow(self.get_stage_count() as u32 - 1)
    }

    fn get_coordinate(&self, cell: u32, stage: usize) -> u32 {
        cell / self.side.pow(stage as u32) % self.side
    }

    fn replace_coordinate(&self, cell: u32, stage: usize, coordinate: u32) -> u32 {
        let stride = self.side.pow(stage as u32);
        cell - self.get_coordinate(cell, stage) * stride + coordinate * stride
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_grids() -> impl Iterator<Item = (Grid, Vec<Vec<Neighbor>>)> {
        (1..=70).chain([101, 600]).flat_map(|member_count| {
            [1, 2, 3, 4, 255].map(|dimensions| {
                let grid = Grid::new(member_count, Some(dimensions));
                (
                    grid,
                    (0..member_count)
                        .map(|member| grid.list_neighbors(member))
                        .collect(),
                )
            })
        })
    }

    fn find_neighbor(neighbors: &[Neighbor], member: u32) -> Neighbor {
        neighbors[neighbors
            .binary_search_by_key(&member, |neighbor| neighbor.member)
            .unwrap()]
    }

    #[test]
    fn every_route_follows_links_in_increasing_stages() {
        for (grid, neighbors) in list_grids() {
            for source in 0..grid.member_count {
                for destination in 0..grid.member_count {
                    let (mut member, mut last_stage) = (source, None);
                    while let Some(hop) = grid.find_next_hop(member, destination) {
                        let link = find_neighbor(&neighbors[member as usize], hop);
                        let reverse_link = find_neighbor(&neighbors[hop as usize], member);
                        assert!(link.is_target && reverse_link.is_source, "{grid:?}");
                        assert_eq!(link.stage, reverse_link.stage, "{grid:?}");
                        assert!(Some(link.stage) > last_stage, "{grid:?}");
                        (member, last_stage) = (hop, Some(link.stage));
                    }
                    assert_eq!(member, destination, "{grid:?}");
                }
            }
        }
    }

    #[test]
    fn the_stages_merge_every_report_exactly_once() {
        for (grid, neighbors) in list_grids() {
            let all_members: Vec<u32> = (0..grid.member_count).collect();
            let mut reports: Vec<Vec<u32>> =
                all_members.iter().map(|&member| vec![member]).collect();
            for stage in 0..grid.get_stage_count() {
                let previous = reports.clone();
                for (report, links) in reports.iter_mut().zip(&neighbors) {
                    for link in links
                        .iter()
                        .filter(|link| link.stage == stage && link.is_source)
                    {
                        report.extend(&previous[link.member as usize]);
                    }
                }
            }
            for mut report in reports {
                report.sort_unstable();
                assert_eq!(report, all_members, "{grid:?}");
            }
        }
    }
}
