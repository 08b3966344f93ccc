//! One member of a simulation. A round is a time slice, and the members exchange only reports.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use fleetcheck_engine::{
    Advance, EngineError, LedgerEntry, LedgerUpdate, MemoryLease, Outbox, Participant, Progress,
    Resources, STACK_SIZE, StealReply, Summary, catch_panic, measure_anonymous_bytes,
};
use fleetcheck_model::CancellationToken;
use parking_lot::Mutex;

use crate::agreement::{Agreement, Report, SliceReport, get_limit_after, keep_least_finding};
use crate::{Finding, WalkContext, WalkProblem, WalkStatistics, Walker};

/// A slice takes this share of the epoch so far, within the bounds. That limits both the wait for the
/// others after a finding, and the share of the barriers.
const SLICE_DIVISOR: u32 = 4;
const MIN_SLICE: Duration = Duration::from_millis(20);
const MAX_SLICE: Duration = Duration::from_millis(500);

/// The batches of this member in an epoch: of each `stride` consecutive ones, `width` from `first` on.
struct Assignment {
    first: u64,
    width: u64,
    stride: u64,
    begun_count: AtomicU64,
}

impl Assignment {
    fn get_batch(&self, position: u64) -> u64 {
        self.first + position / self.width * self.stride + position % self.width
    }
}

/// The finished batches that are not settled.
#[derive(Default)]
struct Results {
    statistics: BTreeMap<u64, WalkStatistics>,
    finding: Option<Finding>,
}

struct Member {
    index: usize,
    epoch_start: Instant,
    /// `None` in the first round of an epoch.
    assignment: Option<Assignment>,
    /// The current round settles the finished batches below this index.
    settled_limit: u64,
    agreement: Agreement,
    walkers: Vec<Walker>,
    results: Mutex<Results>,
}

pub struct Simulation {
    problem: Arc<WalkProblem>,
    stop: CancellationToken,
    memory_lease: Option<Arc<MemoryLease>>,
    member: Mutex<Member>,
    /// All walks of all members as of the last round, and the least finding so far.
    outcome: Mutex<(WalkStatistics, Option<Finding>)>,
    /// The number of leaving members. Walks need no commit, so any round can be the last of an epoch.
    stop_request: Mutex<Option<usize>>,
}

impl Simulation {
    pub fn new(problem: Arc<WalkProblem>, resources: Resources) -> Self {
        let (stop, thread_count) = (CancellationToken::default(), resources.thread_count);
        (resources.memory_lease.iter()).for_each(|lease| lease.attach_search(&stop));
        let context = WalkContext::new(resources.memory_limit, thread_count, stop.clone());
        let statistics = WalkStatistics::new(problem.model.get_description());
        let member = Member {
            index: 0,
            epoch_start: Instant::now(),
            assignment: None,
            settled_limit: 0,
            agreement: Agreement {
                statistics: statistics.clone(),
                ..Agreement::default()
            },
            walkers: Vec::from_iter((0..thread_count).map(|_| Walker::new(&problem, &context))),
            results: Mutex::default(),
        };
        Self {
            problem,
            stop,
            memory_lease: resources.memory_lease,
            member: Mutex::new(member),
            outcome: Mutex::new((statistics, None)),
            stop_request: Mutex::default(),
        }
    }

    /// Returns the walks and the least finding so far. Both are final after the last round.
    pub fn get_outcome(&self) -> (WalkStatistics, Option<Finding>) {
        self.outcome.lock().clone()
    }
}

/// What the threads of a member share in a round.
struct Slice<'a> {
    problem: &'a WalkProblem,
    assignment: &'a Assignment,
    results: &'a Mutex<Results>,
    batch_limit: AtomicU64,
    end: Instant,
}

impl Slice<'_> {
    fn run_walks(&self, walker: &mut Walker) -> Result<(), EngineError> {
        loop {
            if walker.batch.is_none() {
                let position = self.assignment.begun_count.fetch_add(1, Relaxed);
                let index = self.assignment.get_batch(position);
                if index >= self.problem.options.count_batches() {
                    return Ok(());
                }
                walker.begin_batch(index);
            }
            if (walker.batch.iter()).any(|batch| batch.index >= self.batch_limit.load(Relaxed)) {
                return Ok(());
            }
            if let Some(batch) = walker.continue_batch()? {
                if let Some(finding) = &batch.finding {
                    let limit = get_limit_after(finding, &self.problem.options);
                    self.batch_limit.fetch_min(limit, Relaxed);
                }
                let results = &mut *self.results.lock();
                results.statistics.insert(batch.index, batch.statistics);
                keep_least_finding(&mut results.finding, batch.finding);
            }
            if Instant::now() >= self.end {
                return Ok(());
            }
        }
    }
}

impl Member {
    fn create_report(&mut self) -> Report {
        let Some(assignment) = &self.assignment else {
            return Report::Inventory {
                members: vec![(self.index, self.walkers.len() as u64)],
                agreement: self.agreement.clone(),
            };
        };
        let results = self.results.get_mut();
        let unused_batch = assignment.get_batch(assignment.begun_count.load(Relaxed));
        let mut report = SliceReport {
            open_batch: unused_batch,
            unused_batch,
            finding: results.finding.take(),
            ..SliceReport::default()
        };
        for (_, statistics) in (results.statistics).extract_if(..self.settled_limit, |_, _| true) {
            report.settled.merge(&statistics);
        }
        (results.statistics.values()).for_each(|statistics| report.unsettled.merge(statistics));
        for batch in self.walkers.iter().flat_map(|walker| &walker.batch) {
            report.open_batch = report.open_batch.min(batch.index);
            report.unsettled.merge(&batch.statistics);
        }
        Report::Slice(report)
    }

