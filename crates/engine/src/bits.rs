//! Operations on word slices: states, state masks and rule sets.

#[inline(always)]
pub fn has_bit(words: &[u64], index: usize) -> bool {
    words[index / 64] >> (index % 64) & 1 != 0
}

pub fn set_bit(words: &mut [u64], index: usize) {
    words[index / 64] |= 1 << (index % 64);
}

pub fn clear_bit(words: &mut [u64], index: usize) {
    words[index / 64] &= !(1 << (index % 64));
}

/// Returns a set of `length` bits that holds the indexes that satisfy `predicate`.
pub fn create_set(length: usize, mut predicate: impl FnMut(usize) -> bool) -> Vec<u64> {
    let mut words = vec![0; length.div_ceil(64)];
    (0..length)
        .filter(|&index| predicate(index))
        .for_each(|index| set_bit(&mut words, index));
    words
}

/// Iterates over the indexes of the set bits of one word, in ascending order.
#[inline]
pub fn iterate_word(mut word: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let index = (word != 0).then(|| word.trailing_zeros() as usize);
        word &= word.wrapping_sub(1);
        index
    })
}

/// Iterates over the indexes of the set bits, in ascending order.
#[inline]
pub fn iterate_bits(words: impl Iterator<Item = u64>) -> impl Iterator<Item = usize> {
    let words = words.enumerate();
    words.flat_map(|(index, word)| iterate_word(word).map(move |bit| index * 64 + bit))
}

pub fn count_bits(words: &[u64]) -> u32 {
    words.iter().map(|word| word.count_ones()).sum()
}

pub fn intersects(left: &[u64], right: &[u64]) -> bool {
    left.iter().zip(right).any(|(a, b)| a & b != 0)
}

pub fn is_subset(subset: &[u64], superset: &[u64]) -> bool {
    subset.iter().zip(superset).all(|(a, b)| a & !b == 0)
}

pub fn compute_union(left: &[u64], right: &[u64]) -> Vec<u64> {
    left.iter().zip(right).map(|(a, b)| a | b).collect()
}

/// Compares states of equal length. For a few words this beats the `memcmp` call of `==`.
#[inline(always)]
pub fn are_equal(left: &[u64], right: &[u64]) -> bool {
    let pairs = left.iter().zip(&right[..left.len()]);
    pairs.fold(0, |difference, (a, b)| difference | a ^ b) == 0
}

/// Returns `words` with a length that the compiler knows, so that loops over it are unrolled.
/// `N` is that length, or 0 if it is known only at run time.
#[inline(always)]
pub fn fix_length<const N: usize, T>(words: &[T]) -> &[T] {
    if N == 0 { words } else { &words[..N] }
}

/// Evaluates an expression with the constant `$name` as the `N` of [`fix_length`] for `$length`.
macro_rules! specialize_length {
    ($length:expr, $name:ident in $($fixed:literal)|+ => $body:expr) => {
        match $length {
            $($fixed => {
                const $name: usize = $fixed;
                $body
            })+
            _ => {
                const $name: usize = 0;
                $body
            }
        }
    };
}
pub(crate) use specialize_length;
