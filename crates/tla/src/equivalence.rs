//! Whether a `VIEW` or `SYMMETRY` can hide a violation from a search.

use crate::{
    Binder, Builtin, Expr, ExprKind, Interpreter, Level, Span, Specification, Symbol, Value,
    is_builtin_source,
};

impl Specification {
    /// Lists the formulas whose values a `SYMMETRY` must preserve: those of the steps, the constraints and
    /// the safety properties. A search evaluates the others in every initial state.
    /// The parts of a `PROPERTY` are omitted if its form shows that together they are symmetric: the
    /// expansion of a quantifier gives each a constant that a permutation moves.
    pub fn list_symmetric_formulas(&self) -> Vec<&Expr> {
        let properties = self.unexpanded_properties.iter();
        let symmetric = properties.filter(|it| self.have_symmetric_form(vec![&it.formula]));
        let omitted_names = Vec::from_iter(symmetric.map(|it| &it.name));
        let named = [
            &self.invariants,
            &self.action_properties,
            &self.constraints,
            &self.action_constraints,
        ];
        let named = (named.into_iter().flatten()).filter(|it| !omitted_names.contains(&&it.name));
        (self.behavior.iter().map(|it| &it.next))
            .chain(named.map(|it| &it.formula))
            .collect()
    }

    /// Returns a use, in those formulas, of a constant that a permutation of the `SYMMETRY` may change.
    pub fn find_moved_constant(&self) -> Option<Span> {
        let is_moved = |node: &Expr| matches!(&node.kind, ExprKind::Constant(value) if !self.is_fixed_by_symmetry(value));
        let interpreter = Interpreter::new(self);
        let mut pending = std::collections::VecDeque::from(self.list_symmetric_formulas());
        let mut is_visited = vec![false; self.definitions.len()];
        while let Some(node) = pending.pop_front() {
            if is_moved(node) {
                return Some(node.span);
            }
            node.visit_children(|child| pending.push_back(child));
            let ExprKind::Call(id, _) = node.kind else {
                continue;
            };
            let definition = &self.definitions[id];
            if std::mem::replace(&mut is_visited[id], true) {
                continue;
            } else if definition.level != Level::Constant || !definition.parameters.is_empty() {
                pending.push_back(&definition.body);
            } else if self.find_used_node([&definition.body], is_moved).is_some() {
                // A constant such as `{a, b}` is fixed although its parts are not. An infinite one has no value.
                match interpreter.evaluate(&definition.body, &[], None, None) {
                    Ok(value) if self.is_fixed_by_symmetry(&value) => {}
                    Ok(_) => return Some(node.span),
                    Err(_) => pending.push_back(&definition.body),
                }
            }
        }
        None
    }

    /// Whether the form of those formulas shows that every permutation of the `SYMMETRY` preserves their
    /// values. Whether an evaluation fails can still depend on it, because a quantifier stops at the
    /// first deciding value.
    pub fn is_provably_symmetric(&self) -> bool {
        self.have_symmetric_form(self.list_symmetric_formulas())
    }

    /// Whether `span` lies in a built-in operator whose result does not depend on the order of its set.
    pub fn is_order_independent(&self, span: Span) -> bool {
        let contains_span =
            |outer: Span| outer.file == span.file && (outer.start..outer.end).contains(&span.start);
        is_builtin_source(&self.sources[span.file as usize])
            && self.definitions.iter().any(|definition| {
                matches!(&*definition.name, "BagUnion" | "SubBag" | "SetToSeqs")
                    && contains_span(definition.body.span)
            })
    }

    fn have_symmetric_form<'a>(&'a self, mut pending: Vec<&'a Expr>) -> bool {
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
