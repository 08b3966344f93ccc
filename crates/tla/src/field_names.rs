//! The uses of strings as field names and as values.

use std::collections::HashSet;

use crate::{Builtin, Expr, ExprKind, Span, Specification, Symbol, Value};

#[derive(Default)]
struct FieldNames {
    /// The field names of record constructors and record sets.
    declared: HashSet<Symbol>,
    /// The constant keys of applications.
    selected: HashSet<Symbol>,
    /// The constant keys of `EXCEPT`.
    updated: Vec<(Symbol, Span)>,
    /// All other strings.
    values: HashSet<Symbol>,
}

impl FieldNames {
    fn collect(specification: &Specification) -> Self {
        let mut names = Self::default();
        for definition in &specification.definitions {
            names.add_expression(&definition.body);
        }
        names
    }

    fn add_value(&mut self, value: &Value) {
        match value {
            Value::String(text) => drop(self.values.insert(text.clone())),
            Value::Set(items) | Value::Tuple(items) => {
                items.iter().for_each(|it| self.add_value(it))
            }
            Value::Function(function) => {
                let items = function.keys.iter().chain(&function.values);
                items.for_each(|item| self.add_value(item));
            }
            _ => {}
        }
    }

    fn add_expression(&mut self, expression: &Expr) {
        match &expression.kind {
            ExprKind::Constant(value) => self.add_value(value),
            ExprKind::Record(fields) | ExprKind::RecordSet(fields) => {
                self.declared
                    .extend(fields.iter().map(|(name, _)| name.clone()));
            }
            ExprKind::Builtin(Builtin::Apply, operands)
                if let ExprKind::Constant(Value::String(name)) = &operands[1].kind =>
            {
                self.selected.insert(name.clone());
                return self.add_expression(&operands[0]);
            }
            ExprKind::Except(function, updates) => {
                self.add_expression(function);
                for update in updates {
                    self.add_expression(&update.value);
                    for key in &update.path {
                        match &key.kind {
                            ExprKind::Constant(Value::String(name)) => {
                                self.updated.push((name.clone(), key.span))
                            }
                            _ => self.add_expression(key),
                        }
                    }
                }
                return;
            }
            _ => {}
        }
        expression.visit_children(|child| self.add_expression(child));
    }
}

/// Warns of an `EXCEPT` on a field that no record has, which leaves the record unchanged.
pub fn check_field_names(specification: &mut Specification) {
    let names = FieldNames::collect(specification);
    let mut known = &(&names.declared | &names.selected) | &names.values;
    for (name, span) in names.updated {
        if known.insert(name.clone()) {
            let name = name.as_str();
            let message =
                format!("no record has the field `{name}`, so this EXCEPT changes nothing");
            specification.add_warning(span, &message);
        }
    }
}
