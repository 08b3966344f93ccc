//! The conjuncts `v \in S` and `v \subseteq S` of invariants, for a constant `S`.
//!
//! One on a visible variable bounds its integers, since no state that violates it has a step. One on a hidden
//! variable needs a proof from its type.

use std::collections::HashSet;

use super::Inference;
use super::integers::Integers;
use super::types::{Type, get_item};
use crate::view::get_variable;
use crate::{Builtin, Expr, ExprKind, Specification, Value, ValueKind, VariableId};

pub struct TypeTest<'a> {
    pub variable: VariableId,
    pub is_inclusion: bool,
    pub set: &'a Expr,
}

impl Specification {
    /// Divides the conjuncts of the invariants into the type tests and the others.
    pub(crate) fn split_invariants(&self) -> (Vec<TypeTest<'_>>, Vec<&Expr>) {
        let (mut tests, mut others, mut entered) = (Vec::new(), Vec::new(), HashSet::new());
        let mut pending = Vec::from_iter(self.invariants.iter().rev().map(|it| &it.formula));
        let is_variable = |node: &Expr| matches!(node.kind, ExprKind::Variable(_));
        let is_message = |node: &Expr| {
            matches!(
                node.kind,
                ExprKind::Builtin(Builtin::Print | Builtin::Assert, _)
            )
        };
        while let Some(node) = pending.pop() {
            match &node.kind {
                ExprKind::Builtin(Builtin::And, conjuncts) => {
                    pending.extend(conjuncts.iter().rev())
                }
                ExprKind::Call(id, arguments)
                    if arguments.is_empty() && !self.definitions[*id].is_recursive =>
                {
                    pending.extend(entered.insert(id).then(|| &self.definitions[*id].body));
                }
                ExprKind::Builtin(builtin @ (Builtin::In | Builtin::SubsetEq), operands)
                    if let Some(variable) = get_variable(&operands[0])
                        && (self.find_used_node([&operands[1]], |it| {
                            is_variable(it) || is_message(it)
                        }))
                        .is_none() =>
                {
                    tests.push(TypeTest {
                        variable,
                        is_inclusion: *builtin == Builtin::SubsetEq,
                        set: &operands[1],
                    });
                }
                _ => others.push(node),
            }
        }
        (tests, others)
    }
}

impl Type {
    /// Returns a type for the values that both this one and `bound` have. It narrows only the integers.
    pub fn bound_integers(&self, bound: &Self) -> Self {
        let integers = match (self.integers, bound.get_integers()) {
            (Some(Integers::Range(low, high)), Some(Integers::Range(min, max))) => {
                Some(Integers::Range(low.clamp(min, max), high.clamp(min, max)))
            }
            (Some(_), range @ Some(Integers::Range(..))) => range,
            (integers, _) => integers,
        };
        let records = self.records.iter().map(|(keys, items)| {
            let bound_item = |(index, item): (usize, &Self)| match items.len() == keys.len() {
                true => item.bound_integers(&bound.select_items(&Self::from_value(&keys[index]))),
                false => item.bound_integers(&bound.get_items()),
            };
            (
                keys.clone(),
                items.iter().enumerate().map(bound_item).collect(),
            )
        });
        Self {
            integers,
            elements: (self.elements.as_ref())
                .map(|it| it.bound_integers(&bound.get_elements()).into()),
            records: records.collect(),
            sequences: (self.sequences.as_ref())
                .map(|it| it.bound_integers(&bound.get_items()).into()),
            ..self.clone()
        }
    }

    /// Lists types whose union is this one. Each has values of one form.
    fn list_alternatives(&self) -> Vec<Self> {
        let create_type = |assign: &dyn Fn(&mut Self)| {
            let mut alternative = Self::default();
            assign(&mut alternative);
            alternative
        };
        let records = (self.records.iter())
            .map(|it| create_type(&|new| _ = new.records.insert(it.0.clone(), it.1.clone())));
        let others = [
            create_type(&|it| it.is_any = self.is_any),
            create_type(&|it| it.integers = self.integers),
            create_type(&|it| it.has_all_strings = self.has_all_strings),
            create_type(&|it| it.elements.clone_from(&self.elements)),
            create_type(&|it| it.sequences.clone_from(&self.sequences)),
            create_type(&|it| it.maps.clone_from(&self.maps)),
        ];
        let alternatives = (self.atoms.iter().map(Self::from_value))
            .chain(records)
            .chain(others);
        alternatives.filter(|it| *it != Self::default()).collect()
    }
}

impl<'a> Inference<'a> {
    /// Whether `test` holds without failing in every state.
    pub(super) fn prove_type_test(&self, test: &TypeTest<'a>) -> bool {
        let value_type = &self.variable_types[test.variable];
        match test.is_inclusion {
            true => {
                value_type.is_kind(ValueKind::Set)
                    && self.is_within(&value_type.get_elements(), test.set)
            }
            false => self.is_within(value_type, test.set),
        }
    }

