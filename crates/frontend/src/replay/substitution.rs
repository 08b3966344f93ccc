//! Recognizes steps that have moved: their rule blocks them, but another rule now takes them.

use std::collections::HashSet;
use std::time::{Duration, Instant};

use itertools::Itertools;

use super::ending::close_loop;
use super::walk::{Halt, Walk};
use super::{ReplayOptions, check_claim};
use crate::catalog::Catalogs;
use crate::{Claim, Effect, Firing, Interpreter, Schedule};

/// The steps of a search, beyond the length of the schedule.
const MAX_STEP_COUNT: usize = 200_000;
/// The same for the search in which any rule may take any blocked step.
const MAX_UNRESTRICTED_STEP_COUNT: usize = 10_000;
/// The steps that deciding a "stays possible" property counts as.
const REGION_STEP_COUNT: usize = 500;
/// Ends both searches, because a step can take arbitrarily long.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(1);
/// The steps that are executed regardless of [`SEARCH_TIMEOUT`], beyond the length of the schedule.
const MIN_STEP_COUNT: usize = 100;

/// Returns why the blocked steps of `schedule` may have moved: the violation occurs if other rules
/// take them, or such a variant is undecided. `walk` has ended before the first of those steps.
/// After a fix, the variants can span the whole model, so an incomplete search returns `None`.
pub(super) fn find_moved_steps<I: Interpreter>(
    walk: Walk<I>,
    catalogs: &Catalogs,
    schedule: &Schedule,
    options: &ReplayOptions,
) -> Option<String> {
    let path_index = walk.path.states.len();
    let find_rule = |step| catalogs.rules.find_declaration(step).ok();
    let step_rules: Vec<_> = schedule
        .steps
        .iter()
        .map(find_rule)
        .collect::<Option<_>>()?;
    let mut search = VariantSearch {
        blocked_rule: match path_index {
            0 => None,
            _ => Some(*step_rules.get(path_index - 1)?),
        },
        named_rules: step_rules.iter().copied().collect(),
        step_rules,
        walk,
        catalogs,
        schedule,
        options,
        remaining_step_count: MAX_STEP_COUNT + schedule.steps.len(),
        executed_step_count: 0,
        start_time: Instant::now(),
    };
    let mut result = search.find_violating_variant(path_index);
    if result == Ok(false) {
        // Several rules may have exchanged steps.
        search.named_rules.clear();
        search.remaining_step_count = MAX_UNRESTRICTED_STEP_COUNT + schedule.steps.len();
        result = Ok(search.find_violating_variant(path_index) == Ok(true));
    }
    let cause = match result {
        Ok(false) => return None,
        Ok(true) => {
            let rule = search.walk.path.steps[path_index].declaration;
            let name = &catalogs.get_step_catalog(path_index).declarations[rule].name;
            format!("the violation occurs if {name:?} takes its place")
        }
        Err(limit) => format!("it may have moved into another rule: {limit}"),
    };
    Some(format!("step {path_index} no longer applies, but {cause}"))
}

/// A depth-first search through the variants of a schedule, in which substitutes take the blocked steps.
struct VariantSearch<'a, 'w, I: Interpreter> {
    walk: Walk<'w, I>,
    catalogs: &'a Catalogs<'a>,
    schedule: &'a Schedule,
    options: &'a ReplayOptions<'a>,
    /// The rule of each step of `schedule`.
    step_rules: Vec<usize>,
    /// The rules that may only take steps of `blocked_rule`.
    named_rules: HashSet<usize>,
    /// The rule of the first blocked step, or `None` if the start state is blocked.
    blocked_rule: Option<usize>,
    /// Decreases with each executed step and each listed substitute.
    remaining_step_count: usize,
    executed_step_count: usize,
    start_time: Instant,
}

