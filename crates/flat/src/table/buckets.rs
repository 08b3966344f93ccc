//! A fixed array of buckets, each of which covers a range of hashes.
//!
//! A bucket is a header byte, one *tag* byte per slot, and the slots. The tag is the lowest byte of
//! a hash. The slot holds as many further bytes as tell the hashes of the range apart, which is the
//! *remainder*, and the tail. `REMAINDER` parameters must equal `Geometry::remainder_bytes`.

use bytemuck::{cast_slice, pod_read_unaligned};
use wide::u8x16;

use super::records::RecordShape;
use crate::create_mask;
use crate::processor::prefetch_element;

const LINE_BYTES: usize = 64;
/// The tags fit one vector, and their count 4 bits.
const MAX_SLOT_COUNT: usize = 15;
/// In a header: a record of this range went to another array. The other bits count the used slots.
const OVERFLOW_FLAG: u8 = 0x80;
/// Lets a vector or a word be loaded from any bucket or slot.
const PADDING_BYTES: usize = WINDOW_BYTES;
/// Holds a bucket of records without a tail, and a word that is loaded after its last slot.
const WINDOW_BYTES: usize = 136;

/// Returns the slots and the bytes of a bucket. It is one cache line where that wastes little and
/// leaves it at least 9 slots.
const fn compute_bucket_size(entry_bytes: usize) -> (usize, usize) {
    match entry_bytes {
        4..=7 => ((LINE_BYTES - 1) / entry_bytes, LINE_BYTES),
        _ => (MAX_SLOT_COUNT, 1 + MAX_SLOT_COUNT * entry_bytes),
    }
}

/// Methods take the bytes separately, so that loops keep the geometry in registers.
#[derive(Clone, Copy)]
pub struct Geometry {
    pub shape: RecordShape,
    /// The argument of `new`.
    pub bucket_count: usize,
    pub slots_per_bucket: usize,
    pub remainder_bytes: usize,
    bucket_bytes: usize,
}

impl Geometry {
    /// Creates a geometry with at least `slot_count` slots.
    pub fn new(shape: RecordShape, slot_count: usize) -> Self {
        let min_bucket_count = slot_count.div_ceil(MAX_SLOT_COUNT).max(1);
        let range_width = shape.mixer.width.saturating_sub(min_bucket_count.ilog2());
        let remainder_bytes = range_width.saturating_sub(8).div_ceil(8) as usize;
        let (slots_per_bucket, bucket_bytes) =
            compute_bucket_size(1 + remainder_bytes + shape.tail_bytes);
        let bucket_count = slot_count.div_ceil(slots_per_bucket).max(1);
        Self {
            shape,
            bucket_count,
            slots_per_bucket,
            remainder_bytes,
            bucket_bytes,
        }
    }

    /// Returns the geometry of records without a tail, with constants that the compiler can propagate.
    #[inline(always)]
    pub fn specialize<const REMAINDER: usize>(mut self) -> Self {
        self.shape.tail_bytes = 0;
        (self.slots_per_bucket, self.bucket_bytes) = compute_bucket_size(1 + REMAINDER);
        self
    }

    pub fn get_slot_count(self) -> usize {
        self.bucket_count * self.slots_per_bucket
    }

    pub fn get_byte_count(self) -> usize {
        self.bucket_count * self.bucket_bytes
    }

    /// Returns zeroed memory, and the offset in it of the aligned bytes of the buckets.
    pub fn allocate_bytes(self) -> (Vec<u8>, usize) {
        let bytes = vec![0; self.get_byte_count() + LINE_BYTES + PADDING_BYTES];
        let offset = bytes.as_ptr().addr().wrapping_neg() % LINE_BYTES;
        (bytes, offset)
    }

    #[inline(always)]
    pub fn find_bucket(self, hash: u64) -> usize {
        let fraction = hash << (64 - self.shape.mixer.width);
        ((u128::from(fraction) * self.bucket_count as u128) >> 64) as usize
    }

    #[inline(always)]
    pub fn prefetch_bucket(self, bytes: &[u8], bucket: usize) {
        prefetch_element(bytes, bucket * self.bucket_bytes);
        if self.bucket_bytes != LINE_BYTES {
            prefetch_element(
                bytes,
                bucket * self.bucket_bytes + self.bucket_bytes.min(LINE_BYTES) - 1,
            );
        }
    }

