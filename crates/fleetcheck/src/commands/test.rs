//! `fleetcheck test`.

use std::ffi::OsString;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use fleetcheck_job::{
    DivergenceKind, GenerationOptions, MODEL_STACK_BYTES, MutantRole, ReplayLimits, ReplayStatus,
    RunSpec, Schedule, StepStatus, TestOutcome, TestStep, TestedModel, get_default_memory_limit,
    replay_schedule, shrink_test,
};
use itertools::Itertools;

use super::replay::{create_schedule_spec, load_schedule};
use crate::arguments::{
    AllowArguments, create_count_parser, get_default_data_directory, parse_assignment,
};
use crate::conformance::adapter::Adapter;
use crate::conformance::report::{TestReport, TestStatus};
use crate::conformance::trace_files::{read_trace, save_trace, write_itf_traces};
use crate::console::{print_stderr, print_value};
use crate::exit::{CommandError, ExitStatus};
use crate::files::validate_outputs;
use crate::model_files::{ModelArguments, list_model_paths};
use crate::output::text::format_command;
use crate::runner::StopCondition;

#[derive(Args, Debug)]
#[command(
    after_help = r#"Exit codes: 0 passed, 1 diverged, 2 invalid model or a failure of the adapter, 3 undecided.
The adapter reads one request per line, and prints one reply for each:
  {"rule": "Init", "parameters": {}, "start": {"constants": {...}, "state": {...}}}    resets the implementation
  {"rule": "Commit", "parameters": {"w": "w1"}}
  {"state": {"version": 1}}    {"refused": true, "state": {...}}    {"skipped": true}

Examples:
  fleetcheck test service.m -- python3 adapter.py
  fleetcheck test service.m --schedule doubled.json -- python3 adapter.py
  fleetcheck test service.m --itf-dir traces"#
)]
pub struct TestArguments {
    #[command(flatten)]
    model: ModelArguments,
    /// Override a constant (repeatable)
    #[arg(long = "const", value_name = "NAME=VALUE", value_parser = parse_assignment)]
    constants: Vec<(String, String)>,
    /// Random traces, after those that aim at a guard, branch or effect
    #[arg(long = "traces", value_name = "N", default_value_t = 100, value_parser = create_count_parser(100_000))]
    trace_count: usize,
    /// Steps of each random trace
    #[arg(long, value_name = "N", default_value_t = 40, value_parser = create_count_parser(10_000))]
    max_depth: usize,
    /// Selects the random traces
    #[arg(long, value_name = "N", default_value_t = 0)]
    seed: u64,
    /// Also try the steps that only an upper bound refuses, such as `count < LIMIT`
    #[arg(long)]
    try_bounds: bool,
    /// Run only this saved divergence
    #[arg(long, value_name = "FILE")]
    trace: Option<PathBuf>,
    /// Run only this counterexample, with its constants; exit code 1 means that the implementation has it
    #[arg(long, value_name = "FILE", conflicts_with_all = ["trace", "constants"])]
    schedule: Option<PathBuf>,
    /// Save a divergence here [default: in the data directory]
    #[arg(long, value_name = "FILE")]
    trace_out: Option<PathBuf>,
    /// Write the generated traces as ITF files
    #[arg(long, value_name = "DIR", conflicts_with_all = ["trace", "schedule"])]
    itf_dir: Option<PathBuf>,
    /// Time for each reply
    #[arg(long, value_name = "DURATION", default_value = "30s", value_parser = humantime::parse_duration)]
    step_timeout: Duration,
    /// Directory for divergences [default: as for check]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    #[command(flatten)]
    allow: AllowArguments,
    /// Print one JSON object on stdout
    #[arg(long)]
    json: bool,
    /// The command that starts the adapter
    #[arg(
        last = true,
        value_name = "ADAPTER",
        required_unless_present = "itf_dir"
    )]
    adapter: Vec<OsString>,
}

/// Runs one trace on the adapter.
type TestRunner<'a> = &'a mut dyn FnMut(&[TestStep]) -> Result<TestOutcome>;

