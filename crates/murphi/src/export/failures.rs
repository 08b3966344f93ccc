//! Tests whether an expression would fail, since Rumur cannot catch a failure.

use itertools::Itertools;

use super::{Exporter, get_stepped_bounds};
use crate::typed::{BinaryOperator, Expression, ExpressionKind, TypeKind, VariableKind};

fn join_tests(tests: impl IntoIterator<Item = Option<String>>) -> Option<String> {
    Some(tests.into_iter().flatten().join(" & ")).filter(|it| !it.is_empty())
}

impl Exporter<'_> {
    /// Returns a condition that is false if `expression` would read an undefined value, exceed the bounds
    /// of an array or divide by zero, outside a function. Returns `None` if there is nothing to test.
    pub(super) fn format_success_test(&self, expression: &Expression) -> Option<String> {
        // The test would repeat a write.
        if !self.list_expression_writes(expression).is_empty() {
            return None;
        }
        let may_be_undefined = self.model.types.is_scalar(expression.type_id)
            && expression.find_variable().is_some_and(|id| {
                !matches!(
                    self.model.variables[id].kind,
                    VariableKind::Quantifier | VariableKind::ValueAlias
                )
            });
        let test = may_be_undefined.then(|| {
            // `isundefined` takes a designator without parentheses.
            let text = self.format_bound(expression);
            format!("!isundefined({})", text.trim_matches(['(', ')', '+', ' ']))
        });
        join_tests([self.format_operand_tests(expression), test])
    }

    /// Like `format_success_test`, but `expression` itself may be undefined.
    fn format_operand_tests(&self, expression: &Expression) -> Option<String> {
        let format = |it| format!("({})", self.format_bound(it));
        let test = |it| self.format_success_test(it);
        let test_unless = |sign, condition, rest: Option<String>| {
            rest.map(|rest| format!("({sign}{} | ({rest}))", format(condition)))
        };
        let operands = expression.kind.list_operands();
        let test_chain = |sign| {
            (operands.iter().rev()).fold(None, |rest, it| {
                join_tests([test(it), test_unless(sign, it, rest)])
            })
        };
        match &expression.kind {
            ExpressionKind::And(_) | ExpressionKind::Implies(..) => test_chain("!"),
            ExpressionKind::Or(_) => test_chain(""),
            ExpressionKind::Conditional(_) => join_tests([
                test(operands[0]),
                test_unless("!", operands[0], test(operands[1])),
                test_unless("", operands[0], test(operands[2])),
            ]),
            ExpressionKind::Forall(quantifier, body) | ExpressionKind::Exists(quantifier, body) => {
                let bounds = quantifier.domain.list_bounds();
                let name = &self.model.variables[quantifier.variable].name;
                let (header, emptiness_test) = match (&bounds[..], get_stepped_bounds(quantifier)) {
                    (_, Some(bounds)) => {
                        let [first, last, step] = bounds.map(format);
                        let is_empty =
                            format!("({step} > 0 ? {first} > {last} : {first} < {last})");
                        (
                            format!(":= {first} to ({is_empty} ? {first} : {last}) by {step}"),
                            format!("{is_empty} | "),
                        )
                    }
                    ([first, last], _) => (
                        format!(":= {} to {}", format(first), format(last)),
                        String::new(),
                    ),
                    _ => {
                        let tokens =
                            super::tokenize_source(self.model.get_text(quantifier.span)).ok()?;
                        (
                            tokens[1..].iter().map(|it| it.text).join(" "),
                            String::new(),
                        )
                    }
                };
                let sign = if matches!(expression.kind, ExpressionKind::Forall(..)) {
                    "!"
                } else {
                    ""
                };
                // If a value decides, the quantifier is evaluated, and fails only if an earlier value does.
                let body_test = test(body).map(|succeeds| {
                    let decides = format!("{succeeds} & {sign}{}", format(body));
                    format!("({emptiness_test}forall {name} {header} do {succeeds} end | exists {name} {header} do {decides} end)")
                });
                join_tests(bounds.into_iter().map(test).chain([body_test]))
            }
            ExpressionKind::Index { array, index } => {
                let TypeKind::Array {
                    index: index_type, ..
                } = self.model.types[array.type_id].kind
                else {
                    unreachable!("the operand of an index is an array");
                };
                let range = (self.model.types.get_bounds(index_type))
                    .filter(|_| {
                        self.model.types.is_integer(index_type) && index.type_id != index_type
                    })
                    .map(|(low, high)| format!("{0} >= {low} & {0} <= {high}", format(index)));
                join_tests([test(array), test(index), range])
            }
            ExpressionKind::Binary(
                BinaryOperator::Divide | BinaryOperator::Remainder,
                left,
                right,
            ) => join_tests([
                test(left),
                test(right),
                Some(format!("{} != 0", format(right))),
            ]),
            ExpressionKind::Call(_) | ExpressionKind::IsUndefined(_) => {
                join_tests(operands.iter().map(|it| self.format_operand_tests(it)))
            }
            _ => join_tests(operands.iter().copied().map(test)),
        }
    }
}