    #[inline(always)]
    pub fn locate_slot<const REMAINDER: usize>(self, bucket: usize, slot: usize) -> usize {
        bucket * self.bucket_bytes
            + 1
            + self.slots_per_bucket
            + slot * (REMAINDER + self.shape.tail_bytes)
    }

    /// Returns the bit set of the used slots that have the tag of `hash`.
    #[inline(always)]
    pub fn match_tag(self, bytes: &[u8], bucket: usize, hash: u64) -> u32 {
        let head = &bytes[bucket * self.bucket_bytes..][..17];
        let tags: u8x16 = pod_read_unaligned(&head[1..]);
        tags.simd_eq(u8x16::splat(hash as u8)).to_bitmask()
            & ((1 << (head[0] & MAX_SLOT_COUNT as u8)) - 1)
    }

    /// Returns the first unused slot of `bucket`, which follows the bucket if that is full.
    #[inline(always)]
    pub fn get_free_slot(self, bytes: &[u8], bucket: usize) -> usize {
        usize::from(bytes[bucket * self.bucket_bytes]) & MAX_SLOT_COUNT
    }

    /// Compares the remainder and the tail.
    #[inline(always)]
    pub fn has_record<const REMAINDER: usize>(
        self,
        bytes: &[u8],
        bucket: usize,
        slot: usize,
        record: &[u64],
    ) -> bool {
        let start = self.locate_slot::<REMAINDER>(bucket, slot);
        let mut difference =
            (load_word(bytes, start) ^ record[0] >> 8) & create_mask(8 * REMAINDER as u32);
        for (word, offset) in record[1..].iter().zip((0..).step_by(8)) {
            let mask = create_mask(8 * (self.shape.tail_bytes - offset) as u32);
            difference |= (load_word(bytes, start + REMAINDER + offset) ^ word) & mask;
        }
        difference == 0
    }

    #[inline(always)]
    pub fn find_slot<const REMAINDER: usize>(
        self,
        bytes: &[u8],
        bucket: usize,
        record: &[u64],
    ) -> Option<usize> {
        let mut matches = self.match_tag(bytes, bucket, record[0]);
        while matches != 0 {
            let slot = matches.trailing_zeros() as usize;
            if self.has_record::<REMAINDER>(bytes, bucket, slot, record) {
                return Some(slot);
            }
            matches &= matches - 1;
        }
        None
    }

    /// Returns false, and marks the bucket, if it is full or marked.
    #[inline(always)]
    pub fn push_record<const REMAINDER: usize>(
        self,
        bytes: &mut [u8],
        bucket: usize,
        record: &[u64],
    ) -> bool {
        let header = bucket * self.bucket_bytes;
        let slot = usize::from(bytes[header]);
        if slot >= self.slots_per_bucket {
            bytes[header] |= OVERFLOW_FLAG;
            return false;
        }
        bytes[header] += 1;
        bytes[header + 1 + slot] = record[0] as u8;
        let start = self.locate_slot::<REMAINDER>(bucket, slot);
        bytes[start..][..REMAINDER].copy_from_slice(&(record[0] >> 8).to_le_bytes()[..REMAINDER]);
        if record.len() > 1 {
            let length = self.shape.tail_bytes;
            bytes[start + REMAINDER..][..length]
                .copy_from_slice(&cast_slice(&record[1..])[..length]);
        }
        true
    }

    /// Returns whether `record` was new, or `None` if it belongs to the overflow.
    #[inline(always)]
    pub fn insert_record<const REMAINDER: usize>(
        self,
        bytes: &mut [u8],
        record: &[u64],
    ) -> Option<bool> {
        let bucket = self.find_bucket(record[0]);
        match self.find_slot::<REMAINDER>(bytes, bucket, record) {
            Some(_) => Some(false),
            None => (self.push_record::<REMAINDER>(bytes, bucket, record)).then_some(true),
        }
    }

