//! Times fleetcheck beside Rumur and Spin on the same models, and checks every state count.

mod cases;
mod checkers;
mod process;
mod report;

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::{Parser, ValueEnum};

use crate::cases::Case;
use crate::checkers::{Checker, Fleetcheck, Rumur, Spin, Workload};
use crate::report::Series;

#[derive(Clone, Copy, ValueEnum)]
enum CheckerName {
    Fleetcheck,
    Rumur,
    /// Depth-first
    Spin,
    /// Parallel breadth-first
    SpinBfs,
}

/// Times fleetcheck beside Rumur and Spin, and checks every state count.
///
/// All checkers check safety only, with no symmetry reduction and no deadlock detection.
#[derive(Parser)]
struct Arguments {
    /// Case names from models/expected/sizes.tsv and benches/cases.tsv
    #[arg(default_value = "small")]
    cases: Vec<String>,
    /// Checkers to run; Spin runs only the outbox cases
    #[arg(long, value_delimiter = ',', default_value = "fleetcheck,rumur,spin")]
    checkers: Vec<CheckerName>,
    /// Thread counts
    #[arg(long, value_delimiter = ',', default_value = "1")]
    threads: Vec<NonZeroUsize>,
    /// Runs of each checker; the checkers alternate
    #[arg(long, default_value = "3")]
    repeats: NonZeroUsize,
    /// Directory of the Murphi corpus, which the German and FLASH cases need
    #[arg(long, value_name = "DIR")]
    corpus: Option<PathBuf>,
    /// fleetcheck binary; repeat it to compare builds [default: a release build of this checkout]
    #[arg(long = "binary", value_name = "FILE")]
    binaries: Vec<PathBuf>,
    /// Further arguments for `fleetcheck check`
    #[arg(last = true)]
    check_arguments: Vec<String>,
}

fn get_workspace_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("..")
}

fn create_checkers(arguments: &Arguments) -> Result<Vec<Box<dyn Checker>>> {
    let mut checkers: Vec<Box<dyn Checker>> = Vec::new();
    let check_arguments = &arguments.check_arguments;
    for name in &arguments.checkers {
        match name {
            CheckerName::Fleetcheck if arguments.binaries.is_empty() => {
                checkers.push(Box::new(Fleetcheck::build_release(check_arguments)?));
            }
            CheckerName::Fleetcheck => {
                for binary in &arguments.binaries {
                    checkers.push(Box::new(Fleetcheck::from_binary(binary, check_arguments)?));
                }
            }
            CheckerName::Rumur => checkers.push(Box::new(Rumur)),
            CheckerName::Spin => checkers.push(Box::new(Spin::DepthFirst)),
            CheckerName::SpinBfs => checkers.push(Box::new(Spin::BreadthFirst)),
        }
    }
    Ok(checkers)
}

/// Compiles `case` for each checker that supports it, then runs the checkers alternately.
fn measure_case(
    case: &Case,
    checkers: &[Box<dyn Checker>],
    thread_count: usize,
    repeat_count: usize,
) -> Result<Vec<Series>> {
    let mut entries = Vec::new();
    for checker in checkers
        .iter()
        .filter(|checker| checker.supports_case(case))
    {
        let workload = Workload::create(case, thread_count)?;
        let compile_time = checker.compile_model(&workload)?;
        let series = Series::new(checker.get_name(), &workload, compile_time);
        entries.push((checker, workload, series));
    }
    for _ in 0..repeat_count {
        for (checker, workload, series) in &mut entries {
            let label = format!("{}, {}, threads {thread_count}", case.name, series.checker);
            let usage = checker.run_check(workload).context(label.clone())?;
            eprintln!("{label}: {:.2} s", usage.wall_time.as_secs_f64());
            series.usages.push(usage);
        }
    }
    Ok(entries.into_iter().map(|(_, _, series)| series).collect())
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let cases = cases::load_cases(&arguments.cases, arguments.corpus.as_deref())?;
    let checkers = create_checkers(&arguments)?;
    let mut groups = Vec::new();
    // A failure late in a long benchmark must not discard the measurements before it.
    let outcome = cases.iter().try_for_each(|case| {
        arguments.threads.iter().try_for_each(|thread_count| {
            let (thread_count, repeat_count) = (thread_count.get(), arguments.repeats.get());
            groups.push(measure_case(case, &checkers, thread_count, repeat_count)?);
            Ok(())
        })
    });
    println!("{}", report::format_table(&groups));
    outcome
}
