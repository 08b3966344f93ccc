//! Test support: a random model generator, a naive reference checker, comparisons with it,
//! in-process members and a runner for Rumur.

pub mod comparison;
pub mod generator;
pub mod members;
pub mod mutation;
pub mod product;
pub mod reference;
pub mod rumur;
pub mod seeds;
