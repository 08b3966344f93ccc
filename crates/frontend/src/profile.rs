//! Finds what makes a state space grow, in its first states. See `journal/design/profile.md`.

use std::collections::{BTreeSet, HashSet};
use std::fmt;

use indexmap::IndexMap;
use itertools::Itertools;
use serde::Serialize;

use crate::difference::count_values;
use crate::value::grow_stack;
use crate::{Oracle, Outline, Selector, Step, Value, format_path};

/// A cycle of steps counts as unbounded once it has been repeated so often.
const REPETITION_COUNT: usize = 1000;
/// The longest cycle that is tried.
const MAX_CYCLE_LENGTH: usize = 12;

type State = Vec<Value>;

#[derive(Serialize)]
pub struct Profile {
    pub states: usize,
    /// Those are all reachable states.
    pub is_complete: bool,
    /// Each variable with its distinct values, the most first.
    pub variables: Vec<(String, usize)>,
    /// Each rule with the states that it has found first, the most first.
    pub rules: Vec<(String, usize)>,
    pub growths: Vec<Growth>,
}

/// Steps that can be repeated, and that increase some values each time.
#[derive(Serialize)]
pub struct Growth {
    pub fields: BTreeSet<String>,
    /// Each has its line.
    pub rules: Vec<(String, u32)>,
}

impl fmt::Display for Growth {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let rules = (self.rules.iter()).map(|(name, line)| format!("{name} (line {line})"));
        write!(
            formatter,
            "{} may be unbounded: {REPETITION_COUNT} repetitions of {} meet no limit",
            self.fields.iter().join(" and "),
            rules.format(", then ")
        )
    }
}

/// Whether `new` is `old` with greater integers, longer sequences or larger sets, whose paths it adds to `paths`.
fn is_extension(
    old: &Value,
    new: &Value,
    path: &mut Vec<Selector>,
    paths: &mut Vec<Vec<Selector>>,
) -> bool {
    let mut compare_part = |selector, old, new| {
        path.push(selector);
        let result = grow_stack(|| is_extension(old, new, path, paths));
        path.pop();
        result
    };
    let has_grown = match (old, new) {
        _ if old == new => return true,
        (Value::Integer(old), Value::Integer(new)) => old < new,
        (Value::Set(old), Value::Set(new)) => old.len() < new.len(),
        (Value::Sequence(old), Value::Sequence(new)) if old.len() != new.len() => {
            old.len() < new.len()
        }
        (Value::Map(old), Value::Map(new)) if old.len() != new.len() => old.len() < new.len(),
        (Value::Sequence(old), Value::Sequence(new)) => {
            return (old.iter().zip(new).zip(1..))
                .all(|((old, new), index)| compare_part(Selector::Index(index), old, new));
        }
        (Value::Record(old), Value::Record(new)) if old.len() == new.len() => {
            return (old.iter().zip(new))
                .all(|(old, new)| compare_part(Selector::Field(old.0.clone()), &old.1, &new.1));
        }
        (Value::Map(old), Value::Map(new)) => {
            return (old.iter().zip(new))
                .all(|(old, new)| compare_part(Selector::Key(old.0.clone()), &old.1, &new.1));
        }
        _ => false,
    };
    paths.extend(has_grown.then(|| path.clone()));
    has_grown
}

/// Returns the fields that have grown from `old` to `new`, or none if another one has changed.
fn list_grown_fields(outline: &Outline, old: &State, new: &State) -> BTreeSet<String> {
    let mut paths = Vec::new();
    let mut variables = outline.variables.iter().zip(old.iter().zip(new));
    let is_extended = variables.all(|(name, (old, new))| {
        is_extension(
            old,
            new,
            &mut vec![Selector::Field(name.as_str().into())],
            &mut paths,
        )
    });
    (paths.iter().filter(|_| is_extended))
        .map(|it| format_path(it, outline.notation))
        .collect()
}

