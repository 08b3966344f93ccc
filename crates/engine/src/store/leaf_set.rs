//! The visited leaves of each group, as sparse bitmaps in one arena.
//!
//! A *slot* covers a block of 16 consecutive leaf ids: its upper half is the block index plus 1,
//! its lower half the bitmap, and 0 is an empty slot. A set of one slot lives in its handle. A
//! larger set is a linear-probing table of a power-of-two number of slots.

use crate::bits::iterate_word;
use crate::cpu::prefetch_element;
use crate::space::EntryFormat;

const BITMAP_MASK: u32 = 0xffff;
const SLOTS_PER_CACHE_LINE: usize = 16;
const MAX_PREFETCHED_SLOTS: usize = 512;
/// At most 2^16 slots are in use, so no table has more than 2^17.
const ORDER_COUNT: usize = 18;

/// Locates one set. All zeros is the empty set.
#[derive(Clone, Copy, Default)]
pub struct SetHandle {
    /// The table's position in the arena, or the only slot if `order` is 0.
    position: u32,
    used_count: u16,
    /// The table has `1 << order` slots.
    order: u16,
}

impl SetHandle {
    pub fn is_inline(self) -> bool {
        self.order == 0
    }
}

impl From<u64> for SetHandle {
    #[inline(always)]
    fn from(word: u64) -> Self {
        Self {
            position: word as u32,
            used_count: (word >> 32) as u16,
            order: (word >> 48) as u16,
        }
    }
}

impl From<SetHandle> for u64 {
    #[inline(always)]
    fn from(handle: SetHandle) -> Self {
        u64::from(handle.position)
            | u64::from(handle.used_count) << 32
            | u64::from(handle.order) << 48
    }
}

/// Returns the slot that holds only `leaf`.
#[inline(always)]
fn create_slot(leaf: u32) -> u32 {
    (leaf / 16 + 1) << 16 | 1 << (leaf % 16)
}

/// Returns the index of the slot that covers the block of `slot`, or of the empty slot for it.
/// A table of one slot can be full; then that slot is returned.
#[inline(always)]
fn find_slot(table: &[u32], slot: u32) -> usize {
    let hash = (slot >> 16).wrapping_mul(0x9e37_79b9);
    let mut index = ((u64::from(hash) * table.len() as u64) >> 32) as usize;
    while table[index] != 0 && (table[index] ^ slot) > BITMAP_MASK && table.len() > 1 {
        index = (index + 1) & (table.len() - 1);
    }
    index
}

#[derive(Default)]
pub struct LeafSets {
    /// The first `ORDER_COUNT` elements are the heads of the free lists, one per table size. The
    /// first slot of a free table links to the next.
    pub arena: Vec<u32>,
}

impl LeafSets {
    /// Adds the leaf of each entry. Moves the entries whose leaf is new to the front, and returns
    /// their number.
    #[inline(always)]
    pub fn insert_entries(
        &mut self,
        handle: &mut SetHandle,
        entries: &mut [u32],
        format: EntryFormat,
    ) -> usize {
        let (mut index, mut new_count) = (0, 0);
        loop {
            let used_count = usize::from(handle.used_count);
            let table = self.get_slots_mut(handle);
            let mut free_count = table.len() - table.len() / 4 - used_count;
            let initial_free_count = free_count;
            while let Some(&entry) = entries.get(index) {
                let slot = create_slot(format.get_leaf(entry));
                let target = &mut table[find_slot(table, slot)];
                let needs_slot = (*target ^ slot) > BITMAP_MASK;
                let Some(remaining_count) = free_count.checked_sub(needs_slot.into()) else {
                    break;
                };
                free_count = remaining_count;
                // An unconditional store avoids a branch that is mispredicted every other time.
                entries[new_count] = entry;
                new_count += usize::from(*target & slot & BITMAP_MASK == 0);
                *target |= slot;
                index += 1;
            }
            handle.used_count += (initial_free_count - free_count) as u16;
            if index == entries.len() {
                return new_count;
            }
            self.grow_set(handle);
        }
    }

    pub fn remove_leaf(&mut self, handle: &mut SetHandle, leaf: u32) {
        let slot = create_slot(leaf);
        let table = self.get_slots_mut(handle);
        let index = find_slot(table, slot);
        table[index] &= !(slot & BITMAP_MASK);
    }