    fn evaluate_constant(&self, expression: &Expr) -> Option<Value> {
        self.interpreter.evaluate(expression, &[], None, None).ok()
    }

    fn resolve_names(&self, mut set: &'a Expr) -> &'a Expr {
        while let ExprKind::Call(id, arguments) = &set.kind
            && let definition = &self.specification.definitions[*id]
            && arguments.is_empty()
            && !definition.is_recursive
        {
            set = &definition.body;
        }
        set
    }

    /// Whether `value \in set` is true for every value of `value_type`.
    fn is_within(&self, value_type: &Type, set: &'a Expr) -> bool {
        let create_test = |builtin, value| {
            let operands = vec![Expr::new(ExprKind::Constant(value), set.span), set.clone()];
            self.evaluate_constant(&Expr::new(ExprKind::Builtin(builtin, operands), set.span))
        };
        let is_member = |value| create_test(Builtin::In, value) == Some(Value::Bool(true));
        // The empty set is a subset only if the evaluation of `set` itself does not fail.
        create_test(Builtin::SubsetEq, Value::create_set([])).is_some()
            && (value_type.list_alternatives().iter()).all(|it| match it.list_values() {
                Some(values) => values.into_iter().all(is_member),
                None => self.has_form(it, self.resolve_names(set)),
            })
    }

    /// Like [`Self::is_within`], for one of [`Type::list_alternatives`].
    fn has_form(&self, alternative: &Type, set: &'a Expr) -> bool {
        let record = alternative.records.iter().next();
        let has_items = |keys: &[Value], sets: &mut dyn Iterator<Item = &'a Expr>| {
            record.is_some_and(|(own_keys, items)| {
                **own_keys == *keys
                    && (0..keys.len())
                        .zip(sets)
                        .all(|(index, set)| self.is_within(get_item(items, index), set))
            })
        };
        let (builtin, operands) = match &set.kind {
            ExprKind::Builtin(builtin, operands) => (*builtin, &operands[..]),
            ExprKind::RecordSet(fields) => {
                let mut fields = Vec::from_iter(fields);
                fields.sort_by_key(|it| &it.0);
                let keys = Vec::from_iter(fields.iter().map(|it| Value::String(it.0.clone())));
                return has_items(&keys, &mut fields.iter().map(|it| &it.1));
            }
            _ => return false,
        };
        match (builtin, operands) {
            (Builtin::Int, _) => alternative.is_kind(ValueKind::Int),
            (Builtin::Nat, _) => alternative.integers.is_some_and(Integers::is_natural),
            (Builtin::StringSet, _) => alternative.has_all_strings,
            (Builtin::PowerSet, [base]) => {
                (alternative.elements.as_ref()).is_some_and(|it| self.is_within(it, base))
            }
            (Builtin::SeqSet, [items]) => {
                alternative.is_sequence() && self.is_within(&alternative.get_items(), items)
            }
            (Builtin::Product, _) => {
                let keys = Vec::from_iter((1..=operands.len() as i32).map(Value::Int));
                has_items(&keys, &mut operands.iter())
            }
            (Builtin::FunctionSet, [domain, range]) => match &self.evaluate_constant(domain) {
                Some(Value::Set(keys)) => has_items(keys, &mut std::iter::repeat(range)),
                _ => false,
            },
            (Builtin::Union, [left, right]) => {
                [[left, right], [right, left]]
                    .into_iter()
                    .any(|[own, other]| {
                        self.has_form(alternative, self.resolve_names(own))
                            && self.is_outside(alternative, other)
                    })
            }
            _ => false,
        }
    }

    /// Whether `value \in set` is false, and does not fail, for every value of `alternative`.
    fn is_outside(&self, alternative: &Type, set: &'a Expr) -> bool {
        let is_untyped =
            |it: &Value| matches!(it, Value::Model(name) if name.get_model_type().is_none());
        match &self.resolve_names(set).kind {
            ExprKind::Builtin(Builtin::Union, operands) => {
                operands.iter().all(|it| self.is_outside(alternative, it))
            }
            ExprKind::RecordSet(fields) => {
                (alternative.records.keys().next()).is_some_and(|keys| {
                    let is_field =
                        |key: &Value| fields.iter().any(|it| Value::String(it.0.clone()) == *key);
                    keys.iter().all(|key| key.get_kind() == ValueKind::String)
                        && (keys.len() != fields.len() || !keys.iter().all(is_field))
                })
            }
            ExprKind::Constant(_) | ExprKind::Builtin(Builtin::SetLiteral, _) => {
                matches!(&self.evaluate_constant(set), Some(Value::Set(elements)) if elements.iter().all(is_untyped))
            }
            _ => false,
        }
    }
}
