//! The TOML file that lists the cases of a suite.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use fleetcheck_engine::{DeadlockMode, SearchOrder};
use fleetcheck_job::{DEFAULT_MAX_DEPTH, PartialOrderReduction, RunSpec, Verdict, WalkOptions};
use itertools::Itertools;
use serde::Deserialize;

use super::sweep::{Point, format_value, list_points};
use super::{Case, Expectation};
use crate::arguments::{AllowArguments, ResourceArguments, RunArguments, Switch};
use crate::exit::CommandError;
use crate::files::read_text_file;
use crate::model_files::{ModelArguments, list_model_paths};
use crate::runner::{StopCondition, validate_input};

const SUITE_VERSION: u32 = 1;
/// Lower bounds of the memory that the TOML parser needs for a byte of tables, and of that of a case.
const PARSER_BYTES_PER_TEXT_BYTE: usize = 50;
const BYTES_PER_CASE: usize = 1024;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SuiteFile {
    version: u32,
    #[serde(default)]
    run: Vec<Entry>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Entry {
    name: String,
    model: String,
    config: Option<String>,
    #[serde(default)]
    libraries: Vec<String>,
    #[serde(default)]
    constants: BTreeMap<String, toml::Value>,
    #[serde(default)]
    sweep: BTreeMap<String, Vec<toml::Value>>,
    #[serde(default)]
    small_bounds_may_miss_covers: bool,
    #[serde(default)]
    por: PartialOrderReduction,
    search: Option<SearchOrder>,
    symmetry: Option<Switch>,
    view: Option<Switch>,
    deadlock: Option<DeadlockMode>,
    #[serde(default)]
    skip_liveness: bool,
    max_depth: Option<u32>,
    witness: Option<String>,
    #[serde(default)]
    allow: AllowArguments,
    walks: Option<NonZeroU64>,
    seed: Option<u64>,
    verdict: Verdict,
    property: Option<String>,
    length: Option<usize>,
    states: Option<u64>,
    depth: Option<u32>,
    estimated_states: Option<u64>,
    deadline: Option<String>,
    properties: Option<BTreeSet<String>>,
    dead_actions: Option<BTreeSet<String>>,
}

/// The runs of a suite that a filter selects.
pub struct Selection {
    /// [`Case::artifact_stem`] of each selected run, even if `cases` is an error.
    pub artifact_stems: Vec<String>,
    /// The files of all entries, selected or not.
    pub input_paths: Vec<PathBuf>,
    /// The error is that of the first invalid entry.
    pub cases: Result<Vec<Case>>,
}

/// Reads the suite at `path` and the files that it names, and selects the runs whose name contains
/// `filter`. If none does, the names of the combinations of sweeps count. It refuses a suite that cannot
/// fit `memory_limit`.
pub fn select_runs(
    path: &Path,
    filter: &str,
    resources: &ResourceArguments,
    memory_limit: u64,
) -> Result<Selection> {
    let check_memory = |bytes: usize| {
        ensure!(
            bytes as u64 <= memory_limit,
            "the suite needs more than the memory limit of {memory_limit} bytes; split it, or raise --memory-limit"
        );
        Ok(())
    };
    let text = read_text_file(path)?;
    let entries = check_memory(text.len() * PARSER_BYTES_PER_TEXT_BYTE)
        .and_then(|()| parse_entries(&text))
        .with_context(|| create_suite_error(path))?;
    let matches_entry = entries.iter().any(|entry| entry.name.contains(filter));
    let directory = path.parent().unwrap_or(Path::new(""));
    let (mut artifact_stems, mut input_paths) = (Vec::new(), vec![path.to_owned()]);
    let mut load_entry = |(entry, number): (&Entry, usize)| {
        let arguments = entry.create_arguments(directory, resources);
        let spec = arguments.create_spec_without_constants();
        let ModelArguments { path, config, .. } = arguments.model;
        input_paths.extend([config.unwrap_or(path.with_extension("cfg")), path]);
        input_paths.extend(spec.iter().flat_map(list_model_paths).map(Path::to_owned));
        let points = match list_points(&entry.sweep) {
            Err(_) if !entry.name.contains(filter) => Vec::new(),
            points => points?,
        };
        let selected = (points.into_iter().zip(1..))
            .filter(|_| !matches_entry || entry.name.contains(filter))
            .filter(|(point, _)| entry.format_case_name(point).contains(filter))
            .map(|(point, index)| (entry.format_artifact_stem((number, index), &point), point))
            .collect_vec();
        if selected.is_empty() {
            return Ok(Vec::new());
        }
        check_memory((artifact_stems.len() + selected.len()) * BYTES_PER_CASE)?;
        artifact_stems.extend(selected.iter().map(|(stem, _)| stem.clone()));
        entry.check_keys()?;
        let spec = Arc::new(entry.select_method(spec?));
        let create_case = |(stem, point)| entry.create_case(stem, point, spec.clone());
        selected
            .into_iter()
            .map(create_case)
            .collect::<Result<Vec<_>>>()
    };
    let outcomes = (entries.iter().zip(1..))
        .map(|it| load_entry(it).with_context(|| format!("run {:?}", it.0.name)))
        .collect_vec();
    let data_files = (outcomes.iter().flatten().flatten()).flat_map(|case| &case.data_files);
    input_paths.extend(data_files.map(|file| PathBuf::from(&file.name)).unique());
    let cases = (outcomes.into_iter().flatten_ok().try_collect()).and_then(|cases: Vec<_>| {
        ensure!(!cases.is_empty(), "no run name contains {filter:?}");
        Ok(cases)
    });
    Ok(Selection {
        artifact_stems,
        input_paths,
        cases,
    })
}

/// Validates every model, so that no run starts before a typing error is reported. Returns the cases
/// smallest first: by [`Case::estimated_states`], then by the number of state fields.
pub fn validate_cases(cases: Vec<Case>, stop: &StopCondition) -> Result<Vec<Case>> {
    let mut sized_cases = Vec::new();
    for case in cases {
        let field_count = validate_input(&case.create_spec(), stop)
            .with_context(|| format!("run {:?}", case.name))?;
        sized_cases.push(((case.estimated_states, field_count), case));
    }
    sized_cases.sort_by_key(|(size, _)| *size);
    Ok(sized_cases.into_iter().map(|(_, case)| case).collect())
}

pub fn create_suite_error(path: &Path) -> CommandError {
    CommandError::Invalid(format!("invalid suite {}", path.display()))
}

fn parse_entries(text: &str) -> Result<Vec<Entry>> {
    let suite: SuiteFile = toml::from_str(text)?;
    ensure!(
        suite.version == SUITE_VERSION,
        "version is {}, but this checker reads only version {SUITE_VERSION}",
        suite.version
    );
    ensure!(!suite.run.is_empty(), "it has no [[run]] table");
    let names = suite.run.iter().map(|entry| &entry.name);
    if let Some(name) = names.duplicates().next() {
        bail!("two runs have the name {name:?}");
    }
    Ok(suite.run)
}

impl Entry {
    /// Refuses the keys and verdicts that only a search has, or only a simulation.
    fn check_method(&self) -> Result<()> {
        if self.walks.is_none() {
            ensure!(self.seed.is_none(), "seed needs walks");
            ensure!(
                self.verdict != Verdict::Incomplete,
                "verdict must be \"verified\", \"violation\" or \"witness\""
            );
            return Ok(());
        }
        ensure!(
            matches!(self.verdict, Verdict::Violation | Verdict::Incomplete),
            "with walks, verdict must be \"violation\" or \"incomplete\""
        );
        ensure!(
            self.witness.is_none() && self.states.is_none() && self.depth.is_none(),
            "walks cannot be combined with witness, states or depth"
        );
        Ok(())
    }

    fn select_method(&self, spec: RunSpec) -> RunSpec {
        self.walks.map_or(spec.clone(), |walks| {
            spec.create_simulation(WalkOptions {
                seed: self.seed.unwrap_or_default(),
                walk_count: Some(walks.get()),
                max_depth: self.max_depth.unwrap_or(DEFAULT_MAX_DEPTH),
                ..WalkOptions::default()
            })
        })
    }

    /// Refuses keys that contradict each other.
    fn check_keys(&self) -> Result<()> {
        self.check_method()?;
        ensure!(
            self.verdict == Verdict::Verified
                || self.properties.is_none() && self.dead_actions.is_none(),
            "properties and dead_actions need verdict = \"verified\""
        );
        ensure!(
            self.depth.is_none() || self.search != Some(SearchOrder::Closure),
            "depth cannot be combined with search = \"closure\", which has no levels"
        );
        if let Some(name) = self
            .sweep
            .keys()
            .find(|name| self.constants.contains_key(*name))
        {
            bail!("{name} is in both constants and sweep");
        }
        Ok(())
    }

    /// Returns the arguments that all combinations of the sweep share.
    fn create_arguments(&self, directory: &Path, resources: &ResourceArguments) -> RunArguments {
        // A suite that was written on Windows may separate directories with backslashes.
        let resolve_path = |path: &String| directory.join(path.replace('\\', "/"));
        RunArguments {
            model: ModelArguments {
                path: resolve_path(&self.model),
                config: self.config.as_ref().map(resolve_path),
                libraries: self.libraries.iter().map(resolve_path).collect(),
                prefers_current_directory: false,
            },
            constants: Vec::new(),
            por: self.por,
            search: self.search.or(self.depth.map(|_| SearchOrder::Levels)),
            symmetry: self.symmetry,
            view: self.view,
            deadlock: self.deadlock,
            skip_liveness: self.skip_liveness,
            max_depth: self.max_depth.filter(|_| self.walks.is_none()),
            witness: self.witness.clone(),
            allow: self.allow.clone(),
            resources: resources.clone(),
        }
    }

    fn format_case_name(&self, point: &Point) -> String {
        match self.sweep.is_empty() {
            true => self.name.clone(),
            false => format!("{} [{}]", self.name, point.format_constants()),
        }
    }

    /// Derives a portable file name from the case name. The positions of the entry in the file and of
    /// `point` in the sweep, from 1, keep similar names distinct.
    fn format_artifact_stem(
        &self,
        (number, point_number): (usize, usize),
        point: &Point,
    ) -> String {
        let number = match self.sweep.is_empty() {
            true => format!("{number:02}"),
            false => format!("{number:02}.{point_number}"),
        };
        let name = self.format_case_name(point);
        let words = name.split(|character: char| !character.is_ascii_alphanumeric());
        let stem = words.filter(|word| !word.is_empty()).join("-");
        format!("{number}-{stem:.100}")
    }

    fn create_case(
        &self,
        artifact_stem: String,
        point: Point,
        entry_spec: Arc<RunSpec>,
    ) -> Result<Case> {
        let constants =
            (self.constants.iter()).map(|(name, value)| (name.clone(), format_value(value)));
        let mut spec = RunSpec::clone(&entry_spec);
        spec.assign_constants(&constants.chain(point.constants.clone()).collect_vec())?;
        spec.modules.retain(|file| !file.is_module());
        Ok(Case {
            data_files: spec.modules,
            constants: spec.constants,
            environment: spec.environment,
            artifact_stem,
            name: self.format_case_name(&point),
            entry_name: self.name.clone(),
            estimated_states: self.states.or(self.estimated_states).unwrap_or(0),
            entry_spec,
            deadline: (self
                .deadline
                .as_deref()
                .map(humantime::parse_duration)
                .transpose())
            .context("invalid deadline")?,
            expectation: Expectation {
                verdict: self.verdict,
                may_miss_covers: self.small_bounds_may_miss_covers && !point.is_largest,
                property: self.property.clone(),
                length: self.length,
                states: self.states,
                depth: self.depth,
                walks: self.walks.map(NonZeroU64::get),
                properties: self.properties.clone(),
                dead_actions: self.dead_actions.clone(),
            },
            point,
        })
    }
}
