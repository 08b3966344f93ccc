//! Finds the least violation in a set, and compares sets with native code on single states.

use std::ops::ControlFlow;

use fleetcheck_liveness::LeastState;
use fleetcheck_sets::{Predicate, SetContext, SetId};

use super::{LayeredContext, LayeredSpace};
use crate::error::{RoundResult, ensure};
use crate::search::findings::{Candidate, Findings, Priority, keep_least};
use crate::space::Visit;
use crate::{DeadlockMode, SearchOrder};

impl LayeredSpace {
    fn get_deadlock_predicate(&self, visit: Visit) -> Option<Predicate> {
        let mode = self.compiled.problem.deadlock;
        let is_stuttering = mode == DeadlockMode::Stuttering;
        (visit.is_expanded && mode != DeadlockMode::Off)
            .then_some(Predicate::Deadlock { is_stuttering })
    }

    /// Returns the states of `set` that have any violation.
    #[inline]
    pub(super) fn select_violations(
        &self,
        sets: &mut SetContext,
        (core, set): (&[u64], SetId),
        visit: Visit,
    ) -> RoundResult<SetId> {
        let predicate = Predicate::Violation {
            checks_liveness: self.compiled.problem.check_liveness,
            is_expanded: visit.is_expanded,
        };
        let mut violations = sets.select_states(core, set, predicate)?;
        if let Some(predicate) = self.get_deadlock_predicate(visit) {
            let deadlocks = sets.select_states(core, set, predicate)?;
            if !deadlocks.is_empty() {
                violations = sets.unite(violations, deadlocks)?;
            }
        }
        Ok(violations)
    }

    /// Lists the predicate of each kind of violation, by ascending priority.
    fn list_violation_classes(&self, visit: Visit) -> Vec<(Priority, Predicate)> {
        let invariants = self
            .compiled
            .get_description()
            .invariants
            .iter()
            .enumerate();
        let mut classes = Vec::from_iter(invariants.map(|(index, invariant)| {
            let declaration = invariant.instance.declaration;
            (
                Priority::Property { declaration },
                Predicate::InvariantViolated(index),
            )
        }));
        let checks_liveness = self.compiled.problem.check_liveness;
        classes.push((
            Priority::PropertyFailed,
            Predicate::PropertyFailed { checks_liveness },
        ));
        classes.extend(
            (self.get_deadlock_predicate(visit)).map(|predicate| (Priority::Deadlock, predicate)),
        );
        classes
            .extend((visit.is_expanded).then_some((Priority::StepFailed, Predicate::RuleFailed)));
        classes.sort_by_key(|class| class.0);
        classes
    }

    /// Records the least violation of the non-empty set `violations`, as the flat space would.
    #[cold]
    pub(super) fn record_violation(
        &self,
        context: &mut LayeredContext,
        (core, mut violations): (&[u64], SetId),
        visit: Visit,
        findings: &mut Findings,
    ) -> RoundResult {
        // Closure order only has to show that there is one.
        if self.order == SearchOrder::Closure && findings.violation.is_some() {
            return Ok(());
        }
        let canonicalizer =
            (self.compiled.canonicalizer.as_deref()).filter(|_| self.order == SearchOrder::Levels);
        if canonicalizer.is_some() {
            violations = context.sets.select_sorted_states(core, violations)?;
            if violations.is_empty() {
                return Ok(());
            }
            (findings.fallback).add_states(context.sets.count_states(violations)?);
        }
        let classes = self.list_violation_classes(visit);
        for class in classes.chunk_by(|left, right| left.0 == right.0) {
            let (priority, mut set) = (class[0].0, SetId::EMPTY);
            if (findings.violation.as_ref()).is_some_and(|least| least.priority < priority) {
                return Ok(());
            }
            for &(_, predicate) in class {
                let selected = context.sets.select_states(core, violations, predicate)?;
                set = context.sets.unite(set, selected)?;
            }
            if set.is_empty() {
                continue;
            }
            let (rank, mut state) = context.sets.find_least_ranked_state(core, set)?;
            if let Some(canonicalizer) = canonicalizer {
                let mut representative = state.clone();
                canonicalizer.canonicalize_state(&mut representative);
                let violation =
                    self.confirm_violation(context, &representative, priority, visit)?;
                let key = (priority, state.clone());
                keep_least(&mut findings.fallback.least, Some((key, violation.clone())));
                keep_least(&mut findings.violation, Some(violation));
            }
            let least = findings.violation.as_ref();
            let key = (priority, rank, &state);
            if findings.fallback.is_required()
                || canonicalizer.is_none()
                    && least.is_some_and(|least| (least.priority, least.rank, &least.state) <= key)
            {
                return Ok(());
            }
            if canonicalizer.is_some() {
                let least =
                    LeastState::find_in_set(&mut context.sets, (core, set), canonicalizer, 0)?;
                state = least.into_state().expect("the set is not empty");
            }
            let violation = self.confirm_violation(context, &state, priority, visit)?;
            keep_least(&mut findings.violation, Some(violation));
            return Ok(());
        }
        Err(crate::EngineError::Internal("a violation in a set has no cause".into()).into())
    }

