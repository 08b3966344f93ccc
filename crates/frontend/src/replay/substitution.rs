//! Recognizes steps that have moved: their rule no longer takes them, but another rule does.

use std::collections::HashSet;

use itertools::Itertools;

use super::ending::close_loop;
use super::state_checksums::{StateHasher, create_state_record};
use super::walk::{Halt, Walk};
use super::{ReplayOptions, check_claim};
use crate::catalog::Catalogs;
use crate::{Claim, Effect, Firing, Interpreter, Reference, Schedule};

/// The rule evaluations of the search that checksums restrict. An outcome must not depend on the clock.
const RESTRICTED_SEARCH_BUDGET: usize = 2_000_000;
/// The same for the search through all firings.
const UNRESTRICTED_SEARCH_BUDGET: usize = 20_000;
/// The rule evaluations that a step counts as, since it evaluates every property.
const STEP_COST: usize = 10;
/// The same for deciding a "stays possible" property.
const REGION_COST: usize = 5_000;

/// Returns why steps of `schedule` may have moved: the violation occurs if other rules take them, or
/// that cannot be excluded. `walk` has run the schedule up to its end or its first blocked step.
pub(super) fn find_moved_steps<I: Interpreter>(
    walk: Walk<I>,
    catalogs: &Catalogs,
    schedule: &Schedule,
    options: &ReplayOptions,
) -> Option<String> {
    let references = Vec::from_iter(std::iter::once(&schedule.start_state).chain(&schedule.steps));
    let find_declaration = |(index, reference)| {
        (catalogs.get_step_catalog(index).find_declaration(reference))
            .expect("the caller has resolved every step")
    };
    let mut search = VariantSearch {
        declarations: (references.iter().copied().enumerate().map(find_declaration)).collect(),
        references,
        hasher: StateHasher {
            field_names: &schedule.field_names,
        },
        walk,
        catalogs,
        schedule,
        options,
        remaining_budget: 0,
        has_same_fields: false,
        substitute_indexes: Vec::new(),
    };
    let state_count = search.walk.path.states.len();
    let first_index = (0..search.references.len()).find(|&index| {
        let state = search.walk.path.states.get(index);
        state.is_none_or(|state| !search.has_recorded_state(index, state))
    })?;
    search.has_same_fields = (search.walk.path.states.first())
        .is_some_and(|state| search.has_recorded_fields(0, state) == Some(true));
    // Checksums define which firings are a step. Without them, any firing may be.
    let (result, cause) = match schedule.start_state.state_checksum {
        Some(_) => (
            search.find_violating_variant(Filter::Checksums, first_index),
            "",
        ),
        None => (
            search.find_violating_variant(Filter::None, first_index),
            "the schedule has no checksums of its states, ",
        ),
    };
    let has_variant = match result {
        Ok(false) if schedule.start_state.state_checksum.is_some() => {
            // A step may have been both moved and edited.
            search.find_violating_variant(Filter::None, first_index) == Ok(true)
        }
        Ok(has_variant) => has_variant,
        Err(limit) => {
            let reason = (options.exclude_violation)().err()?;
            return Some(format!(
                "a step may have moved into another rule: {cause}{limit}, and {reason}"
            ));
        }
    };
    has_variant.then(|| {
        let index = *(search.substitute_indexes.first()).unwrap_or(&first_index);
        let rule = search.walk.path.steps[index].declaration;
        let name = &catalogs.get_step_catalog(index).declarations[rule].name;
        let change = match index == state_count {
            true => "no longer applies",
            false => "may now lead to another state",
        };
        format!("step {index} {change}, but the violation occurs if {name:?} takes its place")
    })
}

/// Selects the firings that may substitute for a step which does not lead to its recorded state.
#[derive(Clone, Copy, PartialEq)]
enum Filter {
    /// Any firing.
    None,
    /// Those that match [`Reference::state_checksum`] or [`Reference::fields_checksum`]. Any firing,
    /// if the fields may have been renamed.
    Checksums,
}

