//! The claim of a schedule, resolved in a model.

use fleetcheck_model::DeadlockMode;
use itertools::Itertools;

use super::checks::Finding;
use crate::catalog::{Catalog, Catalogs};
use crate::{Claim, Interpreter, Property, PropertyKind, Reference, Schedule};

pub(crate) enum Goal<'a> {
    /// One of these properties of the interpreter is violated.
    Properties(Vec<usize>),
    Failure(&'a str),
    Deadlock(DeadlockMode),
    Cover(usize),
}

impl<'a> Goal<'a> {
    /// The error says what the model lacks.
    pub fn resolve(
        interpreter: &impl Interpreter,
        catalogs: &Catalogs,
        claim: &'a Claim,
    ) -> Result<Self, String> {
        let select = |catalog: &Catalog, reference: &Reference, has_kind: fn(&Property) -> bool| {
            let selection = catalog.resolve_reference(reference, false)?;
            let indexes = interpreter.get_properties().iter().positions(|property| {
                has_kind(property)
                    && property.declaration == selection.declaration
                    && selection.matches_arguments(&property.arguments)
            });
            match indexes.collect_vec() {
                indexes if indexes.is_empty() => Err(format!(
                    "{} {:?} has no instance with the parameters of the schedule",
                    catalog.kind, reference.name
                )),
                indexes => Ok(Self::Properties(indexes)),
            }
        };
        match claim {
            Claim::Invariant(reference) => {
                select(&catalogs.invariants, reference, Property::is_safety)
            }
            Claim::Liveness(property) | Claim::Lasso { property, .. } => {
                select(&catalogs.liveness, property, Property::is_liveness)
            }
            Claim::Failure { message } => Ok(Self::Failure(message)),
            Claim::Deadlock { stuttering: true } => Ok(Self::Deadlock(DeadlockMode::Stuttering)),
            Claim::Deadlock { stuttering: false } => Ok(Self::Deadlock(DeadlockMode::Stuck)),
            Claim::Cover(reference) => catalogs.covers.find_declaration(reference).map(Self::Cover),
        }
    }

    pub fn has_property(&self, index: usize) -> bool {
        matches!(self, Self::Properties(indexes) if indexes.contains(&index))
    }

    pub fn is_met_by(&self, finding: &Finding) -> bool {
        // A message quotes source text, whose layout may have changed.
        let compact_text = |text: &str| text.split_whitespace().collect::<String>();
        match (self, finding.violation.kind) {
            (Self::Failure(message), PropertyKind::Assertion) => {
                compact_text(message) == compact_text(&finding.violation.property)
            }
            (Self::Deadlock(_), PropertyKind::Deadlock)
            | (Self::Cover(_), PropertyKind::Witness) => true,
            _ => finding
                .property
                .is_some_and(|index| self.has_property(index)),
        }
    }
}

/// Returns the first step of `schedule` that names something which the model lacks.
pub(crate) fn find_unresolved_step(
    catalogs: &Catalogs,
    schedule: &Schedule,
) -> Option<(usize, String)> {
    let steps = std::iter::once(&schedule.start_state).chain(&schedule.steps);
    steps.enumerate().find_map(|(index, step)| {
        let result = catalogs
            .get_step_catalog(index)
            .resolve_reference(step, true);
        Some((index, result.err()?))
    })
}

/// Returns why a step or the claim of `schedule` may have selected the wrong declaration.
pub(crate) fn find_ambiguity(catalogs: &Catalogs, schedule: &Schedule) -> Option<String> {
    (catalogs
        .start_states
        .find_ambiguity(std::slice::from_ref(&schedule.start_state)))
    .or_else(|| catalogs.rules.find_ambiguity(&schedule.steps))
    .or_else(|| match &schedule.violation {
        Claim::Invariant(property) => catalogs.invariants.find_claim_ambiguity(property),
        Claim::Liveness(property) | Claim::Lasso { property, .. } => {
            catalogs.liveness.find_claim_ambiguity(property)
        }
        Claim::Cover(cover) => catalogs.covers.find_claim_ambiguity(cover),
        Claim::Failure { .. } | Claim::Deadlock { .. } => None,
    })
}
