//! One member's part of a run: a search with random walks beside it, or a simulation.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use fleetcheck_engine::{
    Advance, CopyStream, Engine, EngineError, LedgerEntry, Outbox, Participant, Progress,
    Resources, Space, StealReply, Summary, WalkProgress,
};
use fleetcheck_simulation::{Simulation, WalkProblem};
use serde::{Deserialize, Serialize};

use crate::comparison::BackgroundComparison;
use crate::side_searches::background_walks::{BackgroundWalks, PassedSegments};
use crate::{Doubt, EarlyViolation, Job, JobError, RunResult, Verdict};

pub struct Execution {
    job: Job,
    method: Method,
    comparison: Arc<BackgroundComparison>,
    member: AtomicUsize,
    /// A merged report of this epoch has held an early violation.
    is_violation_shared: AtomicBool,
}

enum Method {
    Search(Box<Engine>, BackgroundWalks),
    Simulation {
        simulation: Box<Simulation>,
        problem: Arc<WalkProblem>,
        /// The fields of the result that no walk changes.
        base: Box<RunResult>,
        /// A confirmed violation, which is the verdict if the run stops before shrinking ends.
        early_violation: OnceLock<WalkProgress>,
    },
}

impl Execution {
    pub fn new(job: Job, resources: Resources) -> Result<Self, EngineError> {
        let comparison = job.create_comparison(resources.thread_count);
        let method = match job.spec.options.simulation {
            None => {
                let walks = BackgroundWalks::start(&job, &resources);
                let mut problem = job.get_problem();
                problem.oracle = Some(comparison.clone());
                Method::Search(Engine::new(problem, resources)?.into(), walks)
            }
            Some(options) => {
                let problem = job.create_walk_problem(options);
                let earlier = (job.spec.adjustments.early_violation.as_ref())
                    .map(|it| it.to_result().into_walk_progress());
                Method::Simulation {
                    early_violation: earlier.map(OnceLock::from).unwrap_or_default(),
                    simulation: Simulation::new(problem.clone(), resources).into(),
                    problem,
                    base: job.create_incomplete(&[], "").into(),
                }
            }
        };
        Ok(Self {
            job,
            method,
            comparison,
            member: AtomicUsize::new(0),
            is_violation_shared: AtomicBool::new(false),
        })
    }

    fn get_participant(&self) -> &dyn Participant {
        match &self.method {
            Method::Search(engine, _) => &**engine,
            Method::Simulation { simulation, .. } => &**simulation,
        }
    }

    fn get_walks(&self) -> Option<&BackgroundWalks> {
        match &self.method {
            Method::Search(_, walks) => Some(walks),
            Method::Simulation { .. } => None,
        }
    }

    /// Creates the result after the last round, which gave `summary`.
    pub fn finish(&self, summary: Summary) -> Result<RunResult, JobError> {
        let walks = match &self.method {
            Method::Search(_, walks) => walks,
            Method::Simulation {
                simulation,
                problem,
                early_violation,
                ..
            } => {
                let (job, (statistics, finding)) = (&self.job, simulation.get_outcome());
                let announce = &|it: RunResult| _ = early_violation.set(it.into_walk_progress());
                return job.finish_and_announce_walks(
                    problem,
                    &statistics,
                    finding,
                    Some(announce),
                );
            }
        };
        walks.stop_timed_walks();
        self.comparison.finish_comparisons()?;
        let state_count = summary.states.count;
        // Sets hold every state of an orbit.
        let is_on_sets = (summary.execution.as_ref()).is_some_and(|it| it.space == Space::Sets);
        let mut result = self.job.finish(summary)?;
        if self.job.settings.order_dependency.is_some() {
            return Ok(result);
        }
        if result.violation.is_none() && !is_on_sets {
            walks.complete_required_walks(state_count, &self.job.stop)?;
        }
        let early_violation = walks
            .get_early_violation()
            .and_then(EarlyViolation::from_progress);
        if let Some(adjustments) = &mut result.restart {
            adjustments.early_violation = early_violation;
        } else if let (None, Some(violation)) = (&result.violation, early_violation) {
            result = result.adopt_walks(Some(violation.to_result()));
            result.restore_trace(&self.job.spec)?;
        } else if result.verdict == Verdict::Verified {
            result = self.job.settle_doubts(result)?;
        }
        self.job.check_possibilities(&mut result)?;
        result.apply_doubts();
        Ok(result)
    }

    /// Creates the result of a run in this process that has stopped after `levels`, without its walks:
    /// see [`RunResult::adopt_walks`]. Waits for a running round.
    pub fn describe_stop(&self, levels: &[LedgerEntry], reason: String) -> RunResult {
        match &self.method {
            Method::Search(engine, _) => {
                let (progress, coverage) = (self.get_progress(), engine.describe_coverage());
                (self.job).describe_stopped_search(levels, &progress, coverage, reason)
            }
            Method::Simulation { .. } => self.job.create_incomplete(levels, reason),
        }
    }

    /// See [`Engine::save_checkpoint`]. A simulation does not resume.
    pub fn save_checkpoint(&self) {
        if let Method::Search(engine, _) = &self.method {
            engine.save_checkpoint();
        }
    }
}

/// Precedes the report of the method.
#[derive(Default, Serialize, Deserialize)]
struct JobReport {
    first_violation: Option<String>,
    early_violation: Option<WalkProgress>,
    passed_segments: PassedSegments,
}

fn join_report(walks: &JobReport, report: &[u8]) -> Vec<u8> {
    let mut bytes = postcard::to_stdvec(walks).expect("a report is serializable");
    bytes.extend_from_slice(report);
    bytes
}

