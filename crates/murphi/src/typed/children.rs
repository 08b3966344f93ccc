//! The direct children of expressions and statements, in source order.

use super::{Call, Domain, Expression, ExpressionKind, Statement, StatementKind};

/// Defines the accessors once for shared references and, with `mut`, for mutable ones.
macro_rules! define_accessors {
    ($list_bounds:ident, $list_operands:ident, $list_parts:ident $(, $mutable:tt)?) => {
        impl Domain {
            pub fn $list_bounds(&$($mutable)? self) -> Vec<&$($mutable)? Expression> {
                match self {
                    Self::Type => Vec::new(),
                    Self::Multiset(alias) => vec![&$($mutable)? alias.value],
                    Self::Interval { from, to, step } => [from, to].into_iter().chain(step).collect(),
                }
            }
        }

        impl ExpressionKind {
            /// Lists the subexpressions, quantifier bounds and arguments included.
            pub fn $list_operands(&$($mutable)? self) -> Vec<&$($mutable)? Expression> {
                match self {
                    Self::Constant(_) | Self::Variable(_) | Self::Undefined | Self::SameEntry(..) => Vec::new(),
                    Self::Field { record: operand, .. }
                    | Self::Unary(_, operand)
                    | Self::Convert(operand)
                    | Self::IsMember(operand, _)
                    | Self::IsUndefined(operand) => vec![operand],
                    Self::Index { array: left, index: right }
                    | Self::Binary(_, left, right)
                    | Self::Implies(left, right) => vec![left, right],
                    Self::And(operands)
                    | Self::Or(operands)
                    | Self::Call(Call { arguments: operands, .. }) => Vec::from_iter(operands),
                    Self::Conditional(operands) => Vec::from_iter(&$($mutable)? **operands),
                    Self::Forall(quantifier, body)
                    | Self::Exists(quantifier, body)
                    | Self::Count(quantifier, body) => {
                        let mut operands = quantifier.domain.$list_bounds();
                        operands.push(body);
                        operands
                    }
                }
            }
        }

        impl StatementKind {
            /// Lists the expressions and the blocks.
            pub fn $list_parts(
                &$($mutable)? self,
            ) -> (Vec<&$($mutable)? Expression>, Vec<&$($mutable)? Vec<Statement>>) {
                match self {
                    Self::Assign { target, value } => (vec![target, value], Vec::new()),
                    Self::Add { value, entries } => {
                        let multiset = entries.domain.$list_bounds();
                        ([value].into_iter().chain(multiset).collect(), Vec::new())
                    }
                    Self::Clear(operand)
                    | Self::Remove(operand)
                    | Self::Undefine(operand)
                    | Self::Assume(operand)
                    | Self::Return(Some(operand))
                    | Self::Assert { condition: operand, .. }
                    | Self::Cover { condition: operand, .. } => (vec![operand], Vec::new()),
                    Self::If { branches, otherwise } => {
                        let (mut conditions, mut blocks) = (Vec::new(), Vec::new());
                        for (condition, body) in branches {
                            conditions.push(condition);
                            blocks.push(body);
                        }
                        blocks.push(otherwise);
                        (conditions, blocks)
                    }
                    Self::Switch { value, cases, otherwise } => {
                        let (mut expressions, mut blocks) = (vec![value], Vec::new());
                        for (labels, body) in cases {
                            expressions.extend(labels);
                            blocks.push(body);
                        }
                        blocks.push(otherwise);
                        (expressions, blocks)
                    }
                    Self::For { quantifier, body } => (quantifier.domain.$list_bounds(), vec![body]),
                    Self::While { condition, body } => (vec![condition], vec![body]),
                    Self::Alias { aliases, body } => {
                        let values = aliases.into_iter().map(|alias| &$($mutable)? alias.value);
                        (values.collect(), vec![body])
                    }
                    Self::Call(Call { arguments, .. }) => (Vec::from_iter(arguments), Vec::new()),
                    Self::Return(None) | Self::Error(_) => (Vec::new(), Vec::new()),
                }
            }
        }
    };
}

define_accessors!(list_bounds, list_operands, list_parts);
define_accessors!(list_bounds_mut, list_operands_mut, list_parts_mut, mut);
