//! Runs a specification, and reports its result as TLC does.

use anyhow::{Result, bail};
use fleetcheck_engine::{DeadlockMode, SearchOrder};
use fleetcheck_job::tla::frontend::{CheckedSpecification, Refusal, explain_refusal};
use fleetcheck_job::tla::{ErrorKind, SEED_VARIABLE, TlaError, remove_property};
use fleetcheck_job::{DoubtName, PropertyKind, RunResult, RunSpec, Verdict};
use itertools::Itertools;

use super::class_path::list_libraries;
use super::counterexample::Counterexample;
use super::flags::Flags;
use super::graph::{print_coverage, write_dump};
use super::messages::{Code, Printer, TlcStatus, format_parser_output, format_range, format_time};
use crate::arguments::RunArguments;
use crate::exit::{ExitStatus, classify_error};
use crate::files::{validate_outputs, write_file};
use crate::model_files::{ModelArguments, list_model_paths};
use crate::runner::{Runner, StopCondition, StopReason, validate_input};

const SUCCESS_TEXT: &str = "Model checking completed. No error has been found.";

pub struct Session<'a> {
    pub flags: &'a Flags,
    pub printer: &'a Printer,
}

impl Flags {
    pub fn create_model_arguments(&self) -> Result<ModelArguments> {
        Ok(ModelArguments {
            path: self.spec_path.clone(),
            config: self.config_path.clone(),
            libraries: [
                self.own.libraries.clone(),
                list_libraries(&self.class_path, &self.own.target.log)?,
            ]
            .concat(),
            prefers_current_directory: self.spec_path.is_relative(),
        })
    }
}

