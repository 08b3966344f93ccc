//! Replays a schedule with a reference interpreter, without any reduction.

mod checks;
mod ending;
mod explanation;
mod goal;
mod lasso;
mod naming;
pub(crate) mod path;
mod region;
mod state_checksums;
mod substitution;
mod walk;

use std::collections::HashSet;

use fleetcheck_model::DeadlockMode;
use serde::Serialize;

use crate::catalog::Catalogs;
use crate::{Binding, Claim, Interpreter, Schedule, TraceStep, Value, Violation};
pub(crate) use checks::check_step;
use ending::{check_deadlock, check_goals, check_lasso, close_loop};
use goal::{Goal, find_ambiguity, find_unresolved_step};
pub(crate) use naming::name_path;
pub use naming::{SearchStep, Target};
use substitution::find_moved_steps;
use walk::{Halt, Walk};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum ReplayStatus {
    /// The violation that the schedule claims occurs.
    Reproduced,
    /// It does not, but the path violates something else.
    OtherViolation,
    /// Every name resolves, a guard or an assumption blocks a step, and the steps before it have no violation.
    NotApplicable,
    /// Every step applies, and the path has no violation of any kind.
    Gone,
    /// The model lacks something that the schedule names, a step may belong to another rule, or a
    /// limit was reached.
    Undecided,
}

/// Its JSON form is the output of `replay --json`.
#[derive(Clone, Debug, Serialize)]
pub struct ReplayReport {
    pub outcome: ReplayStatus,
    pub message: String,
    /// The first step that no longer applies; 0 is the start state.
    pub inapplicable_step: Option<usize>,
    pub violation: Option<Violation>,
    /// The steps that applied.
    pub trace: Vec<TraceStep>,
}

impl ReplayReport {
    /// Creates a report without a trace.
    pub fn create_undecided(reason: &str) -> Self {
        Self {
            outcome: ReplayStatus::Undecided,
            message: format!("undecided: {reason}"),
            inapplicable_step: None,
            violation: None,
            trace: Vec::new(),
        }
    }
}

pub struct ReplayOptions<'a> {
    /// The deadlock detection, unless the schedule claims a deadlock.
    pub deadlock: DeadlockMode,
    /// Whether liveness properties that the schedule does not claim are checked.
    pub checks_liveness: bool,
    /// The states that the interpreter explores for a "stays possible" property.
    pub state_limit: usize,
    /// Decides such a property beyond `state_limit`. An error says why it cannot.
    pub search_region: &'a dyn Fn(&RegionQuery) -> Result<RegionAnswer, String>,
    /// Shows that no path as long as the schedule has the claimed violation, when the interpreter
    /// cannot try all firings that may take its steps. An error says why it cannot.
    pub exclude_violation: &'a dyn Fn() -> Result<(), String>,
    /// Whether every path is known to have a fair continuation.
    pub is_machine_closed: &'a dyn Fn() -> bool,
}

/// Asks whether `state` leads to the goal of an instance of `Outline::liveness[declaration]`.
pub struct RegionQuery<'a> {
    pub state: &'a [Value],
    pub declaration: usize,
    pub parameters: &'a [Binding],
    /// A step is blocked, and the schedule does not claim this property. The model may then be too
    /// large for any search, so the search has a default timeout.
    pub is_secondary: bool,
}

pub enum RegionAnswer {
    Reachable,
    Unreachable {
        state_count: u128,
        /// The declaration and the parameter values of each rule instance that fires on the way.
        fired_rules: HashSet<(usize, Vec<String>)>,
    },
    /// An earlier search has shown it. The interpreter may store `state_limit` states to confirm that.
    KnownUnreachable {
        state_limit: usize,
    },
}

/// Runs `schedule` on a model that may have been edited since the schedule was written.
pub(crate) fn replay_schedule(
    interpreter: &impl Interpreter,
    schedule: &Schedule,
    options: &ReplayOptions,
) -> ReplayReport {
    let catalogs = Catalogs::new(interpreter.get_outline());
    let goal = match Goal::resolve(interpreter, &catalogs, &schedule.violation) {
        Ok(goal) => goal,
        Err(reason) => return ReplayReport::create_undecided(&reason),
    };
    let mut walk = Walk::new(interpreter, &catalogs, goal);
    walk.last_index = Some(schedule.steps.len());
    let mut result = run_schedule(&mut walk, schedule, options);
    if walk.has_skipped_failure && !matches!(result, Err(Halt::Reproduced(_))) {
        walk = Walk::new(interpreter, &catalogs, walk.goal);
        result = run_schedule(&mut walk, schedule, options);
    }
    let create_interrupted = || ReplayReport::create_undecided("interrupted");
    let Some(trace) = walk.path.create_trace(interpreter) else {
        return create_interrupted();
    };
    let mut report = ReplayReport {
        trace,
        ..create_interrupted()
    };
    let unresolved = find_unresolved_step(&catalogs, schedule);
    let other_finding = walk.other_finding.take();
    let mut ambiguity = (walk.ambiguity.take()).or_else(|| find_ambiguity(&catalogs, schedule));
    if let (Ok(_) | Err(Halt::Blocked(_)), None, None, None) =
        (&result, &unresolved, &other_finding, &ambiguity)
    {
        ambiguity = find_moved_steps(walk, &catalogs, schedule, options);
    }
    (report.outcome, report.message) = match (result, unresolved, other_finding, ambiguity) {
        (Err(Halt::Reproduced(finding)), ..) => {
            let violation = report.violation.insert(finding.violation);
            (ReplayStatus::Reproduced, format!("reproduced: {violation}"))
        }
        (_, Some((step, reason)), ..) => {
            report.inapplicable_step = Some(step);
            (
                ReplayStatus::Undecided,
                format!("undecided: in step {step}, {reason}"),
            )
        }
        (_, _, Some(finding), _) => {
            let violation = report.violation.insert(finding.violation);
            (
                ReplayStatus::OtherViolation,
                format!("a different violation occurs: {violation}"),
            )
        }
        (Err(Halt::Undecided(reason)), ..) | (.., Some(reason)) => {
            (ReplayStatus::Undecided, format!("undecided: {reason}"))
        }
        (Err(Halt::Blocked(reason)), ..) => {
            let step = *report.inapplicable_step.insert(report.trace.len());
            (
                ReplayStatus::NotApplicable,
                format!("step {step} no longer applies: {reason}"),
            )
        }
        (Err(Halt::Failed), ..) => unreachable!("a step that fails leaves a finding"),
        (Ok(unfairness), ..) => {
            let cause = unfairness
                .map(|cause| format!(": {cause}"))
                .unwrap_or_default();
            (
                ReplayStatus::Gone,
                format!("every step applies, and the violation is gone{cause}"),
            )
        }
    };
    if let Some(violation) = &mut report.violation {
        let steps = report.trace[..=violation.length.unwrap_or_default()].iter();
        let steps = steps.map(|step| (!interpreter.is_stopped()).then(|| step.clone()));
        let Some(trace) = steps.collect() else {
            return create_interrupted();
        };
        violation.trace = trace;
    }
    report
}

