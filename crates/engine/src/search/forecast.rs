//! Estimates the entries that a search has yet to expand. See `journal/design/forecast.md`.
//!
//! The sizes of the levels tend to follow a bell curve, so this fits a parabola to the logarithms
//! of the most recent ones and sums its continuation.

use super::ledger::Ledger;

/// The fit uses three windows, which together hold the last quarter of the levels.
const WINDOWS_PER_SEARCH: usize = 12;
/// While the levels grow, there is an estimate only if their peak is at most this share of the
/// levels ahead.
const MAX_PEAK_DISTANCE: f64 = 0.15;
/// The levels of a window that are read, so that the cost does not grow with the depth.
const MAX_SAMPLE_COUNT: usize = 16;
/// A continuation that has not ended after this many windows gives no estimate.
const MAX_WINDOW_COUNT: usize = 100;
/// A search whose levels show no end is expected to grow by this power of the ratio of its last two
/// levels, up to the maximum.
const GROWTH_EXPONENT: i32 = 8;
const MAX_GROWTH: f64 = 40.0;
/// Growth is steady if it also shows between two windows of this many levels.
const STEADY_LEVEL_COUNT: usize = 3;

/// Returns the entries that remain, as a multiple of those of `ledger`. While the levels show no end,
/// it continues their growth: a bell curve has most of its area ahead for as long as it is steep.
pub fn estimate_growth(ledger: &Ledger) -> f64 {
    let get_size = |level: usize| ledger.levels.estimate_entry_count(level);
    let total = ledger.entry_count.max(1) as f64;
    match (
        estimate_remaining_entries(ledger.levels.len(), get_size),
        ledger.levels.get_recent_levels(),
    ) {
        (Some(count), _) => count as f64 / total,
        (None, [.., previous, last]) => {
            let ratio = last.entry_count as f64 / previous.entry_count as f64;
            ratio.powi(GROWTH_EXPONENT).clamp(1.0, MAX_GROWTH)
        }
        (None, _) => MAX_GROWTH,
    }
}

/// Like [`estimate_growth`], but one large level among small ones does not count as growth.
pub fn estimate_steady_growth(ledger: &Ledger) -> f64 {
    let levels = ledger.levels.get_recent_levels();
    let sizes = levels.iter().rev().map(|it| it.entry_count as f64);
    let [last, previous] = [0, STEADY_LEVEL_COUNT].map(|age| {
        sizes
            .clone()
            .skip(age)
            .take(STEADY_LEVEL_COUNT)
            .sum::<f64>()
    });
    let growth = (last / previous).powf(f64::from(GROWTH_EXPONENT) / STEADY_LEVEL_COUNT as f64);
    estimate_growth(ledger).min(growth.max(1.0))
}

/// `get_size` returns the entries of a level below `level_count`. Returns `None` while the levels
/// show no end.
pub fn estimate_remaining_entries(
    level_count: usize,
    get_size: impl Fn(usize) -> u64,
) -> Option<u64> {
    if level_count < 8 {
        return None;
    }
    let width = ((level_count + WINDOWS_PER_SEARCH / 2) / WINDOWS_PER_SEARCH).max(2);
    let stride = width.div_ceil(MAX_SAMPLE_COUNT);
    let [first, second, last] = [3, 2, 1].map(|age| {
        let levels = (level_count - age * width..).take(width).step_by(stride);
        let total: f64 = levels.map(|level| get_size(level) as f64).sum();
        (total / width.div_ceil(stride) as f64).ln()
    });
    // Per window, at the center of the last one.
    let curvature = last - 2.0 * second + first;
    let slope = last - second + curvature / 2.0;
    let curvature = curvature.min(0.0);
    if slope * width as f64 >= -curvature * MAX_PEAK_DISTANCE * level_count as f64 {
        return None;
    }
    let predict_size = |offset: usize| {
        let windows = (offset as f64 + (width + stride) as f64 / 2.0) / width as f64;
        (last + slope * windows + curvature * windows * windows / 2.0).exp()
    };
    let end = MAX_WINDOW_COUNT * width;
    let total: f64 = (0..end).step_by(stride).map(predict_size).sum();
    (predict_size(end) * 1e4 < total).then_some((total * stride as f64) as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bell_curve_is_estimated_from_near_its_peak_on() {
        for depth in [60, 100_000] {
            let get_size = |level: usize| {
                let deviations = (level as f64 / depth as f64 - 0.5) * 8.0;
                (1e9 * (-deviations * deviations / 2.0).exp()) as u64
            };
            assert_eq!(estimate_remaining_entries(depth / 4, get_size), None);
            for level_count in [depth / 2, depth * 2 / 3] {
                let expected: u64 = (level_count..depth).map(get_size).sum();
                let actual = estimate_remaining_entries(level_count, get_size).unwrap();
                assert!(
                    actual.abs_diff(expected) < expected / 10,
                    "{actual} for {expected}"
                );
            }
        }
    }

    #[test]
    fn levels_that_show_no_end_give_no_estimate() {
        assert_eq!(estimate_remaining_entries(30, |level| 1 << level), None);
        assert_eq!(estimate_remaining_entries(500, |_| 100), None);
        assert_eq!(
            estimate_remaining_entries(500, |level| 1_000_000 - level as u64),
            None
        );
    }
}
