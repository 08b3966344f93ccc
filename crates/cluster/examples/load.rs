//! Submits a seeded mix of runs whose sizes follow a Zipf law, checks every answer, and prints one
//! JSON object of timings. See `journal/design/concurrent-runs.md`.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Parser;
use fleetcheck_cluster::client::Client;
use fleetcheck_cluster::config::ClusterConfig;
use fleetcheck_cluster::log::Submission;
use fleetcheck_job::{RunSpec, Verdict};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::seq::SliceRandom;

const LEVEL_COUNT: u32 = 64;

/// Level `step` has `min(2^step, WIDTH)` states. They are scrambled, so that no two levels share a set.
const MODEL: &str = "
const WIDTH: 1; PRIME: 2147483647; FACTOR: 16807; INVERSE: 1407677000;
var step: 0 .. 63; code: 0 .. PRIME - 1;
startstate step := 0; code := 0; end;
ruleset bit: 0 .. 1 do rule step < 63 ==> var index: 0 .. PRIME; begin
  index := (code + PRIME - step) * INVERSE % PRIME;
  step := step + 1;
  code := ((2 * index + bit) % WIDTH * FACTOR + step) % PRIME;
end; end;
terminal step = 63;";

#[derive(Parser)]
struct Arguments {
    cluster: PathBuf,
    #[arg(long, default_value_t = 1000)]
    runs: usize,
    #[arg(long, default_value_t = 1e3)]
    min_states: f64,
    #[arg(long, default_value_t = 1e3)]
    max_states: f64,
    /// Each client submits a run, waits for it and pauses
    #[arg(long, default_value_t = 1000)]
    clients: usize,
    #[arg(long, default_value_t = 0)]
    pause_ms: u64,
    /// Latencies are reported for the runs up to this size
    #[arg(long, default_value_t = 3e6)]
    small_states: f64,
    #[arg(long)]
    full_width: bool,
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

/// Returns the time from the submission to the saved result.
fn check_run(client: &mut Client, size: f64, is_full_width: bool) -> Result<Duration> {
    let width = (size as u128 / 50).max(1);
    let mut spec = RunSpec::new("load.m", MODEL);
    spec.constants.insert("WIDTH".into(), width.to_string());
    spec.options.full_width = is_full_width;
    let start_time = Instant::now();
    let handle = client.submit_run(&Submission::new(spec))?;
    let result = loop {
        let status = client.wait_for_run(handle, Duration::from_secs(1))?;
        if status.run.outcome.is_some() {
            break status.get_result()?;
        }
    };
    let expected: u128 = (0..LEVEL_COUNT).map(|step| width.min(1 << step)).sum();
    ensure!(
        result.verdict == Verdict::Verified && result.states == expected,
        "run {handle} has {} states instead of {expected}: {:?}",
        result.states,
        result.incomplete_reason
    );
    Ok(start_time.elapsed())
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let config = ClusterConfig::load(&arguments.cluster)?;
    let exponent = (arguments.max_states / arguments.min_states).log(arguments.runs.max(2) as f64);
    let sizes =
        (1..=arguments.runs).map(|rank| arguments.max_states / (rank as f64).powf(exponent));
    let mut sizes = Vec::from_iter(sizes);
    sizes.shuffle(&mut rand::rngs::StdRng::seed_from_u64(arguments.seed));
    let measure_cpu_time = || -> Result<f64> {
        let workers = Client::new(&config)?.get_status()?.live.workers;
        Ok(workers
            .iter()
            .map(|worker| worker.metrics.cpu_time.as_secs_f64())
            .sum())
    };
    let (sizes, latencies) = (Mutex::new(sizes), Mutex::new(Vec::new()));
    let take_size = || sizes.lock().pop();
    let run_client = || -> Result<()> {
        let mut client = Client::new(&config)?;
        client.set_timeout(Duration::from_secs(300));
        while let Some(size) = take_size() {
            let latency = check_run(&mut client, size, arguments.full_width)?;
            (latencies.lock()).extend((size <= arguments.small_states).then_some(latency));
            std::thread::sleep(Duration::from_millis(arguments.pause_ms));
        }
        Ok(())
    };
    let (initial_cpu_time, start_time) = (measure_cpu_time()?, Instant::now());
    std::thread::scope(|scope| {
        let clients = Vec::from_iter(
            (0..arguments.clients.min(arguments.runs)).map(|_| scope.spawn(run_client)),
        );
        (clients.into_iter()).try_for_each(|client| client.join().expect("no client panics"))
    })?;
    let seconds = start_time.elapsed().as_secs_f64();
    let mut latencies = latencies.into_inner();
    latencies.sort_unstable();
    let get_percentile = |percent: usize| {
        let index = latencies.len().saturating_sub(1) * percent / 100;
        latencies.get(index).map(Duration::as_secs_f64)
    };
    // Workers report their CPU time with their heartbeats.
    std::thread::sleep(Duration::from_secs(1));
    let report = serde_json::json!({
        "seconds": seconds,
        "worker_core_seconds": measure_cpu_time()? - initial_cpu_time,
        "small_runs": latencies.len(),
        "small_mean": latencies.iter().sum::<Duration>().as_secs_f64() / latencies.len() as f64,
        "small_p50": get_percentile(50),
        "small_p99": get_percentile(99),
        "small_max": get_percentile(100),
    });
    println!("{report}");
    Ok(())
}