/// Repeats `cycle` from `state`. Returns the fields that grow each time.
fn repeat_cycle(
    oracle: &dyn Oracle,
    outline: &Outline,
    cycle: &[&Step],
    mut state: State,
    max_value_count: Option<usize>,
) -> Option<BTreeSet<String>> {
    let mut fields = None::<BTreeSet<String>>;
    for _ in 0..REPETITION_COUNT {
        let take_step = |state: State, expected: &&Step| {
            let steps = oracle.list_bounded_steps(
                Some(&state),
                &|it| it == expected.rule,
                max_value_count,
            )?;
            let steps = steps.into_iter().filter(Step::changes_state);
            steps
                .min_by_key(|it| it.arguments != expected.arguments)?
                .successor
        };
        let next = cycle.iter().try_fold(state.clone(), take_step)?;
        let grown = list_grown_fields(outline, &state, &next);
        fields = Some(fields.map_or(grown.clone(), |it| &it & &grown)).filter(|it| !it.is_empty());
        fields.as_ref()?;
        state = next;
    }
    fields
}

/// Expands states in breadth-first order until it has `max_state_count`, or the interpreter is stopped. It also ends
/// before its states, with the successors of one, have more than `max_value_count` values.
pub fn create_profile(
    oracle: &dyn Oracle,
    outline: &Outline,
    max_state_count: usize,
    max_value_count: Option<usize>,
) -> Profile {
    // Each state has the index of its parent, and the step from that.
    let mut tree = IndexMap::<Option<State>, Option<(usize, Step)>>::from([(None, None)]);
    let (mut growths, mut tried_cycles) = (Vec::<Growth>::new(), HashSet::new());
    let (mut index, mut stored_value_count) = (0, 0);
    while let Some((state, _)) = tree
        .get_index(index)
        .filter(|_| tree.len() <= max_state_count)
    {
        let remaining_count = max_value_count.map(|it| it.saturating_sub(stored_value_count));
        let Some(steps) = oracle.list_bounded_steps(state.as_deref(), &|_| true, remaining_count)
        else {
            break;
        };
        let ancestors = std::iter::successors(tree[index].as_ref(), |it| tree[it.0].as_ref());
        let mut cycle = Vec::new();
        for (parent, step) in ancestors.take(MAX_CYCLE_LENGTH) {
            let (Some(state), Some((Some(old), _))) = (state, tree.get_index(*parent)) else {
                break;
            };
            cycle.insert(0, step);
            let fields = list_grown_fields(outline, old, state);
            let rules = Vec::from_iter(cycle.iter().map(|it| it.rule));
            let is_known =
                |fields: &BTreeSet<String>| growths.iter().any(|it| !it.fields.is_disjoint(fields));
            if !fields.is_empty()
                && !is_known(&fields)
                && tried_cycles.insert((rules.clone(), fields))
                && let Some(fields) =
                    repeat_cycle(oracle, outline, &cycle, state.clone(), max_value_count)
            {
                let rules = rules.iter().map(|&it| &outline.rules[it]);
                let rules = rules
                    .map(|it| (it.name.clone(), it.location.line))
                    .collect();
                growths.push(Growth { fields, rules });
            }
        }
        for mut step in steps.into_iter().filter(|it| it.successor.is_some()) {
            tree.entry(step.successor.take())
                .or_insert_with_key(|state| {
                    stored_value_count += state.as_deref().map_or(0, count_values);
                    Some((index, step))
                });
        }
        index += 1;
    }
    let sort_counts = |mut counts: Vec<(String, usize)>| {
        counts.sort_by_key(|it| std::cmp::Reverse(it.1));
        counts
    };
    let count_distinct_values =
        |index: usize| tree.keys().flatten().map(|it| &it[index]).unique().count();
    let rule_counts = (tree.values().flatten().filter(|it| it.0 > 0)).counts_by(|it| it.1.rule);
    let count_states = |index| rule_counts.get(&index).copied().unwrap_or(0);
    Profile {
        states: tree.len() - 1,
        is_complete: index == tree.len(),
        variables: sort_counts(
            (outline
                .variables
                .iter()
                .cloned()
                .zip((0..).map(count_distinct_values)))
            .collect(),
        ),
        rules: sort_counts(
            (outline
                .rules
                .iter()
                .map(|it| it.name.clone())
                .zip((0..).map(count_states)))
            .collect(),
        ),
        growths,
    }
}
