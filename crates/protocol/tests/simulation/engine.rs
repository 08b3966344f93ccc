//! The real engine on one thread per worker, with real files.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use fleetcheck_engine::{
    DeadlockMode, Engine, Hook, Outbox, Participant, Problem, Resources, SearchOrder, StealReply,
    Summary, Tuning,
};
use fleetcheck_job::{JobError, PartialOrderReduction, RunSpec, prepare};
use fleetcheck_protocol::Search;
use fleetcheck_protocol::message::{Outcome, encode_message};
use fleetcheck_testkit::generator::{Profile, generate_model};
use fleetcheck_testkit::members::search_alone;
use fleetcheck_testkit::product::draw_hooks;
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;

use crate::faults::{DiskFault, PlantedFault};
use crate::network::Host;
use crate::process::{SimulatedSearch, Workload};

const CURSOR: &str = include_str!("../../../../models/cursor.m");
const DEDUP: &str = include_str!("../../../../models/dedup.m");

/// Models of the library, each with a constant to set to false.
const LIBRARY_MODELS: &[(&str, Option<&str>)] = &[
    (CURSOR, None),
    (CURSOR, Some("FENCE_GAPS")),
    (DEDUP, None),
    (DEDUP, None),
    (DEDUP, Some("RETAIN_UNTIL_RETIRED")),
];

pub struct EngineWorkload {
    problem: Problem,
    /// Holds one directory per host. `None` keeps all states in memory.
    disks: Option<TempDir>,
}

fn generate_spec(random: &mut ChaCha8Rng) -> RunSpec {
    let mut spec = if random.random() {
        let &(text, defect) = LIBRARY_MODELS.choose(random).unwrap();
        let mut spec = RunSpec::new("model.m", text);
        spec.constants
            .extend(defect.map(|name| (name.into(), "false".into())));
        spec
    } else {
        RunSpec::new(
            "model.m",
            generate_model(random.random(), Profile::Full).text,
        )
    };
    let options = &mut spec.options;
    options.thread_count = Some(1);
    options.por = match random.random_range(0..6) {
        0 => PartialOrderReduction::None,
        1 => PartialOrderReduction::Stubborn,
        _ => PartialOrderReduction::Closure,
    };
    options.symmetry = random.random::<bool>().then_some(false);
    options.deadlock = random.random_ratio(3, 4).then_some(DeadlockMode::Off);
    options.max_depth = random
        .random_ratio(1, 10)
        .then(|| random.random_range(0..12));
    options.search = random.random::<bool>().then_some(SearchOrder::Levels);
    options.full_width = random.random_ratio(2, 3);
    // Every setting that would otherwise depend on the wall clock is fixed.
    options.tuning = Tuning {
        stealing: Some(random.random()),
        checkpoint_interval_ms: Some(0),
        ignore_speeds: true,
        rebalance_threshold: random
            .random::<bool>()
            .then(|| random.random_range(20..500)),
        widening_threshold: Some(random.random_range(1..300)),
        ..Tuning::default()
    };
    spec
}

impl EngineWorkload {
    pub fn generate(random: &mut ChaCha8Rng) -> Self {
        let mut problem = loop {
            match prepare(&generate_spec(random)) {
                Ok(job) => break job.get_problem(),
                // Stubborn sets refuse some combinations of options.
                Err(JobError::Invalid(_)) => {}
                Err(error) => panic!("{error}"),
            }
        };
        problem.hooks = draw_hooks(&mut fastrand::Rng::with_seed(random.random()));
        Self {
            problem,
            disks: random.random_ratio(1, 3).then(|| TempDir::new().unwrap()),
        }
    }

    /// Gives every worker a disk, so that it holds copies, and cuts the levels into pieces.
    pub fn add_copies(mut self) -> Self {
        self.problem.hooks.enabled.push(Hook::RandomPieces);
        self.disks = Some(TempDir::new().unwrap());
        self
    }

    pub fn from_problem(problem: Problem) -> Self {
        Self {
            problem,
            disks: None,
        }
    }

