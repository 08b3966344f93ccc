//! Recognizes steps that have moved: their rule no longer takes them, but another rule does.

use std::collections::HashSet;

use itertools::Itertools;

use super::ending::close_loop;
use super::state_checksums::{StateHasher, create_state_record};
use super::walk::{Halt, Walk};
use super::{ReplayOptions, check_claim};
use crate::catalog::Catalogs;
use crate::{Claim, Effect, Firing, Interpreter, Reference, Schedule};

/// The rule evaluations of a search that must be complete. An outcome must not depend on the clock.
const REQUIRED_SEARCH_BUDGET: usize = 2_000_000;
/// The same for a search whose only purpose is to find steps that were both moved and edited.
const OPTIONAL_SEARCH_BUDGET: usize = 20_000;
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
        blocks_changed_steps: false,
    };
    let (state_count, reference_count) = (search.walk.path.states.len(), search.references.len());
    let has_checksum = |filter, index: usize| {
        (search.walk.path.states.get(index))
            .is_some_and(|state| search.compare_checksum(filter, index, state) == Some(true))
    };
    let has_same_fields = has_checksum(Filter::SameFields, 0);
    let divergence_index =
        (0..reference_count).find(|&index| !has_checksum(Filter::SameState, index));
    let blocked_index = (state_count < reference_count).then_some(state_count);
    // The first step that applies but changes other fields, if the recorded states were left before it.
    let changed_index = (1..reference_count)
        .find(|&index| search.changes_other_fields(index))
        .filter(|&index| divergence_index.is_some_and(|it| it < index));
    let changed_filter = match has_same_fields {
        true => Filter::SameFields,
        false => Filter::None,
    };
    // Each search truncates the path at its index, so the indexes must not increase.
    let searches = [
        (
            Filter::SameFields,
            blocked_index.filter(|_| has_same_fields),
            divergence_index != blocked_index,
        ),
        (Filter::None, blocked_index, !has_same_fields),
        (changed_filter, changed_index, true),
        (
            Filter::SameState,
            divergence_index.filter(|_| has_same_fields),
            true,
        ),
    ];
    searches
        .into_iter()
        .find_map(|(filter, index, is_required)| {
            let index = index?;
            search.blocks_changed_steps = Some(index) == changed_index;
            search.remaining_budget = STEP_COST * reference_count
                + match is_required {
                    true => REQUIRED_SEARCH_BUDGET,
                    false => OPTIONAL_SEARCH_BUDGET,
                };
            let cause = match search.find_violating_variant(filter, index) {
                Ok(true) => {
                    let rule = search.walk.path.steps[index].declaration;
                    let name = &catalogs.get_step_catalog(index).declarations[rule].name;
                    format!("the violation occurs if {name:?} takes its place")
                }
                Err(limit) if is_required && filter == Filter::None => format!(
                    "it may have moved into another rule: the schedule has no checksums of this \
                 model's variables, and {limit}"
                ),
                Err(limit) if is_required => {
                    format!("it may have moved into another rule: {limit}")
                }
                _ => return None,
            };
            Some(match Some(index) == blocked_index {
                true => format!("step {index} no longer applies, but {cause}"),
                false => format!("step {index} now leads to another state, but {cause}"),
            })
        })
}

/// Selects the firings that may substitute for a step.
#[derive(Clone, Copy, PartialEq)]
enum Filter {
    /// Any firing of another rule, for a blocked step.
    None,
    /// Of those, the ones that match [`Reference::fields_checksum`].
    SameFields,
    /// Any firing that matches [`Reference::state_checksum`], for every step.
    SameState,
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
    /// Whether a step that changes other fields than the recorded ones counts as blocked. Its own rule may
    /// then substitute for it.
    blocks_changed_steps: bool,
}

