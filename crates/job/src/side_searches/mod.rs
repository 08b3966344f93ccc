//! The searches that accompany that of the engine: before it, beside it and after it.

pub(crate) mod background_walks;
mod possibilities;
pub(crate) mod prefix_search;
pub(crate) mod settling;
