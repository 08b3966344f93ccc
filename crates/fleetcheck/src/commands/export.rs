//! `fleetcheck export`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Args;
use fleetcheck_job::{JobError, SourceError};
use fleetcheck_murphi::{export_model, parse_model};

use crate::arguments::parse_assignment;
use crate::console::print_stdout;
use crate::exit::{CommandError, ExitStatus};
use crate::files::read_text_file;

#[derive(Args, Debug)]
#[command(after_help = "\
The output has the same states and line numbers. Fairness and `leadsto` are removed, and each
`terminal` becomes a rule that changes nothing.

Example:
  fleetcheck export outbox.m --const UPDATE_COUNT=1 > plain.m
  rumur --deadlock-detection stuck -o plain.c plain.m")]
pub struct ExportArguments {
    /// The Murphi file
    #[arg(value_name = "MODEL.m")]
    model: PathBuf,
    /// Override a const declaration (repeatable)
    #[arg(long = "const", value_name = "NAME=VALUE", value_parser = parse_assignment)]
    constants: Vec<(String, String)>,
}

pub fn run_export(arguments: &ExportArguments) -> Result<ExitStatus> {
    let text = read_text_file(&arguments.model)?;
    let file_name = arguments.model.to_string_lossy();
    let model = parse_model(&file_name, text, &arguments.constants)
        .map_err(|error| JobError::from(SourceError::from(error)))?;
    let output = export_model(&model)
        .with_context(|| CommandError::Invalid(format!("cannot export {file_name}")))?;
    print_stdout(output.trim_end())?;
    Ok(ExitStatus::Success)
}
