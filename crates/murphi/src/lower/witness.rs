//! Hits of the `cover` statement that [`LowerOptions::witness`](super::LowerOptions) names.
//!
//! A hit counts only if the step completes. It therefore sets a flag, and the step fails after its
//! body unless an assumption discards it.

use fleetcheck_model::ir::{Expr, Interval};

use super::failures::Cause;
use super::{Lowerer, RoutineKind};
use crate::typed::CoverId;

impl Lowerer<'_> {
    /// Returns what a hit of a `cover` statement does.
    pub(super) fn lower_hit(&mut self, cover: CoverId) -> Expr {
        if self.witness != Some(cover) {
            return Expr::cover(cover);
        }
        match self.routine.kind {
            RoutineKind::Property | RoutineKind::WitnessProperty => Expr::skip(),
            // A function that is called at run time cannot reach the flag.
            RoutineKind::Function => self.fail_with_witness(cover),
            RoutineKind::StartState | RoutineKind::Rule => {
                let flag = self
                    .routine
                    .witness_flag
                    .take()
                    .unwrap_or_else(|| self.allocate_locals(1));
                self.routine.witness_flag = Some(flag.clone());
                Expr::store(flag, Expr::boolean(true))
            }
        }
    }

    /// Returns what a false `assume` statement does. It makes a property true, which for the
    /// negated witness declaration must be a violation.
    pub(super) fn lower_abandonment(&mut self) -> Expr {
        match (self.routine.kind, self.witness) {
            (RoutineKind::WitnessProperty, Some(cover)) => self.fail_with_witness(cover),
            _ => Expr::abandon(),
        }
    }

    /// Returns the statement that follows the body of a rule or start state.
    pub(super) fn lower_witness_check(&mut self) -> Expr {
        let Some((cover, flag)) = self.witness.zip(self.routine.witness_flag.take()) else {
            return Expr::skip();
        };
        self.routine.kind = RoutineKind::Property;
        let mut conditions = vec![Expr::load(flag, Interval::BOOLEAN)];
        for assumption in &self.model.assumptions {
            for arguments in assumption.header.list_arguments() {
                conditions.push(
                    self.lower_entry(&assumption.header, &arguments, Some(&assumption.condition))
                        .0,
                );
            }
        }
        Expr::branch(
            Expr::all(conditions),
            self.fail_with_witness(cover),
            Expr::skip(),
        )
    }

    fn fail_with_witness(&mut self, cover: CoverId) -> Expr {
        Expr::fail(
            self.failures
                .intern_failure(Cause::Witness(cover), self.model.covers[cover].span),
        )
    }
}