impl<I: Interpreter> VariantSearch<'_, '_, I> {
    /// Returns whether a variant has the claimed violation, and leaves its path in `self.walk`. The
    /// error says why a variant is undecided. `blocked_index` is the path index of the first blocked step.
    fn find_violating_variant(&mut self, blocked_index: usize) -> Result<bool, String> {
        // The verdict on a lasso depends on its whole path, so equal states cannot be merged.
        let max_visited_count = match self.schedule.violation {
            Claim::Lasso { .. } => 0,
            _ => self.options.state_limit,
        };
        self.walk.last_index = Some(self.schedule.steps.len());
        self.truncate_path(blocked_index);
        let (mut pending, mut visited) = (self.list_substitutes(), HashSet::new());
        while let Some((index, rule, firing)) = pending.pop()
            && self.has_budget()
        {
            self.executed_step_count += 1;
            self.truncate_path(index);
            let mut result = self.walk.apply_firing(rule, firing);
            while result.is_ok() {
                let index = self.walk.path.get_length();
                let key = (index, self.walk.path.states[index].clone());
                if visited.contains(&key) {
                    break;
                }
                if visited.len() < max_visited_count {
                    visited.insert(key);
                }
                let Some(step) = self.schedule.steps.get(index) else {
                    result = match self.check_ending() {
                        Err(Halt::Undecided(limit)) => return Err(limit),
                        result => result,
                    };
                    break;
                };
                self.consume_steps(1);
                result = self.walk.run_step(step);
                // A step is undecided if its rule no longer has its parameters or its choice.
                if matches!(result, Err(Halt::Blocked(_) | Halt::Undecided(_)))
                    && self.walk.path.get_length() == index
                {
                    pending.extend(self.list_substitutes());
                }
            }
            if matches!(result, Err(Halt::Reproduced(_))) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn truncate_path(&mut self, state_count: usize) {
        self.walk.path.steps.truncate(state_count);
        self.walk.path.states.truncate(state_count);
    }

    fn consume_steps(&mut self, step_count: usize) {
        self.executed_step_count += step_count;
        self.remaining_step_count = self.remaining_step_count.saturating_sub(step_count);
    }

    fn has_budget(&self) -> bool {
        self.remaining_step_count > 0
            && (self.executed_step_count < MIN_STEP_COUNT + self.schedule.steps.len()
                || self.start_time.elapsed() < SEARCH_TIMEOUT)
    }

    /// Checks the claim at the end of a variant that has all of its steps.
    fn check_ending(&mut self) -> Result<(), Halt> {
        let (length, path) = (self.schedule.steps.len(), &self.walk.path);
        let loop_start = match self.schedule.violation {
            Claim::Lasso { loop_start, .. } if path.states[loop_start] == path.states[length] => {
                loop_start
            }
            Claim::Lasso { loop_start, .. } => match self.repeat_loop(loop_start)? {
                Some(loop_start) => loop_start,
                None => return Ok(()),
            },
            Claim::Liveness(_) => {
                self.consume_steps(REGION_STEP_COUNT);
                length
            }
            _ => length,
        };
        check_claim(&mut self.walk, loop_start, self.options).map(drop)
    }

    /// Repeats the steps of the variant from `loop_start` on. Returns the result of [`close_loop`], or
    /// `None` if they form no loop.
    fn repeat_loop(&mut self, loop_start: usize) -> Result<Option<usize>, String> {
        let notation = self.walk.interpreter.get_outline().notation;
        let length = self.schedule.steps.len();
        let create_reference = |index: usize| {
            let step = &self.walk.path.steps[index + 1];
            let texts = step.arguments.iter().map(|it| it.format_text(notation));
            match step.declaration == self.step_rules[index] {
                true => self.schedule.steps[index].clone(),
                false => self
                    .catalogs
                    .rules
                    .create_reference(step.declaration, texts),
            }
        };
        let steps = (loop_start..length).map(create_reference).collect_vec();
        let loop_start = close_loop(&mut self.walk, &steps).ok();
        self.consume_steps(self.walk.path.get_length() - length);
        Ok(loop_start)
    }

    /// Lists the firings that may take the next step, each with the path index of that step and its
    /// declaration. Those of the declarations nearest to the blocked one come last, unless others
    /// change the same variables as an earlier step of the blocked rule.
    fn list_substitutes(&mut self) -> Vec<Substitute<I::State>> {
        let (interpreter, path) = (self.walk.interpreter, &self.walk.path);
        let (path_index, state) = (path.states.len(), path.states.last());
        let catalog = self.catalogs.get_step_catalog(path_index);
        let own_rule = match path_index {
            0 => (catalog.find_declaration(&self.schedule.start_state))
                .expect("a blocked start state has a declaration"),
            _ => self.step_rules[path_index - 1],
        };
        // A fix also blocks the steps that depend on the first blocked one. With any rule in place of
        // those, this would be a search of the whole model.
        let is_unrestricted = path_index == 0 || Some(own_rule) == self.blocked_rule;
        let mut substitutes = (0..catalog.declarations.len())
            .filter(|rule| *rule != own_rule)
            .filter(|rule| is_unrestricted || !self.named_rules.contains(rule))
            .sorted_by_key(|rule| rule.abs_diff(own_rule))
            .rev()
            .flat_map(|rule| {
                let firings = interpreter.fire_declaration(rule, &[], state);
                firings.into_iter().map(move |it| (path_index, rule, it))
            })
            .filter(|(.., it)| !matches!(it.effect, Effect::Disabled | Effect::Pruned(None)))
            .collect_vec();
        if let Some(index) = (1..path_index).find(|&it| path.steps[it].declaration == own_rule) {
            let has_same_changes = |successor: &I::State| {
                (0..interpreter.get_outline().variables.len()).all(|variable| {
                    let is_equal = |index: usize, next| {
                        interpreter.has_equal_variable(&path.states[index - 1], next, variable)
                    };
                    is_equal(index, &path.states[index]) == is_equal(path_index, successor)
                })
            };
            substitutes.sort_by_cached_key(|it| it.2.get_successor().is_none_or(has_same_changes));
        }
        self.remaining_step_count = self.remaining_step_count.saturating_sub(substitutes.len());
        substitutes
    }
}

type Substitute<State> = (usize, usize, Firing<State>);
