//! The algebra of patterns. A *pattern* is a [`CycleQuery`], and a list of them their disjunction.

use std::hash::Hash;

use fleetcheck_model::{
    CycleQuery, FairnessKind, Obligation, QueryKind, Stage, StateCondition, StepInvariant,
};
use itertools::Itertools;

/// Operations return `None` if their result would be longer.
pub const MAX_PATTERN_COUNT: usize = 4096;

/// Returns the pattern of the behaviours that begin with `stages`.
pub fn create_prefix(stages: Vec<Stage>) -> CycleQuery {
    CycleQuery {
        kind: QueryKind::FinitePrefix,
        stages,
        ..CycleQuery::default()
    }
}

/// Whether a behaviour matches if and only if each of its suffixes does.
pub fn is_prefix_independent(pattern: &CycleQuery) -> bool {
    pattern.stages.is_empty() && pattern.suffix == StepInvariant::default()
}

pub fn prepend_stage(stage: Stage, stages: &mut Vec<Stage>) {
    match (stage, stages.first_mut()) {
        (Stage::Test(condition), _) if condition == StateCondition::TRUE => {}
        (Stage::Test(condition), Some(Stage::Test(first))) => *first = condition.conjoin(first),
        (stage @ Stage::Repeat(_), Some(first)) if stage == *first => {}
        (stage, _) => stages.insert(0, stage),
    }
}

/// Returns the pattern of the behaviours that match `pattern` from some state on.
pub fn make_eventual(mut pattern: CycleQuery) -> CycleQuery {
    while let Some(Stage::Repeat(_)) = pattern.stages.first() {
        pattern.stages.remove(0);
    }
    match pattern.stages.is_empty() {
        true => {
            pattern.loop_invariant =
                std::mem::take(&mut pattern.suffix).conjoin(&pattern.loop_invariant)
        }
        false => prepend_stage(Stage::Repeat(StepInvariant::default()), &mut pattern.stages),
    }
    pattern
}

fn is_contradictory(stage: &Stage) -> bool {
    matches!(stage, Stage::Step { required, forbidden } if required.iter().any(|it| forbidden.contains(it)))
}

fn unite_predicates(left: &[usize], right: &[usize]) -> Vec<usize> {
    left.iter().chain(right).copied().sorted().dedup().collect()
}

/// The remaining stages of a pattern, and its suffix.
type Remainder<'a> = (&'a [Stage], &'a StepInvariant);

/// Lists the orders in which one behaviour can pass the stages of both operands.
fn interleave_stages(left: Remainder, right: Remainder) -> Option<Vec<Vec<Stage>>> {
    let [left_tail, right_tail] =
        [left, right].map(|(stages, suffix)| (stages.get(1..).unwrap_or(&[]), suffix));
    let continue_with = |stages: &[Stage], left, right| {
        if stages.iter().any(is_contradictory) {
            return Some(Vec::new());
        }
        let mut lists = interleave_stages(left, right)?;
        for list in &mut lists {
            (stages.iter().rev()).for_each(|stage| prepend_stage(stage.clone(), list));
        }
        Some(lists)
    };
    let restrict_step = |required: &[usize], forbidden: &[usize], invariant: &StepInvariant| {
        let forbidden = unite_predicates(forbidden, &invariant.forbidden);
        let required = required.to_vec();
        [
            Stage::Test(invariant.source.clone()),
            Stage::Step {
                required,
                forbidden,
            },
        ]
    };
    let (mut lists, others) = match (left.0.first(), right.0.first()) {
        (None, None) => return Some(vec![Vec::new()]),
        (Some(test @ Stage::Test(_)), _) => {
            return continue_with(std::slice::from_ref(test), left_tail, right);
        }
        (_, Some(Stage::Test(_)))
        | (None, _)
        | (Some(Stage::Repeat(_)), Some(Stage::Step { .. })) => {
            return interleave_stages(right, left);
        }
        (Some(Stage::Repeat(invariant)), None) => {
            return continue_with(
                &[Stage::Repeat(invariant.conjoin(right.1))],
                left_tail,
                right,
            );
        }
        (
            Some(Stage::Step {
                required,
                forbidden,
            }),
            None,
        ) => {
            return continue_with(
                &restrict_step(required, forbidden, right.1),
                left_tail,
                right,
            );
        }
        (
            Some(Stage::Step {
                required,
                forbidden,
            }),
            Some(Stage::Step {
                required: other_required,
                forbidden: other_forbidden,
            }),
        ) => {
            let step = Stage::Step {
                required: unite_predicates(required, other_required),
                forbidden: unite_predicates(forbidden, other_forbidden),
            };
            return continue_with(&[step], left_tail, right_tail);
        }
        (
            Some(Stage::Step {
                required,
                forbidden,
            }),
            Some(Stage::Repeat(invariant)),
        ) => (
            interleave_stages(left, right_tail)?,
            continue_with(
                &restrict_step(required, forbidden, invariant),
                left_tail,
                right,
            )?,
        ),
        (Some(Stage::Repeat(invariant)), Some(Stage::Repeat(other))) => {
            let both = [Stage::Repeat(invariant.conjoin(other))];
            (
                continue_with(&both, left_tail, right)?,
                continue_with(&both, left, right_tail)?,
            )
        }
    };
    extend_distinct(&mut lists, others)?;
    Some(lists)
}

