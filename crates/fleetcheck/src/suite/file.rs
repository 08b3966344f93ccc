//! The TOML file that lists the cases of a suite.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use fleetcheck_engine::{DeadlockMode, SearchOrder};
use fleetcheck_job::{DEFAULT_MAX_DEPTH, PartialOrderReduction, RunSpec, Verdict, WalkOptions};
use itertools::Itertools;
use serde::Deserialize;

use super::sweep::{Point, format_value, list_points};
use super::{Case, Expectation};
use crate::arguments::{ResourceArguments, RunArguments, Switch};
use crate::exit::CommandError;
use crate::files::read_text_file;
use crate::model_files::ModelArguments;

const SUITE_VERSION: u32 = 1;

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
    deadlock: Option<DeadlockMode>,
    #[serde(default)]
    skip_liveness: bool,
    max_depth: Option<u32>,
    witness: Option<String>,
    walks: Option<NonZeroU64>,
    seed: Option<u64>,
    verdict: Verdict,
    property: Option<String>,
    length: Option<usize>,
    states: Option<u64>,
    depth: Option<u32>,
    estimated_states: Option<u64>,
}

/// Reads the suite at `path` and validates every model, so that no run starts before a typing
/// error is reported. Returns the cases whose name contains `filter`, smallest first: by expected
/// or estimated states (0 if the entry has neither), then by the number of state fields.
pub fn load_cases(path: &Path, filter: &str, resources: &ResourceArguments) -> Result<Vec<Case>> {
    let text = read_text_file(path)?;
    let directory = path.parent().unwrap_or(Path::new(""));
    parse_cases(&text, directory, filter, resources)
        .with_context(|| CommandError::Invalid(format!("invalid suite {}", path.display())))
}

fn parse_cases(
    text: &str,
    directory: &Path,
    filter: &str,
    resources: &ResourceArguments,
) -> Result<Vec<Case>> {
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
    let mut sized_cases = Vec::new();
    let entries = suite.run.iter().zip(1..);
    for (entry, number) in entries.filter(|(entry, _)| entry.name.contains(filter)) {
        let create_context = || format!("run {:?}", entry.name);
        let points = list_points(&entry.sweep).with_context(create_context)?;
        for (point, point_number) in points.into_iter().zip(1..) {
            let case = entry
                .create_case((number, point_number), point, directory, resources)
                .with_context(create_context)?;
            let field_count = fleetcheck_job::validate_spec(&case.spec)
                .with_context(|| format!("run {:?}", case.name))?;
            let state_count = entry.states.or(entry.estimated_states).unwrap_or(0);
            sized_cases.push(((state_count, field_count), case));
        }
    }
    ensure!(!sized_cases.is_empty(), "no run name contains {filter:?}");
    sized_cases.sort_by_key(|(size, _)| *size);
    Ok(sized_cases.into_iter().map(|(_, case)| case).collect())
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

    fn create_case(
        &self,
        (number, point_number): (usize, usize),
        point: Point,
        directory: &Path,
        resources: &ResourceArguments,
    ) -> Result<Case> {
        self.check_method()?;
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
        let constants =
            (self.constants.iter()).map(|(name, value)| (name.clone(), format_value(value)));
        // A suite that was written on Windows may separate directories with backslashes.
        let resolve_path = |path: &String| directory.join(path.replace('\\', "/"));
        let arguments = RunArguments {
            model: ModelArguments {
                path: resolve_path(&self.model),
                config: self.config.as_ref().map(resolve_path),
                libraries: self.libraries.iter().map(resolve_path).collect(),
            },
            constants: constants.chain(point.constants.clone()).collect(),
            por: self.por,
            search: self.search.or(self.depth.map(|_| SearchOrder::Levels)),
            symmetry: self.symmetry,
            deadlock: self.deadlock,
            skip_liveness: self.skip_liveness,
            max_depth: self.max_depth.filter(|_| self.walks.is_none()),
            witness: self.witness.clone(),
            resources: resources.clone(),
        };
        Ok(Case {
            number,
            name: match self.sweep.is_empty() {
                true => self.name.clone(),
                false => format!("{} [{}]", self.name, point.format_constants()),
            },
            entry_name: self.name.clone(),
            point_number,
            spec: self.select_method(arguments.create_spec()?),
            expectation: Expectation {
                verdict: self.verdict,
                may_miss_covers: self.small_bounds_may_miss_covers && !point.is_largest,
                property: self.property.clone(),
                length: self.length,
                states: self.states,
                depth: self.depth,
                walks: self.walks.map(NonZeroU64::get),
            },
            point,
        })
    }
}
