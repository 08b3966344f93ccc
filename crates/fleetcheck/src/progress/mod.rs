//! Progress on stderr: one updating line on a terminal, plain periodic lines elsewhere.

mod history;
mod usage;

use std::collections::BTreeSet;
use std::io::IsTerminal;
use std::time::{Duration, Instant};

use fleetcheck_cluster::NodeId;
use fleetcheck_cluster::log::Run;
use fleetcheck_engine::{Execution, Progress, Space, WalkProgress};
use fleetcheck_job::{Doubt, escape_controls};
use fleetcheck_protocol::status::{LiveStatus, WorkerState, WorkerStatus};
use indicatif::{HumanBytes, ProgressBar, ProgressStyle};

pub use self::history::{ProgressHistory, Sample};
pub use self::usage::{format_usage, list_usages};
use crate::console::HumanCount;
use crate::console::print_stderr;

const TERMINAL_INTERVAL: Duration = Duration::from_millis(500);
const LOG_INTERVAL: Duration = Duration::from_secs(10);

/// What a cluster adds to the progress of the search.
#[derive(Clone, Debug, Default)]
pub struct ClusterProgress {
    /// The id and the resident bytes of the node that uses the most memory.
    pub fullest_node: Option<(NodeId, u64)>,
    pub lost_node_count: u32,
}

thread_local! {
    static IS_HIDDEN: std::cell::Cell<bool> = const { std::cell::Cell::new(false) };
}

/// Hides the progress of this thread's runs, because other threads have runs too.
pub fn hide_thread_progress() {
    IS_HIDDEN.set(true);
}

/// Shows progress until it is dropped.
pub struct ProgressDisplay {
    /// `None` if stderr is not a terminal.
    line: Option<ProgressBar>,
    start_time: Instant,
    last_update_time: Instant,
    history: ProgressHistory,
    has_shown_violation: bool,
    /// The number of updates that had a first violation of the search.
    first_violation_count: u32,
    shown_causes: BTreeSet<String>,
    shown_doubts: BTreeSet<String>,
}

impl ProgressDisplay {
    pub fn new() -> Self {
        let line = (std::io::stderr().is_terminal() && !IS_HIDDEN.get()).then(|| {
            let style = ProgressStyle::with_template("{msg}").expect("the template is valid");
            ProgressBar::no_length().with_style(style)
        });
        let start_time = Instant::now();
        Self {
            line,
            start_time,
            last_update_time: start_time,
            history: ProgressHistory::default(),
            has_shown_violation: false,
            first_violation_count: 0,
            shown_causes: BTreeSet::new(),
            shown_doubts: BTreeSet::new(),
        }
    }

    /// Prints a line that later updates do not replace.
    fn print_line(&self, text: &str) {
        match &self.line {
            Some(line) => line.suspend(|| print_stderr(text)),
            None if IS_HIDDEN.get() => {}
            None => print_stderr(text),
        }
    }

    /// Shows `progress`, unless the previous update is recent. Its memory and disk are the
    /// totals of all nodes.
    pub fn update(&mut self, progress: &Progress, cluster: Option<&ClusterProgress>) {
        let elapsed = self.start_time.elapsed();
        self.history.record_progress(progress, elapsed);
        if let Some(violation) = (progress.walks.as_ref()).and_then(|it| it.violation.as_deref()) {
            tracing::debug!(violation, "the random walks have a violation");
        }
        if let Some(violation) = get_early_violation(progress)
            && !std::mem::replace(&mut self.has_shown_violation, true)
        {
            let continuation = match progress.phase.as_str() {
                "simulating" => "The run is shrinking its schedule",
                _ => "The search goes on to a shortest one",
            };
            let text = format!(
                "[{} s] A random walk found a violation: {violation}. {continuation}; stop it to \
                 get this one.",
                elapsed.as_secs()
            );
            self.print_line(&text);
        }
        if let Some(violation) = &progress.first_violation {
            self.first_violation_count += 1;
            // A search that ends sooner needs no announcement.
            if self.first_violation_count == 2 {
                self.print_line(&format!(
                    "[{} s] The search found {violation}. It finishes this level, so that every run has the same schedule.",
                    elapsed.as_secs()
                ));
            }
        }
        for doubt in list_unsettled_doubts(progress) {
            if self.shown_doubts.insert(doubt.clone()) {
                self.print_line(&format!("[{} s] {doubt}", elapsed.as_secs()));
            }
        }
        for cause in get_causes(progress) {
            if elapsed >= LOG_INTERVAL && self.shown_causes.insert(cause.to_string()) {
                self.print_line(&format!("[{} s] note: {cause}", elapsed.as_secs()));
            }
        }
        let interval = if self.line.is_some() {
            TERMINAL_INTERVAL
        } else {
            LOG_INTERVAL
        };
        if self.last_update_time.elapsed() < interval || IS_HIDDEN.get() {
            return;
        }
        self.last_update_time = Instant::now();
        let text = format_progress(progress, cluster, elapsed, &self.history);
        match &self.line {
            Some(line) => line.set_message(escape_controls(&text)),
            None => print_stderr(&text),
        }
    }
}

