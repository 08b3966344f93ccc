//! Faults that tests plant on their own thread, to show that they would find them.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PlantedFault {
    /// A row that the index of an open level proposes counts as having the key.
    UncomparedKey,
    /// The replacement of a row overwrites the start of the next one.
    OverwrittenRow,
}

#[cfg(feature = "planted-faults")]
thread_local! {
    pub static PLANTED_FAULT: std::cell::Cell<Option<PlantedFault>> = const { std::cell::Cell::new(None) };
}

impl PlantedFault {
    #[inline(always)]
    pub(crate) fn is_planted(self) -> bool {
        cfg_select! {
            feature = "planted-faults" => PLANTED_FAULT.get() == Some(self),
            _ => false,
        }
    }
}
