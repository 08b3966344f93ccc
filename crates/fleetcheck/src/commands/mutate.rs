//! `fleetcheck mutate`.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use clap::Args;
use fleetcheck_job::{MutationKind, Verdict};

use crate::arguments::{RunArguments, TargetArguments, create_enum_parser};
use crate::console::print_value;
use crate::exit::{CommandError, ExitStatus};
use crate::files::{remove_output, validate_outputs, write_file};
use crate::model_files::list_model_paths;
use crate::mutation::accepted::AcceptedFile;
use crate::mutation::campaign::Campaign;
use crate::mutation::{MutantReport, MutationReport, html, junit, text};
use crate::output::text::format_headline;
use crate::runner::{Runner, StopCondition, validate_input};

#[derive(Args, Debug)]
#[command(after_help = "\
Exit codes: 0 every mutant is killed, equivalent or accepted; 1 a mutant survives, or a premise never holds;
2 the model is invalid or has a violation; 3 a mutant is undecided; 4 internal error.

Examples:
  fleetcheck mutate outbox.m --const UPDATE_COUNT=1 --kind guard --report mutants.html
  fleetcheck mutate Outbox.tla --accepted survivors.toml --junit mutants.xml")]
pub struct MutateArguments {
    #[command(flatten)]
    run: RunArguments,
    /// Check only the mutants of these kinds [default: all]
    #[arg(long = "kind", value_name = "KIND,...", value_delimiter = ',')]
    #[arg(value_parser = create_enum_parser::<MutationKind>(&["guard", "effect", "fairness", "premise"]))]
    kinds: Vec<MutationKind>,
    /// Check only the mutants whose id contains this text, such as the name of a rule
    #[arg(long, value_name = "TEXT")]
    filter: Option<String>,
    /// The TOML file of the mutants that may survive or stay undecided
    #[arg(long, value_name = "FILE")]
    accepted: Option<PathBuf>,
    /// Add all such mutants to that file
    #[arg(long, requires = "accepted")]
    accept_all: bool,
    /// Time for each mutant [default: 5 times that of the model, and at least 4s]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    mutant_deadline: Option<Duration>,
    /// Time for the whole command; the remaining mutants are undecided
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    deadline: Option<Duration>,
    /// Print one JSON object on stdout
    #[arg(long)]
    json: bool,
    /// Write JUnit XML
    #[arg(long, value_name = "FILE")]
    junit: Option<PathBuf>,
    /// Write the annotated source as HTML
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    #[command(flatten)]
    target: TargetArguments,
}

pub fn run_mutate(arguments: &MutateArguments) -> Result<ExitStatus> {
    let (start_time, stop) = (Instant::now(), &StopCondition::new(arguments.deadline)?);
    let (spec, resources) = (&arguments.run.create_spec()?, &arguments.run.resources);
    if spec.options.witness.is_some() {
        bail!(CommandError::Invalid(
            "mutate does not take --witness".to_owned()
        ));
    }
    let outputs = || (arguments.junit.iter().chain(&arguments.report)).map(PathBuf::as_path);
    let accepted_path = arguments.accepted.as_deref();
    let inputs: Vec<&Path> = list_model_paths(spec)
        .chain(accepted_path.filter(|_| !arguments.accept_all))
        .collect();
    validate_outputs(
        outputs().chain(accepted_path.filter(|_| arguments.accept_all)),
        &inputs,
    )?;
    // However this command ends, no file of an earlier one may pass for its result.
    outputs().try_for_each(remove_output)?;
    let accepted = accepted_path
        .map(|path| AcceptedFile::load(path, arguments.accept_all))
        .transpose()?;
    validate_input(spec, stop)?;
    let list = &spec.list_mutations(&stop.get_token())?;
    let (mut reports, skipped): (Vec<_>, Vec<_>) = MutantReport::create_reports(list)
        .into_iter()
        .partition(|it| arguments.is_selected(it));
    if reports.is_empty() {
        bail!(CommandError::Invalid(
            "the model has no mutant that --kind and --filter select".to_owned()
        ));
    }

    let original = &Runner::new(&arguments.target, resources, stop)?.execute_run(spec, stop)?;
    let message = format!(
        "mutate needs a model that is verified. {}",
        format_headline(original)
    );
    match original.verdict {
        Verdict::Verified => {}
        Verdict::Incomplete => bail!(CommandError::Incomplete(message)),
        _ => bail!(CommandError::Invalid(message)),
    }
    let (timeout, target) = (arguments.mutant_deadline, &arguments.target);
    let campaign = Campaign {
        spec,
        original,
        list,
        timeout,
        target,
        resources,
        stop,
    };
    campaign.check_mutants(&mut reports)?;
    let (premises, mut mutants): (_, Vec<_>) = reports
        .into_iter()
        .partition(|it| it.kind == MutationKind::Premise);
    campaign.compare_mutants(&mut mutants)?;
    // A property may well kill one of the mutants that a filter omits.
    let properties_without_kills = match arguments.filter {
        Some(_) => Vec::new(),
        None => campaign.list_idle_properties(&mutants)?,
    };
    let is_complete = stop.get_reason().is_none();
    let mut report = MutationReport {
        model_file: spec.file_name.clone(),
        handle: original.handle.clone(),
        states: original.states,
        mutants,
        premises,
        properties_without_kills: if is_complete {
            properties_without_kills
        } else {
            Vec::new()
        },
        stale_ids: Vec::new(),
        elapsed_seconds: start_time.elapsed().as_secs_f64(),
    };
    if let Some(mut accepted) = accepted {
        if arguments.accept_all && is_complete {
            accepted.accept_all(&report)?;
        }
        accepted.mark_report(&mut report, |id| skipped.iter().all(|it| it.id != id));
    }
    print_value(&report, arguments.json, text::format_report)?;
    if let Some(path) = &arguments.junit {
        write_file(path, &junit::format_junit(&report)?)?;
    }
    if let Some(path) = &arguments.report {
        write_file(path, &html::render_report(&report, &list.stored_sources))?;
    }
    // A mutant that was accepted as undecided may now be so only because the command was stopped.
    Ok(match report.get_exit_status() {
        ExitStatus::Success if !is_complete => ExitStatus::Incomplete,
        status => status,
    })
}

impl MutateArguments {
    fn is_selected(&self, mutant: &MutantReport) -> bool {
        mutant.kind != MutationKind::Property
            && (self.kinds.is_empty() || self.kinds.contains(&mutant.kind))
            && self
                .filter
                .as_ref()
                .is_none_or(|text| mutant.id.contains(text))
    }
}