impl Drop for ProgressDisplay {
    fn drop(&mut self) {
        if let Some(line) = &self.line {
            line.finish_and_clear();
        }
    }
}

/// Describes the doubts of a running search that `--allow` has not accepted.
pub fn list_unsettled_doubts(progress: &Progress) -> impl Iterator<Item = String> {
    let doubts = (progress.remarks.iter()).filter_map(|remark| Doubt::decode_remark(remark));
    doubts.filter(|doubt| !doubt.is_allowed).map(|doubt| {
        let name = doubt.name;
        format!(
            "doubt: {doubt}. Unless the run settles it, it needs --allow {name} to be verified."
        )
    })
}

/// Returns the progress of `run`, with the memory and disk of all workers, and the health of the cluster.
pub fn summarize_run(run: &Run, live: &LiveStatus) -> (Progress, ClusterProgress) {
    let active = live
        .run
        .as_ref()
        .filter(|active| active.run == run.id && active.member_count > 0);
    let Some(active) = active else {
        let phase = match live.queue.iter().position(|&id| id == run.id) {
            Some(index) => format!("run {} is queued at position {}", run.id, index + 1),
            None => format!("run {} is {}", run.id, run.get_phase()),
        };
        return (
            Progress {
                phase,
                ..Progress::default()
            },
            ClusterProgress::default(),
        );
    };
    let workers = (live.workers.iter()).filter(|worker| worker.state == WorkerState::Active);
    let progress = add_worker_usage(&active.progress, workers.clone());
    let memory_usages = workers.map(|worker| (worker.node, worker.metrics.memory_bytes));
    let cluster = ClusterProgress {
        fullest_node: memory_usages.max_by_key(|&(_, memory_bytes)| memory_bytes),
        lost_node_count: active.eviction_count,
    };
    (progress, cluster)
}

/// Returns `progress` with the memory and disk of all `workers`, instead of those of one.
pub fn add_worker_usage<'a>(
    progress: &Progress,
    workers: impl Iterator<Item = &'a WorkerStatus> + Clone,
) -> Progress {
    let sum =
        |select: fn(&WorkerStatus) -> u64| workers.clone().map(select).fold(0, u64::saturating_add);
    Progress {
        memory_bytes: sum(|it| it.metrics.memory_bytes),
        memory_limit: sum(WorkerStatus::get_effective_memory_limit),
        disk_bytes: sum(|it| it.metrics.disk_bytes),
        disk_limit: sum(|it| it.metrics.disk_limit),
        ..progress.clone()
    }
}

/// Formats `seconds` in the largest unit of which it has at least two.
pub fn format_duration(seconds: f64) -> String {
    let units = [(86_400.0, "days"), (3600.0, "h"), (60.0, "min")];
    let unit = units.into_iter().find(|(size, _)| seconds >= 2.0 * size);
    let (size, name) = unit.unwrap_or((1.0, "s"));
    format!("{:.0} {name}", seconds / size)
}

/// Returns the walks of a simulation. Those beside a search are reported only with a violation.
pub fn get_simulation_progress(progress: &Progress) -> Option<&WalkProgress> {
    progress
        .walks
        .as_deref()
        .filter(|it| it.violation.is_none())
}

pub fn get_early_violation(progress: &Progress) -> Option<&str> {
    progress.walks.as_ref()?.violation.as_deref()
}

/// See [`Execution::causes`].
pub fn get_causes(progress: &Progress) -> &[String] {
    progress.execution.as_ref().map_or(&[], |it| &it.causes)
}

/// Formats what a run has found so far.
pub fn format_finding(progress: &Progress) -> Option<String> {
    match get_early_violation(progress) {
        Some(violation) => Some(format!("a random walk shows that {violation}")),
        None if let Some(violation) = &progress.first_violation => {
            Some(format!("found {violation}"))
        }
        None if progress.has_counterexample => Some("possible counterexample".to_owned()),
        None => (progress.is_safety_complete).then(|| "safety holds".to_owned()),
    }
}

/// Formats the state space, and the workers unless there is only one.
fn format_execution(execution: &Execution) -> String {
    let space = match execution.space {
        Space::Flat => "state by state",
        Space::Sets => "on sets",
    };
    match (execution.workers_used, execution.workers_available) {
        (_, 1) => space.to_owned(),
        (used, available) => format!("{space}, {used} of {available} workers"),
    }
}

/// Lists the state space with the workers, and then the causes.
pub fn list_execution_details(execution: Option<&Execution>) -> Vec<String> {
    let causes = execution.iter().flat_map(|it| it.causes.clone());
    Vec::from_iter(execution.map(format_execution).into_iter().chain(causes))
}

