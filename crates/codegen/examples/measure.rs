//! Measures compile time and the per-state cost of generated code, without the engine.
//!
//!     cargo run --release -p fleetcheck-codegen --example measure -- MODEL.m [NAME=VALUE]...

use std::error::Error;
use std::hint::black_box;
use std::time::Instant;

use fleetcheck_codegen::{CompiledModel, compile_program};
use fleetcheck_model::{Filters, Model, Outcome, Part};
use fleetcheck_murphi::{LowerOptions, lower_model, parse_model};
use rustc_hash::FxHashSet;

const SAMPLE_SIZE: usize = 100_000;
const REPEAT_COUNT: usize = 15;
/// The batched figure fires each rule on this many states before it takes the next rule.
const BATCH_SIZE: u32 = 1024;

/// Returns the least time of `task` in seconds, and its last result.
fn measure_time<R>(mut task: impl FnMut() -> R) -> (f64, R) {
    let mut run = |_| {
        let start = Instant::now();
        let result = task();
        (start.elapsed().as_secs_f64(), result)
    };
    (1..REPEAT_COUNT).fold(run(0), |(best, _), index| {
        let (seconds, result) = run(index);
        (best.min(seconds), result)
    })
}

/// Returns the first states in breadth-first order, shuffled as a hash table would shuffle them.
fn sample_states(model: &CompiledModel) -> Vec<Vec<u64>> {
    let description = model.get_description();
    let (mut state, mut covers) = (
        vec![0; description.word_count],
        vec![0; description.covers.len()],
    );
    let mut queue = Vec::new();
    for index in 0..description.start_states.len() {
        if model.run_start_state(index, &mut state, &mut covers) == Outcome::Fired {
            queue.push(state.clone());
        }
    }
    let mut visited: FxHashSet<_> = queue.iter().cloned().collect();
    let mut next = 0;
    while next < queue.len() && queue.len() < SAMPLE_SIZE {
        for rule in 0..description.rules.len() {
            if model.fire_rule(rule, &queue[next], &mut state, &mut covers) == Outcome::Fired
                && visited.insert(state.clone())
            {
                queue.push(state.clone());
            }
        }
        next += 1;
    }
    visited.into_iter().collect()
}

/// Returns the rules that the filter lets through, each with the index of its state.
fn list_candidates(filters: &dyn Filters, states: &[&[u64]], rule_count: usize) -> Vec<(u32, u32)> {
    let [mut possible, mut failing] = [(); 2].map(|()| vec![0; rule_count.div_ceil(64)]);
    let mut candidates = Vec::new();
    for (index, state) in states.iter().enumerate() {
        filters.filter_rules(Part::Core, state, &mut possible, &mut failing);
        let rules = (0..rule_count)
            .filter(|rule| (possible[rule / 64] | failing[rule / 64]) >> (rule % 64) & 1 != 0);
        candidates.extend(rules.map(|rule| (index as u32, rule as u32)));
    }
    candidates
}

fn report_state_costs(model: &CompiledModel, filters: &dyn Filters) {
    let description = model.get_description();
    let words = sample_states(model).concat();
    let states: Vec<_> = words.chunks(description.word_count).collect();
    let mut candidates = list_candidates(filters, &states, description.rules.len());
    let [mut possible, mut failing] =
        [(); 2].map(|()| vec![0; description.rules.len().div_ceil(64)]);
    let (mut successor, mut covers) = (
        vec![0; description.word_count],
        vec![0; description.covers.len()],
    );
    let (filter, ()) = measure_time(|| {
        states
            .iter()
            .for_each(|state| filters.filter_rules(Part::Core, state, &mut possible, &mut failing))
    });
    let (check, _) = measure_time(|| {
        states
            .iter()
            .filter(|state| filters.check_state(Part::Core, state, &mut covers).is_ok())
            .count()
    });
    let model: &dyn Model = black_box(model);
    let mut is_fired = |&(state, rule): &(u32, u32)| {
        model.fire_rule(
            rule as usize,
            states[state as usize],
            &mut successor,
            &mut covers,
        ) == Outcome::Fired
    };
    let mut fire_all = |candidates: &[(u32, u32)]| {
        measure_time(|| {
            candidates
                .iter()
                .filter(|candidate| is_fired(candidate))
                .count()
        })
    };
    let (fire, fired_count) = fire_all(&candidates);
    candidates.sort_by_key(|(state, rule)| (state / BATCH_SIZE, *rule));
    let (batched, _) = fire_all(&candidates);
    let state_count = states.len() as f64;
    let [filter, check, fire, batched] =
        [filter, check, fire, batched].map(|seconds| seconds * 1e9 / state_count);
    let [candidates, fired] =
        [candidates.len(), fired_count].map(|count| count as f64 / state_count);
    println!(
        "ns per state: filter {filter:.1}, check {check:.1}, fire {fire:.1}, batched {batched:.1}; {candidates:.2} candidates, {fired:.2} fired"
    );
}

fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1);
    let path = arguments
        .next()
        .ok_or("usage: measure MODEL.m [NAME=VALUE]...")?;
    let parse_constant = |argument: String| {
        argument
            .split_once('=')
            .map(|(name, value)| (name.to_owned(), value.to_owned()))
    };
    let constants: Vec<_> = arguments
        .map(parse_constant)
        .collect::<Option<_>>()
        .ok_or("a constant must be NAME=VALUE")?;
    let program = lower_model(
        &parse_model(&path, std::fs::read(&path)?, &constants)?,
        &LowerOptions::default(),
    )?;
    let (rule_seconds, model) = measure_time(|| compile_program(program.clone(), 1));
    let model = model?;
    let description = model.get_description();
    let (filter_seconds, filters) =
        measure_time(|| model.create_filters(&vec![0; description.word_count]));
    print!(
        "{} rules, {} words; compile: rules {:.1} ms, filters {:.1} ms; ",
        description.rules.len(),
        description.word_count,
        rule_seconds * 1e3,
        filter_seconds * 1e3,
    );
    report_state_costs(&model, &*filters?);
    Ok(())
}
