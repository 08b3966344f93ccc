//! From the end of a search or of walks to a result.

pub(crate) mod counterexample;
pub(crate) mod finish;
pub(crate) mod incomplete;
mod sequential;
pub(crate) mod simulation;
pub(crate) mod sources;