/// Returns `None` beyond [`MAX_PATTERN_COUNT`].
fn extend_distinct<T: Clone + Eq + Hash>(list: &mut Vec<T>, others: Vec<T>) -> Option<()> {
    if !others.is_empty() {
        *list = list.drain(..).chain(others).unique().collect();
    }
    (list.len() <= MAX_PATTERN_COUNT).then_some(())
}

pub fn conjoin_patterns(left: &[CycleQuery], right: &[CycleQuery]) -> Option<Vec<CycleQuery>> {
    let mut patterns = Vec::new();
    for (left, right) in itertools::iproduct!(left, right) {
        let mut obligations = left.obligations.clone();
        extend_distinct(&mut obligations, right.obligations.clone())?;
        let common = CycleQuery {
            kind: if left.kind == QueryKind::FinitePrefix {
                right.kind
            } else {
                left.kind
            },
            suffix: left.suffix.conjoin(&right.suffix),
            loop_invariant: left.loop_invariant.conjoin(&right.loop_invariant),
            obligations,
            ..CycleQuery::default()
        };
        let lists =
            interleave_stages((&left.stages, &left.suffix), (&right.stages, &right.suffix))?;
        let lists = lists.into_iter().map(|stages| CycleQuery {
            stages,
            ..common.clone()
        });
        patterns.extend(lists);
        (patterns.len() <= 4 * MAX_PATTERN_COUNT).then_some(())?;
    }
    disjoin_patterns(Vec::new(), patterns)
}

pub fn create_obligation(obligation: Obligation) -> CycleQuery {
    CycleQuery {
        obligations: vec![obligation],
        ..CycleQuery::default()
    }
}

/// Returns one pattern for `condition \/ recurrence` if that has the form of `WF` or `SF`. A
/// conjunction of such formulas then needs one search, and not exponentially many.
fn merge_fairness(condition: &CycleQuery, recurrence: &CycleQuery) -> Option<CycleQuery> {
    let action = Some(recurrence.obligations.first()?.action?);
    let create = |kind, due: &StateCondition, action| {
        create_obligation(Obligation {
            kind,
            due: due.clone(),
            action,
        })
    };
    (*recurrence == create(FairnessKind::Weak, &StateCondition::TRUE, action)).then_some(())?;
    if let Some(Obligation { due, .. }) = condition.obligations.first() {
        let is_weak = *condition == create(FairnessKind::Weak, due, None);
        return is_weak.then(|| create(FairnessKind::Weak, due, action));
    }
    let StepInvariant { source, forbidden } = &condition.loop_invariant;
    let is_strong = is_prefix_independent(condition) && forbidden.is_empty();
    is_strong.then(|| create(FairnessKind::Strong, &!source.clone(), action))
}

pub fn disjoin_patterns(
    mut left: Vec<CycleQuery>,
    right: Vec<CycleQuery>,
) -> Option<Vec<CycleQuery>> {
    if let (Some(condition), [recurrence]) = (left.last_mut(), &right[..])
        && let Some(merged) = merge_fairness(condition, recurrence)
    {
        *condition = merged;
        return Some(left);
    }
    extend_distinct(&mut left, right)?;
    Some(left)
}
