//! Expands batches of encoded states on one thread, for the flat search.

mod converter;
mod duplicates;
mod images;
mod labels;
pub mod machine;
pub mod mixed_kinds;
pub mod model;
mod successor_list;
mod successors;
