//! Times both canonicalizers on successors along a random walk of a model.
//!
//! Usage: `time_canonicalizers MODEL.m [NAME=VALUE]...`

use std::error::Error;
use std::hint::black_box;
use std::time::Instant;

use fleetcheck_model::{Canonicalizer, Model, Outcome, Symmetry};
use fleetcheck_murphi::symmetry::{analyze_symmetry, describe_scalarsets};
use fleetcheck_murphi::{LowerOptions, lower_model, parse_model};
use fleetcheck_reduction::ScalarsetGroup;

const ATTEMPT_COUNT: usize = 200_000;
const ATTEMPTS_PER_WALK: usize = 2_000;
const BATCH_SIZE: usize = 500;

fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1);
    let path = arguments.next().ok_or("expected a model file")?;
    let constants = arguments
        .map(|text| (text.split_once('=')).map(|(name, value)| (name.into(), value.into())))
        .collect::<Option<Vec<_>>>()
        .ok_or("expected NAME=VALUE")?;
    let typed = parse_model(&path, std::fs::read(&path)?, &constants)?;
    let program = lower_model(&typed, &LowerOptions::default())?;
    let model = fleetcheck_codegen::compile_program(program, 1)?;
    let layout = describe_scalarsets(&typed, &analyze_symmetry(&typed, false).symmetric);
    let group = ScalarsetGroup::new(layout, model.get_description());
    let states = sample_states(&model);
    for (name, canonicalizer) in [
        ("preferred", group.create_canonicalizer()?),
        ("general", group.create_general_canonicalizer()),
    ] {
        let nanoseconds = time_canonicalizer(&*canonicalizer, &states);
        println!("{name}: {nanoseconds:.1} ns per state");
    }
    Ok(())
}

fn sample_states(model: &dyn Model) -> Vec<Vec<u64>> {
    let description = model.get_description();
    let mut random = fastrand::Rng::with_seed(0);
    let mut covers = vec![0; description.covers.len()];
    let mut state = vec![0; description.word_count];
    let mut successor = state.clone();
    let mut states = Vec::new();
    for attempt in 0..ATTEMPT_COUNT {
        if attempt % ATTEMPTS_PER_WALK == 0 {
            model.run_start_state(0, &mut state, &mut covers);
        }
        let rule = random.usize(..description.rules.len());
        if model.fire_rule(rule, &state, &mut successor, &mut covers) == Outcome::Fired {
            state.copy_from_slice(&successor);
            states.push(state.clone());
        }
    }
    states
}

/// Returns the mean time per state. Each batch counts with the best of five runs, which excludes
/// preemption on a busy machine.
fn time_canonicalizer(canonicalizer: &dyn Canonicalizer, states: &[Vec<u64>]) -> f64 {
    let time_batch = |batch: &[Vec<u64>]| {
        let mut words = batch.concat();
        let start = Instant::now();
        for state in words.chunks_mut(batch[0].len()) {
            canonicalizer.canonicalize_state(black_box(state));
        }
        start.elapsed().as_nanos()
    };
    let batches = states.chunks(BATCH_SIZE);
    let times = batches.filter_map(|batch| (0..5).map(|_| time_batch(batch)).min());
    times.sum::<u128>() as f64 / states.len() as f64
}