/// A depth-first search through the variants of a schedule, in which substitutes take some steps.
struct VariantSearch<'a, 'w, I: Interpreter> {
    walk: Walk<'w, I>,
    catalogs: &'a Catalogs<'a>,
    schedule: &'a Schedule,
    options: &'a ReplayOptions<'a>,
    hasher: StateHasher<'a>,
    /// The start state and the steps of `schedule`, by path index.
    references: Vec<&'a Reference>,
    /// The declaration of each of `references`.
    declarations: Vec<usize>,
    /// In rule evaluations.
    remaining_budget: usize,
    /// Whether the start state has the recorded fields.
    has_same_fields: bool,
    /// The path indexes of the substitutes in the current variant, in ascending order.
    substitute_indexes: Vec<usize>,
}

impl<I: Interpreter> VariantSearch<'_, '_, I> {
    /// Returns whether a variant has the claimed violation, and leaves its path in `self.walk`. The
    /// error says why the search is incomplete. All variants share the path before `first_index`.
    fn find_violating_variant(
        &mut self,
        filter: Filter,
        first_index: usize,
    ) -> Result<bool, String> {
        let budget = match filter {
            Filter::None => UNRESTRICTED_SEARCH_BUDGET,
            Filter::Checksums => RESTRICTED_SEARCH_BUDGET,
        };
        self.remaining_budget = budget + STEP_COST * self.references.len();
        // The verdict on a lasso depends on its whole path, so only equal paths can be merged.
        let max_visited_count = match self.schedule.violation {
            Claim::Lasso { .. } => 0,
            _ => (self.options.state_limit).saturating_add(self.references.len()),
        };
        self.walk.last_index = Some(self.schedule.steps.len());
        self.truncate_path(first_index);
        self.substitute_indexes.clear();
        let (mut pending, mut visited, mut limit) = (Vec::new(), HashSet::new(), None);
        let mut result = self.run_own_step(filter, &mut pending);
        loop {
            while result.is_ok() && self.remaining_budget > 0 {
                let index = self.walk.path.get_length();
                let key = (index, self.walk.path.states[index].clone());
                if visited.contains(&key) {
                    break;
                }
                if visited.len() < max_visited_count {
                    visited.insert(key);
                }
                if index == self.schedule.steps.len() {
                    result = self.check_ending();
                    break;
                }
                result = self.run_own_step(filter, &mut pending);
            }
            match result {
                Err(Halt::Reproduced(_)) => return Ok(true),
                Err(Halt::Undecided(reason)) => limit = limit.or(Some(reason)),
                _ => {}
            }
            if self.remaining_budget == 0 {
                return Err(format!(
                    "trying all rules takes more than {budget} evaluations"
                ));
            }
            let Some((index, rule, firing)) = pending.pop() else {
                return limit.map_or(Ok(false), Err);
            };
            self.truncate_path(index);
            self.substitute_indexes.retain(|&other| other < index);
            self.substitute_indexes.push(index);
            result = self.walk.apply_firing(rule, firing);
        }
    }

    /// Runs the next step by its own rule. Unless that leads to the recorded state, adds the
    /// substitutes of the step to `pending`.
    fn run_own_step(
        &mut self,
        filter: Filter,
        pending: &mut Vec<Substitute<I::State>>,
    ) -> Result<(), Halt> {
        let index = self.walk.path.states.len();
        self.consume_budget(STEP_COST);
        let result = self.walk.run_step(self.references[index]);
        let state = self.walk.path.states.get(index);
        if !state.is_some_and(|state| self.has_recorded_state(index, state)) {
            pending.extend(self.list_substitutes(filter, index));
        }
        match result {
            // The rule no longer has the parameters or the choice of the step.
            Err(Halt::Undecided(reason)) if self.walk.path.steps.len() == index => {
                Err(Halt::Blocked(reason))
            }
            result => result,
        }
    }

