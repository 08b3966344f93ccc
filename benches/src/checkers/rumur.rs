//! Rumur, without counterexample traces and with whole-program optimization.

use std::time::Duration;

use anyhow::Result;

use super::{Checker, MODEL_FILE, Workload, find_last_capture};
use crate::process::{Usage, run_command};

pub struct Rumur;

impl Checker for Rumur {
    fn get_name(&self) -> String {
        "rumur".into()
    }

    fn compile_model(&self, workload: &Workload) -> Result<Option<Duration>> {
        let mut generator = workload.create_command("rumur");
        generator.args(["--symmetry-reduction", "off", "--deadlock-detection", "off"]);
        generator.args([
            "--counterexample-trace",
            "off",
            "--output",
            "model.c",
            MODEL_FILE,
        ]);
        generator
            .arg("--threads")
            .arg(workload.thread_count.to_string());
        let target_flag = if cfg!(target_arch = "x86_64") {
            "-mcx16"
        } else {
            ""
        };
        let arguments = format!("-flto -fwhole-program {target_flag} model.c -lpthread -latomic");
        workload
            .build_verifier(&mut generator, &arguments)
            .map(Some)
    }

    fn run_check(&self, workload: &Workload) -> Result<Usage> {
        let (output, usage) = run_command(&mut workload.create_verifier_command())?;
        let state_count = find_last_capture(r"(\d+) states, \d+ rules fired", &output)?;
        workload.check_state_count(state_count.parse()?)?;
        Ok(usage)
    }
}
