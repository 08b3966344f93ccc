//! Sums of Burnside's lemma, from which counts of orbits follow.

use std::iter::Sum;
use std::ops::AddAssign;

use ethnum::U256;
use serde::{Deserialize, Serialize};

/// A count times the order of a symmetry group, each of which can need 128 bits. It saturates.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Weight(#[serde(with = "ethnum::serde::compressed_bytes::le")] pub U256);

impl Weight {
    /// Returns the quotient, rounded up and saturated.
    pub fn divide_by(self, divisor: u128) -> u128 {
        let (quotient, remainder) = self.0.div_rem(divisor.into());
        u128::try_from(quotient + u128::from(remainder != 0)).unwrap_or(u128::MAX)
    }

    pub fn is_multiple_of(self, divisor: u128) -> bool {
        self.0 % divisor == 0
    }
}

impl AddAssign for Weight {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        self.0 = self.0.saturating_add(other.0);
    }
}

impl AddAssign<u128> for Weight {
    #[inline]
    fn add_assign(&mut self, other: u128) {
        *self += Self(other.into());
    }
}

impl Sum for Weight {
    fn sum<I: Iterator<Item = Self>>(weights: I) -> Self {
        Self(weights.fold(U256::ZERO, |sum, weight| sum.saturating_add(weight.0)))
    }
}