pub fn run_test(arguments: &TestArguments) -> Result<ExitStatus> {
    let stop = StopCondition::new(None)?.get_token();
    let schedule = arguments.schedule.as_deref().map(|path| {
        let create_error =
            || CommandError::Invalid(format!("{} does not fit the memory", path.display()));
        anyhow::Ok((
            path,
            load_schedule(path, get_default_memory_limit())?.with_context(create_error)?,
        ))
    });
    let schedule = schedule.transpose()?;
    let mut spec = match &schedule {
        Some((path, schedule)) => create_schedule_spec(&arguments.model, path, schedule)?,
        None => {
            let mut spec = arguments.model.create_spec()?;
            spec.assign_constants(&arguments.constants)?;
            spec
        }
    };
    spec.options.allow = arguments.allow.parse_names()?;
    spec.refuse_source_doubts()?;
    let inputs = Vec::from_iter(list_model_paths(&spec).chain(arguments.schedule.as_deref()));
    validate_outputs(arguments.trace_out.as_deref().into_iter(), &inputs)?;
    let saved_trace = arguments.trace.as_deref().map(read_trace).transpose()?;
    // The adapter starts up while the traces are generated.
    let start_adapter = || Adapter::start(&arguments.adapter, arguments.step_timeout, stop.clone());
    let mut adapter = (!arguments.adapter.is_empty())
        .then(start_adapter)
        .transpose()?;
    rayon::ThreadPoolBuilder::new()
        .stack_size(MODEL_STACK_BYTES)
        .build_global()?;
    let model = TestedModel::load(&spec, arguments.try_bounds, &stop)?;

    let mut report = TestReport::default();
    let traces = match (saved_trace, &schedule) {
        (None, None) => generate_traces(arguments, &model, &spec, &mut report)?,
        (trace, _) => Vec::from_iter(trace),
    };
    let create_interruption = || CommandError::Incomplete("interrupted".to_owned());
    if let Some(adapter) = &mut adapter {
        let run_trace: TestRunner = &mut |steps| {
            let outcome = model.run_test(steps, schedule.is_some(), &mut |it| {
                adapter.exchange_lines(it)
            });
            ensure!(!stop.is_cancelled(), create_interruption());
            Ok(outcome.map_err(CommandError::Invalid)?)
        };
        match &schedule {
            Some((_, schedule)) => run_schedule(&spec, schedule, run_trace, &mut report)?,
            None => run_traces(arguments, &traces, run_trace, &mut report)?,
        }
    } else {
        ensure!(!stop.is_cancelled(), create_interruption());
        report.trace_count = traces.len();
        print_value(&report, arguments.json, |it| {
            format!("Wrote {} traces", it.trace_count)
        })?;
        return Ok(ExitStatus::Success);
    }
    let outline = model.get_outline();
    let is_taken = |name: &&String| report.rules.get(*name).is_some_and(|it| it.taken > 0);
    report.rules_never_taken = outline
        .rules
        .iter()
        .map(|it| &it.name)
        .filter(|it| !is_taken(it))
        .unique()
        .cloned()
        .collect();
    let variables = outline
        .variables
        .iter()
        .enumerate()
        .filter(|(index, _)| !report.reported_variables.contains(index));
    report.variables_never_reported = variables.map(|(_, name)| name.clone()).collect();
    if let (TestStatus::Diverged, None) = (report.outcome, &schedule) {
        let get_directory = || {
            arguments
                .data_dir
                .clone()
                .map_or_else(get_default_data_directory, Ok)
        };
        let path = save_trace(&report.trace, arguments.trace_out.as_deref(), get_directory);
        report.trace_file = path
            .inspect_err(|error| print_stderr(&format!("warning: {error:#}")))
            .ok();
    }
    let command = report
        .trace_file
        .as_ref()
        .map(|path| arguments.format_rerun(path.into()));
    print_value(&report, arguments.json, |it| {
        it.format_text(&spec.file_name, command)
    })?;
    Ok(match report.outcome {
        TestStatus::Passed | TestStatus::NotReproduced => ExitStatus::Success,
        TestStatus::Diverged | TestStatus::Reproduced => ExitStatus::Violation,
        TestStatus::Undecided => ExitStatus::Incomplete,
    })
}

