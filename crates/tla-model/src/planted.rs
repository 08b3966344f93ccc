//! Faults that tests plant in the caches of their own thread, to show that they would find them.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PlantedFault {
    /// Entries outlive the assumption that they rest on.
    StaleEntry,
    /// A key omits a slot that is read by its code.
    MissingRead,
    /// A branch that ends early leaves the items of its constructors on the stack.
    LeakedItems,
    /// The variables that a node reads omit those of a subscript.
    IncompleteMask,
    /// An action continues after its factored assignment has failed.
    IgnoredAssignmentFailure,
    /// A state counts as unchanged by a permutation whatever it does to the first two elements of a set.
    UnrelatedElement,
    /// A permutation leaves the extensions of slots, or the flags of large sets, where they are.
    UnmovedExtension,
    UnmovedFlag,
    /// Of two successors with one key, that of the earlier state in the batch stays, whatever its number.
    IgnoredNumber,
    /// Excluded successors count as checked although an invariant has failed in them.
    KeptViolation,
    /// The vector of an orbit keeps the value of the previous row if only a local code differs.
    IgnoredExtension,
}

#[cfg(feature = "planted-faults")]
thread_local! {
    pub static PLANTED_FAULT: std::cell::Cell<Option<PlantedFault>> = const { std::cell::Cell::new(None) };
}

impl PlantedFault {
    #[inline]
    pub(crate) fn is_planted(self) -> bool {
        cfg_select! {
            feature = "planted-faults" => PLANTED_FAULT.get() == Some(self),
            _ => false,
        }
    }
}