    /// Returns the violation of `state` by native code, which must have `priority`.
    fn confirm_violation(
        &self,
        context: &mut LayeredContext,
        state: &[u64],
        priority: Priority,
        visit: Visit,
    ) -> RoundResult<Candidate> {
        match self.evaluate_state(context, state, visit)?.0 {
            Some(violation) if violation.priority == priority => Ok(violation),
            violation => Err(crate::EngineError::Internal(format!(
                "the sets find a violation of {priority:?} in the state {state:x?}, but native code {violation:?}"
            ))
            .into()),
        }
    }

    /// Returns the violation and the concrete successors of `state`, by native code.
    fn evaluate_state(
        &self,
        context: &mut LayeredContext,
        state: &[u64],
        visit: Visit,
    ) -> RoundResult<(Option<Candidate>, Vec<u64>)> {
        let mut findings = Findings::new(self.compiled.get_description());
        let visit = Visit {
            is_checked: true,
            ..visit
        };
        let successors =
            context
                .get_evaluator(&self.compiled)
                .visit_states(state, visit, &mut findings)?;
        Ok((findings.violation, successors.to_vec()))
    }

    /// Returns state `seed` of the non-empty `set`, modulo its size, after it has compared its violation and
    /// successors with native code. The sets must give exactly these for the state alone, and at
    /// least these for all of `set`.
    pub(super) fn compare_sample(
        &self,
        context: &mut LayeredContext,
        (core, set): (&[u64], SetId),
        visit: Visit,
        seed: u64,
    ) -> RoundResult<Vec<u64>> {
        let (mut state, count) = (core.to_vec(), context.sets.count_states(set)?);
        let mut indexes = 0..u128::from(seed) % count;
        context.sets.visit_states(core, set, |visited| {
            state.copy_from_slice(visited);
            indexes
                .next()
                .map_or(ControlFlow::Break(()), |_| ControlFlow::Continue(()))
        })?;
        let (violation, successors) = self.evaluate_state(context, &state, visit)?;
        let sets = &mut context.sets;
        let singleton = sets.create_singleton(&state)?;
        let violations = self.select_violations(sets, (core, set), visit)?;
        ensure!(
            sets.intersect(violations, singleton)?.is_empty() == violation.is_none(),
            "the sets and native code disagree on the violation {violation:?} in the state {state:x?}"
        );
        let mut successors = Vec::from_iter(
            successors
                .chunks_exact(core.len())
                .filter(|next| **next != state),
        );
        successors.sort_unstable();
        successors.dedup();
        for source in [singleton, set].into_iter().filter(|_| visit.is_expanded) {
            let (mut images, mut image_count) = (Vec::new(), 0);
            sets.expand_set(core, source, false, |core, set| {
                images.push((core.to_vec(), set))
            })?;
            for successor in &successors {
                let (core, singleton) = (
                    self.extract_core(successor),
                    sets.create_singleton(successor)?,
                );
                let image = images.iter().find(|image| image.0 == core);
                ensure!(
                    !sets
                        .intersect(singleton, image.map_or(SetId::EMPTY, |image| image.1))?
                        .is_empty(),
                    "the sets lack the successor {successor:x?} of the state {state:x?}"
                );
            }
            for (_, image) in images.iter().filter(|_| source == singleton) {
                image_count += sets.count_states(*image)?;
            }
            ensure!(
                image_count <= successors.len() as u128,
                "the sets have {image_count} successors of the state {state:x?}, but native code {}",
                successors.len()
            );
        }
        Ok(state)
    }
}
