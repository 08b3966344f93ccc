//! Whether a `VIEW` or `SYMMETRY` can hide a violation from a search.

use std::collections::{BTreeSet, HashSet};

use crate::inference::infer_findings;
use crate::{
    Binder, Builtin, Expr, ExprKind, Interpreter, Level, Pattern, Span, Specification, Symbol,
    Value, is_builtin_source,
};

/// Returns `S` if `node` is `CHOOSE x \in S : \A y \in S : x <= y` for a name `S`, or has another comparison of
/// the two. It fails in any order unless all elements are integers.
fn find_extremum_set(node: &Expr) -> Option<&Expr> {
    use Builtin::{Greater, GreaterEqual, Less, LessEqual};
    let ExprKind::Binder(Binder::Choose, outer, test) = &node.kind else {
        return None;
    };
    let ExprKind::Binder(Binder::Forall, inner, comparison) = &test.kind else {
        return None;
    };
    let ([outer], [inner]) = (&outer[..], &inner[..]) else {
        return None;
    };
    let ExprKind::Builtin(Less | LessEqual | Greater | GreaterEqual, compared) = &comparison.kind
    else {
        return None;
    };
    let is_compared = |pattern: &Pattern| matches!(pattern, &Pattern::Name(id) if compared.iter().any(|it| it.kind == ExprKind::Local(id, Vec::new())));
    (outer.set.kind == inner.set.kind && is_compared(&outer.pattern) && is_compared(&inner.pattern))
        .then_some(&outer.set)
}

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

    /// Lists the sets of `CHOOSE`s, and the operands of `SetToSeq` and `ToString`, whose operators cannot break
    /// the `SYMMETRY` in a search: they have no permuted value, or the `CHOOSE` selects an integer extremum.
    pub fn list_symmetric_operands(&self) -> HashSet<*const Expr> {
        let named = [
            &self.invariants,
            &self.initial_properties,
            &self.action_properties,
            &self.constraints,
            &self.action_constraints,
        ];
        let formulas = named.into_iter().flatten().map(|it| &it.formula);
        let formulas = Vec::from_iter(formulas.chain(&self.view));
        let is_ordered = |node: &Expr| {
            matches!(
                node.kind,
                ExprKind::Binder(Binder::Choose, ..)
                    | ExprKind::Builtin(Builtin::SetToSeq | Builtin::ToString, _)
            )
        };
        let roots = (formulas.iter().copied()).chain(self.behavior.iter().map(|it| &it.next));
        let findings = (self.find_used_node(roots, is_ordered))
            .and_then(|_| infer_findings(self, &BTreeSet::new(), &formulas));
        let typed = findings.into_iter().flat_map(|it| it.ordered_operands);
        let mut operands = HashSet::from_iter(typed.filter(|it| !it.1).map(|it| it.0));
        let mut pending = Vec::from_iter(self.definitions.iter().map(|it| &it.body));
        while let Some(node) = pending.pop() {
            operands.extend(find_extremum_set(node).map(std::ptr::from_ref));
            node.visit_children(|child| pending.push(child));
        }
        operands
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

    pub(crate) fn is_fixed_by_symmetry(&self, value: &Value) -> bool {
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