    #[inline(always)]
    fn get_slots<'a>(&'a self, handle: &'a SetHandle) -> &'a [u32] {
        match handle.order {
            0 => std::slice::from_ref(&handle.position),
            order => &self.arena[handle.position as usize..][..1 << order],
        }
    }

    #[inline(always)]
    fn get_slots_mut<'a>(&'a mut self, handle: &'a mut SetHandle) -> &'a mut [u32] {
        match handle.order {
            0 => std::slice::from_mut(&mut handle.position),
            order => &mut self.arena[handle.position as usize..][..1 << order],
        }
    }

    #[inline(always)]
    pub fn for_each_leaf(&self, handle: SetHandle, mut visit: impl FnMut(u32)) {
        for &slot in self.get_slots(&handle) {
            for bit in iterate_word((slot & BITMAP_MASK).into()) {
                visit(((slot >> 16) - 1) * 16 + bit as u32);
            }
        }
    }

    pub fn count_leaves(&self, handle: SetHandle) -> u64 {
        let slots = self.get_slots(&handle).iter();
        slots
            .map(|slot| u64::from((slot & BITMAP_MASK).count_ones()))
            .sum()
    }

    #[inline(always)]
    pub fn prefetch_set(&self, handle: SetHandle) {
        if handle.order != 0 {
            for line in 0..(1_usize << handle.order)
                .min(MAX_PREFETCHED_SLOTS)
                .div_ceil(SLOTS_PER_CACHE_LINE)
            {
                prefetch_element(
                    &self.arena,
                    handle.position as usize + line * SLOTS_PER_CACHE_LINE,
                );
            }
        }
    }

    #[cold]
    fn grow_set(&mut self, handle: &mut SetHandle) {
        let old = *handle;
        handle.order = (old.order + 1).max(2);
        handle.position = self.allocate_table(handle.order.into());
        for index in 0..1 << old.order {
            let slot = self.get_slots(&old)[index];
            if slot != 0 {
                let table = &mut self.arena[handle.position as usize..][..1 << handle.order];
                table[find_slot(table, slot)] = slot;
            }
        }
        self.free_set(old);
    }

    pub fn free_set(&mut self, handle: SetHandle) {
        if handle.order != 0 {
            self.arena[handle.position as usize] = self.arena[usize::from(handle.order)];
            self.arena[usize::from(handle.order)] = handle.position;
        }
    }

    fn allocate_table(&mut self, order: usize) -> u32 {
        if self.arena.is_empty() {
            self.arena.resize(ORDER_COUNT, 0);
        }
        let free = self.arena[order] as usize;
        if free != 0 {
            self.arena[order] = self.arena[free];
            self.arena[free..][..1 << order].fill(0);
            return free as u32;
        }
        let position = self.arena.len();
        super::reserve_gradually(&mut self.arena, 1 << order);
        self.arena.resize(position + (1 << order), 0);
        u32::try_from(position).expect("the leaf sets of one shard exceed 2^32 slots")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn sets_agree_with_the_standard_library() {
        let mut random = fastrand::Rng::with_seed(2);
        let mut sets = LeafSets::default();
        for leaf_count in [1, 16, 17, 300, 5000, (1 << 20) - 16] {
            let mut handle = SetHandle::default();
            let mut expected = BTreeSet::new();
            for _ in 0..2 * leaf_count {
                let leaf = random.u32(0..leaf_count);
                let new_count =
                    sets.insert_entries(&mut handle, &mut [leaf], EntryFormat { tag_bits: 0 });
                assert_eq!(new_count == 1, expected.insert(leaf));
                if random.u32(0..4) == 0 {
                    sets.remove_leaf(&mut handle, leaf);
                    expected.remove(&leaf);
                }
            }
            let mut actual = Vec::new();
            sets.for_each_leaf(handle, |leaf| actual.push(leaf));
            actual.sort_unstable();
            assert_eq!(sets.count_leaves(handle), expected.len() as u64);
            assert_eq!(actual, Vec::from_iter(expected));
            sets.free_set(handle);
        }
    }
}
