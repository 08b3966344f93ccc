//! A compiled run, and the conversion of the engine's summary into its result.

use std::collections::BTreeMap;

use fleetcheck_engine::{Problem, Summary, Tally};
use fleetcheck_model::Model;
use fleetcheck_murphi::TypedModel;
use itertools::Itertools;
use sha2::{Digest, Sha256};

use crate::compile::{Compiled, compile_model};
use crate::result::{compute_depth, format_digest};
use crate::settings::Settings;
use crate::symmetry::HIDDEN_FAILURE_REASON;
use crate::trace::describe_missed_cover;
use crate::{
    Binding, JobError, PropertyKind, RuleCoverage, RunResult, RunSpec, Verdict, Violation,
    check_format_version,
};

/// A run that is ready for the engine.
pub struct Job {
    pub(crate) spec: RunSpec,
    pub(crate) typed_model: TypedModel,
    pub(crate) settings: Settings,
    pub(crate) compiled: Compiled,
}

/// Parses and compiles the model of `spec`, and resolves its options.
pub fn prepare(spec: &RunSpec) -> Result<Job, JobError> {
    let (typed_model, settings) = parse_spec(spec)?;
    let compiled = compile_model(&typed_model, &settings, spec)?;
    Ok(Job {
        spec: spec.clone(),
        typed_model,
        settings,
        compiled,
    })
}

/// Type-checks the model and the options of `spec` without compiling. Returns the number of
/// fields of a state.
pub fn validate_spec(spec: &RunSpec) -> Result<usize, JobError> {
    Ok(parse_spec(spec)?.0.list_state_scalars().len())
}

fn parse_spec(spec: &RunSpec) -> Result<(TypedModel, Settings), JobError> {
    check_format_version("run specification", spec.format_version)?;
    let model = parse_model(&spec.file_name, &spec.model_text, &spec.constants)?;
    // An empty or truncated file must not verify. Rumur's tests require that rules alone do, which
    // claims nothing.
    if model.start_states.is_empty() && (model.rules.is_empty() || model.has_property) {
        let message = format!("{}: the model has no start state", spec.file_name);
        return Err(JobError::Invalid(message));
    }
    let settings = Settings::resolve(&model, &spec.options)?;
    Ok((model, settings))
}

pub(crate) fn parse_model(
    file_name: &str,
    text: &str,
    constants: &BTreeMap<String, String>,
) -> Result<TypedModel, JobError> {
    let overrides = constants.clone().into_iter().collect_vec();
    Ok(fleetcheck_murphi::parse_model(file_name, text, &overrides)?)
}

impl Job {
    pub fn get_problem(&self) -> Problem {
        let options = &self.spec.options;
        Problem {
            model: self.compiled.model.clone(),
            reduction: self.compiled.reduction.clone(),
            symmetry: self.compiled.symmetry.clone().map(|group| group as _),
            deadlock: self.settings.deadlock,
            check_liveness: self.settings.checks_liveness(),
            max_depth: options.max_depth,
            full_width: options.full_width,
            tuning: options.tuning.clone(),
        }
    }

    /// Creates the result of a run that ended after the ledger entries in `levels`.
    pub fn create_incomplete(&self, levels: &[Tally], reason: impl Into<String>) -> RunResult {
        let mut result = RunResult::create_incomplete(&self.spec, levels, reason);
        let model = &self.typed_model;
        let constants = model.constants.iter().map(|constant| Binding {
            name: constant.name.clone(),
            value: model.types.format_value(constant.type_id, constant.value),
        });
        result.bounds.constants = constants.collect();
        let assumptions = model.assumptions.iter();
        result.bounds.assumptions = assumptions
            .map(|property| property.header.name.clone())
            .collect();
        result.bounds.safety_only = self.settings.is_safety_only();
        result.reductions.symmetry = self.compiled.symmetry.is_some();
        result.reductions.symmetry_off_reason = self.compiled.symmetry_off_reason.clone();
        result.deadlock = self.settings.deadlock;
        result.declaration_hashes = hash_declarations(model);
        result
    }

