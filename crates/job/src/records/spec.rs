//! What a user asks for.

use std::collections::{BTreeMap, BTreeSet};

use fleetcheck_engine::{DeadlockMode, SearchOrder, Space, Tuning};
use fleetcheck_frontend::{DoubtName, Environment, JavaOperator, SourceFile};
use fleetcheck_simulation::WalkOptions;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::{CHECKER_VERSION, EarlyViolation, FORMAT_VERSION, Reductions, RuleCoverage};

/// Everything that determines a run. Nodes need no other input.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct RunSpec {
    pub format_version: u32,
    /// The path as the user typed it. It appears in diagnostics and is never opened.
    pub file_name: String,
    pub model_text: String,
    /// The configuration file of a TLA+ specification.
    #[serde(default)]
    pub config: Option<SourceFile>,
    /// The files that the model imports, directly or not, and then those that it reads as data.
    #[serde(default)]
    pub modules: Vec<SourceFile>,
    /// The `--library` directories as the user typed them. They are never opened.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub libraries: Vec<String>,
    /// Overrides of `const` declarations; the values are source text.
    pub constants: BTreeMap<String, String>,
    /// The client has read these variables for `IOEnv`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub environment: Environment,
    /// The client has found Java code for these operators.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub java_operators: Vec<JavaOperator>,
    pub options: RunOptions,
    pub adjustments: Adjustments,
}

/// What earlier searches of a run found out about it. See [`crate::RunResult::restart`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Adjustments {
    /// Symmetry reduction met a failure that it cannot decide, so it is off.
    pub is_symmetry_undecided: bool,
    /// A search on sets has met a doubt that only a flat search can confirm.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub needs_flat_space: bool,
    /// A search with frozen variables was so deep that a counter among them may have overflowed.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub needs_hidden_values: bool,
    /// The front end's description of a layout that holds the values which overflowed.
    pub layout_hint: Option<String>,
    /// The same for the layout of a search on sets.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub set_layout_hint: Option<String>,
    /// The states that the last search on sets had found when its layout overflowed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub set_state_count: Option<u128>,
    /// The states of a search with symmetry that verified safety. Liveness remains to be checked,
    /// without symmetry.
    pub orbit_count: Option<u128>,
    /// The model may be infinite without its `VIEW`, so that second search has the graph of the views.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub needs_view_graph: bool,
    /// How often a simulation has widened its layout.
    pub widening_count: u32,
    /// What random walks found beside an earlier search.
    #[serde(rename = "announcement")]
    pub early_violation: Option<EarlyViolation>,
    /// The other facts of the search with symmetry, which the result reports.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub orbit_facts: Option<OrbitFacts>,
}

/// The parts of a result that depend on whether the search used symmetry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OrbitFacts {
    pub level_counts: Option<Vec<u128>>,
    pub rule_coverage: Vec<RuleCoverage>,
    pub state_digest: String,
    pub reductions: Reductions,
}

/// The options of a run. `None` selects a default that depends on the model or the node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct RunOptions {
    pub por: PartialOrderReduction,
    #[serde(default)]
    pub search: Option<SearchOrder>,
    pub symmetry: Option<bool>,
    /// `false` searches as if the configuration had no `VIEW`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub view: Option<bool>,
    pub deadlock: Option<DeadlockMode>,
    pub skip_liveness: bool,
    pub max_depth: Option<u32>,
    /// The doubts that do not prevent the verdict "verified".
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub allow: BTreeSet<DoubtName>,
    /// Search for a shortest schedule that hits the cover with this name.
    pub witness: Option<String>,
    /// Take random walks instead of a search.
    pub simulation: Option<WalkOptions>,
    /// A sequential search expands the newest state first. Other searches ignore this.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_depth_first: bool,
    pub full_width: bool,
    pub tuning: Tuning,
    /// Threads per node.
    pub thread_count: Option<usize>,
    /// Memory per node, in bytes.
    pub memory_limit: Option<u64>,
    /// Disk space per node, in bytes.
    #[serde(default)]
    pub disk_limit: Option<u64>,
    /// The run comes from a log of version 1, where `liveness` in a model turned the default of `deadlock` off.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub has_version1_defaults: bool,
    /// Search without any view, even that which hides `TLCGet("level")`. Only `replay` does, so no log holds it.
    #[serde(skip)]
    pub merges_no_states: bool,
}

impl RunOptions {
    pub fn select_reduction(&self) -> PartialOrderReduction {
        match self.por {
            PartialOrderReduction::EdgeLean => PartialOrderReduction::Closure,
            other => other,
        }
    }

