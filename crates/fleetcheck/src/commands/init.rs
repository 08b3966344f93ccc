//! `fleetcheck init`.

use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use clap::Args;

use crate::console::print_stdout;
use crate::exit::{CommandError, ExitStatus};
use crate::files::{create_write_error, remove_output, write_file};
use crate::output::text::format_command;

const MODEL: &str = include_str!("../../../../models/outbox.m");
const SUITE: &str = include_str!("../../templates/suite.toml");

#[derive(Args, Debug)]
#[command(after_help = "\
Example:
  fleetcheck init models && fleetcheck suite models/suite.toml")]
pub struct InitArguments {
    /// Where to write outbox.m and suite.toml
    #[arg(value_name = "DIR", default_value = ".")]
    directory: PathBuf,
}

pub fn run_init(arguments: &InitArguments) -> Result<ExitStatus> {
    let model_path = arguments.directory.join("outbox.m");
    let suite_path = arguments.directory.join("suite.toml");
    // A path such as `missing/..` leads to its files only once its directories exist.
    std::fs::create_dir_all(&arguments.directory)
        .with_context(|| create_write_error(&model_path))?;
    if let Some(path) = [&model_path, &suite_path]
        .into_iter()
        .find(|path| path.symlink_metadata().is_ok())
    {
        bail!(CommandError::Invalid(format!(
            "{} already exists; no file was written",
            path.display()
        )));
    }
    write_file(&model_path, MODEL)?;
    // The model alone would make a retry fail.
    write_file(&suite_path, SUITE).inspect_err(|_| _ = remove_output(&model_path))?;
    print_stdout(&format!(
        "Wrote {} and {}. Next:\n  {} --const UPDATE_COUNT=1\n  {}",
        model_path.display(),
        suite_path.display(),
        format_command("check", [&model_path]),
        format_command("suite", [&suite_path]),
    ))?;
    Ok(ExitStatus::Success)
}