    fn truncate_path(&mut self, state_count: usize) {
        self.walk.path.steps.truncate(state_count);
        self.walk.path.states.truncate(state_count);
    }

    fn consume_budget(&mut self, evaluation_count: usize) {
        self.remaining_budget = self.remaining_budget.saturating_sub(evaluation_count);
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
                self.consume_budget(REGION_COST);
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
            match self.substitute_indexes.contains(&(index + 1)) {
                true => (self.catalogs.rules).create_reference(step.declaration, texts),
                false => self.schedule.steps[index].clone(),
            }
        };
        let steps = (loop_start..length).map(create_reference).collect_vec();
        let loop_start = close_loop(&mut self.walk, &steps).ok();
        self.consume_budget(STEP_COST * (self.walk.path.get_length() - length));
        Ok(loop_start)
    }

    /// Whether `state` matches [`Reference::state_checksum`] at `path_index`.
    fn has_recorded_state(&self, path_index: usize, state: &I::State) -> bool {
        (self.references[path_index].state_checksum.as_ref()).is_some_and(|expected| {
            let record = create_state_record(self.walk.interpreter, state);
            *expected == self.hasher.compute_state_checksum(&record)
        })
    }

    /// Returns whether a step to `state` at `path_index` matches [`Reference::fields_checksum`], or
    /// `None` if the schedule has no such checksum.
    fn has_recorded_fields(&self, path_index: usize, state: &I::State) -> Option<bool> {
        let expected = self.references[path_index].fields_checksum.as_ref()?;
        let create_record = |state| create_state_record(self.walk.interpreter, state);
        let previous = self.walk.path.states[..path_index]
            .last()
            .map(create_record);
        let actual =
            (self.hasher).compute_fields_checksum(previous.as_ref(), &create_record(state));
        Some(*expected == actual)
    }

    /// Lists the firings that may take the step at `path_index`, other than the one that the path has
    /// there. Those of the declarations nearest to the step's own come last.
    fn list_substitutes(&mut self, filter: Filter, path_index: usize) -> Vec<Substitute<I::State>> {
        let (interpreter, path) = (self.walk.interpreter, &self.walk.path);
        let (state, own_successor) = (
            path.states[..path_index].last(),
            path.states.get(path_index),
        );
        // A step that still changes its recorded fields changes none that was renamed.
        let is_restricted = filter == Filter::Checksums
            && (self.has_same_fields
                || own_successor
                    .is_some_and(|it| self.has_recorded_fields(path_index, it) == Some(true)));
        let is_own_step = |rule: usize, firing: &Firing<I::State>| {
            (path.steps.get(path_index))
                .is_some_and(|own| own.declaration == rule && own.arguments == firing.arguments)
                && firing.get_successor() == own_successor
        };
        let catalog = self.catalogs.get_step_catalog(path_index);
        let (own_rule, mut evaluation_count) = (self.declarations[path_index], 0);
        let substitutes = (0..catalog.declarations.len())
            .sorted_by_key(|rule| rule.abs_diff(own_rule))
            .rev()
            .flat_map(|rule| {
                let firings = interpreter.fire_declaration(rule, &[], state);
                evaluation_count += firings.len();
                firings.into_iter().map(move |it| (path_index, rule, it))
            })
            .filter(|(_, rule, firing)| match firing.get_successor() {
                Some(_) if is_own_step(*rule, firing) => false,
                Some(successor) => {
                    !is_restricted
                        || self.has_recorded_fields(path_index, successor) != Some(false)
                        || self.has_recorded_state(path_index, successor)
                }
                None => matches!(firing.effect, Effect::Failed(_)),
            })
            .collect_vec();
        // The schedule's own path may have any length.
        if !self.substitute_indexes.is_empty() {
            self.consume_budget(evaluation_count);
        }
        self.consume_budget(STEP_COST * substitutes.len());
        substitutes
    }
}

/// The path index of a step, and the declaration and the firing that take it.
type Substitute<State> = (usize, usize, Firing<State>);
