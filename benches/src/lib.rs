//! The part of the benchmark that the Rumur cross-check of the model library shares.

pub mod model_text;
