//! Finds the conjunct of a guard that disables a rule.

use super::evaluation::Evaluation;
use super::{Instantiation, Interpreter, Slot};
use crate::typed::{Expression, ExpressionKind, Rule, Span};

impl Interpreter<'_> {
    /// Returns the index and the span of the first conjunct of the guard that is false in `state`.
    pub fn find_false_conjunct(
        &self,
        rule: &Instantiation<Rule>,
        state: &[Slot],
    ) -> Option<(usize, Span)> {
        let mut evaluation = Evaluation::new(self, state);
        (evaluation.bind_header(&rule.declaration.header, &rule.arguments)).ok()?;
        let mut pending: Vec<&Expression> = vec![rule.declaration.guard.as_ref()?];
        let mut index = 0;
        while let Some(conjunct) = pending.pop() {
            if let ExpressionKind::And(operands) = &conjunct.kind {
                pending.extend(operands.iter().rev());
            } else if evaluation.evaluate_condition(conjunct).ok()? {
                index += 1;
            } else {
                return Some((index, conjunct.span));
            }
        }
        None
    }
}