fn split_report(bytes: &[u8]) -> Result<(JobReport, &[u8]), EngineError> {
    postcard::take_from_bytes(bytes)
        .map_err(|error| EngineError::Internal(format!("malformed report: {error}")))
}

impl Participant for Execution {
    fn begin_epoch(
        &self,
        member: usize,
        member_count: usize,
        committed: &[LedgerEntry],
    ) -> Result<(), EngineError> {
        self.member.store(member, Relaxed);
        self.comparison.set_member(member);
        self.is_violation_shared.store(false, Relaxed);
        self.get_walks()
            .inspect(|walks| walks.set_member(member, member_count));
        (self.get_participant()).begin_epoch(member, member_count, committed)
    }

    fn abort_epoch(&self) {
        self.get_walks().inspect(|walks| walks.set_idle(false));
        self.get_participant().abort_epoch();
    }

    fn request_stop(&self, leaving_members: &[u32]) {
        self.get_participant().request_stop(leaving_members);
    }

    fn get_drained_count(&self) -> Option<usize> {
        self.get_participant().get_drained_count()
    }

    fn get_copy_stream(&self) -> Option<&dyn CopyStream> {
        self.get_participant().get_copy_stream()
    }

    fn run_round(&self, outbox: &dyn Outbox) -> Result<(), EngineError> {
        self.get_participant().run_round(outbox)
    }

    fn deliver_batch(&self, round: u64, batch: Vec<u8>) -> Result<(), EngineError> {
        self.get_participant().deliver_batch(round, batch)
    }

    fn run_idle_work(&self) -> Result<bool, EngineError> {
        self.get_participant().run_idle_work()
    }

    fn is_stealing_enabled(&self) -> bool {
        self.get_participant().is_stealing_enabled()
    }

    fn take_chunk(&self, round: u64) -> StealReply {
        self.get_participant().take_chunk(round)
    }

    fn run_chunk(&self, chunk: &[u8], outbox: &dyn Outbox) -> Result<(), EngineError> {
        self.get_participant().run_chunk(chunk, outbox)
    }

    fn take_report(&self) -> Vec<u8> {
        let walks = self.get_walks().map(|walks| JobReport {
            first_violation: self.comparison.first_violation.get().cloned(),
            early_violation: (walks.get_early_violation())
                .filter(|_| !self.is_violation_shared.load(Relaxed))
                .cloned(),
            passed_segments: walks.get_passed_segments(),
        });
        join_report(
            &walks.unwrap_or_default(),
            &self.get_participant().take_report(),
        )
    }

    fn merge_reports(&self, reports: &[Vec<u8>]) -> Result<Vec<u8>, EngineError> {
        let (mut merged_job, mut inner_reports) = (JobReport::default(), Vec::new());
        for report in reports {
            let (walks, report) = split_report(report)?;
            let violations = merged_job
                .early_violation
                .into_iter()
                .chain(walks.early_violation);
            merged_job.early_violation =
                violations.min_by_key(|it| (it.result.len(), it.result.clone()));
            merged_job.first_violation = merged_job.first_violation.max(walks.first_violation);
            merged_job.passed_segments.merge(&walks.passed_segments);
            inner_reports.push(report.to_vec());
        }
        let merged = self.get_participant().merge_reports(&inner_reports)?;
        Ok(join_report(&merged_job, &merged))
    }

    fn advance_round(&self, merged_report: &[u8]) -> Result<Advance, EngineError> {
        let (job_report, report) = split_report(merged_report)?;
        let advance = self.get_participant().advance_round(report)?;
        if let Some((walks, early_violation)) = self.get_walks().zip(job_report.early_violation) {
            walks.adopt_early_violation(early_violation);
            self.is_violation_shared.store(true, Relaxed);
        }
        if let Some(description) = job_report.first_violation {
            _ = self.comparison.first_violation.set(description);
        }
        if let Method::Search(engine, walks) = &self.method {
            walks.set_idle(engine.is_idle());
            walks.record_progress(engine.count_flat_states(), &job_report.passed_segments);
        }
        Ok(advance)
    }

    fn get_progress(&self) -> Progress {
        let walks = match &self.method {
            // Only the progress of member 0 reaches the leader.
            _ if self.member.load(Relaxed) > 0 => None,
            Method::Search(_, walks) => walks.get_early_violation().cloned(),
            Method::Simulation {
                simulation,
                problem,
                base,
                early_violation,
            } => early_violation.get().cloned().or_else(|| {
                let (statistics, finding) = simulation.get_outcome();
                let base = RunResult {
                    has_unconfirmed_violation: finding.is_some(),
                    ..RunResult::clone(base)
                };
                let result = (self.job).describe_walks(base, &problem.options, &statistics);
                Some(result.into_walk_progress())
            }),
        };
        let mut progress = self.get_participant().get_progress();
        if self.get_walks().is_some_and(BackgroundWalks::is_awaited) {
            (progress.phase, progress.phase_percentage) = ("walking".to_owned(), None);
        }
        // A witness is the violation of an invariant that the user has not written.
        if self.job.settings.witness.is_none() {
            progress.first_violation = self.comparison.first_violation.get().cloned();
            progress.has_counterexample |= progress.first_violation.is_some();
        }
        let doubts = (progress.remarks.iter()).filter_map(|remark| Doubt::decode_remark(remark));
        let doubts = self
            .job
            .spec
            .options
            .mark_doubts(doubts.chain(self.job.compiled.encoding.list_doubts()));
        Progress {
            walks: walks.map(Box::new),
            remarks: doubts.iter().map(Doubt::encode_remark).collect(),
            ..progress
        }
    }
}