impl<I: Interpreter> VariantSearch<'_, '_, I> {
    /// Returns whether a variant has the claimed violation, and leaves its path in `self.walk`. The
    /// error says why the search is incomplete. `first_index` is the path index of the first substitute.
    fn find_violating_variant(
        &mut self,
        filter: Filter,
        first_index: usize,
    ) -> Result<bool, String> {
        // The verdict on a lasso depends on its whole path, so only equal paths can be merged.
        let max_visited_count = match self.schedule.violation {
            _ if filter == Filter::SameState => self
                .options
                .state_limit
                .saturating_add(self.references.len()),
            Claim::Lasso { .. } => 0,
            _ => self.options.state_limit,
        };
        self.walk.last_index = Some(self.schedule.steps.len());
        self.truncate_path(first_index);
        let (mut pending, mut visited) = (self.list_substitutes(filter), HashSet::new());
        let mut limit = None;
        while let Some((index, rule, firing)) = pending.pop() {
            if self.remaining_budget == 0 {
                return Err(format!(
                    "trying all rules takes more than {REQUIRED_SEARCH_BUDGET} evaluations"
                ));
            }
            self.consume_budget(STEP_COST);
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
                    result = self.check_ending();
                    break;
                };
                if filter != Filter::SameState {
                    self.consume_budget(STEP_COST);
                    result = self.walk.run_step(step);
                    if result.is_ok()
                        && self.blocks_changed_steps
                        && self.changes_other_fields(index + 1)
                    {
                        self.truncate_path(index + 1);
                    }
                }
                // The step was not run or is blocked, or its rule no longer has its parameters or its choice.
                if self.walk.path.get_length() == index {
                    pending.extend(self.list_substitutes(filter));
                    result = Ok(());
                    break;
                }
            }
            match result {
                Err(Halt::Reproduced(_)) => return Ok(true),
                Err(Halt::Undecided(reason)) => limit = limit.or(Some(reason)),
                _ => {}
            }
        }
        limit.map_or(Ok(false), Err)
    }

    fn changes_other_fields(&self, path_index: usize) -> bool {
        let state = self.walk.path.states.get(path_index);
        state.and_then(|it| self.compare_checksum(Filter::SameFields, path_index, it))
            == Some(false)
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
            match step.declaration == self.declarations[index + 1] {
                true => self.schedule.steps[index].clone(),
                false => self
                    .catalogs
                    .rules
                    .create_reference(step.declaration, texts),
            }
        };
        let steps = (loop_start..length).map(create_reference).collect_vec();
        let loop_start = close_loop(&mut self.walk, &steps).ok();
        self.consume_budget(STEP_COST * (self.walk.path.get_length() - length));
        Ok(loop_start)
    }

    /// Returns whether `state`, at `path_index` of the path, has the checksum that `filter` names, or
    /// `None` if the schedule has no such checksum.
    fn compare_checksum(
        &self,
        filter: Filter,
        path_index: usize,
        state: &I::State,
    ) -> Option<bool> {
        let reference = self.references[path_index];
        let create_record = |state| create_state_record(self.walk.interpreter, state);
        match filter {
            Filter::None => None,
            Filter::SameFields => reference.fields_checksum.as_ref().map(|expected| {
                let previous = self.walk.path.states[..path_index]
                    .last()
                    .map(create_record);
                *expected
                    == (self.hasher)
                        .compute_fields_checksum(previous.as_ref(), &create_record(state))
            }),
            Filter::SameState => (reference.state_checksum.as_ref()).map(|expected| {
                *expected == self.hasher.compute_state_checksum(&create_record(state))
            }),
        }
    }

    /// Lists the firings that may take the next step, each with the path index of that step and its
    /// declaration. Those of the declarations nearest to the step's own come last.
    fn list_substitutes(&mut self, filter: Filter) -> Vec<Substitute<I::State>> {
        let (interpreter, path) = (self.walk.interpreter, &self.walk.path);
        let (path_index, state) = (path.states.len(), path.states.last());
        let catalog = self.catalogs.get_step_catalog(path_index);
        let (own_rule, mut evaluation_count) = (self.declarations[path_index], 0);
        let substitutes = (0..catalog.declarations.len())
            .filter(|rule| {
                filter == Filter::SameState || self.blocks_changed_steps || *rule != own_rule
            })
            .sorted_by_key(|rule| rule.abs_diff(own_rule))
            .rev()
            .flat_map(|rule| {
                let firings = interpreter.fire_declaration(rule, &[], state);
                evaluation_count += firings.len();
                firings.into_iter().map(move |it| (path_index, rule, it))
            })
            .filter(|(.., firing)| match firing.get_successor() {
                Some(successor) => {
                    self.compare_checksum(filter, path_index, successor) != Some(false)
                }
                None => matches!(firing.effect, Effect::Failed(_)),
            })
            .collect_vec();
        self.consume_budget(evaluation_count);
        substitutes
    }
}

type Substitute<State> = (usize, usize, Firing<State>);
