//! Searches the states that one state leads to for the goals of "stays possible" properties.

use std::hash::BuildHasher;

use indexmap::IndexSet;
use itertools::Itertools;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::checks::Decided;
use crate::{Effect, EvaluationError, Form, Interpreter};

/// Ends the exploration of a model that has very many rules. A result must not depend on the clock.
const MAX_FIRING_COUNT: usize = 2_000_000;

/// The bounds of the walk that precedes [`explore_final_region`].
const MAX_WALK_LENGTH: usize = 20_000;
const MAX_WALK_FIRING_COUNT: usize = MAX_FIRING_COUNT / 8;
/// The search has evaluated each state once, and a rule may be slow.
const MAX_VISIT_COUNT: u8 = 3;

pub(crate) struct StateSet<I: Interpreter>(IndexSet<I::PackedState, FxBuildHasher>);

impl<I: Interpreter> StateSet<I> {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn contains(&self, state: &I::State) -> bool {
        self.0.contains(&I::pack_state(state))
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = I::State> + Clone {
        self.0.iter().map(I::unpack_state)
    }
}

pub(crate) struct Region<I: Interpreter> {
    /// The states that were found. Without `is_complete`, they are a sample.
    pub states: StateSet<I>,
    pub is_complete: bool,
    /// The properties whose goal holds in no state that was found.
    pub unmet_goals: Vec<usize>,
    /// Describes the first failure that the search has skipped.
    pub failure: Option<String>,
}

/// Explores from `origin` until the goal of each of `properties` was met, or more than
/// `state_limit` states were found. The search is a series of seeded random descents, which reach
/// a distant goal far sooner than a breadth-first search. With `skips_failures`, a firing that fails
/// is no error, but leaves the region incomplete.
pub(crate) fn explore_region<I: Interpreter>(
    interpreter: &I,
    origin: &I::State,
    properties: Vec<usize>,
    state_limit: usize,
    skips_failures: bool,
) -> Decided<Region<I>> {
    let mut region = Region {
        states: StateSet(IndexSet::default()),
        is_complete: false,
        unmet_goals: properties,
        failure: None,
    };
    region.insert_state(interpreter, origin)?;
    let mut random = SmallRng::seed_from_u64(0);
    let (mut frontier, mut new_count) = (vec![0], 1);
    let mut firing_count = 0;
    while !frontier.is_empty() {
        if firing_count > MAX_FIRING_COUNT {
            // The caller evaluates the guards in each state again.
            let expanded_count = region.states.len() - frontier.len();
            region.states.0.truncate(expanded_count.max(1));
            return Ok(region);
        }
        if region.unmet_goals.is_empty() || region.states.len() > state_limit {
            return Ok(region);
        }
        // After a dead end, the next descent starts near the origin more often than far from it.
        let range = match new_count {
            0 => 0..random.random_range(1..=frontier.len()),
            _ => frontier.len() - new_count..frontier.len(),
        };
        let state = I::unpack_state(&region.states.0[frontier.remove(random.random_range(range))]);
        let old_count = region.states.len();
        firing_count += visit_successors(interpreter, &state, |successor| match successor {
            Err(error) if skips_failures && !error.is_limit => {
                region
                    .failure
                    .get_or_insert_with(|| describe_failure(&error));
                Ok(())
            }
            Err(error) => Err(describe_failure(&error)),
            Ok(successor) => region.insert_state(interpreter, &successor),
        })?;
        new_count = region.states.len() - old_count;
        frontier.extend(old_count..region.states.len());
    }
    region.is_complete = region.failure.is_none();
    Ok(region)
}

/// Like [`explore_region`], from the end of a seeded random walk from `origin`. A walk tends to end
/// among states that lead only to each other, which are often few. If they lack the goal of
/// `property`, that property is violated, however many other states `origin` leads to.
pub(crate) fn explore_final_region<I: Interpreter>(
    interpreter: &I,
    origin: &I::State,
    property: usize,
    state_limit: usize,
) -> Decided<Region<I>> {
    let mut random = SmallRng::seed_from_u64(0);
    let (mut state, mut firing_count) = (origin.clone(), 0);
    // By the hash of a state. A collision only changes the walk.
    let mut visit_counts = FxHashMap::<u64, u8>::default();
    for _ in 0..MAX_WALK_LENGTH {
        let visit_count = visit_counts
            .entry(FxBuildHasher.hash_one(&state))
            .or_default();
        *visit_count += 1;
        if *visit_count > MAX_VISIT_COUNT
            || firing_count > MAX_WALK_FIRING_COUNT
            || is_goal_met(interpreter, property, &state)?
        {
            break;
        }
        let mut successors = Vec::new();
        firing_count += visit_successors(interpreter, &state, |successor| {
            let successor = successor.map_err(|error| describe_failure(&error))?;
            successors.extend((successor != state).then_some(successor));
            Ok(())
        })?;
        let get_visit_count = |it: &I::State| visit_counts.get(&FxBuildHasher.hash_one(it));
        match (successors.into_iter().min_set_by_key(get_visit_count)).choose(&mut random) {
            Some(successor) => state.clone_from(successor),
            None => break,
        }
    }
    explore_region(interpreter, &state, vec![property], state_limit, false)
}

/// Returns the number of rule instances that it evaluated.
fn visit_successors<I: Interpreter>(
    interpreter: &I,
    state: &I::State,
    mut visit: impl FnMut(Result<I::State, EvaluationError>) -> Decided<()>,
) -> Decided<usize> {
    let mut firing_count = 0;
    for declaration in 0..interpreter.get_outline().rules.len() {
        for firing in interpreter.fire_declaration(declaration, &[], Some(state)) {
            firing_count += 1;
            match firing.effect {
                Effect::Fired(successor) => visit(Ok(successor))?,
                Effect::Failed(error) => visit(Err(error))?,
                Effect::Disabled | Effect::Pruned(_) => {}
            }
        }
    }
    Ok(firing_count)
}

fn is_goal_met<I: Interpreter>(
    interpreter: &I,
    property: usize,
    state: &I::State,
) -> Decided<bool> {
    let Form::StaysPossible(goal) = interpreter.get_properties()[property].form else {
        unreachable!("property {property} has no goal");
    };
    (interpreter.evaluate_condition(goal, state, state)).map_err(|error| describe_failure(&error))
}

impl<I: Interpreter> Region<I> {
    fn insert_state(&mut self, interpreter: &I, state: &I::State) -> Decided<()> {
        if !self.states.0.insert(I::pack_state(state)) {
            return Ok(());
        }
        let mut failure = None;
        self.unmet_goals.retain(|&property| {
            let result = is_goal_met(interpreter, property, state);
            !result.unwrap_or_else(|error| failure.replace(error).is_some())
        });
        failure.map_or(Ok(()), Err)
    }
}

fn describe_failure(error: &EvaluationError) -> String {
    if error.is_limit {
        return error.describe_limit();
    }
    format!(
        "the run-time failure {:?} is reachable from the last state",
        error.message
    )
}
