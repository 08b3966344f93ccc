//! Times how long random walks take to find the defects of `defects.toml`.

mod defects;

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::Parser;
use rayon::prelude::*;
use serde_json::Value;

use crate::defects::{Catalog, Defect, DefectiveModel};

/// The exit codes of `timeout` for a command that it has ended.
const TIMEOUT_EXIT_CODES: [i32; 2] = [124, 137];

/// Times how long `fleetcheck simulate` and TLC's simulation take to find deep defects, on one
/// thread. The seeds run in parallel, one on each core.
#[derive(Parser)]
struct Arguments {
    /// Names from benches/defects.toml, or `tuning` or `held-out` for all of those
    #[arg(default_value = "held-out")]
    names: Vec<String>,
    /// Directory of the benchmark workloads, which the notebook defects need
    #[arg(long, value_name = "DIR")]
    workloads: Option<PathBuf>,
    /// fleetcheck binary
    #[arg(long, value_name = "FILE", default_value = "target/release/fleetcheck")]
    binary: PathBuf,
    /// Also run this TLC executable on the TLA+ defects
    #[arg(long, value_name = "FILE")]
    tlc: Option<PathBuf>,
    /// Also run `fleetcheck check --deadline 20s` once, on all cores
    #[arg(long)]
    check: bool,
    /// Runs of each simulator
    #[arg(long, value_name = "N", default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..))]
    seeds: u32,
    /// Seconds after which a run has missed the defect
    #[arg(long, value_name = "SECONDS", default_value_t = 10)]
    timeout: u64,
    /// Further arguments for `fleetcheck simulate`
    #[arg(last = true)]
    simulate_arguments: Vec<String>,
}

/// The wall time of a run that has found a violation, and the steps of its schedule.
type Finding = (Duration, u64);

fn run_fleetcheck(
    binary: &Path,
    model: &DefectiveModel,
    arguments: &[&str],
) -> Result<Option<Finding>> {
    let data_directory = tempfile::tempdir()?;
    let mut command = Command::new(binary);
    command.args(arguments).arg(&model.path).arg("--json");
    command.arg("--data-dir").arg(data_directory.path());
    command.args(model.constants.iter().flat_map(|it| ["--const", it]));
    let start = Instant::now();
    let output = command
        .output()
        .with_context(|| format!("cannot start {command:?}"))?;
    let result: Value = serde_json::from_slice(&output.stdout)?;
    match (output.status.code(), result["violation"]["length"].as_u64()) {
        (Some(1), Some(length)) => Ok(Some((start.elapsed(), length))),
        (Some(3), _) => Ok(None),
        _ => bail!("{command:?} has the unexpected result {result}"),
    }
}

fn run_tlc(tlc: &Path, model: &DefectiveModel, seed: u32, timeout: u64) -> Result<Option<Finding>> {
    let directory = tempfile::tempdir()?;
    let mut command = Command::new("timeout");
    command
        .args(["--kill-after=1", &timeout.to_string()])
        .arg(tlc);
    command.args([
        "-simulate",
        "-depth",
        "200",
        "-workers",
        "1",
        "-noGenerateSpecTE",
    ]);
    command.args(["-seed", &seed.to_string(), "-metadir"]);
    command.arg(directory.path()).arg(&model.path);
    let start = Instant::now();
    let output = command.output()?;
    if (output.status.code()).is_none_or(|code| TIMEOUT_EXIT_CODES.contains(&code)) {
        return Ok(None);
    }
    let text = String::from_utf8_lossy(&output.stdout);
    let state_count = text.lines().filter(|it| it.starts_with("State ")).count();
    ensure!(state_count > 0, "{command:?} printed no trace:\n{text}");
    Ok(Some((start.elapsed(), state_count as u64 - 1)))
}

/// Runs every seed, and returns a table cell. A miss counts as longer than any time.
fn measure_seeds(
    seed_count: u32,
    run_seed: impl Fn(u32) -> Result<Option<Finding>> + Sync,
) -> Result<String> {
    let outcomes: Vec<_> = (0..seed_count)
        .into_par_iter()
        .with_max_len(1)
        .map(&run_seed)
        .collect::<Result<_>>()?;
    let (mut times, mut lengths): (Vec<_>, Vec<_>) = outcomes.into_iter().flatten().unzip();
    times.sort_unstable();
    lengths.sort_unstable();
    let time = (times.get(seed_count as usize / 2)).map_or("timeout".to_owned(), |time| {
        format!("{:.2} s", time.as_secs_f64())
    });
    let length =
        (lengths.get(lengths.len() / 2)).map_or(String::new(), |it| format!(", {it} steps"));
    Ok(format!("{time} ({} of {seed_count}){length}", times.len()))
}

fn measure_defect(
    arguments: &Arguments,
    catalog: &Catalog,
    defect: &Defect,
) -> Result<[String; 3]> {
    let directory = tempfile::tempdir()?;
    let model = &catalog.write_model(defect, arguments.workloads.as_deref(), directory.path())?;
    let deadline = format!("{}s", arguments.timeout);
    let simulate = measure_seeds(arguments.seeds, |seed| {
        let seed = seed.to_string();
        let mut options = vec![
            "simulate",
            "--threads",
            "1",
            "--deadline",
            &deadline,
            "--seed",
            &seed,
        ];
        options.extend(arguments.simulate_arguments.iter().map(String::as_str));
        run_fleetcheck(&arguments.binary, model, &options)
    })?;
    let tlc = match &arguments.tlc {
        Some(tlc) if model.is_tla() => measure_seeds(arguments.seeds, |seed| {
            run_tlc(tlc, model, seed, arguments.timeout)
        })?,
        _ => String::new(),
    };
    let check = match arguments.check {
        true => run_fleetcheck(&arguments.binary, model, &["check", "--deadline", "20s"])?
            .map_or("missed".to_owned(), |(_, length)| format!("{length} steps")),
        false => String::new(),
    };
    Ok([simulate, tlc, check])
}

fn main() -> Result<()> {
    let (arguments, catalog) = (Arguments::parse(), Catalog::load()?);
    let mut selected = Vec::new();
    for name in &arguments.names {
        let has_name = |defect: &&Defect| {
            *name == defect.name
                || name
                    == if defect.is_held_out {
                        "held-out"
                    } else {
                        "tuning"
                    }
        };
        let previous_count = selected.len();
        selected.extend(catalog.defects.iter().filter(has_name));
        ensure!(selected.len() > previous_count, "unknown defect `{name}`");
    }
    println!(
        "| Defect | `simulate`, median | TLC, median | `check --deadline 20s` |\n|---|---|---|---|"
    );
    for defect in selected {
        let cells = measure_defect(&arguments, &catalog, defect)
            .with_context(|| format!("defect `{}`", defect.name))?;
        println!("| `{}` | {} |", defect.name, cells.join(" | "));
    }
    Ok(())
}
