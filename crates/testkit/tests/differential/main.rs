//! Compares the product with the reference interpreter, with Rumur and with the corpus.
//!
//! `FLEETCHECK_SEED_COUNT` and `FLEETCHECK_FIRST_SEED` select the seeds of the randomized tests.

mod combinations;
mod compiled;
mod corpus;
mod generator;
mod job_cache;
mod known_reports;
mod multisets;
mod proviso;
mod rumur;
mod symmetry;
mod temporal;
mod traces;

use fleetcheck_murphi::{TypedModel, parse_model};

/// Generated models with more states than this are skipped.
const STATE_LIMIT: usize = 20_000;

fn parse_text(text: &str) -> TypedModel {
    parse_model("model.m", text, &[]).unwrap_or_else(|error| panic!("{error}"))
}
