//! Progress on stderr: one updating line on a terminal, plain periodic lines elsewhere.

mod history;

use std::io::IsTerminal;
use std::time::{Duration, Instant};

use fleetcheck_cluster::NodeId;
use fleetcheck_cluster::log::Run;
use fleetcheck_engine::Progress;
use fleetcheck_job::escape_controls;
use fleetcheck_protocol::status::{LiveStatus, WorkerState};
use indicatif::{HumanBytes, ProgressBar, ProgressStyle};

pub use self::history::{ProgressHistory, Sample};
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
        }
    }

    /// Shows `progress`, unless the previous update is recent. `progress.memory_bytes` is the
    /// total of all nodes.
    pub fn update(&mut self, progress: &Progress, cluster: Option<&ClusterProgress>) {
        let elapsed = self.start_time.elapsed();
        self.history.record_progress(progress, elapsed);
        let interval = if self.line.is_some() {
            TERMINAL_INTERVAL
        } else {
            LOG_INTERVAL
        };
        if self.last_update_time.elapsed() < interval || IS_HIDDEN.get() {
            return;
        }
        self.last_update_time = Instant::now();
        let text = format_progress(progress, cluster, elapsed, self.history.compute_rate());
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

/// Returns the progress of `run`, with the memory of all workers, and the health of the cluster.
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
    let workers = (live.workers.iter())
        .filter(|worker| worker.state == WorkerState::Active)
        .map(|worker| (worker.node, worker.metrics.memory_bytes));
    let progress = Progress {
        memory_bytes: workers.clone().map(|(_, memory_bytes)| memory_bytes).sum(),
        ..active.progress.clone()
    };
    let cluster = ClusterProgress {
        fullest_node: workers.max_by_key(|&(_, memory_bytes)| memory_bytes),
        lost_node_count: active.eviction_count,
    };
    (progress, cluster)
}

/// Formats `seconds` in the largest unit of which it has at least two.
pub fn format_duration(seconds: f64) -> String {
    let units = [(86_400.0, "days"), (3600.0, "h"), (60.0, "min")];
    let unit = units.into_iter().find(|(size, _)| seconds >= 2.0 * size);
    let (size, name) = unit.unwrap_or((1.0, "s"));
    format!("{:.0} {name}", seconds / size)
}

fn format_progress(
    progress: &Progress,
    cluster: Option<&ClusterProgress>,
    elapsed: Duration,
    states_per_second: Option<u64>,
) -> String {
    let mut text = format!(
        "[{} s] {}: depth {}, {} distinct, {} queued",
        elapsed.as_secs(),
        progress.phase,
        progress.depth,
        HumanCount(progress.state_count),
        HumanCount(progress.queued_count),
    );
    if let Some(rate) = states_per_second {
        text += &format!(", {} states/s", HumanCount(rate));
    }
    text += &format!(", {}", HumanBytes(progress.memory_bytes));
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
    use super::*;

    #[test]
    fn progress_line_has_counts_rate_and_cluster_health() {
        let progress = Progress {
            phase: "exploring".to_owned(),
            depth: 7,
            state_count: 2_000_000,
            queued_count: 1500,
            memory_bytes: 3 << 20,
            ..Progress::default()
        };
        let cluster = ClusterProgress {
            fullest_node: Some((3, 2 << 20)),
            lost_node_count: 2,
        };
        assert_eq!(
            format_progress(
                &progress,
                Some(&cluster),
                Duration::from_secs(4),
                Some(500_000)
            ),
            "[4 s] exploring: depth 7, 2,000,000 distinct, 1,500 queued, 500,000 states/s, \
             3.00 MiB, fullest node 3 (2.00 MiB), 2 node losses"
        );
    }
}
