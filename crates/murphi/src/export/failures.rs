//! Tests whether an expression would fail, since Rumur cannot catch a failure.

use itertools::Itertools;

use super::{Exporter, get_stepped_bounds};
use crate::typed::{
    BinaryOperator, Call, Domain, Expression, ExpressionKind, Function, Quantifier, Statement,
    StatementKind, TypeId, TypeKind, VariableKind,
};

/// Tells why a quantifier has stopped. The variable is undefined in every state.
pub(super) const FAILURE_STORAGE: &str = "var failure_: boolean; \
    function store_failure_(): boolean; begin failure_ := true; return true; end; \
    function take_failure_(): boolean; begin \
      if isundefined(failure_) then return false; end; undefine failure_; return true; end; ";

/// Returns the name of the function that tells whether `function` would succeed.
pub(super) fn get_check_name(function: &Function) -> String {
    format!("{}_succeeds_", function.name)
}

pub(super) fn join_tests(tests: impl IntoIterator<Item = Option<String>>) -> Option<String> {
    Some(tests.into_iter().flatten().join(" & ")).filter(|it| !it.is_empty())
}

impl Exporter<'_> {
    /// Returns a condition that is false if `expression` would fail, other than by an overflow.
    /// Returns `None` if there is nothing to test. The test would repeat a write, so see [`Self::extract_writes`].
    pub(super) fn format_success_test(&self, expression: &Expression) -> Option<String> {
        let test = self
            .format_undefined_test(expression)
            .map(|it| format!("!{it}"));
        join_tests([self.format_operand_tests(expression), test])
    }

    /// Returns the condition that `expression` is an undefined scalar, if it can be one.
    fn format_undefined_test(&self, expression: &Expression) -> Option<String> {
        let (root, types) = (
            &self.model.variables[self.model.find_root(expression)?],
            &self.model.types,
        );
        let may_be_undefined = types.is_scalar(expression.type_id)
            && self.temporaries.get_name(expression.span).is_none()
            && match root.kind {
                VariableKind::Quantifier => false,
                VariableKind::ValueAlias => !types.is_scalar(root.type_id),
                _ => true,
            };
        may_be_undefined.then(|| {
            // `isundefined` takes a designator without parentheses.
            let text = self.format_bound(expression);
            format!("isundefined({})", text.trim_matches(['(', ')', '+', ' ']))
        })
    }

    /// Returns the condition that `value` lies within `type_id`, unless its own type shows that.
    fn format_range_test(&self, value: &Expression, type_id: TypeId) -> Option<String> {
        let types = &self.model.types;
        let (low, high) = types.get_bounds(type_id)?;
        (types.is_integer(type_id) && value.type_id != type_id)
            .then(|| format!("({0}) >= {low} & ({0}) <= {high}", self.format_bound(value)))
    }

    /// Tests the bounds and the step of `quantifier`.
    pub(super) fn format_domain_test(&self, quantifier: &Quantifier) -> Option<String> {
        let Domain::Interval { from, to, step } = &quantifier.domain else {
            return None;
        };
        let direction = match step {
            Some(step) => format!("({}) != 0", self.format_bound(step)),
            None => format!(
                "({}) <= ({})",
                self.format_bound(from),
                self.format_bound(to)
            ),
        };
        let bounds = quantifier.domain.list_bounds().into_iter();
        join_tests(
            bounds
                .map(|it| self.format_success_test(it))
                .chain([Some(direction)]),
        )
    }

    /// Tests the arguments of `call`.
    pub(super) fn format_argument_tests(&self, call: &Call) -> Option<String> {
        let parameters = &self.model.functions[call.function].parameters;
        join_tests(
            parameters
                .iter()
                .zip(&call.arguments)
                .flat_map(|(&parameter, argument)| {
                    let range =
                        self.format_range_test(argument, self.model.variables[parameter].type_id);
                    let range = range.map(|range| match self.format_undefined_test(argument) {
                        Some(is_undefined) => format!("({is_undefined} | ({range}))"),
                        None => range,
                    });
                    [self.format_operand_tests(argument), range]
                }),
        )
    }

    /// Returns the call that tells whether the function of `call` would succeed. For `result`, see
    /// [`Self::get_result_type`].
    pub(super) fn format_check_call(&self, call: &Call, result: Option<String>) -> String {
        let name = get_check_name(&self.model.functions[call.function]);
        let arguments = call.arguments.iter().map(|it| self.format_bound(it));
        format!("{name}({})", arguments.chain(result).format(", "))
    }

    /// Tests `operands` in turn, up to the first for which the condition `format_stop` holds.
    fn format_chain_test<'e>(
        &self,
        operands: impl DoubleEndedIterator<Item = &'e Expression>,
        format_stop: impl Fn(String) -> String,
    ) -> Option<String> {
        operands.rev().fold(None, |rest, operand| {
            let stop = || format_stop(format!("({})", self.format_bound(operand)));
            let rest = rest.map(|rest| format!("({} | ({rest}))", stop()));
            join_tests([self.format_success_test(operand), rest])
        })
    }

    /// Tests what `statement`, a part of `function` that writes nothing in an expression, evaluates
    /// before its blocks. It does not test aliases and procedure calls.
    pub(super) fn format_statement_test(
        &self,
        function: &Function,
        statement: &Statement,
    ) -> Option<String> {
        let test = |it| self.format_success_test(it);
        match &statement.kind {
            StatementKind::Assign { target, value } => join_tests([
                test(value),
                self.format_operand_tests(target),
                self.format_range_test(value, target.type_id),
            ]),
            StatementKind::Clear(target) | StatementKind::Undefine(target) => {
                self.format_operand_tests(target)
            }
            StatementKind::If { branches, .. } => {
                self.format_chain_test(branches.iter().map(|it| &it.0), |it| it)
            }
            StatementKind::Switch { value, cases, .. } => {
                let is_selected = |label| format!("({}) = {label}", self.format_bound(value));
                let labels = cases.iter().flat_map(|it| &it.0);
                join_tests([test(value), self.format_chain_test(labels, is_selected)])
            }
            StatementKind::For { quantifier, .. } => self.format_domain_test(quantifier),
            StatementKind::Alias { .. } | StatementKind::Call(_) => None,
            StatementKind::Return(Some(value)) => join_tests([
                test(value),
                self.format_range_test(value, function.return_type?),
            ]),
            kind => join_tests(kind.list_parts().0.into_iter().map(test)),
        }
    }

    /// Returns the header of `quantifier`, and the start of a disjunction that holds if that is empty.
    pub(super) fn format_quantifier_header(&self, quantifier: &Quantifier) -> (String, String) {
        let Some(bounds) = get_stepped_bounds(quantifier) else {
            let header = self.format_span(quantifier.span, |exporter| {
                let bounds = quantifier.domain.list_bounds();
                bounds
                    .into_iter()
                    .for_each(|it| exporter.rewrite_expression(it));
            });
            return (header, String::new());
        };
        let name = &self.model.variables[quantifier.variable].name;
        let [first, last, step] = bounds.map(|it| format!("({})", self.format_bound(it)));
        let is_empty = format!("({step} > 0 ? {first} > {last} : {first} < {last})");
        (
            format!("{name} := {first} to ({is_empty} ? {first} : {last}) by {step}"),
            format!("{is_empty} | "),
        )
    }

    /// Like `format_success_test`, but `expression` itself may be undefined.
    pub(super) fn format_operand_tests(&self, expression: &Expression) -> Option<String> {
        if self.temporaries.get_name(expression.span).is_some() {
            return None;
        }
        let format = |it| format!("({})", self.format_bound(it));
        let test = |it| self.format_success_test(it);
        let test_unless = |sign, condition, rest: Option<String>| {
            rest.map(|rest| format!("({sign}{} | ({rest}))", format(condition)))
        };
        let operands = expression.kind.list_operands();
        let test_chain =
            |sign| self.format_chain_test(operands.iter().copied(), |it| format!("{sign}{it}"));
        match &expression.kind {
            ExpressionKind::And(_) | ExpressionKind::Implies(..) => test_chain("!"),
            ExpressionKind::Or(_) => test_chain(""),
            ExpressionKind::Conditional(_) => join_tests([
                test(operands[0]),
                test_unless("!", operands[0], test(operands[1])),
                test_unless("", operands[0], test(operands[2])),
            ]),
            ExpressionKind::Forall(quantifier, body) | ExpressionKind::Exists(quantifier, body) => {
                let body_test = test(body).map(|succeeds| {
                    let (header, emptiness_test) = self.format_quantifier_header(quantifier);
                    let is_universal = matches!(expression.kind, ExpressionKind::Forall(..));
                    let sign = if is_universal { "!" } else { "" };
                    // The search stops at the first value that decides or fails.
                    let stops =
                        format!("({succeeds}) ? ({sign}{}) : store_failure_()", format(body));
                    format!("({emptiness_test}!exists {header} do {stops} end | !take_failure_())")
                });
                join_tests([self.format_domain_test(quantifier), body_test])
            }
            ExpressionKind::Index { array, index } => {
                let TypeKind::Array {
                    index: index_type, ..
                } = self.model.types[array.type_id].kind
                else {
                    unreachable!("the operand of an index is an array");
                };
                let range = self.format_range_test(index, index_type);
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
            ExpressionKind::Call(call) => join_tests([
                self.format_argument_tests(call),
                Some(self.format_check_call(call, None)),
            ]),
            ExpressionKind::IsUndefined(operand) => self.format_operand_tests(operand),
            _ => join_tests(operands.iter().copied().map(test)),
        }
    }
}
