//! What a log stores and nodes exchange: specifications, results and errors.

pub(crate) mod doubts;
pub(crate) mod early_violation;
pub(crate) mod envelope;
pub(crate) mod error;
pub(crate) mod result;
pub(crate) mod spec;
pub(crate) mod version1;
