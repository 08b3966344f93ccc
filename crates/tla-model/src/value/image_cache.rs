//! Remembers the images of some values, or of some codes, under permutations.

use fleetcheck_flat::prefetch_element;

const MIN_LENGTH: usize = 1 << 8;
const MAX_LENGTH: usize = 1 << 19;

/// Each entry is a permutation, a value and its image. A copy starts empty.
#[derive(Default)]
pub struct ImageCache {
    entries: Vec<[u32; 3]>,
    /// Since `entries` last grew.
    miss_count: usize,
}

impl Clone for ImageCache {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl ImageCache {
    #[inline(always)]
    fn find_index(&self, permutation: u32, value: u32) -> usize {
        let key = u64::from(permutation) << 32 | u64::from(value);
        let hash = (key ^ key >> 17).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        hash as usize & self.entries.len().wrapping_sub(1)
    }

    #[inline(always)]
    pub fn prefetch_image(&self, permutation: u32, value: u32) {
        prefetch_element(&self.entries, self.find_index(permutation, value));
    }

    #[inline(always)]
    pub fn find_image(&self, permutation: u32, value: u32) -> Option<u32> {
        let entry = self.entries.get(self.find_index(permutation, value))?;
        (entry[..2] == [permutation, value]).then_some(entry[2])
    }

    pub fn insert_image(&mut self, permutation: u32, value: u32, image: u32) {
        self.miss_count += 1;
        if self.entries.is_empty() {
            self.entries = vec![[u32::MAX; 3]; MIN_LENGTH];
        } else if 2 * self.miss_count > self.entries.len() && self.entries.len() < MAX_LENGTH {
            // Each entry is copied to both indexes that its key may then have.
            self.entries.extend_from_within(..);
            self.miss_count = 0;
        }
        let index = self.find_index(permutation, value);
        self.entries[index] = [permutation, value, image];
    }

    pub fn count_bytes(&self) -> usize {
        size_of_val(&self.entries[..])
    }
}
