//! Spin on a case's Promela twin, with exact storage. `journal/design/benchmark.md` compares its modes.

use std::time::Duration;

use anyhow::{Context, Result, ensure};

use super::{Checker, Workload, find_last_capture};
use crate::cases::Case;
use crate::process::{Usage, run_command};

/// The twin has one process, so Spin's partial-order reduction would only cost time.
const COMMON_FLAGS: &str = "-w -DSAFETY -DNOREDUCE -DNOBOUNDCHECK -DNOFAIR";
/// Upper bound on the state vector plus Spin's header, per stored state.
const STATE_BYTES: u64 = 96;
/// The same for breadth-first search, with its queues.
const QUEUED_STATE_BYTES: u64 = 512;
/// Allowance for the hash table and the work queues of a small multi-core search.
const BASE_MEMORY_MIB: u64 = 2048;

pub enum Spin {
    DepthFirst,
    BreadthFirst,
}

impl Spin {
    /// `MEMLIM` only reserves shared memory; a page that stays unused is not resident.
    fn format_mode_flags(&self, workload: &Workload) -> String {
        let thread_count = workload.thread_count as u64;
        let compute_limit =
            |state_bytes: u64| BASE_MEMORY_MIB + ((workload.case.state_count * state_bytes) >> 20);
        match self {
            Self::DepthFirst if thread_count == 1 => "-DNOCOMP".to_owned(),
            // Each process gets an equal share of `MEMLIM`, but one may store most of the states.
            Self::DepthFirst => {
                let limit = compute_limit(STATE_BYTES * thread_count);
                format!("-DNCORE={thread_count} -DVMAX=64 -DMEMLIM={limit}")
            }
            // Hash compaction, the default of this mode, is not exact.
            Self::BreadthFirst => {
                format!(
                    "-DBFS_PAR -DNO_HC -DMEMLIM={}",
                    compute_limit(QUEUED_STATE_BYTES)
                )
            }
        }
    }
}

/// Rounds `count` to the 8 significant digits that Spin prints.
fn round_like_spin(count: u64) -> Result<f64> {
    Ok(format!("{:.7e}", count as f64).parse()?)
}

impl Checker for Spin {
    fn get_name(&self) -> String {
        match self {
            Self::DepthFirst => "spin".into(),
            Self::BreadthFirst => "spin-bfs".into(),
        }
    }

    fn supports_case(&self, case: &Case) -> bool {
        case.promela_twin.is_some()
    }

    fn compile_model(&self, workload: &Workload) -> Result<Option<Duration>> {
        let case = workload.case;
        let mut generator = workload.create_command("spin");
        generator.args(
            case.constants
                .iter()
                .map(|constant| format!("-D{constant}")),
        );
        generator
            .arg("-a")
            .arg(case.promela_twin.as_ref().context("no Promela twin")?);
        let arguments = format!("{COMMON_FLAGS} {} pan.c", self.format_mode_flags(workload));
        workload
            .build_verifier(&mut generator, &arguments)
            .map(Some)
    }

    fn run_check(&self, workload: &Workload) -> Result<Usage> {
        let expected_count = workload.case.state_count;
        let mut command = workload.create_verifier_command();
        // No deadlock detection, no list of unreached code, and a hash table that never grows.
        let table_bits = expected_count.next_power_of_two().ilog2();
        command.args(["-E", "-n", &format!("-w{table_bits}")]);
        if matches!(self, Self::BreadthFirst) {
            command.arg(format!("-u{}", workload.thread_count));
        }
        let (output, usage) = run_command(&mut command)?;
        ensure!(
            !output.contains("Search not completed"),
            "Spin stopped early:\n{output}"
        );
        let error_count = find_last_capture(r"errors: (\d+)", &output)?;
        ensure!(error_count == "0", "Spin reports errors:\n{output}");
        let state_count: f64 = find_last_capture(r"(\S+) states, stored", &output)?.parse()?;
        if state_count != round_like_spin(expected_count)? {
            workload.check_state_count(state_count as u64)?;
        }
        Ok(usage)
    }
}
