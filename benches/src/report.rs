//! The Markdown table of results.

use std::time::Duration;

use comfy_table::Table;
use comfy_table::presets::ASCII_MARKDOWN;

use crate::checkers::Workload;
use crate::process::Usage;

const MIB: f64 = (1 << 20) as f64;
const COLUMNS: [&str; 12] = [
    "case",
    "states",
    "threads",
    "checker",
    "median s",
    "range s",
    "M states/s",
    "time ratio",
    "peak MiB",
    "bytes/state",
    "written MiB",
    "compile s",
];

/// The runs of one checker on one case at one thread count.
pub struct Series {
    pub checker: String,
    pub usages: Vec<Usage>,
    case_name: String,
    state_count: u64,
    thread_count: usize,
    /// `None` if compilation is part of each run's time.
    compile_time: Option<Duration>,
}

impl Series {
    pub fn new(checker: String, workload: &Workload, compile_time: Option<Duration>) -> Self {
        Self {
            checker,
            usages: Vec::new(),
            case_name: workload.case.name.clone(),
            state_count: workload.case.state_count,
            thread_count: workload.thread_count,
            compile_time,
        }
    }

    /// Returns the minimum, median and maximum wall time in seconds.
    fn summarize_times(&self) -> [f64; 3] {
        let mut times: Vec<Duration> = self.usages.iter().map(|usage| usage.wall_time).collect();
        times.sort();
        let last = times.len() - 1;
        let median = (times[last / 2] + times[last.div_ceil(2)]) / 2;
        [times[0], median, times[last]].map(|time| time.as_secs_f64())
    }

    fn find_maximum(&self, get_value: fn(&Usage) -> u64) -> f64 {
        self.usages.iter().map(get_value).max().unwrap_or(0) as f64
    }

    fn format_row(&self, baseline: &Series) -> [String; COLUMNS.len()] {
        let [minimum, median, maximum] = self.summarize_times();
        let [_, baseline_median, _] = baseline.summarize_times();
        let state_count = self.state_count as f64;
        let peak_bytes = self.find_maximum(|usage| usage.peak_memory_bytes);
        [
            self.case_name.clone(),
            self.state_count.to_string(),
            self.thread_count.to_string(),
            self.checker.clone(),
            format!("{median:.2}"),
            format!("{minimum:.2}-{maximum:.2}"),
            format!("{:.3}", state_count / median / 1e6),
            format!("{:.2}", median / baseline_median),
            format!("{:.0}", peak_bytes / MIB),
            format!("{:.1}", peak_bytes / state_count),
            format!(
                "{:.1}",
                self.find_maximum(|usage| usage.written_bytes) / MIB
            ),
            self.compile_time.map_or("included".into(), |time| {
                format!("{:.1}", time.as_secs_f64())
            }),
        ]
    }
}

/// Formats one row per series. Time ratios are relative to the first series of each group.
pub fn format_table(groups: &[Vec<Series>]) -> String {
    let mut table = Table::new();
    table.load_preset(ASCII_MARKDOWN).set_header(COLUMNS);
    for group in groups {
        for series in group {
            table.add_row(series.format_row(&group[0]));
        }
    }
    table.to_string()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_series(seconds: &[u64]) -> Series {
        let create_usage = |&seconds| Usage {
            wall_time: Duration::from_secs(seconds),
            peak_memory_bytes: seconds << 20,
            written_bytes: 0,
        };
        Series {
            checker: "checker".into(),
            usages: seconds.iter().map(create_usage).collect(),
            case_name: "case".into(),
            state_count: 1_000_000,
            thread_count: 1,
            compile_time: None,
        }
    }

    #[test]
    fn row_has_median_range_rate_ratio_and_peak_memory() {
        let row = create_series(&[30, 10]).format_row(&create_series(&[9, 1, 2]));
        assert_eq!(row[4..9], ["20.00", "10.00-30.00", "0.050", "10.00", "30"]);
    }
}
