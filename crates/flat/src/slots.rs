//! Hash indexes with linear probing. A slot is 0, or the high half of a hash above 1 plus an index.
//! The number of slots is a power of 2.

pub const HASH_MASK: u64 = u64::MAX << 32;

/// Takes a hash or a slot.
#[inline(always)]
pub fn get_home(slots: &[u64], hash: u64) -> usize {
    (hash >> (64 - slots.len().ilog2())) as usize
}

/// Returns the position of the first slot from the home of `hash` that is empty or `is_match`.
#[inline(always)]
pub fn find_slot(slots: &[u64], hash: u64, is_match: impl Fn(u64) -> bool) -> usize {
    let mut position = get_home(slots, hash);
    loop {
        let slot = slots[position];
        if slot == 0 || (slot ^ hash) & HASH_MASK == 0 && is_match(slot) {
            return position;
        }
        position = (position + 1) & (slots.len() - 1);
    }
}

/// Grows `slots` to at least `slot_count`.
pub fn reserve_slots(slots: &mut Vec<u64>, slot_count: usize) {
    if slot_count > slots.len() {
        assert!(
            slot_count <= 1 << 32,
            "a shard needs {slot_count} slots; the limit is 2^32"
        );
        let previous = std::mem::replace(slots, vec![0; slot_count.next_power_of_two()]);
        for slot in previous.into_iter().filter(|&slot| slot != 0) {
            let position = find_slot(slots, slot, |_| false);
            slots[position] = slot;
        }
    }
}
