//! Replaces a `VIEW` that hides only unread variables by a specification in which those never change.
//!
//! Its states are the views, and it has their steps. See `journal/design/frozen-variables.md`.

use fleetcheck_model::CancellationToken;

use super::get_variable;
use crate::inference::HiddenRead;
use crate::{Builtin, Diagnostic, Expr, ExprKind, Interpreter, Span, Specification, State};

impl Specification {
    /// Returns the specification without its `VIEW` whose states are the views of this one. Otherwise returns the
    /// line that prevents that, and its description.
    pub fn freeze_hidden_variables(
        &self,
        stop: &CancellationToken,
    ) -> Result<Self, (Span, String)> {
        let view_span = self.view.as_ref().map(|it| it.span).unwrap_or_default();
        let refuse_view = |cause: &str| (view_span, cause.to_owned());
        let describe_read = |read: HiddenRead| (read.0, self.describe_hidden_read(read));
        if self.has_level_variable() {
            return Err(refuse_view("the specification uses TLCGet(\"level\")"));
        }
        let findings = self.analyze_hidden_variables().map_err(describe_read)?;
        let (hidden, other_item) = self.split_view();
        let mut initial_properties = self.initial_properties.iter();
        let read = (findings.printed_read)
            .or_else(|| initial_properties.find_map(|it| self.find_variable(&it.formula, &hidden)));
        read.map(describe_read).map_or(Ok(()), Err)?;
        if let Some(item) = other_item {
            return Err((item.span, "this item of the VIEW is no variable".to_owned()));
        }
        let state = (self.find_initial_state(stop))
            .filter(|state| {
                hidden
                    .iter()
                    .all(|&it| self.is_fixed_by_symmetry(&state[it]))
            })
            .ok_or_else(|| {
                refuse_view("the VIEW hides a variable without a symmetric initial value")
            })?;
        let freeze_assignment = |node: &Expr| {
            let ExprKind::Builtin(Builtin::Equal, operands) = &node.kind else {
                return None;
            };
            let ExprKind::Builtin(Builtin::Prime, target) = &operands[0].kind else {
                return None;
            };
            hidden.get(&get_variable(&target[0])?)?;
            let create_node =
                |builtin, operands| Expr::new(ExprKind::Builtin(builtin, operands), node.span);
            let mut value = target[0].clone();
            // The value fails, or not, whatever the hidden variables hold.
            if *findings.hidden_assignments.get(&node.span)? {
                let singleton = create_node(Builtin::SetLiteral, vec![operands[1].clone()]);
                let test = create_node(Builtin::IsFiniteSet, vec![singleton]);
                value = create_node(Builtin::If, vec![test, value.clone(), value]);
            }
            Some(ExprKind::Builtin(
                Builtin::Equal,
                vec![operands[0].clone(), value],
            ))
        };
        let mut frozen = Self {
            view: None,
            frozen_variables: hidden.iter().map(|&it| (it, state[it].clone())).collect(),
            ..self.clone()
        };
        frozen.replace_nodes(&freeze_assignment);
        Ok(frozen)
    }

    pub fn describe_hidden_read(&self, (_, variable): HiddenRead) -> String {
        let name = &self.variables[variable];
        format!("this line depends on `{name}`, all or part of which the VIEW hides")
    }

    fn find_initial_state(&self, stop: &CancellationToken) -> Option<State> {
        let mut first = None;
        let interpreter = Interpreter::with_cancellation_token(self, stop.clone());
        // The error ends the enumeration.
        _ = interpreter.visit_initial_states(&mut |state| {
            first = Some(state);
            Err(Diagnostic::invalid(None, ""))
        });
        first
    }
}
