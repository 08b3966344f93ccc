//! How to compile and run a case with each checker.

mod fleetcheck;
mod rumur;
mod spin;

use std::ffi::OsStr;
use std::fs;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use regex::Regex;
use tempfile::TempDir;

pub use self::{fleetcheck::Fleetcheck, rumur::Rumur, spin::Spin};
use crate::cases::Case;
use crate::process::{Usage, run_command};

/// Name of the Murphi file in a workload's directory.
const MODEL_FILE: &str = "model.m";
/// Name of the executable that Rumur or Spin generates in a workload's directory.
const VERIFIER_FILE: &str = "verifier";

pub trait Checker {
    fn get_name(&self) -> String;

    fn supports_case(&self, case: &Case) -> bool {
        case.tla_module.is_none()
    }

    /// Builds the verifier and returns the time taken, or `None` if each run compiles the model.
    fn compile_model(&self, workload: &Workload) -> Result<Option<Duration>>;

    /// Runs one check. A violation or an unexpected state count is an error.
    fn run_check(&self, workload: &Workload) -> Result<Usage>;
}

/// A case at one thread count, with a temporary working directory for one checker.
pub struct Workload<'a> {
    pub case: &'a Case,
    pub thread_count: usize,
    directory: TempDir,
}

impl<'a> Workload<'a> {
    pub fn create(case: &'a Case, thread_count: usize) -> Result<Self> {
        let directory = TempDir::new()?;
        fs::write(directory.path().join(MODEL_FILE), &case.model_text)?;
        Ok(Self {
            case,
            thread_count,
            directory,
        })
    }

    fn create_command(&self, program: impl AsRef<OsStr>) -> Command {
        let mut command = Command::new(program);
        command.current_dir(&self.directory);
        command
    }

    fn create_verifier_command(&self) -> Command {
        self.create_command(self.directory.path().join(VERIFIER_FILE))
    }

    /// Runs `generator`, then the C compiler with `compiler_arguments`. Returns the total time.
    fn build_verifier(
        &self,
        generator: &mut Command,
        compiler_arguments: &str,
    ) -> Result<Duration> {
        let mut compiler = self.create_command("cc");
        compiler.args(["-O3", "-march=native", "-o", VERIFIER_FILE]);
        compiler.args(compiler_arguments.split_whitespace());
        Ok(run_command(generator)?.1.wall_time + run_command(&mut compiler)?.1.wall_time)
    }

    fn check_state_count(&self, state_count: u64) -> Result<()> {
        let expected_count = self.case.state_count;
        ensure!(
            state_count == expected_count,
            "found {state_count} states, expected {expected_count}"
        );
        Ok(())
    }
}

/// Returns the first capture group of the last match of `pattern` in `output`.
fn find_last_capture<'a>(pattern: &str, output: &'a str) -> Result<&'a str> {
    let captures = Regex::new(pattern)?.captures_iter(output).last();
    let capture = captures.and_then(|captures| captures.get(1));
    Ok(capture
        .with_context(|| format!("no match for `{pattern}` in:\n{output}"))?
        .as_str())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cases::load_cases;

    #[test]
    #[ignore = "needs rumur, spin and a C compiler"]
    fn rumur_and_spin_confirm_the_tiny_count_and_reject_another() {
        let load_case = || load_cases(&["tiny".into()], None).unwrap().remove(0);
        let (case, mut wrong_case) = (load_case(), load_case());
        wrong_case.state_count += 1;
        for (checker, thread_count) in [
            (&Rumur as &dyn Checker, 1),
            (&Spin::DepthFirst, 1),
            (&Spin::DepthFirst, 2),
            (&Spin::BreadthFirst, 2),
        ] {
            let mut workload = Workload::create(&case, thread_count).unwrap();
            checker.compile_model(&workload).unwrap();
            assert!(checker.run_check(&workload).unwrap().peak_memory_bytes > 1 << 20);
            workload.case = &wrong_case;
            let error = checker.run_check(&workload).unwrap_err();
            assert!(error.to_string().contains("expected 190569"), "{error}");
        }
    }
}