    fn assign_batches(&mut self, members: &[(usize, u64)]) {
        let earlier = members.iter().filter(|member| member.0 < self.index);
        self.settled_limit = self.agreement.next_batch;
        self.assignment = Some(Assignment {
            first: self.agreement.next_batch + earlier.map(|member| member.1).sum::<u64>(),
            width: self.walkers.len() as u64,
            stride: members.iter().map(|member| member.1).sum(),
            begun_count: AtomicU64::new(0),
        });
    }
}

fn encode_report(report: &Report) -> Vec<u8> {
    postcard::to_stdvec(report).expect("a report is serializable")
}

fn decode_report(bytes: &[u8]) -> Result<Report, EngineError> {
    postcard::from_bytes(bytes)
        .map_err(|error| EngineError::Internal(format!("malformed report: {error}")))
}

fn refuse_traffic() -> Result<(), EngineError> {
    let message = "the members of a simulation exchange only reports";
    Err(EngineError::Internal(message.to_owned()))
}

impl Participant for Simulation {
    fn begin_epoch(&self, index: usize, _: usize, _: &[LedgerEntry]) -> Result<(), EngineError> {
        let member = &mut *self.member.lock();
        (member.index, member.epoch_start) = (index, Instant::now());
        (member.assignment, member.results) = Default::default();
        (member.walkers.iter_mut()).for_each(|walker| walker.batch = None);
        *self.stop_request.lock() = None;
        self.stop.set_aborted(false);
        Ok(())
    }

    fn abort_epoch(&self) {
        self.stop.set_aborted(true);
    }

    fn request_stop(&self, leaving_members: &[u32]) {
        *self.stop_request.lock() = Some(leaving_members.len());
    }

    fn get_drained_count(&self) -> Option<usize> {
        *self.stop_request.lock()
    }

    fn run_round(&self, _: &dyn Outbox) -> Result<(), EngineError> {
        let member = &mut *self.member.lock();
        let Some(assignment) = &member.assignment else {
            return Ok(());
        };
        let duration = (member.epoch_start.elapsed() / SLICE_DIVISOR).clamp(MIN_SLICE, MAX_SLICE);
        let slice = &Slice {
            problem: &self.problem,
            assignment,
            results: &member.results,
            batch_limit: member
                .agreement
                .get_batch_limit(&self.problem.options)
                .into(),
            end: Instant::now() + duration,
        };
        let result = std::thread::scope(|scope| {
            let spawn_thread = |walker| {
                (std::thread::Builder::new().stack_size(STACK_SIZE))
                    .spawn_scoped(scope, move || catch_panic(|| slice.run_walks(walker)))
                    .map_err(|error| {
                        EngineError::Exhausted(format!("cannot start a thread: {error}"))
                    })
            };
            let (first, others) = member
                .walkers
                .split_first_mut()
                .expect("a member has threads");
            let threads: Vec<_> = others.iter_mut().map(spawn_thread).collect();
            slice.run_walks(first)?;
            (threads.into_iter()).try_for_each(|thread| thread?.join().expect("panics are caught"))
        });
        let exhaustion = (self.memory_lease.as_ref()).and_then(|lease| lease.describe_exhaustion());
        result.map_err(|error| exhaustion.map_or(error, EngineError::Exhausted))
    }

    fn deliver_batch(&self, _: u64, _: Vec<u8>) -> Result<(), EngineError> {
        refuse_traffic()
    }

    fn is_stealing_enabled(&self) -> bool {
        false
    }

    fn take_chunk(&self, _: u64) -> StealReply {
        StealReply::Empty
    }

    fn run_chunk(&self, _: &[u8], _: &dyn Outbox) -> Result<(), EngineError> {
        refuse_traffic()
    }

    fn take_report(&self) -> Vec<u8> {
        encode_report(&self.member.lock().create_report())
    }

    fn merge_reports(&self, reports: &[Vec<u8>]) -> Result<Vec<u8>, EngineError> {
        let describe_error = || EngineError::Internal("the reports are of different rounds".into());
        let (first, others) = reports.split_first().ok_or_else(describe_error)?;
        let merged = (others.iter()).try_fold(decode_report(first)?, |merged, report| {
            (merged.merge(decode_report(report)?)).ok_or_else(describe_error)
        });
        Ok(encode_report(&merged?))
    }

    fn advance_round(&self, merged_report: &[u8]) -> Result<Advance, EngineError> {
        let (member, options) = (&mut *self.member.lock(), &self.problem.options);
        let mut statistics = WalkStatistics::default();
        match decode_report(merged_report)? {
            Report::Inventory { members, agreement } => {
                member.agreement = agreement;
                member.assign_batches(&members);
            }
            Report::Slice(mut report) => {
                statistics = std::mem::take(&mut report.unsettled);
                member.settled_limit =
                    (member.agreement).advance(report, member.settled_limit, options);
            }
        }
        let (agreement, is_finished) = (&member.agreement, member.agreement.is_finished(options));
        if is_finished && options.walk_count.is_some() {
            statistics = WalkStatistics::default();
        }
        statistics.merge(&agreement.statistics);
        *self.outcome.lock() = (statistics, agreement.finding.clone());
        Ok(match is_finished {
            true => Advance::Finished(Box::<Summary>::default()),
            false => Advance::Continue(LedgerUpdate::default()),
        })
    }

    fn get_progress(&self) -> Progress {
        Progress {
            phase: "simulating".to_owned(),
            memory_bytes: measure_anonymous_bytes(),
            ..Progress::default()
        }
    }
}