    /// Options that need levels select them, whatever `search` is.
    pub fn select_order(&self) -> SearchOrder {
        match self.max_depth.is_some() || self.witness.is_some() {
            true => SearchOrder::Levels,
            false => self.search.unwrap_or_default(),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum PartialOrderReduction {
    None,
    #[default]
    Closure,
    /// Only in stored results, runs and suites. A run that has it uses `Closure`.
    EdgeLean,
    /// Stores far fewer states of processes that mostly take private steps; turn it on for those.
    /// It is off by default because a state costs many times as much, and it excludes symmetry.
    /// See `journal/design/stubborn-sets.md`.
    Stubborn,
}

impl RunSpec {
    /// Creates a specification with default options and no constant overrides.
    pub fn new(file_name: impl Into<String>, model_text: impl Into<String>) -> Self {
        Self {
            format_version: FORMAT_VERSION,
            file_name: file_name.into(),
            model_text: model_text.into(),
            config: None,
            modules: Vec::new(),
            libraries: Vec::new(),
            constants: BTreeMap::new(),
            environment: Environment::new(),
            java_operators: Vec::new(),
            options: RunOptions::default(),
            adjustments: Adjustments::default(),
        }
    }

    /// Returns the same request with other `adjustments`.
    pub fn replace_adjustments(&self, adjustments: Adjustments) -> Self {
        Self {
            adjustments,
            ..self.clone()
        }
    }

    pub(crate) fn get_forced_space(&self) -> Option<Space> {
        let flat = self.adjustments.needs_flat_space.then_some(Space::Flat);
        flat.or(self.options.tuning.space)
    }

    /// Returns the specification that takes random walks through the same model. Walks visit concrete
    /// states, so they use no reduction.
    pub fn create_simulation(&self, walks: WalkOptions) -> Self {
        let options = RunOptions {
            simulation: Some(walks),
            por: PartialOrderReduction::None,
            symmetry: Some(false),
            max_depth: None,
            skip_liveness: self.options.skip_liveness || self.options.max_depth.is_some(),
            tuning: Tuning::default(),
            ..self.options.clone()
        };
        Self {
            options,
            ..self.replace_adjustments(Adjustments::default())
        }
    }

    /// Whether both specifications are equal except for their adjustments and libraries.
    pub fn is_same_request(&self, other: &Self) -> bool {
        let mut other = other.replace_adjustments(self.adjustments.clone());
        // The default of a stored run may have another name.
        if other.options.select_reduction() == self.options.select_reduction() {
            other.options.por = self.options.por;
        }
        other.options.has_version1_defaults = self.options.has_version1_defaults;
        // Older runs record no libraries. `modules` holds what was read from them.
        other.libraries.clone_from(&self.libraries);
        *self == other
    }

    /// Returns a hash of everything but the adjustments, the paths and the resource limits, in hexadecimal.
    pub fn compute_request_hash(&self) -> String {
        let mut spec = self.replace_adjustments(Adjustments::default());
        let names = (spec.config.iter_mut().chain(&mut spec.modules)).map(|file| &mut file.name);
        names.chain([&mut spec.file_name]).for_each(String::clear);
        spec.libraries.clear();
        let options = &mut spec.options;
        (
            options.thread_count,
            options.memory_limit,
            options.disk_limit,
        ) = (None, None, None);
        hex::encode(Sha256::digest(
            serde_json::to_vec(&spec).expect("every map key is a string"),
        ))
    }

    /// Lists the texts of the model file, the configuration and the modules.
    pub fn list_texts(&self) -> impl Iterator<Item = &str> {
        let others = self.config.iter().chain(&self.modules);
        std::iter::once(self.model_text.as_str()).chain(others.map(|file| file.text.as_str()))
    }

    /// Returns the names and the SHA-256 hashes of a TLA+ module, of its configuration and of its imports.
    pub fn compute_source_hashes(&self) -> Vec<(String, String)> {
        let files = self.config.iter().flat_map(|config| {
            [
                (&self.file_name, &self.model_text),
                (&config.name, &config.text),
            ]
        });
        (files.chain(self.modules.iter().map(|it| (&it.name, &it.text))))
            .map(|(name, text)| (name.clone(), hex::encode(Sha256::digest(text))))
            .collect()
    }

    /// Returns the SHA-256 hash of all source texts, separated by NUL, in hexadecimal.
    pub fn compute_model_hash(&self) -> String {
        hex::encode(Sha256::digest(itertools::join(self.list_texts(), "\0")))
    }

    /// Returns the value for `Resources::identity`: a hash of `run_id`, the checker version and
    /// the specification without its file name and resource limits.
    pub fn compute_identity(&self, run_id: &str) -> [u8; 32] {
        let options = RunOptions {
            thread_count: None,
            memory_limit: None,
            disk_limit: None,
            ..self.options.clone()
        };
        let input = (
            run_id,
            CHECKER_VERSION,
            self.compute_model_hash(),
            &self.constants,
            &self.environment,
            Adjustments {
                early_violation: None,
                ..self.adjustments.clone()
            },
            options,
        );
        let encoded = postcard::to_stdvec(&input).expect("every field has a postcard encoding");
        Sha256::digest(encoded).into()
    }
}
