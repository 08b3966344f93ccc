//! Warns of an `EXCEPT` on a field that no record has, which leaves the record unchanged.

use std::collections::HashSet;

use crate::{Expr, ExprKind, Span, Specification, Symbol, Value};

#[derive(Default)]
struct FieldNames {
    /// The field names of constructors, and all strings that are no key of an `EXCEPT`.
    defined: HashSet<Symbol>,
    updated: Vec<(Symbol, Span)>,
}

impl FieldNames {
    fn add_value(&mut self, value: &Value) {
        match value {
            Value::String(text) => drop(self.defined.insert(text.clone())),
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
                self.defined
                    .extend(fields.iter().map(|(name, _)| name.clone()));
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

pub fn check_field_names(specification: &mut Specification) {
    let mut names = FieldNames::default();
    for definition in &specification.definitions {
        names.add_expression(&definition.body);
    }
    for (name, span) in names.updated {
        if names.defined.insert(name.clone()) {
            let name = name.as_str();
            let message =
                format!("no record has the field `{name}`, so this EXCEPT changes nothing");
            specification.add_warning(span, &message);
        }
    }
}
