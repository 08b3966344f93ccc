//! Finds the formulas and variables that make a flat search slow, from the counts of its threads.

use std::sync::{Mutex, MutexGuard};

use fleetcheck_tla::{Expr, Named, Span, Specification};
use itertools::Itertools;

use crate::code::Rule;
use crate::layout::ValueCodec;

/// With fewer evaluated nodes per expanded state, the tables and the storage take most of the time.
const MIN_WORK_PER_STATE: u64 = 32;
/// Every search evaluates about this many nodes before its caches hit.
const MIN_WORK: u64 = 1 << 23;
const MIN_UNSAMPLED_VALUE_COUNT: usize = 1000;

/// The names in the source of what a [`Profile`] counts.
#[derive(Clone, Default)]
pub struct SourceLabels {
    variables: Vec<String>,
    pub rules: Vec<String>,
    pub invariants: Vec<String>,
}

impl SourceLabels {
    pub fn new(specification: &Specification, rules: &[Rule]) -> Self {
        let format_label = |kind: &str, name: &str, span: Span| {
            let file = &specification.sources[span.file as usize].name;
            let line = specification.get_line_number(span);
            format!("{kind} {name} ({file}:{line})")
        };
        let format_rule = |definition: Option<&usize>| match definition {
            None => "the next-state action".to_owned(),
            Some(&id) => {
                let action = &specification.definitions[id];
                format_label("action", &action.name, action.span)
            }
        };
        // The span of the formula lies in the configuration.
        let format_invariant = |Named { name, formula }: &Named<Expr>| {
            let definition = specification
                .definitions
                .iter()
                .rfind(|it| it.name == *name);
            format_label(
                "invariant",
                name,
                definition.map_or(formula.span, |it| it.span),
            )
        };
        let definitions = rules.iter().map(|rule| rule.definitions.last());
        Self {
            variables: specification.variables.clone(),
            rules: (definitions.dedup_with_count())
                .flat_map(|(count, definition)| vec![format_rule(definition); count])
                .collect(),
            invariants: (specification.invariants.iter())
                .map(format_invariant)
                .collect(),
        }
    }
}

#[derive(Default)]
struct Counts {
    state_count: u64,
    /// By task, the nodes that were evaluated because no cache had the result.
    task_work: Vec<u64>,
    /// By variable, the most values without a sampled code that one of its slots had in one thread.
    unsampled_value_counts: Vec<usize>,
}

#[derive(Default)]
pub struct Profile {
    variable_names: Vec<String>,
    task_labels: Vec<String>,
    counts: Mutex<Counts>,
}

impl Profile {
    pub fn get_task_label(&self, task: usize) -> &str {
        &self.task_labels[task]
    }

    pub fn new(labels: &SourceLabels, task_labels: Vec<String>) -> Self {
        Self {
            counts: Mutex::new(Counts {
                state_count: 0,
                task_work: vec![0; task_labels.len()],
                unsampled_value_counts: vec![0; labels.variables.len()],
            }),
            variable_names: labels.variables.clone(),
            task_labels,
        }
    }

    fn lock_counts(&self) -> MutexGuard<'_, Counts> {
        self.counts.lock().expect("counting does not panic")
    }

    /// Adds the work of one thread for `state_count` states, and resets `task_work`.
    pub fn add_counts(&self, state_count: u64, task_work: &mut [u64], codec: &ValueCodec) {
        let (counts, layout) = (&mut *self.lock_counts(), &codec.layout);
        counts.state_count += state_count;
        for (total, work) in counts.task_work.iter_mut().zip(task_work) {
            *total += std::mem::take(work);
        }
        for (count, &root) in counts.unsampled_value_counts.iter_mut().zip(&layout.roots) {
            let slots = layout.slots[layout.shapes[root].slots.clone()].iter();
            *count = slots
                .map(|slot| codec.dictionaries[slot.dictionary].count_local_codes())
                .fold(*count, usize::max);
        }
    }

    pub fn list_slow_paths(&self) -> Vec<String> {
        let counts = self.lock_counts();
        let variables = self.describe_unsampled_values(&counts);
        Vec::from_iter(variables.into_iter().chain(self.describe_work(&counts)))
    }

    fn describe_unsampled_values(&self, counts: &Counts) -> Option<String> {
        let (count, name) = (counts.unsampled_value_counts.iter())
            .zip(&self.variable_names)
            .max()?;
        (*count >= MIN_UNSAMPLED_VALUE_COUNT).then(|| {
            let zeros = ",000".repeat(count.ilog10() as usize / 3);
            let leading_digits = 10u32.pow(count.ilog10() % 3);
            format!(
                "variable {name} has at least {leading_digits}{zeros} values that sampling did \
                 not predict, which have no short code"
            )
        })
    }

    fn describe_work(&self, counts: &Counts) -> Option<String> {
        let total: u64 = counts.task_work.iter().sum();
        if total < MIN_WORK + MIN_WORK_PER_STATE * counts.state_count {
            return None;
        }
        let tasks = self.task_labels.iter().zip(counts.task_work.clone());
        let formulas = tasks.into_grouping_map().sum().into_iter();
        let (label, _) = formulas.max_by_key(|&(label, work)| (work, label))?;
        Some(format!(
            "{label} takes the most evaluation, because the values that it reads rarely recur"
        ))
    }
}