/// Returns the trace of `schedule` on the model that it was written for, without any check.
pub(crate) fn create_trace(
    interpreter: &impl Interpreter,
    schedule: &Schedule,
) -> Result<Vec<TraceStep>, String> {
    let catalogs = Catalogs::new(interpreter.get_outline());
    let goal = match &schedule.violation {
        Claim::Failure { message } => Goal::Failure(message),
        _ => Goal::Properties(Vec::new()),
    };
    let mut walk = Walk::new(interpreter, &catalogs, goal);
    (walk.checks_properties, walk.last_index) = (false, Some(schedule.steps.len()));
    let mut steps = std::iter::once(&schedule.start_state).chain(&schedule.steps);
    match steps.try_for_each(|step| walk.run_step(step)) {
        Err(Halt::Blocked(reason) | Halt::Undecided(reason)) => Err(reason),
        _ => Ok(walk.path.create_trace(interpreter).ok_or("interrupted")?),
    }
}

/// Runs the steps and checks their end. Returns why a claimed loop is not fair, if it is not.
fn run_schedule<I: Interpreter>(
    walk: &mut Walk<I>,
    schedule: &Schedule,
    options: &ReplayOptions,
) -> Result<Option<String>, Halt> {
    let (prefix, cycle) = schedule.steps.split_at(match schedule.violation {
        Claim::Lasso { loop_start, .. } => loop_start,
        _ => schedule.steps.len(),
    });
    if !options.checks_liveness {
        walk.first_liveness_index = match schedule.violation {
            Claim::Invariant(_) | Claim::Deadlock { .. } | Claim::Cover(_) => usize::MAX,
            _ if schedule.skip_liveness => usize::MAX,
            // The schedule may claim that one fails in its last state.
            _ => schedule.steps.len(),
        };
    }
    walk.run_step(&schedule.start_state)?;
    let result = (prefix.iter().try_for_each(|step| walk.run_step(step)))
        .and_then(|()| close_loop(walk, cycle));
    let loop_start = match result {
        Ok(loop_start) => loop_start,
        // The claimed violation, or another one, may hold where the path is blocked.
        Err(Halt::Blocked(_)) => walk.path.get_length(),
        Err(halt) => return Err(halt),
    };
    let unfairness = check_claim(walk, loop_start, options)?;
    check_deadlock(walk, options.deadlock)?;
    if options.checks_liveness && walk.other_finding.is_none() {
        let indexes = 0..walk.interpreter.get_properties().len();
        let others = Vec::from_iter(indexes.filter(|&index| !walk.goal.has_property(index)));
        check_lasso(walk, loop_start, &others, options)?;
        check_goals(walk, &others, options, result.is_err()).map_err(|halt| {
            match (halt, &result) {
                (Halt::Undecided(reason), Err(Halt::Blocked(cause))) => Halt::Undecided(format!(
                    "step {} no longer applies: {cause}; but the state before it may violate \
                     another \"stays possible\" property, which --skip-liveness omits: {reason}",
                    walk.path.get_length() + 1
                )),
                (halt, _) => halt,
            }
        })?;
    }
    result.map(|_| unfairness)
}

/// Checks the end of `walk` for the claimed violation. Returns why its loop is not fair, if it is not.
fn check_claim<I: Interpreter>(
    walk: &mut Walk<I>,
    loop_start: usize,
    options: &ReplayOptions,
) -> Result<Option<String>, Halt> {
    let indexes = 0..walk.interpreter.get_properties().len();
    let claimed = Vec::from_iter(indexes.filter(|&index| walk.goal.has_property(index)));
    check_deadlock(walk, DeadlockMode::Off)?;
    let unfairness = check_lasso(walk, loop_start, &claimed, options)?;
    check_goals(walk, &claimed, options, false)?;
    Ok(unfairness)
}