/// Formats the phase of a search and how far it is.
pub fn format_extent(progress: &Progress) -> String {
    let finding = format_finding(progress).map_or_else(String::new, |text| format!(", {text}"));
    if let Some(walks) = get_simulation_progress(progress) {
        let [walks, steps] = [walks.walk_count, walks.step_count].map(HumanCount);
        return format!("{}: {walks} walks, {steps} steps", progress.phase);
    }
    if progress.state_count == 0 {
        return format!("{}{finding}", progress.phase);
    }
    let unit = if progress.has_levels {
        "depth"
    } else {
        "round"
    };
    let (depth, states) = (progress.depth, HumanCount(progress.state_count));
    let execution = (progress.execution.as_ref()).map_or_else(String::new, |execution| {
        format!(" ({})", format_execution(execution))
    });
    let percentage = (progress.phase_percentage)
        .map_or_else(String::new, |percentage| format!(" ({percentage}%)"));
    format!(
        "{}{percentage}: {unit} {depth}, {states} distinct{finding}{execution}",
        progress.phase
    )
}

/// Formats the time until every state is found, if the search is finding states for a verdict.
pub fn format_forecast(progress: &Progress, history: &ProgressHistory) -> Option<String> {
    history
        .compute_rate()
        .filter(|_| !progress.has_counterexample)?;
    Some(
        match (
            history.estimate_remaining_seconds(),
            progress.remaining_entry_count,
        ) {
            (Some([low, high]), _) => {
                let [low, high] = [low.floor(), high.ceil()].map(format_duration);
                format!("{low} to {high} to explore the rest")
            }
            (None, Some(_)) => "slower than estimated".to_owned(),
            (None, None) if !progress.has_levels => {
                "no forecast, since rounds on sets are too uneven".to_owned()
            }
            (None, None) => "still growing".to_owned(),
        },
    )
}

fn format_progress(
    progress: &Progress,
    cluster: Option<&ClusterProgress>,
    elapsed: Duration,
    history: &ProgressHistory,
) -> String {
    let mut text = format!("[{} s] {}", elapsed.as_secs(), format_extent(progress));
    if let Some(rate) = history.compute_rate() {
        text += &format!(", {} states/s", HumanCount(rate));
    }
    if let Some(forecast) = format_forecast(progress, history) {
        text += &format!(", {forecast}");
    }
    for usage in list_usages(progress) {
        text += &format!(", {usage}");
    }
    if let Some(cluster) = cluster {
        if let Some((node, memory_bytes)) = &cluster.fullest_node {
            text += &format!(", fullest node {node} ({})", HumanBytes(*memory_bytes));
        }
        text += &format!(", {} node losses", cluster.lost_node_count);
    }
    text
}

#[cfg(test)]
mod tests {
    use fleetcheck_protocol::status::WorkerMetrics;

    use super::*;

    #[test]
    fn memory_and_disk_are_the_totals_of_all_workers() {
        let workers = [1, 2].map(|factor| WorkerStatus {
            node: 0,
            address: String::new(),
            token: None,
            state: WorkerState::Active,
            runs: Vec::new(),
            thread_count: 1,
            memory_limit: 50,
            metrics: WorkerMetrics {
                memory_bytes: 10 * factor,
                memory_limit: 40 * factor,
                disk_bytes: 100 * factor,
                ..WorkerMetrics::default()
            },
        });
        let progress = add_worker_usage(
            &Progress {
                disk_bytes: 100,
                ..Progress::default()
            },
            workers.iter(),
        );
        assert_eq!((progress.memory_bytes, progress.disk_bytes), (30, 300));
        assert_eq!(progress.memory_limit, 90);
    }

    #[test]
    fn an_audit_shows_its_percentage() {
        let progress = Progress {
            phase: "auditing".to_owned(),
            phase_percentage: Some(43),
            has_levels: true,
            depth: 2,
            state_count: 9,
            ..Progress::default()
        };
        assert_eq!(
            format_extent(&progress),
            "auditing (43%): depth 2, 9 distinct"
        );
    }

    #[test]
    fn progress_line_has_counts_rate_forecast_and_cluster_health() {
        let cluster = ClusterProgress {
            fullest_node: Some((3, 2 << 20)),
            lost_node_count: 2,
        };
        let mut history = ProgressHistory::default();
        let mut format_line = |seconds: u64, depth: u32, remaining_entry_count| {
            let progress = Progress {
                phase: "exploring".to_owned(),
                has_levels: true,
                depth,
                state_count: 500_000 * u128::from(depth),
                expanded_entry_count: 1000 * u64::from(depth),
                remaining_entry_count,
                memory_bytes: 3 << 20,
                ..Progress::default()
            };
            let elapsed = Duration::from_secs(seconds);
            history.record_progress(&progress, elapsed);
            format_progress(&progress, Some(&cluster), elapsed, &history)
        };
        assert_eq!(
            format_line(1, 1, None),
            "[1 s] exploring: depth 1, 500,000 distinct, 3.00 MiB, fullest node 3 (2.00 MiB), \
             2 node losses"
        );
        assert!(format_line(2, 2, None).contains("500,000 states/s, still growing"));
        assert!(format_line(3, 3, Some(90_000)).contains(", 45 s to 3 min to explore the rest"));
        assert!(format_line(200, 3, Some(90_000)).contains(", slower than estimated"));
    }
}
