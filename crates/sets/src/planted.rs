//! Faults that tests plant in the operations of their own thread, to show that they would find them.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ImportFault {
    /// The part of the old key keeps its code.
    UnclearedPart,
    /// A tag keeps the old key.
    StaleTag,
    /// A field that a rule does not write stays in the part of the old key.
    UnmovedField,
}

#[cfg(feature = "planted-faults")]
thread_local! {
    pub static IMPORT_FAULT: std::cell::Cell<Option<ImportFault>> = const { std::cell::Cell::new(None) };
}

impl ImportFault {
    pub(crate) fn is_planted(self) -> bool {
        cfg_select! {
            feature = "planted-faults" => IMPORT_FAULT.get() == Some(self),
            _ => false,
        }
    }
}
