//! Selects the members that hold copies of a shard's chain. See `journal/design/copies.md`.
//!
//! Each member has a *slot*, which it keeps across epochs, and consecutive slots form a *group*. The holders
//! of a shard are in the group of its owner, in an order that depends on the shard and their slots alone. So a
//! loss, a replacement and a move within a group change few holders, and few sets of losses take every copy.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const GROUP_SIZE: u32 = 8;
/// These get every run. The other holders get only the closed levels, which are far smaller.
const FULL_HOLDER_COUNT: usize = 2;

/// Where a member is, for the placement of copies.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Location {
    /// That of its last epoch.
    pub slot: Option<u32>,
    /// The hash of the name of its zone, or 0.
    pub zone: u64,
}

impl Location {
    pub fn new(zone: Option<&str>) -> Self {
        Self {
            slot: None,
            zone: zone.map_or(0, |name| xxh3_64_with_seed(name.as_bytes(), 0)),
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ring {
    /// The member in each slot.
    members: Vec<Option<u32>>,
    /// By member.
    locations: Vec<Location>,
}

/// Best first.
#[derive(Debug, Default, PartialEq)]
pub struct Holders {
    pub full: Vec<u32>,
    pub of_levels: Vec<u32>,
}

impl Ring {
    /// Keeps the slots of the members at `locations`, and gives the least vacant ones to the others.
    pub fn new(mut locations: Vec<Location>) -> Self {
        let slots = locations.iter().filter_map(|location| location.slot);
        let slot_count = slots.max().map_or(0, |slot| slot as usize + 1);
        // With this many vacancies the groups would be too small.
        let is_sparse = slot_count > 2 * locations.len();
        let mut members = vec![None; locations.len().max(slot_count * usize::from(!is_sparse))];
        let mut newcomers = BTreeMap::<u64, BTreeSet<u32>>::new();
        for (member, location) in (0..).zip(&locations) {
            match location.slot.filter(|_| !is_sparse) {
                Some(slot) if members[slot as usize].is_none() => {
                    members[slot as usize] = Some(member)
                }
                _ => _ = newcomers.entry(location.zone).or_default().insert(member),
            }
        }
        for group in members.chunks_mut(GROUP_SIZE as usize) {
            while let Some(vacancy) = group.iter().position(Option::is_none) {
                let count_members = |zone| {
                    let members = group.iter().flatten();
                    (members.filter(|&&member| locations[member as usize].zone == zone)).count()
                };
                // The zone that the group has least of, in proportion to its remaining members.
                let zones = newcomers.iter_mut().filter(|(_, rest)| !rest.is_empty());
                let Some((_, rest)) = zones
                    .max_by_key(|(zone, rest)| (rest.len() << 8) / (2 * count_members(**zone) + 1))
                else {
                    break;
                };
                group[vacancy] = rest.pop_first();
            }
        }
        for (slot, member) in (0..).zip(&members) {
            member.inspect(|&member| locations[member as usize].slot = Some(slot));
        }
        Self { members, locations }
    }

    pub fn get_slot(&self, member: u32) -> Option<u32> {
        self.locations.get(member as usize)?.slot
    }

    /// Iterates over the members in the group of `member`. The last group continues with the first slots.
    fn iterate_group(&self, member: u32) -> impl Iterator<Item = u32> {
        let slot_count = self.members.len() as u32;
        let first_slot = self.get_slot(member).unwrap_or(0) / GROUP_SIZE * GROUP_SIZE;
        let slots = match slot_count < 2 * GROUP_SIZE {
            true => 0..slot_count,
            false => first_slot..first_slot + GROUP_SIZE,
        };
        slots.filter_map(move |slot| self.members[(slot % slot_count) as usize])
    }

    /// Returns the holders of the shard of `owner` that starts at the hash `start`. None is in `leaving`.
    pub fn select_holders(&self, start: u64, owner: u32, leaving: &[u32]) -> Holders {
        let is_eligible = |member: &u32| *member != owner && !leaving.contains(member);
        let get_location = |member: u32| self.locations[member as usize];
        let compute_rank = |&member: &u32| {
            xxh3_64_with_seed(&get_location(member).slot.unwrap_or(0).to_le_bytes(), start)
        };
        let mut others = Vec::from_iter(self.iterate_group(owner).filter(is_eligible));
        others.sort_by_cached_key(compute_rank);
        if others.len() < FULL_HOLDER_COUNT {
            let members = (0..self.locations.len() as u32).filter(is_eligible);
            let mut outsiders = Vec::from_iter(members.filter(|it| !others.contains(it)));
            outsiders.sort_by_cached_key(compute_rank);
            others.extend(outsiders.iter().take(FULL_HOLDER_COUNT - others.len()));
        }
        let mut full = Vec::new();
        while full.len() < FULL_HOLDER_COUNT && !others.is_empty() {
            let is_in_new_zone = |&member: &u32| {
                let mut selected = full.iter().chain([&owner]);
                selected.all(|&it| get_location(it).zone != get_location(member).zone)
            };
            full.push(others.remove(others.iter().position(is_in_new_zone).unwrap_or(0)));
        }
        // With one copy more than a third of the members, no third takes them all.
        let holder_count = self.locations.len().div_ceil(3);
        others.truncate(holder_count.saturating_sub(full.len()));
        Holders {
            full,
            of_levels: others,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SHARD_COUNT: u64 = 16;

    fn create_ring(member_count: u64, zone_count: u64) -> Ring {
        let create_location = |member| Location {
            slot: None,
            zone: member * zone_count / member_count,
        };
        Ring::new((0..member_count).map(create_location).collect())
    }

    /// Returns the owner and the holders of every shard.
    fn list_copies(ring: &Ring) -> Vec<Vec<u32>> {
        let list_members = |shard: u64| {
            let owner = (shard / SHARD_COUNT) as u32;
            let holders = ring.select_holders(shard, owner, &[]);
            [vec![owner], holders.full, holders.of_levels].concat()
        };
        let shard_count = SHARD_COUNT * ring.locations.len() as u64;
        (0..shard_count).map(list_members).collect()
    }

    #[test]
    fn a_random_third_rarely_has_every_copy_of_a_closed_level() {
        let mut random = fastrand::Rng::with_seed(1);
        for member_count in (2..=26).chain([128, 600]) {
            let copies = list_copies(&create_ring(member_count, 1));
            let mut is_lost = Vec::from_iter((0..member_count).map(|it| it % 3 == 0));
            let loss_count = (0..200).filter(|_| {
                random.shuffle(&mut is_lost);
                (copies.iter()).any(|members| members.iter().all(|&it| is_lost[it as usize]))
            });
            let max_count = if member_count <= 21 { 0 } else { 6 };
            assert!(loss_count.count() <= max_count, "{member_count} members");
        }
    }

    #[test]
    fn the_owner_and_the_full_holders_are_in_three_zones() {
        for member_count in [3, 8, 30, 600] {
            let ring = create_ring(member_count, 3);
            for members in list_copies(&ring) {
                let zones = members[..3]
                    .iter()
                    .map(|&it| ring.locations[it as usize].zone);
                assert_eq!(
                    BTreeSet::from_iter(zones).len(),
                    3,
                    "{member_count} members"
                );
            }
        }
    }

    #[test]
    fn a_replacement_changes_no_other_holder() {
        let ring = create_ring(40, 1);
        let mut locations = ring.locations.clone();
        locations.remove(11);
        let mut locations = Ring::new(locations).locations;
        locations.insert(11, Location::default());
        assert_eq!(list_copies(&Ring::new(locations)), list_copies(&ring));
    }

    #[test]
    fn the_shards_of_leaving_groups_spread_over_all_others() {
        let (ring, leaving) = (create_ring(64, 1), Vec::from_iter(32..64));
        let holders =
            (0..512).map(|shard| ring.select_holders(shard, 32 + shard as u32 / 16, &leaving));
        let holders = BTreeSet::from_iter(holders.map(|it| it.full[0]));
        assert_eq!(holders, (0..32).collect());
    }
}