    /// Searches `spec` without disks.
    pub fn new(spec: &RunSpec) -> Self {
        Self::from_problem(prepare(spec).unwrap().get_problem())
    }

    /// Returns the summary of a search without a cluster, and about how many rounds it takes.
    pub fn search_alone(&self) -> (Summary, u32) {
        let summary = search_alone(&self.problem);
        let levels = search_alone(&Problem {
            order: SearchOrder::Levels,
            ..self.problem.clone()
        });
        let level_count = levels.level_counts.unwrap().len() as u32;
        let sweeps_levels = self.problem.check_liveness || summary.counterexample.is_some();
        let round_count = 4 + level_count * (1 + u32::from(sweeps_levels));
        (
            Summary {
                member_states: Vec::new(),
                execution: None,
                ..summary
            },
            round_count,
        )
    }

    fn find_directory(&self, host: Host) -> Option<PathBuf> {
        self.disks
            .as_ref()
            .map(|disks| disks.path().join(host.to_string()))
    }
}

impl Workload for EngineWorkload {
    fn create_search(
        &self,
        host: Host,
        planted_fault: Option<PlantedFault>,
    ) -> Arc<dyn SimulatedSearch> {
        let mut problem = self.problem.clone();
        (problem.hooks.enabled).extend([Hook::DeferChunks, Hook::WriteSynchronously]);
        if let Some(PlantedFault::Engine(hook)) = planted_fault {
            problem.hooks.enabled.push(hook);
        }
        let resources = Resources {
            directory: self.find_directory(host),
            ..Resources::new(1, 1 << 40)
        };
        let node = Engine::new(problem, resources).unwrap();
        Arc::new(EngineSearch { node })
    }

    fn damage_disk(&self, host: Host, fault: DiskFault, random: &mut ChaCha8Rng) {
        let Some(directory) = self.find_directory(host) else {
            return;
        };
        let paths = list_files(&directory);
        let Some(path) = paths.choose(random) else {
            return;
        };
        let mut bytes = fs::read(path).unwrap();
        let index = (random.random::<f64>() * bytes.len() as f64) as usize;
        match fault {
            DiskFault::Wipe => paths.iter().try_for_each(fs::remove_file),
            DiskFault::RemoveFile => fs::remove_file(path),
            DiskFault::TruncateFile => fs::write(path, &bytes[..index]),
            DiskFault::FlipBit => {
                bytes
                    .iter_mut()
                    .skip(index)
                    .take(1)
                    .for_each(|byte| *byte ^= 1);
                fs::write(path, bytes)
            }
            DiskFault::CopyOtherDisk => {
                list_files(&directory.with_file_name((host ^ 1).to_string()))
                    .iter()
                    .try_for_each(|source| {
                        fs::copy(source, directory.join(source.file_name().unwrap())).map(drop)
                    })
            }
            DiskFault::FailWrites => {
                fs::remove_dir_all(&directory).and_then(|()| fs::write(&directory, ""))
            }
        }
        .unwrap();
    }
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(directory).into_iter().flatten();
    let mut paths: Vec<_> = entries.map(|entry| entry.unwrap().path()).collect();
    paths.sort();
    paths
}

struct EngineSearch {
    node: Engine,
}

impl Search for EngineSearch {
    fn get_participant(&self) -> &dyn Participant {
        &self.node
    }

    fn encode_result(&self, summary: Summary) -> Result<Vec<u8>, Outcome> {
        Ok(encode_message(&summary))
    }
}

impl SimulatedSearch for EngineSearch {
    fn take_work_units(&self) -> u32 {
        1
    }

    fn get_step_name(&self) -> &'static str {
        self.node.get_step_name()
    }

    fn run_deferred_chunk(&self, outbox: &dyn Outbox) -> bool {
        // An aborted epoch leaves its chunks in the queue.
        matches!(self.node.take_deferred_chunk(), StealReply::Chunk(chunk) if self.node.run_chunk(&chunk, outbox).is_ok())
    }
}
