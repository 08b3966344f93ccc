//! Test support: a random model generator, a naive reference checker and a seed runner.

pub mod generator;
pub mod reference;
pub mod seeds;