fn generate_traces(
    arguments: &TestArguments,
    model: &TestedModel,
    spec: &RunSpec,
    report: &mut TestReport,
) -> Result<Vec<Vec<TestStep>>> {
    let plan = model.generate_tests(&GenerationOptions {
        seed: arguments.seed,
        random_trace_count: arguments.trace_count,
        max_length: arguments.max_depth,
    });
    if let Some(directory) = &arguments.itf_dir {
        write_itf_traces(
            directory,
            &plan.traces,
            &spec.file_name,
            &model.get_outline().variables,
        )?;
    }
    for ((mutation, role), &is_distinguished) in model.iter_mutations().zip(&plan.are_distinguished)
    {
        let text = model
            .mutations
            .get_original_text(mutation)
            .split_whitespace()
            .join(" ");
        if role != MutantRole::Bound {
            report.mutant_count += 1;
            report.distinguished_count += usize::from(is_distinguished);
        } else if !report.bounds.contains(&text) {
            report.bounds.push(text);
        }
    }
    Ok(plan
        .traces
        .into_iter()
        .map(|trace| trace.into_iter().map(|it| it.step).collect())
        .collect())
}

fn run_traces(
    arguments: &TestArguments,
    traces: &[Vec<TestStep>],
    run_trace: TestRunner,
    report: &mut TestReport,
) -> Result<()> {
    for trace in traces {
        let mut outcome = run_trace(trace)?;
        report.add_outcome(&outcome);
        if outcome.divergence.is_some() {
            outcome = shrink_test(outcome, &mut *run_trace)?;
            (report.outcome, report.divergence, report.trace) =
                (TestStatus::Diverged, outcome.divergence, outcome.steps);
            return Ok(());
        }
        // A saved trace passes only if it has reached the step that diverged.
        if arguments.trace.is_some() {
            if outcome.steps.len() < trace.len()
                || outcome
                    .steps
                    .iter()
                    .any(|it| it.status == StepStatus::Skipped)
            {
                report.outcome = TestStatus::Undecided;
            }
            report.trace = outcome.steps;
        }
    }
    if arguments.trace.is_none() && report.count_steps(|it| it.taken) == 0 {
        report.outcome = TestStatus::Undecided;
    }
    Ok(())
}

fn run_schedule(
    spec: &RunSpec,
    schedule: &Schedule,
    run_trace: TestRunner,
    report: &mut TestReport,
) -> Result<()> {
    let steps = Vec::from_iter(
        [&schedule.start_state]
            .into_iter()
            .chain(&schedule.steps)
            .map(TestStep::from),
    );
    let outcome = run_trace(&steps)?;
    report.add_outcome(&outcome);
    let last_status = outcome.steps.last().map(|it| it.status);
    report.outcome = match (outcome.divergence.as_ref().map(|it| it.kind), last_status) {
        (Some(DivergenceKind::Taken), _) => TestStatus::Diverged,
        (Some(_), _) | (_, Some(StepStatus::Refused)) => TestStatus::NotReproduced,
        (_, Some(StepStatus::Taken)) if outcome.steps.len() == steps.len() => {
            match replay_schedule(spec, schedule, &ReplayLimits::default())?.outcome {
                ReplayStatus::Reproduced | ReplayStatus::OtherViolation => TestStatus::Reproduced,
                ReplayStatus::Gone => TestStatus::NotReproduced,
                _ => TestStatus::Undecided,
            }
        }
        _ => TestStatus::Undecided,
    };
    (report.divergence, report.trace) = (outcome.divergence, outcome.steps);
    Ok(())
}

impl TestArguments {
    fn format_rerun(&self, trace_file: OsString) -> String {
        let model = &self.model;
        let constants = self
            .constants
            .iter()
            .map(|(name, value)| ("--const", format!("{name}={value}").into()));
        let options = (model.config.iter().map(|it| ("--config", it.into())))
            .chain(model.libraries.iter().map(|it| ("--library", it.into())))
            .chain(constants)
            .chain(self.allow.names.iter().map(|it| ("--allow", it.into())))
            .chain([("--trace", trace_file)]);
        let words = ([model.path.clone().into()].into_iter())
            .chain(options.flat_map(|(name, value): (_, OsString)| [name.into(), value]))
            .chain(self.try_bounds.then(|| "--try-bounds".into()))
            .chain(["--".into()])
            .chain(self.adapter.iter().cloned());
        format_command("test", words)
    }
}
