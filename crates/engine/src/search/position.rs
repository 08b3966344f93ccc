//! Points of a search, and the *pieces* of a level between them.
//!
//! The piece from fraction `a` to `b` has the same fractions of every shard's rows, in an order that
//! depends only on the states. So one number describes the progress of all shards.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// The fraction at the end of a level.
pub const WHOLE: u32 = 1 << 31;

/// What a shard holds. The default is that of an empty shard.
///
/// A shard reaches a position only after the ledger has checked the rounds before it. So its contents
/// depend on the problem, the strategy and the ownership key alone, and are valid with any ledger.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    /// The levels below this are closed.
    pub level_count: u32,
    /// The open level holds every successor of this part of the last closed level, and no state that is
    /// not a successor of that level. The start states are the successors of the level before the first.
    pub fraction: u32,
    /// The digest of the shard boundaries, which select the states of a fraction. 0 for no or all states.
    pub boundaries: u64,
}

impl Position {
    pub fn new(level_count: u32, fraction: u32, boundaries: u64) -> Self {
        Self {
            level_count,
            fraction,
            boundaries: if matches!(fraction, 0 | WHOLE) {
                0
            } else {
                boundaries
            },
        }
    }

    /// Returns the position at which the last of `level_count` levels has just been closed.
    pub fn from_level_count(level_count: u32) -> Self {
        Self::new(level_count, 0, 0)
    }

    /// Returns what the position promises in a map whose boundaries have the digest `boundaries`.
    pub fn restrict_to_boundaries(self, boundaries: u64) -> Self {
        match self == Self::new(self.level_count, self.fraction, boundaries) {
            true => self,
            false => Self::from_level_count(self.level_count),
        }
    }
}

/// Returns the indexes of the piece `fractions` among `row_count` rows.
pub fn select_rows(row_count: u64, fractions: Range<u32>) -> Range<u64> {
    let scale =
        |fraction| (u128::from(row_count) * u128::from(fraction) / u128::from(WHOLE)) as u64;
    scale(fractions.start)..scale(fractions.end)
}
