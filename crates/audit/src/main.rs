//! The command line of the audit.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::{Args, Parser};
use fleetcheck_audit::campaign::{Campaign, Scenario};
use fleetcheck_audit::check::{AuditReport, check_history};
use fleetcheck_audit::client::Session;
use fleetcheck_audit::command::{Program, format_cluster_option};
use fleetcheck_audit::history::{Recorder, read_history};
use fleetcheck_audit::seed::record_seed;
use fleetcheck_audit::workload::{References, compute_references, read_workloads};
use rayon::prelude::*;

/// Records what clients send and receive under faults, and checks it against fleetcheck's promises.
#[derive(Parser)]
enum Command {
    /// Record and check one history per seed, each on a fresh local cluster
    Campaign(CampaignOptions),
    /// Record a history on a running cluster, while the faults come from elsewhere
    Record(RecordOptions),
    /// Print the fault-free results of the workloads
    References(Inputs),
    /// Check recorded histories
    Check {
        /// The output of the `references` command
        #[arg(long)]
        references: PathBuf,
        /// The history files
        #[arg(required = true)]
        histories: Vec<PathBuf>,
    },
}

#[derive(Args)]
struct Inputs {
    /// The fleetcheck binary
    #[arg(long, default_value = "target/release/fleetcheck")]
    binary: PathBuf,
    /// The models and options that clients submit
    #[arg(long, default_value = "crates/audit/workloads/standard.toml")]
    workloads: PathBuf,
}

#[derive(Args)]
struct CampaignOptions {
    #[command(flatten)]
    inputs: Inputs,
    /// Receives references.json, and the history, logs and disks of each seed that fails
    #[arg(long)]
    output_directory: PathBuf,
    /// The kinds of fault, and when they start
    #[arg(long, value_enum, default_value_t = Scenario::Standard)]
    scenario: Scenario,
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    #[arg(long, default_value_t = 20)]
    seed_count: u64,
    /// Fault episodes per seed
    #[arg(long, default_value_t = 3)]
    episode_count: usize,
    /// The longest time for which a third of the nodes fails in one episode
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    max_fault_duration: Duration,
    /// Seeds that run concurrently
    #[arg(long, default_value_t = 4)]
    job_count: usize,
    /// Also inject network faults; needs root, iproute2 and nftables
    #[arg(long)]
    partitions: bool,
    /// Also keep the files of seeds that pass
    #[arg(long)]
    keep_passed: bool,
}

#[derive(Args)]
struct RecordOptions {
    #[command(flatten)]
    inputs: Inputs,
    /// The cluster file; no other client may submit runs meanwhile
    #[arg(long)]
    cluster: PathBuf,
    /// The history file to create
    #[arg(long)]
    history: PathBuf,
    /// How long clients submit new runs; the faults must stop by then
    #[arg(long, value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Selects the clients' choices
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

fn main() -> Result<ExitCode> {
    match Command::parse() {
        Command::Campaign(options) => return Ok(print_summary(&run_campaign(&options)?)),
        Command::Check {
            references,
            histories,
        } => {
            let text =
                fs::read(&references).with_context(|| format!("cannot read {references:?}"))?;
            let references = serde_json::from_slice(&text)?;
            let reports: Vec<_> = histories
                .iter()
                .map(|path| check_file(path, &references))
                .collect();
            return Ok(print_summary(&reports));
        }
        Command::Record(options) => record_history(&options)?,
        Command::References(inputs) => {
            let workloads = read_workloads(&inputs.workloads)?;
            let references = compute_references(&Program::new(inputs.binary), &workloads)?;
            println!("{}", serde_json::to_string(&references)?);
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn record_history(options: &RecordOptions) -> Result<()> {
    let binary = Program::new(&options.inputs.binary);
    let workloads = read_workloads(&options.inputs.workloads)?;
    let recorder = Recorder::create(&options.history)?;
    let cluster_option = format_cluster_option(&options.cluster)?;
    Session::new(&binary, &cluster_option, &workloads, &recorder).record_history(
        options.seed,
        || {
            thread::sleep(options.duration);
            Ok(())
        },
    )
}

fn run_campaign(options: &CampaignOptions) -> Result<Vec<Result<AuditReport>>> {
    rayon::ThreadPoolBuilder::new()
        .num_threads(options.job_count)
        .build_global()?;
    let campaign = Campaign {
        binary: Program::new(&options.inputs.binary),
        workloads: read_workloads(&options.inputs.workloads)?,
        scenario: options.scenario,
        episode_count: options.episode_count,
        max_fault_duration: options.max_fault_duration,
        has_partitions: options.partitions,
    };
    let references = compute_references(&campaign.binary, &campaign.workloads)?;
    fs::create_dir_all(&options.output_directory)?;
    fs::write(
        options.output_directory.join("references.json"),
        serde_json::to_vec(&references)?,
    )?;
    let run_seed = |seed| {
        let start = Instant::now();
        let directory = options.output_directory.join(format!("seed-{seed}"));
        let report = check_file(&record_seed(&campaign, seed, &directory)?, &references)?;
        println!(
            "seed {seed}: {} violations in {:.0?}",
            report.violations.len(),
            start.elapsed()
        );
        if report.violations.is_empty() && !options.keep_passed {
            fs::remove_dir_all(directory)?;
        }
        anyhow::Ok(report)
    };
    let seeds = (options.first_seed..options.first_seed + options.seed_count).par_bridge();
    Ok(seeds
        .map(|seed| run_seed(seed).with_context(|| format!("seed {seed}")))
        .collect())
}

fn check_file(path: &Path, references: &References) -> Result<AuditReport> {
    let report = check_history(&read_history(path)?, references);
    for violation in &report.violations {
        println!("{}: {violation}", path.display());
    }
    Ok(report)
}

fn print_summary(reports: &[Result<AuditReport>]) -> ExitCode {
    let mut counts = BTreeMap::<&str, usize>::new();
    let mut passed_count = 0;
    for report in reports {
        match report {
            Ok(report) => {
                passed_count += usize::from(report.violations.is_empty());
                for (name, count) in &report.counts {
                    *counts.entry(name).or_default() += count;
                }
            }
            Err(error) => eprintln!("error: {error:#}"),
        }
    }
    for (name, count) in counts {
        println!("{count:>8}  {name}");
    }
    println!("{passed_count} of {} histories passed", reports.len());
    ExitCode::from(u8::from(passed_count != reports.len()))
}
