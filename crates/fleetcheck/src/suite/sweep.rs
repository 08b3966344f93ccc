//! Expands an entry over lists of constants, and finds the smallest bounds at which it fails.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use itertools::Itertools;

const MAX_POINT_COUNT: usize = 10_000;

/// One combination of a sweep's values. An entry without a sweep has one empty point.
#[derive(Clone, Debug, Default)]
pub struct Point {
    pub constants: BTreeMap<String, String>,
    /// The position of each value in its list.
    pub ranks: Vec<usize>,
    /// Every value is the last of its list.
    pub is_largest: bool,
}

impl Point {
    pub fn format_constants(&self) -> String {
        let mut assignments =
            (self.constants.iter()).map(|(name, value)| format!("{name}={value}"));
        assignments.join(" ")
    }

    fn is_below(&self, other: &Self) -> bool {
        let mut pairs = self.ranks.iter().zip(&other.ranks);
        self.ranks != other.ranks && pairs.all(|(own, other)| own <= other)
    }
}

/// Returns a constant's value as source text.
pub fn format_value(value: &toml::Value) -> String {
    (value.as_str()).map_or_else(|| value.to_string(), str::to_owned)
}

/// Returns every combination, smallest first. Integers are sorted, and other values keep their order.
pub fn list_points(sweep: &BTreeMap<String, Vec<toml::Value>>) -> Result<Vec<Point>> {
    let point_count =
        (sweep.values()).fold(1_usize, |count, values| count.saturating_mul(values.len()));
    ensure!(
        point_count <= MAX_POINT_COUNT,
        "the sweep has {point_count} combinations, but the limit is {MAX_POINT_COUNT}"
    );
    let mut axes = Vec::new();
    for (name, values) in sweep {
        let values = values.iter().sorted_by_key(|value| value.as_integer());
        let values = values.map(format_value).collect_vec();
        ensure!(
            !values.is_empty() && values.iter().all_unique(),
            "the sweep of {name} must list one or more distinct values"
        );
        axes.push(values);
    }
    let combinations = (axes.iter().map(|values| 0..values.len())).multi_cartesian_product();
    let points = combinations.map(|ranks| {
        let values = axes
            .iter()
            .zip(&ranks)
            .map(|(values, &rank)| values[rank].clone());
        Point {
            constants: sweep.keys().cloned().zip(values).collect(),
            is_largest: (axes.iter().zip(&ranks)).all(|(values, rank)| rank + 1 == values.len()),
            ranks,
        }
    });
    Ok(points
        .sorted_by_key(|point| point.ranks.iter().sum::<usize>())
        .collect())
}

/// A combination at which a property fails, and below which it was not seen to fail.
#[derive(Debug, serde::Serialize)]
pub struct SmallestFailure<'a> {
    pub name: &'a str,
    pub property: &'a str,
    pub constants: &'a BTreeMap<String, String>,
    #[serde(skip)]
    pub point: &'a Point,
}

/// `failures` holds the name of an entry, a property and a point at which that fails.
pub fn find_smallest_failures<'a>(
    failures: impl Iterator<Item = ((&'a str, &'a str), &'a Point)>,
) -> Vec<SmallestFailure<'a>> {
    let mut smallest = Vec::new();
    for ((name, property), points) in BTreeMap::from_iter(failures.into_group_map()) {
        let is_smallest = |point: &&&Point| !points.iter().any(|other| other.is_below(point));
        smallest.extend(
            points
                .iter()
                .filter(is_smallest)
                .map(|point| SmallestFailure {
                    name,
                    property,
                    constants: &point.constants,
                    point,
                }),
        );
    }
    smallest
}
