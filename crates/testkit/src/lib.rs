//! Test support: a random model generator, a naive reference checker and a runner for Rumur.

pub mod generator;
pub mod mutation;
pub mod reference;
pub mod rumur;
pub mod seeds;
