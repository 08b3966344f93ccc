//! Applies `--allow` to the doubts of a run, and withholds "verified" if one remains.

use fleetcheck_frontend::{Doubt, DoubtName, Outline};
use itertools::Itertools;

use crate::{JobError, PropertyKind, RunOptions, RunResult, UncheckedProperty, Verdict};

impl RunOptions {
    /// Returns `doubts` in the order of a result, each with its `is_allowed`.
    pub(crate) fn mark_doubts(&self, doubts: impl IntoIterator<Item = Doubt>) -> Vec<Doubt> {
        let mark_doubt = |doubt: Doubt| Doubt {
            is_allowed: self.allow.contains(&doubt.name),
            ..doubt
        };
        let doubts = doubts.into_iter().map(mark_doubt);
        doubts.sorted().dedup().collect()
    }

    /// Refuses a model with a doubt that is known before the search and not allowed.
    pub(crate) fn refuse_doubts(&self, outline: &Outline) -> Result<(), JobError> {
        let mut doubts = self.mark_doubts(outline.doubts.iter().cloned());
        doubts.retain(|doubt| !doubt.is_allowed);
        if doubts.is_empty() {
            return Ok(());
        }
        Err(JobError::Invalid(format!(
            "{}\nTo check the model as it is, give --allow {}",
            doubts.iter().format("\n"),
            list_names(&doubts, false).format(",")
        )))
    }
}

fn list_names(doubts: &[Doubt], is_allowed: bool) -> impl Iterator<Item = DoubtName> {
    let selected = doubts.iter().filter(move |it| it.is_allowed == is_allowed);
    selected.map(|doubt| doubt.name).dedup()
}

impl RunResult {
    /// Lists the names of the doubts that `--allow` has accepted.
    pub fn list_allowed_doubts(&self) -> impl Iterator<Item = DoubtName> {
        list_names(&self.doubts, true)
    }

    /// Lists the names of the other doubts.
    pub fn list_unsettled_doubts(&self) -> impl Iterator<Item = DoubtName> {
        list_names(&self.doubts, false)
    }

    /// Whether the search has finished, and its only violation is a cover that was never hit.
    pub fn has_missed_cover(&self) -> bool {
        (self.violation.as_ref()).is_some_and(|it| it.kind == PropertyKind::Cover)
    }

    /// Makes the result of a finished search incomplete if it is verified and has an unsettled doubt.
    pub(crate) fn apply_doubts(&mut self) {
        // A suite may accept a missed cover as verified.
        if self.violation.is_some() && !self.has_missed_cover() {
            // The other doubts can explain a violation, or qualify a witness.
            (self.doubts).retain(|doubt| doubt.name != DoubtName::ConstrainedLiveness);
            // How far beyond the violation the model was evaluated depends on timing.
            (self.doubts).retain(|it| {
                !matches!(
                    it.name,
                    DoubtName::MissingKey | DoubtName::UnchangedConflict
                )
            });
        }
        let names = self.list_unsettled_doubts().join(",");
        if self.verdict != Verdict::Verified || names.is_empty() {
            return;
        }
        (self.verdict, self.is_in_doubt) = (Verdict::Incomplete, true);
        self.incomplete_reason = Some(format!("a doubt is unsettled ({names})"));
        for property in std::mem::take(&mut self.properties_checked) {
            let doubt = self.doubts.iter().find(|doubt| {
                let is_concerned = match &doubt.property {
                    Some(name) => property.kind == PropertyKind::Liveness && *name == property.name,
                    None => property.kind != PropertyKind::Cover,
                };
                is_concerned && !doubt.is_allowed
            });
            match doubt {
                Some(doubt) => {
                    let assumption = doubt.name.describe_assumption();
                    let reason = format!("no violation, assuming that {assumption}");
                    (self.properties_not_checked).push(UncheckedProperty::new(property, reason));
                }
                None => self.properties_checked.push(property),
            }
        }
    }
}
