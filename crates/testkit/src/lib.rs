//! Test support: a random model generator and a naive reference checker.

pub mod generator;