    /// Creates the result of a finished search. Replays its counterexample with the interpreter.
    pub fn finish(&self, summary: Summary) -> Result<RunResult, JobError> {
        let model = &self.typed_model;
        self.check_summary_shape(&summary)?;
        self.refuse_empty_search(&summary)?;
        let violation = match &summary.counterexample {
            Some(counterexample) => match self.confirm_in_any_order(counterexample)? {
                None => return Ok(self.create_incomplete(&[], HIDDEN_FAILURE_REASON)),
                violation => violation,
            },
            None => (self.settings.find_missed_cover(&summary.covers_hit))
                .map(|cover| describe_missed_cover(model, cover)),
        };
        let verdict = match &violation {
            None => Verdict::Verified,
            Some(violation) if violation.kind == PropertyKind::Witness => Verdict::Witness,
            Some(_) => Verdict::Violation,
        };
        let mut covers_hit = summary.covers_hit;
        if let (Verdict::Witness, Some(cover)) = (verdict, self.settings.witness) {
            covers_hit[cover] = true;
        }
        let list_covers = |expected: bool| {
            let covers = model.covers.iter().zip(&covers_hit);
            let selected = covers.filter(|(_, is_hit)| **is_hit == expected);
            selected.map(|(cover, _)| cover.name.clone()).collect()
        };
        let has_stopped = violation
            .as_ref()
            .is_some_and(Violation::has_stopped_search);
        let (properties_checked, properties_not_checked) =
            self.settings
                .classify_properties(model, &covers_hit, has_stopped);
        let rule_coverage = self.sum_rule_counts(&summary.rule_counts);
        let unfired_rules = rule_coverage.iter().filter(|rule| rule.fired == 0);
        let mut common = self.create_incomplete(&[], "");
        common.bounds.reached_max_depth = summary.reached_depth_bound;
        Ok(RunResult {
            verdict,
            incomplete_reason: None,
            states: summary.states.count,
            concrete_states: summary.concrete_state_count,
            transitions: summary.rule_counts.iter().sum(),
            depth: compute_depth(&summary.level_counts),
            level_counts: summary.level_counts,
            state_digest: format_digest(summary.states.checksum),
            worker_states: summary.member_states,
            stolen_chunks: summary.stolen_chunk_count,
            violation,
            properties_checked,
            properties_not_checked,
            rules_never_fired: unfired_rules.map(|rule| rule.name.clone()).collect(),
            rule_coverage,
            covers_hit: list_covers(true),
            covers_never_hit: list_covers(false),
            ..common
        })
    }

    /// Refuses a summary whose lists do not fit the model; a short one could hide a missed cover.
    fn check_summary_shape(&self, summary: &Summary) -> Result<(), JobError> {
        let rule_count = self.compiled.model.get_description().rules.len();
        let expected = (
            rule_count,
            self.typed_model.covers.len(),
            summary.states.count,
        );
        let level_total = summary.level_counts.iter().sum();
        let actual = (
            summary.rule_counts.len(),
            summary.covers_hit.len(),
            level_total,
        );
        if actual == expected {
            return Ok(());
        }
        Err(JobError::Internal(format!(
            "the summary has (rules, covers, states) = {actual:?}, expected {expected:?}"
        )))
    }

    /// Refuses a model whose start states are all discarded, in which every invariant would hold.
    fn refuse_empty_search(&self, summary: &Summary) -> Result<(), JobError> {
        match self.typed_model.start_states.first() {
            Some(start_state) if summary.states.count == 0 && summary.counterexample.is_none() => {
                Err(JobError::Invalid(format!(
                    "{}:{}: `assume` discards every start state, so the model has no state to check",
                    self.spec.file_name, start_state.header.span.line
                )))
            }
            _ => Ok(()),
        }
    }

    /// Sums the firings of rule instances by declaration.
    fn sum_rule_counts(&self, instance_counts: &[u64]) -> Vec<RuleCoverage> {
        let mut coverage = (self.typed_model.rules.iter())
            .map(|rule| RuleCoverage {
                name: rule.header.name.clone(),
                line: rule.header.span.line,
                fired: 0,
            })
            .collect_vec();
        let instances = &self.compiled.model.get_description().rules;
        for (rule, count) in instances.iter().zip(instance_counts) {
            coverage[rule.instance.declaration as usize].fired += count;
        }
        coverage
    }
}

fn hash_declarations(model: &TypedModel) -> BTreeMap<String, String> {
    let declarations = fleetcheck_murphi::outline_model(model).into_iter();
    declarations
        .map(|(label, text)| (label, hex::encode(&Sha256::digest(text)[..8])))
        .collect()
}
