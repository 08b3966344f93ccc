//! From the sources and options of a run to the model that the engine searches.

pub(crate) mod compile;
pub(crate) mod inputs;
pub(crate) mod language;
pub(crate) mod set_model;
pub(crate) mod settings;
pub(crate) mod tla;
