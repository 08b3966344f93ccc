//! `fleetcheck parse`.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use fleetcheck_job::tla::TlaError;
use itertools::Itertools;
use serde::Serialize;

use crate::console::print_value;
use crate::exit::ExitStatus;
use crate::model_files::{ModelArguments, has_tla_extension, read_source};

#[derive(Args, Debug)]
#[command(after_help = "\
It needs no configuration, and evaluates nothing. Exit code 2 means that the model has an error.

Example:
  fleetcheck parse Spec.tla --json")]
pub struct ParseArguments {
    /// The Murphi file (.m) or the TLA+ module (.tla)
    #[arg(value_name = "MODEL")]
    path: PathBuf,
    /// Also search this directory for TLA+ modules (repeatable)
    #[arg(long = "library", value_name = "DIR")]
    libraries: Vec<PathBuf>,
    /// Print one JSON object on stdout
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct ParseError {
    message: String,
    file: String,
    /// 1-based.
    line: Option<u32>,
    column: Option<u32>,
}

#[derive(Serialize)]
struct ParseReport {
    errors: Vec<ParseError>,
    #[serde(skip)]
    text: String,
}

fn parse_file(model: &ModelArguments) -> Result<Option<ParseReport>> {
    let name = model.path.display().to_string();
    let create_error =
        |message: &String, file: Option<&String>, position: Option<(u32, u32)>| ParseError {
            message: message.clone(),
            file: file.unwrap_or(&name).clone(),
            line: position.map(|it| it.0),
            column: position.map(|it| it.1),
        };
    if has_tla_extension(&model.path) {
        return Ok(model.parse_modules()?.1.map(|first| {
            let errors = || [&first].into_iter().chain(&first.later_errors);
            let convert = |TlaError { message, range, .. }: &TlaError| {
                create_error(
                    message,
                    range.as_ref().map(|it| &it.file_name),
                    range.as_ref().map(|it| it.start),
                )
            };
            ParseReport {
                errors: errors().map(convert).collect(),
                text: errors().map(|it| &it.report).join("\n\n"),
            }
        }));
    }
    let error = fleetcheck_murphi::parse_model(&name, read_source(&model.path)?.text, &[]).err();
    Ok(error.map(|first| ParseReport {
        errors: ([&first].into_iter().chain(&first.later_errors))
            .map(|it| create_error(&it.message, None, it.position))
            .collect(),
        text: first.report,
    }))
}

pub fn run_parse(arguments: &ParseArguments) -> Result<ExitStatus> {
    let model = ModelArguments {
        path: arguments.path.clone(),
        config: None,
        libraries: arguments.libraries.clone(),
        prefers_current_directory: false,
    };
    let report = parse_file(&model)?.unwrap_or_else(|| ParseReport {
        errors: Vec::new(),
        text: format!("{} has no error", model.path.display()),
    });
    print_value(&report, arguments.json, |it| it.text.clone())?;
    Ok(match report.errors.is_empty() {
        true => ExitStatus::Success,
        false => ExitStatus::Invalid,
    })
}