impl Session<'_> {
    pub fn check_specification(&self) -> Result<TlcStatus> {
        let (flags, printer) = (self.flags, self.printer);
        match &flags.simulation {
            Some(walks) => printer.print_info(
                Code::SimulationMode,
                &format!("Running Random Simulation with seed {}.", walks.seed as i64),
            )?,
            None => printer.print_info(
                Code::SearchMode,
                "Running breadth-first search Model-Checking with exact storage.",
            )?,
        }
        let (model, stop) = (
            flags.create_model_arguments()?,
            StopCondition::new(flags.deadline)?,
        );
        let spec = match self.create_spec(&model) {
            Ok(spec) => spec,
            Err(error) => return self.report_refusal(&model, None, error, &stop),
        };
        if let Err(error) = validate_input(&spec, &stop) {
            return self.report_refusal(&model, Some(&spec), error, &stop);
        }
        let dump_path = flags.dump.as_ref().map(|it| &it.1);
        let outputs =
            (dump_path.into_iter().chain(&flags.json_trace_path)).chain(&flags.user_output_path);
        validate_outputs(
            outputs.map(AsRef::as_ref),
            &list_model_paths(&spec).collect_vec(),
        )?;
        let file_names = [&spec.file_name].into_iter().chain(
            spec.modules
                .iter()
                .filter(|it| it.is_module())
                .map(|it| &it.name),
        );
        printer.print_parser_output(&format_parser_output(file_names.map(String::as_str), None))?;
        self.execute_runs(spec, &stop)
    }

    fn create_spec(&self, model: &ModelArguments) -> Result<RunSpec> {
        let Flags { own, .. } = self.flags;
        let run = RunArguments {
            model: model.clone(),
            constants: own.constants.clone(),
            // Only levels give the depth.
            search: self
                .flags
                .simulation
                .is_none()
                .then_some(SearchOrder::Levels),
            deadlock: self.flags.ignores_deadlock.then_some(DeadlockMode::Off),
            allow: own.allow.clone(),
            resources: own.resources.clone(),
            ..RunArguments::default()
        };
        let mut spec = run.create_spec()?;
        spec.options.is_depth_first = self.flags.is_depth_first;
        // With a Java operator, TLC would check another specification. It decides every possibility.
        (spec.options.allow).extend(
            DoubtName::ALL
                .iter()
                .filter(|&&it| !matches!(it, DoubtName::JavaOperator | DoubtName::Possibility)),
        );
        if let Some((seed, value)) = self.flags.seed.zip(spec.environment.get_mut(SEED_VARIABLE)) {
            *value = Some(seed.to_string());
        }
        Ok(match self.flags.simulation {
            Some(walks) => spec.create_simulation(walks),
            None => spec,
        })
    }

    /// `error` has refused the run before its search. `spec` is absent if it could not be created.
    fn report_refusal(
        &self,
        model: &ModelArguments,
        spec: Option<&RunSpec>,
        error: anyhow::Error,
        stop: &StopCondition,
    ) -> Result<TlcStatus> {
        let printer = self.printer;
        let (file_names, module_error) = model.parse_modules()?;
        printer.print_parser_output(&format_parser_output(
            file_names.iter().map(String::as_str),
            module_error.as_ref(),
        ))?;
        if module_error.is_some() {
            printer.print_error(Code::ParsingFailed, "Parsing or semantic analysis failed.")?;
            return Ok(TlcStatus::Parsing);
        }
        let Some(spec) = spec else {
            return printer
                .print_error(Code::General, &format!("{error:#}"))
                .map(|()| TlcStatus::Configuration);
        };
        self.report_invalid_run(spec, error, stop)
    }

    /// `error` has refused or ended a run whose modules are valid.
    fn report_invalid_run(
        &self,
        spec: &RunSpec,
        error: anyhow::Error,
        stop: &StopCondition,
    ) -> Result<TlcStatus> {
        let printer = self.printer;
        let (refusal, printed_lines) = explain_refusal(&spec.get_sources(), &stop.get_token());
        if !matches!(refusal, Refusal::Loading(_)) {
            spec.refuse_source_doubts()?;
        }
        self.print_user_output(&printed_lines)?;
        match refusal {
            Refusal::Loading(error) if error.kind == ErrorKind::Invalid => printer
                .print_error(Code::General, &error.report)
                .map(|()| TlcStatus::Configuration),
            Refusal::Assumption(TlaError {
                kind: ErrorKind::AssumptionFailed,
                range: Some(range),
                ..
            }) => {
                let text = format!("Assumption {} is false.", format_range(&range));
                printer
                    .print_error(Code::AssumptionFalse, &text)
                    .map(|()| TlcStatus::Assumption)
            }
            Refusal::NoInitialState if self.flags.simulation.is_none() => {
                printer.print_warning(
                    "The initial predicate has no state, so every property holds vacuously.",
                )?;
                printer.print_info(Code::Success, SUCCESS_TEXT)?;
                self.print_counts(0, 0, 0, 0).map(|()| TlcStatus::Success)
            }
            _ => Err(error),
        }
    }

    /// With `-continue`, it runs again without each violated invariant or property.
    fn execute_runs(&self, mut spec: RunSpec, stop: &StopCondition) -> Result<TlcStatus> {
        let (flags, printer) = (self.flags, self.printer);
        let mut runner = Runner::new(&flags.own.target, &flags.own.resources, stop)?;
        // After a deadline or a signal, a result must still be described.
        let checked = CheckedSpecification::load(&spec.get_sources(), &Default::default())?;
        if flags.simulation.is_some() && !checked.specification.postconditions.is_empty() {
            bail!("-simulate cannot check a POSTCONDITION; remove it from the configuration");
        }
        let mut first_failure = None;
        let result = loop {
            let result = match runner.execute_run(&spec, stop) {
                Err(error)
                    if first_failure.is_none() && classify_error(&error) == ExitStatus::Invalid =>
                {
                    return self.report_invalid_run(&spec, error, stop);
                }
                result => result?,
            };
            if first_failure.is_none() {
                self.print_preamble(&result)?;
            }
            let Some(violation) = &result.violation else {
                break result;
            };
            let counterexample = Counterexample::new(&checked, violation);
            let status = counterexample.print_messages(printer)?;
            if first_failure.is_none() {
                first_failure = Some(status);
                self.write_trace(&counterexample)?;
            }
            let config = spec
                .config
                .as_mut()
                .expect("a TLA+ module has a configuration");
            let can_continue = flags.continues_after_violation
                && violation.kind == PropertyKind::Invariant
                && violation.detail.is_none();
            match remove_property(&config.text, &violation.property).filter(|_| can_continue) {
                Some(text) => config.text = text,
                None => break result,
            }
        };
        let is_finished = result.violation.is_some() || result.verdict == Verdict::Verified;
        if let Some((format, path)) = flags.dump.as_ref().filter(|_| is_finished) {
            write_dump(&checked, &result, (*format, path), &stop.get_token())?;
        }
        let status = match first_failure {
            Some(status) => Ok(status),
            None => self.conclude_run(&result, stop),
        };
        if flags.prints_coverage {
            print_coverage(printer, &checked, &result, &stop.get_token())?;
        }
        self.print_statistics(&result)?;
        status
    }

    /// Prints what precedes the verdict.
    fn print_preamble(&self, result: &RunResult) -> Result<()> {
        let printer = self.printer;
        for doubt in &result.doubts {
            printer.print_warning(&format!(
                "{doubt}\nThe result assumes that {}.",
                doubt.name.describe_assumption()
            ))?;
        }
        for warning in result
            .warnings
            .iter()
            .filter(|_| !self.flags.hides_warnings)
        {
            printer.print_warning(warning)?;
        }
        if let Some(count) = result.level_counts.iter().flatten().next() {
            let noun = if *count == 1 { "state" } else { "states" };
            let text = format!(
                "Finished computing initial states: {count} distinct {noun} generated at {}.",
                format_time()
            );
            printer.print_info(Code::InitialStates, &text)?;
        }
        let printed = result.printed.clone().unwrap_or_default();
        self.print_user_output(&printed.lines)?;
        (printed.state_count).map_or(Ok(()), |count| {
            printer.print_warning(&format!(
                "The output of Print covers only the first {count} states."
            ))
        })
    }

    fn print_user_output(&self, lines: &[String]) -> Result<()> {
        match &self.flags.user_output_path {
            Some(path) => write_file(
                path,
                &String::from_iter(lines.iter().map(|it| format!("{it}\n"))),
            ),
            None => lines.iter().try_for_each(|it| self.printer.print_text(it)),
        }
    }

    fn write_trace(&self, counterexample: &Counterexample) -> Result<()> {
        if let Some((path, json)) = (self.flags.json_trace_path.as_ref())
            .and_then(|it| Some((it, counterexample.create_json()?)))
        {
            write_file(path, &json.to_string())?;
            self.printer
                .print_text(&format!("\"CounterExample written: {}\"", path.display()))?;
        }
        if let Some(path) = &self.flags.binary_trace_path {
            let text = format!(
                "{} was not written, because -dumpTrace tlc is not supported.",
                path.display()
            );
            self.printer.print_warning(&text)?;
        }
        Ok(())
    }

    /// `result` has no violation.
    fn conclude_run(&self, result: &RunResult, stop: &StopCondition) -> Result<TlcStatus> {
        let reason = result.incomplete_reason.as_deref().unwrap_or_default();
        if result.verdict == Verdict::Verified {
            self.printer.print_info(Code::Success, SUCCESS_TEXT)?;
        } else if result.has_unconfirmed_violation {
            bail!("The run has not confirmed a possible violation: {reason}.");
        } else if result.simulation.is_some() && !result.is_in_doubt {
            // As in TLC, the end of the walks is no error, and no success either.
        } else if stop.get_reason() == Some(StopReason::Deadline) {
            self.printer.print_warning("The time of tlc2.TLC.stopAfter has passed, so the search is incomplete and proves nothing.")?;
        } else {
            let doubts = result
                .list_unsettled_doubts()
                .map(|it| format!(" Give --allow {it} to accept it."))
                .join("");
            bail!("The search is incomplete: {reason}.{doubts}");
        }
        Ok(TlcStatus::Success)
    }

    fn print_statistics(&self, result: &RunResult) -> Result<()> {
        if let Some(walks) = &result.simulation {
            let (state_count, seed) = (walks.steps + walks.walks, walks.seed as i64);
            let text = format!(
                "The number of states generated: {state_count}\nSimulation using seed {seed} and aril 0"
            );
            return self.printer.print_info(Code::SimulationCounts, &text);
        }
        let trace_length = result.violation.as_ref().map(|it| it.trace.len());
        let levels = result.level_counts.as_deref().unwrap_or_default();
        let generated_count = result.transitions.unwrap_or(0) + levels.first().unwrap_or(&0);
        let queued_count = levels
            .last()
            .filter(|_| result.is_partial() && trace_length != Some(0))
            .unwrap_or(&0);
        self.print_counts(
            levels.len(),
            generated_count.max(result.states),
            result.states,
            *queued_count,
        )
    }

    fn print_counts(
        &self,
        depth: usize,
        generated: u128,
        distinct: u128,
        queued: u128,
    ) -> Result<()> {
        let counts = format!(
            "{generated} states generated, {distinct} distinct states found, {queued} states left on queue."
        );
        if self.printer.is_framed {
            self.printer.print_info(
                Code::Progress,
                &format!("Progress({depth}) at {}: {counts}", format_time()),
            )?;
        }
        self.printer.print_info(Code::Counts, &counts)?;
        self.printer.print_info(
            Code::Depth,
            &format!("The depth of the complete state graph search is {depth}."),
        )
    }
}
