//! Faults that tests plant in the tables of their own thread, to show that they would find them.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PlantedFault {
    /// Entries outlive the assumption that they rest on.
    StaleEntry,
    /// A key omits a slot that is read by its code.
    MissingRead,
}

#[cfg(feature = "planted-faults")]
thread_local! {
    pub static PLANTED_FAULT: std::cell::Cell<Option<PlantedFault>> = const { std::cell::Cell::new(None) };
}

impl PlantedFault {
    #[inline]
    pub(super) fn is_planted(self) -> bool {
        cfg_select! {
            feature = "planted-faults" => PLANTED_FAULT.get() == Some(self),
            _ => false,
        }
    }
}
