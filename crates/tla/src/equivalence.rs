//! Whether a `VIEW` or `SYMMETRY` can hide a violation from a search.

use crate::{Binder, Builtin, ExprKind, Specification, Symbol, Value};

impl Specification {
    /// Whether the form of the steps, constraints and safety properties shows that every permutation of
    /// the `SYMMETRY` preserves their values. Whether an evaluation fails can still depend on it,
    /// because a quantifier stops at the first deciding value.
    pub fn is_provably_symmetric(&self) -> bool {
        let formulas = [
            &self.invariants,
            &self.initial_properties,
            &self.action_properties,
            &self.constraints,
            &self.action_constraints,
        ];
        let mut pending = Vec::from_iter(formulas.into_iter().flatten().map(|it| &it.formula));
        pending.extend(self.behavior.iter().map(|it| &it.next));
        let mut is_visited = vec![false; self.definitions.len()];
        while let Some(expression) = pending.pop() {
            match &expression.kind {
                ExprKind::Binder(Binder::Choose, ..)
                | ExprKind::Builtin(Builtin::SetToSeq | Builtin::ToString, _) => return false,
                ExprKind::Constant(value) if !self.is_fixed_by_symmetry(value) => return false,
                &ExprKind::Call(id, _) if !is_visited[id] => {
                    is_visited[id] = true;
                    pending.push(&self.definitions[id].body);
                }
                _ => {}
            }
            expression.visit_children(|child| pending.push(child));
        }
        true
    }

    fn is_fixed_by_symmetry(&self, value: &Value) -> bool {
        if matches!(value, Value::Bool(_) | Value::Int(_) | Value::String(_)) {
            return true;
        }
        self.symmetry.iter().all(|permutation| {
            let rename =
                |symbol: Symbol| match permutation.apply_function(&Value::Model(symbol.clone())) {
                    Some(Value::Model(image)) => image.clone(),
                    _ => symbol,
                };
            value.rename_model_values(&rename) == *value
        })
    }
}
