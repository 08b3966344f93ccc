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
/// The limit for [`estimate_low_growth`], whose callers lose little by an underestimate.
const MAX_LOW_PEAK_DISTANCE: f64 = 1.0 / 3.0;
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

/// Like [`estimate_growth`], but one large level among small ones does not count as growth, and neither
/// do the levels from `max_depth` on, which are not expanded.
pub fn estimate_steady_growth(ledger: &Ledger, max_depth: Option<u32>) -> f64 {
    let levels = ledger.levels.get_recent_levels();
    let sizes = levels.iter().rev().map(|it| it.entry_count as f64);
    let [last, previous] = [0, STEADY_LEVEL_COUNT].map(|age| {
        sizes
            .clone()
            .skip(age)
            .take(STEADY_LEVEL_COUNT)
            .sum::<f64>()
    });
    let remaining_level_count = max_depth.map(|it| it.saturating_sub(ledger.get_level_count()));
    let growth = extrapolate_growth(last / previous, remaining_level_count);
    estimate_growth(ledger).min(growth.max(1.0))
}

/// Like [`estimate_steady_growth`], but at most the area under the fitted curve if its peak is near. The
/// fit is ignored at [`MAX_GROWTH`], since the curvature of steep levels does not last.
pub fn estimate_low_growth(ledger: &Ledger, max_depth: Option<u32>) -> f64 {
    let growth = estimate_steady_growth(ledger, max_depth);
    let get_size = |level: usize| ledger.levels.estimate_entry_count(level);
    extrapolate_entries(ledger.levels.len(), get_size, MAX_LOW_PEAK_DISTANCE)
        .filter(|_| growth < MAX_GROWTH)
        .map_or(growth, |count| {
            growth.min(count as f64 / ledger.entry_count.max(1) as f64)
        })
}

/// Continues the `window_ratio` of two adjacent windows of [`STEADY_LEVEL_COUNT`] levels, for at most
/// `remaining_level_count` levels.
fn extrapolate_growth(window_ratio: f64, remaining_level_count: Option<u32>) -> f64 {
    let level_count = remaining_level_count.map_or(f64::INFINITY, f64::from);
    window_ratio.powf(level_count.min(f64::from(GROWTH_EXPONENT)) / STEADY_LEVEL_COUNT as f64)
}

/// `get_size` returns the entries of a level below `level_count`. Returns `None` while the levels
/// show no end.
pub fn estimate_remaining_entries(
    level_count: usize,
    get_size: impl Fn(usize) -> u64,
) -> Option<u64> {
    extrapolate_entries(level_count, get_size, MAX_PEAK_DISTANCE)
}

/// Returns `None` if the fitted peak is more than `max_peak_distance` times `level_count` levels ahead.
fn extrapolate_entries(
    level_count: usize,
    get_size: impl Fn(usize) -> u64,
    max_peak_distance: f64,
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
    if slope * width as f64 >= -curvature * max_peak_distance * level_count as f64 {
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
    use super::super::levels::Level;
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

    fn create_ledger(sizes: impl IntoIterator<Item = u64>) -> Ledger {
        let mut ledger = Ledger::default();
        for entry_count in sizes {
            ledger.entry_count += entry_count;
            ledger.levels.push(Level {
                entry_count,
                ..Level::default()
            });
        }
        ledger
    }

    #[test]
    fn growth_ends_at_the_depth_bound() {
        let ledger = create_ledger((0..10).map(|level| 1 << level));
        for (max_depth, expected) in [
            (None, MAX_GROWTH),
            (Some(100), MAX_GROWTH),
            (Some(12), 4.0),
            (Some(10), 1.0),
        ] {
            for estimate in [estimate_steady_growth, estimate_low_growth] {
                let actual = estimate(&ledger, max_depth);
                assert!(
                    (actual - expected).abs() < 1e-6,
                    "{actual} for {max_depth:?}"
                );
            }
        }
    }

    #[test]
    fn the_low_growth_follows_a_near_peak_unless_the_levels_are_steep() {
        let create_bell_curve = |curvature: f64, level_count: u32| {
            create_ledger((0..level_count).map(|level| {
                (1e15 * (-curvature * (f64::from(level) - 22.0).powi(2) / 2.0).exp()) as u64
            }))
        };
        let (ledger, complete) = (create_bell_curve(0.07, 18), create_bell_curve(0.07, 50));
        let expected = complete.entry_count as f64 / ledger.entry_count as f64 - 1.0;
        assert!(estimate_steady_growth(&ledger, None) > 1.5 * expected);
        assert!((estimate_low_growth(&ledger, None) / expected - 1.0).abs() < 0.1);
        let steep = create_bell_curve(0.105, 18);
        assert_eq!(estimate_low_growth(&steep, None), MAX_GROWTH);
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
