//! The covers of a TLA+ configuration, which a search decides once the run has found no violation.

use crate::conclusion::sources::add_sources;
use crate::{CheckedProperty, Job, JobError, PropertyKind, RunResult, Verdict, Violation};

impl Job {
    pub(crate) fn check_possibilities(&self, result: &mut RunResult) -> Result<(), JobError> {
        if result.verdict != Verdict::Verified {
            return Ok(());
        }
        for possibility in self.model.get_source().decide_possibilities(&self.stop) {
            let (name, location) = (
                possibility.declaration.name,
                possibility.declaration.location,
            );
            if self.stop.is_cancelled() {
                return Err(JobError::Stopped);
            } else if possibility.is_hit {
                result.covers_hit.push(name.clone());
                result.properties_checked.push(CheckedProperty {
                    kind: PropertyKind::Cover,
                    name,
                    liveness_kind: None,
                    is_safety_part: false,
                    is_initial_only: false,
                });
            } else if possibility.doubt.is_some() {
                result
                    .doubts
                    .extend(self.spec.options.mark_doubts(possibility.doubt));
            } else {
                result.covers_never_hit.push(name.clone());
                let mut violation = Violation {
                    kind: PropertyKind::Cover,
                    property: name,
                    file: location.file,
                    line: Some(location.line),
                    ..Violation::default()
                };
                add_sources(&mut violation, &self.spec, self.model.get_outline());
                result.violation.get_or_insert(violation);
                result.verdict = Verdict::Violation;
            }
        }
        Ok(())
    }
}
