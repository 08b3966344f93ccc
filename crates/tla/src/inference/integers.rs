//! Bounds on the integers that an expression can have.
//!
//! Let `B(n)` be `2^29 + n * MAX_INCREMENT`. After `n` steps, no counter in a variable exceeds `B(n)` in
//! magnitude, so none overflows within [`COUNTER_STEP_LIMIT`] steps.

pub const COUNTER_STEP_LIMIT: u32 = 1 << 24;
/// How much one step may add to the magnitude of a counter.
const MAX_INCREMENT: i64 = 64;
const INITIAL_BOUND: i64 = 1 << 29;
/// How far an intermediate result may exceed the bound of the counters.
const MAX_EXCESS: i64 = 1 << 28;
const _: () = assert!(
    INITIAL_BOUND + COUNTER_STEP_LIMIT as i64 * MAX_INCREMENT + MAX_EXCESS <= i32::MAX as i64
);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Integers {
    /// From the first to the second, inclusive.
    Range(i64, i64),
    Counter {
        /// The magnitude exceeds `B(n)` by at most this.
        excess: i64,
        is_natural: bool,
    },
    Any,
}

impl Integers {
    /// Returns `Any` if the range has a value that overflows.
    pub fn create_range(low: i64, high: i64) -> Self {
        match i32::try_from(low).and(i32::try_from(high)) {
            Ok(_) => Self::Range(low, high),
            Err(_) => Self::Any,
        }
    }

    fn create_counter(excess: Option<i64>, is_natural: bool) -> Self {
        (excess.filter(|&it| it <= MAX_EXCESS))
            .map_or(Self::Any, |excess| Self::Counter { excess, is_natural })
    }

    /// Whether no value is negative.
    pub fn is_natural(self) -> bool {
        matches!(
            self,
            Self::Range(0.., _)
                | Self::Counter {
                    is_natural: true,
                    ..
                }
        )
    }

    fn get_excess(self) -> Option<i64> {
        match self {
            Self::Range(low, high) => Some((high.max(-low) - INITIAL_BOUND).max(0)),
            Self::Counter { excess, .. } => Some(excess),
            Self::Any => None,
        }
    }

    pub fn join(self, other: Self) -> Self {
        match (self, other) {
            (Self::Range(low, high), Self::Range(other_low, other_high)) => {
                Self::Range(low.min(other_low), high.max(other_high))
            }
            _ => {
                let excesses = self.get_excess().zip(other.get_excess());
                Self::create_counter(
                    excesses.map(|(left, right)| left.max(right)),
                    self.is_natural() && other.is_natural(),
                )
            }
        }
    }

    /// Like [`Self::join`], but a sequence of results changes at most twice.
    pub fn widen(self, other: Self) -> Self {
        match (self, self.join(other)) {
            (_, joined) if joined == self => self,
            (Self::Range(..), joined) => {
                Self::create_counter(joined.get_excess(), joined.is_natural())
            }
            _ => Self::Any,
        }
    }

    pub fn negate(self) -> Self {
        match self {
            Self::Range(low, high) => Self::create_range(-high, -low),
            _ => Self::create_counter(self.get_excess(), false),
        }
    }

    /// Returns `Any` if the sum may overflow.
    pub fn add(self, other: Self) -> Self {
        match (self, other) {
            (Self::Range(low, high), Self::Range(other_low, other_high)) => {
                Self::create_range(low + other_low, high + other_high)
            }
            (Self::Counter { excess, .. }, Self::Range(low, high))
            | (Self::Range(low, high), Self::Counter { excess, .. }) => Self::create_counter(
                Some(excess + high.max(-low)),
                self.is_natural() && other.is_natural(),
            ),
            _ => Self::Any,
        }
    }

    /// Returns `Any` if the product may overflow.
    pub fn multiply(self, other: Self) -> Self {
        let (Self::Range(low, high), Self::Range(other_low, other_high)) = (self, other) else {
            return Self::Any;
        };
        let products = [low, high].map(|it| [it * other_low, it * other_high]);
        let products = products.as_flattened().iter();
        let (low, high) = products.fold((i64::MAX, i64::MIN), |(low, high), &product| {
            (low.min(product), high.max(product))
        });
        Self::create_range(low, high)
    }

    /// Converts a bound for the current state into one for the next.
    pub fn convert_to_next_state(self) -> Self {
        match self {
            Self::Counter { excess, is_natural } => {
                Self::create_counter(Some((excess - MAX_INCREMENT).max(0)), is_natural)
            }
            _ => self,
        }
    }

    /// The inverse of [`Self::convert_to_next_state`].
    pub fn convert_from_next_state(self) -> Self {
        match self {
            Self::Counter { excess, is_natural } => {
                Self::create_counter(Some(excess + MAX_INCREMENT), is_natural)
            }
            _ => self,
        }
    }
}