    /// Inserts a record without a tail, and returns whether it was new. The only branch is for the
    /// rare cases that it leaves to the caller: a full bucket, or another record with the same tag.
    #[inline(always)]
    pub fn try_insert_hash<const REMAINDER: usize>(
        self,
        bytes: &mut [u8],
        hash: u64,
    ) -> Option<bool> {
        let start = self.find_bucket(hash) * self.bucket_bytes;
        let window: &mut [u8; WINDOW_BYTES] = (&mut bytes[start..start + WINDOW_BYTES])
            .try_into()
            .expect("the length is constant");
        let (header, tags): (_, u8x16) = (window[0], pod_read_unaligned(&window[1..17]));
        let count = usize::from(header) & MAX_SLOT_COUNT;
        let matches = tags.simd_eq(u8x16::splat(hash as u8)).to_bitmask();
        let slot = (matches | 1 << count).trailing_zeros() as usize & MAX_SLOT_COUNT;
        let (is_new, offset) = (slot == count, self.locate_slot::<REMAINDER>(0, slot));
        let difference =
            (load_word(window, offset) ^ hash >> 8) & create_mask(8 * REMAINDER as u32);
        let is_full = usize::from(header) >= self.slots_per_bucket;
        if std::hint::select_unpredictable(is_new, u64::from(is_full), difference) != 0 {
            return None;
        }
        // A duplicate overwrites itself.
        (window[0], window[1 + slot]) = (header + u8::from(is_new), hash as u8);
        window[offset..offset + REMAINDER].copy_from_slice(&(hash >> 8).to_le_bytes()[..REMAINDER]);
        Some(is_new)
    }

    /// Moves the last record of `bucket` into `slot`.
    pub fn remove_slot<const REMAINDER: usize>(self, bytes: &mut [u8], bucket: usize, slot: usize) {
        let header = bucket * self.bucket_bytes;
        bytes[header] -= 1;
        let last = usize::from(bytes[header] & !OVERFLOW_FLAG);
        bytes[header + 1 + slot] = bytes[header + 1 + last];
        let [target, start, end] =
            [slot, last, last + 1].map(|slot| self.locate_slot::<REMAINDER>(bucket, slot));
        bytes.copy_within(start..end, target);
    }

    /// Appends the records of `bucket` to `records`.
    #[inline(always)]
    pub fn read_bucket<const REMAINDER: usize>(
        self,
        bytes: &[u8],
        bucket: usize,
        records: &mut Vec<u64>,
    ) {
        let header = bucket * self.bucket_bytes;
        let tags = &bytes[header + 1..][..usize::from(bytes[header] & !OVERFLOW_FLAG)];
        let least_hash =
            ((bucket as u128) << self.shape.mixer.width).div_ceil(self.bucket_count as u128) as u64;
        let (first, length) = (records.len(), self.shape.get_length());
        let slots = &bytes[self.locate_slot::<REMAINDER>(bucket, 0)..];
        let read_hash = |slot: &[u8], tag: u8| {
            let low_bits = load_word(slot, 0) << 8 | u64::from(tag);
            least_hash.wrapping_add(
                low_bits.wrapping_sub(least_hash) & create_mask(8 + 8 * REMAINDER as u32),
            )
        };
        if length == 1 && self.slots_per_bucket == MAX_SLOT_COUNT {
            // Reading unused slots too avoids a mispredicted end of the loop.
            let slots = &slots[..REMAINDER * MAX_SLOT_COUNT + 8];
            let all_tags = &bytes[header + 1..][..MAX_SLOT_COUNT];
            let mut hashes = [0; MAX_SLOT_COUNT];
            for slot in 0..MAX_SLOT_COUNT {
                hashes[slot] = read_hash(&slots[slot * REMAINDER..], all_tags[slot]);
            }
            records.extend_from_slice(&hashes);
            return records.truncate(first + tags.len());
        }
        records.resize(first + tags.len() * length, 0);
        let (tail_bytes, mut slot) = (self.shape.tail_bytes, slots);
        for (record, &tag) in records[first..].chunks_exact_mut(length).zip(tags) {
            record[0] = read_hash(slot, tag);
            for (word, offset) in record[1..].iter_mut().zip((0..).step_by(8)) {
                *word = load_word(slot, REMAINDER + offset)
                    & create_mask(8 * (tail_bytes - offset) as u32);
            }
            slot = &slot[REMAINDER + tail_bytes..];
        }
    }
}

const _: () = assert!(
    cfg!(target_endian = "little"),
    "words are reinterpreted as little-endian bytes"
);

#[inline(always)]
fn load_word(bytes: &[u8], start: usize) -> u64 {
    u64::from_le_bytes(bytes[start..start + 8].try_into().expect("8 bytes"))
}
