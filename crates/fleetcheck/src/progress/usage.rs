//! The memory and the disk space of a search, against their limits and at its end.

use fleetcheck_engine::{Progress, Space};
use indicatif::HumanBytes;

/// Returns the factor by which the stored states will grow, if the levels of a flat search show their end.
fn estimate_growth(progress: &Progress) -> Option<f64> {
    let is_flat = progress.execution.as_ref()?.space == Space::Flat;
    let remaining_count = (progress.remaining_entry_count).filter(|&count| {
        count > 0 && is_flat && !progress.has_counterexample && progress.expanded_entry_count > 0
    })?;
    Some(1.0 + remaining_count as f64 / progress.expanded_entry_count as f64)
}

pub fn format_usage(bytes: u64, limit: u64) -> String {
    match limit {
        0 => HumanBytes(bytes).to_string(),
        _ => format!("{} of {}", HumanBytes(bytes), HumanBytes(limit)),
    }
}

/// Formats the memory and the disk space, as far as they are used.
pub fn list_usages(progress: &Progress) -> Vec<String> {
    let (growth, mut usages) = (estimate_growth(progress), Vec::new());
    let estimate_final_bytes = |bytes: u64| growth.map(|factor| (bytes as f64 * factor) as u64);
    let exceeds_limit = |bytes: u64, limit: u64| limit > 0 && bytes > limit;
    if progress.memory_bytes > 0 {
        let forecast = match estimate_final_bytes(progress.memory_bytes) {
            None => String::new(),
            Some(bytes) if !exceeds_limit(bytes, progress.memory_limit) => {
                format!(" (about {} at the end)", HumanBytes(bytes))
            }
            Some(_) => " (the rest goes to disk)".to_owned(),
        };
        usages.push(format_usage(progress.memory_bytes, progress.memory_limit) + &forecast);
    }
    if progress.disk_bytes > 0 {
        let forecast =
            estimate_final_bytes(progress.disk_bytes).map_or_else(String::new, |bytes| {
                let warning = match exceeds_limit(bytes, progress.disk_limit) {
                    true => ", which may not fit",
                    false => "",
                };
                format!(" (about {} at the end{warning})", HumanBytes(bytes))
            });
        let usage = format_usage(progress.disk_bytes, progress.disk_limit);
        usages.push(format!("{usage} on disk{forecast}"));
    }
    usages
}

#[cfg(test)]
mod tests {
    use fleetcheck_engine::Execution;

    use super::*;

    #[test]
    fn usage_is_shown_against_its_limit_and_at_the_end() {
        let format_usages = |remaining_entry_count| {
            let execution = Execution {
                space: Space::Flat,
                workers_used: 1,
                workers_available: 1,
                planning_ms: 0,
                causes: Vec::new(),
            };
            list_usages(&Progress {
                execution: Some(Box::new(execution)),
                expanded_entry_count: 100,
                remaining_entry_count,
                memory_bytes: 1 << 20,
                memory_limit: 4 << 20,
                disk_bytes: 2 << 20,
                disk_limit: 10 << 20,
                ..Progress::default()
            })
        };
        assert_eq!(
            format_usages(None),
            ["1.00 MiB of 4.00 MiB", "2.00 MiB of 10.00 MiB on disk"]
        );
        assert_eq!(
            format_usages(Some(100)),
            [
                "1.00 MiB of 4.00 MiB (about 2.00 MiB at the end)",
                "2.00 MiB of 10.00 MiB on disk (about 4.00 MiB at the end)"
            ]
        );
        assert_eq!(
            format_usages(Some(900)),
            [
                "1.00 MiB of 4.00 MiB (the rest goes to disk)",
                "2.00 MiB of 10.00 MiB on disk (about 20.00 MiB at the end, which may not fit)"
            ]
        );
    }
}
