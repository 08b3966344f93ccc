//! The hash function of signatures.

/// A folded multiply. A collision only weakens refinement; canonical forms stay exact.
pub(super) fn mix_hash(hash: u64, value: u64) -> u64 {
    let product = u128::from(hash ^ value ^ 0x2545_f491_4f6c_dd1d) * 0x9e37_79b9_7f4a_7c15;
    (product >> 64) as u64 ^ product as u64
}
