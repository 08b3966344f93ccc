//! The effect of an action on one edge.

use crate::term::TermId;

pub(super) const PENDING: u32 = 1 << 31;

/// What an action does to one label.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LabelStep {
    /// The bits of the label that change, and `PENDING`.
    pub(super) bits: u32,
    /// If the step is pending, this still begins with the undecided writes to the layer.
    pub residual: TermId,
}

impl LabelStep {
    #[inline(always)]
    pub fn is_pending(self) -> bool {
        self.bits & PENDING != 0
    }

    /// Returns the bits of the label that change, apart from those that are pending.
    #[inline(always)]
    pub fn get_change(self) -> u32 {
        self.bits & !PENDING
    }
}
