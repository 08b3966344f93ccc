//! Properties, cover conditions and fairness.

use fleetcheck_model::ir::{Command, Condition, Expr, Interval, Location};
use fleetcheck_model::{CycleQuery, Fairness};

use super::{Lowerer, ROUTINE_BUDGET};
use crate::error::Result;
use crate::typed::{CoverId, Property, TypedModel};

/// Makes the routine that is being lowered record the hits of one `cover` statement in a flag.
/// The IR ignores `Kind::Cover` in a condition, so a property that reaches the statement is lowered
/// once more, as a cover condition whose value is the flag.
#[derive(Clone)]
pub struct Probe {
    pub cover: CoverId,
    pub flag: Location,
}

/// Returns one constraint per fair element of `rules`, the rule instances of `model`.
pub fn list_fairness(model: &TypedModel, rules: &[Command]) -> Vec<Fairness> {
    let create_constraint = |(index, Command { instance, .. }): (usize, &Command)| {
        Some(Fairness {
            enabled: None,
            taken: None,
            kind: model.rules[instance.declaration as usize].fairness?,
            instance: instance.clone(),
            rules: vec![index],
        })
    };
    rules
        .iter()
        .enumerate()
        .filter_map(create_constraint)
        .collect()
}

impl Lowerer<'_> {
    /// `properties` holds each declaration with its index.
    pub(super) fn lower_properties<'p>(
        &mut self,
        properties: impl IntoIterator<Item = (usize, &'p Property)>,
    ) -> Result<Vec<Condition>> {
        let mut conditions = Vec::new();
        for (
            declaration,
            Property {
                header, condition, ..
            },
        ) in properties
        {
            for arguments in header.list_arguments() {
                let (value, _) = self.lower_routine(header.span, ROUTINE_BUDGET, |lowerer| {
                    lowerer.lower_entry(header, &arguments, Some(condition))
                })?;
                let instance = self
                    .model
                    .describe_instance(declaration, header, &arguments);
                conditions.push(Condition::new(instance, value));
            }
        }
        Ok(conditions)
    }

    /// Returns the predicates and the queries of the `leadsto` instances.
    pub(super) fn lower_leadsto(&mut self) -> Result<(Vec<Condition>, Vec<CycleQuery>)> {
        let declarations = self.model.leadsto.iter();
        let premises = declarations.clone().map(|leadsto| &leadsto.premise);
        let premises = self.lower_properties(premises.enumerate())?;
        let goals = self.lower_properties(declarations.map(|leadsto| &leadsto.goal).enumerate())?;
        let (mut predicates, mut queries) = (Vec::new(), Vec::new());
        for (premise, goal) in premises.into_iter().zip(goals) {
            let first = predicates.len();
            queries.push(CycleQuery::create_leads_to(
                goal.instance.clone(),
                first,
                first + 1,
            ));
            predicates.extend([premise, Condition::new(goal.instance, !goal.value)]);
        }
        Ok((predicates, queries))
    }

    /// Returns the instances of `cover` declarations and the probes, each with its index into
    /// `Program::covers`. The `declaration` of a condition is its [`CoverId`].
    pub(super) fn lower_cover_conditions(&mut self) -> Result<Vec<(usize, Condition)>> {
        let model = self.model;
        let mut conditions = Vec::new();
        for (cover, property) in &model.cover_properties {
            let entries = model.covers[*cover].instances.clone();
            conditions.extend(entries.zip(self.lower_properties([(*cover, property)])?));
        }
        for (_, property) in model.list_properties() {
            for &cover in &property.covers {
                for arguments in property.header.list_arguments() {
                    let value =
                        self.lower_routine(property.header.span, ROUTINE_BUDGET, |lowerer| {
                            lowerer.lower_probe(property, &arguments, cover)
                        })?;
                    let instance = model.describe_instance(cover, &property.header, &arguments);
                    let entry = model.covers[cover].instances.start;
                    let mut condition = Condition::new(instance, value);
                    condition.value_on_failure = model.is_terminal(property).then_some(false);
                    conditions.push((entry, condition));
                }
            }
        }
        // Native code evaluates these last, and a failure skips the conditions after it.
        conditions.sort_by_key(|(_, condition)| condition.value_on_failure.is_some());
        Ok(conditions)
    }

    /// Returns whether the evaluation of `property` hits the statement `cover`.
    fn lower_probe(&mut self, property: &Property, arguments: &[i64], cover: CoverId) -> Expr {
        let flag = self.allocate_locals(1);
        self.routine.probe = Some(Probe {
            cover,
            flag: flag.clone(),
        });
        let (value, _) = self.lower_entry(&property.header, arguments, Some(&property.condition));
        Expr::sequence([value, Expr::load(flag, Interval::new(0, 1))])
    }

    /// Returns what a `cover` statement does if its condition holds.
    pub(super) fn lower_cover_hit(&self, cover: CoverId) -> Expr {
        match &self.routine.probe {
            None => Expr::cover(self.model.covers[cover].instances.start),
            Some(probe) if probe.cover == cover => {
                Expr::store(probe.flag.clone(), Expr::constant(1))
            }
            Some(_) => Expr::skip(),
        }
    }
}
