//! Calls: inlined within the budget, and otherwise, or if recursive, made at run time.

use fleetcheck_model::ir::{Expr, Label, Location};

use super::constructors::{attach_prelude, convert_code};

use super::Lowerer;
use super::storage::{Capture, LoweredBinding, undefine_slots};
use crate::typed::{
    Call, Expression, Function, FunctionId, Span, Statement, StatementKind, TypeId, VariableId,
    VariableKind,
};

/// Inlined calls that may enclose one another, which bounds the depth of the IR.
const MAX_INLINE_DEPTH: usize = 16;

/// Where the result of a function goes.
#[derive(Clone)]
pub enum ResultTarget {
    /// It is the value of the call.
    Scalar(TypeId),
    Aggregate(Location),
}

#[derive(Clone)]
pub struct ReturnTarget {
    label: Label,
    result: Option<ResultTarget>,
}

/// Whether the function's body is one `return` statement, which lowers to an expression.
fn is_single_return(function: &Function) -> bool {
    function.locals.is_empty()
        && matches!(
            function.body[..],
            [Statement {
                kind: StatementKind::Return(_),
                ..
            }]
        )
}

impl Lowerer<'_> {
    /// `result` is the temporary that receives a record or an array.
    pub(super) fn lower_call(&mut self, call: &Call, result: Option<Location>, span: Span) -> Expr {
        let function = &self.model.functions[call.function];
        let is_inlined = self.reserve_inlining(call.function);
        let has_writes = self.summaries.summarize_call(call).has_writes;
        let is_substituted = is_inlined && !has_writes && is_single_return(function);
        let capture = if is_substituted {
            Capture::Substitute
        } else {
            Capture::Store
        };
        let mut prelude = Vec::new();
        // An argument may call the same function, so no parameter is bound before all are lowered.
        let arguments: Vec<_> = (function.parameters.iter().zip(&call.arguments))
            .map(|(&parameter, argument)| {
                self.lower_argument(parameter, argument, has_writes, capture, &mut prelude)
            })
            .collect();
        if prelude.iter().any(Expr::is_divergent) {
            return Expr::sequence(prelude);
        }
        let value = if is_inlined {
            self.lower_function(call.function, arguments, result)
        } else {
            self.create_call(call.function, arguments, result, span)
        };
        attach_prelude(prelude, value)
    }

    fn reserve_inlining(&mut self, id: FunctionId) -> bool {
        let function = &self.model.functions[id];
        let local_types = function
            .locals
            .iter()
            .map(|&local| self.model.variables[local].type_id);
        let cost = self.summaries.get_function(id).size
            + local_types
                .map(|type_id| self.count_slots(type_id))
                .sum::<usize>();
        let is_inlined = !function.is_recursive
            && cost <= self.routine.inline_budget
            && self.routine.return_targets.len() < MAX_INLINE_DEPTH;
        if is_inlined {
            self.routine.inline_budget -= cost;
        }
        is_inlined
    }

    /// `has_writes` tells whether the function or any argument may write.
    fn lower_argument(
        &mut self,
        parameter: VariableId,
        argument: &Expression,
        has_writes: bool,
        capture: Capture,
        prelude: &mut Vec<Expr>,
    ) -> LoweredBinding {
        let parameter = &self.model.variables[parameter];
        if parameter.kind == VariableKind::ReferenceParameter {
            let location = self.lower_location(argument);
            return LoweredBinding::Location(self.capture_location(location, capture, prelude));
        }
        if !self.model.types.is_scalar(parameter.type_id) {
            return LoweredBinding::Location(
                self.capture_aggregate(argument, has_writes, capture, prelude),
            );
        }
        let domain = self.model.types.get_domain(parameter.type_id);
        let failure = self.intern_violation(argument.span);
        let binding = self.lower_optional(argument);
        if let LoweredBinding::Value(value) = binding {
            return LoweredBinding::Value(self.capture_value(
                value.check_range(domain.get_values(), failure),
                capture,
                prelude,
            ));
        }
        let code = self.load_code(binding, argument.type_id);
        let code = self.capture_value(code, capture, prelude);
        let argument_domain = self.model.types.get_domain(argument.type_id);
        if argument_domain == domain {
            return LoweredBinding::Code(code);
        }
        let converted = convert_code(code, argument_domain, domain, failure);
        LoweredBinding::Code(self.capture_value(converted, capture, prelude))
    }

    pub(super) fn lower_function(
        &mut self,
        id: FunctionId,
        arguments: Vec<LoweredBinding>,
        result: Option<Location>,
    ) -> Expr {
        let function = &self.model.functions[id];
        for (&parameter, argument) in function.parameters.iter().zip(arguments) {
            self.bindings[parameter] = argument;
        }
        let result = result
            .map(ResultTarget::Aggregate)
            .or(function.return_type.map(ResultTarget::Scalar));
        let end = match result {
            Some(_) => Expr::fail(self.intern_violation(function.span)),
            None => Expr::skip(),
        };
        self.lower_body(&function.locals, &function.body, result, end)
    }

    /// Lowers the body of a function or a rule. `end` runs if no `return` statement does.
    pub(super) fn lower_body(
        &mut self,
        locals: &[VariableId],
        body: &[Statement],
        result: Option<ResultTarget>,
        end: Expr,
    ) -> Expr {
        let mut statements = Vec::new();
        for &local in locals {
            let length = self.count_slots(self.model.variables[local].type_id);
            let location = self.allocate_locals(length);
            statements.push(undefine_slots(location.clone(), length));
            self.bindings[local] = LoweredBinding::Location(location);
        }
        let label = self.create_label();
        self.routine
            .return_targets
            .push(ReturnTarget { label, result });
        statements.extend([self.lower_block(body), end]);
        self.routine.return_targets.pop();
        Expr::block(label, Expr::sequence(statements))
    }

    pub(super) fn lower_return(&mut self, value: Option<&Expression>) -> Expr {
        let ReturnTarget { label, result } = self
            .routine
            .return_targets
            .last()
            .expect("a statement is in a body")
            .clone();
        let value = match result.zip(value) {
            None => Expr::skip(),
            Some((ResultTarget::Aggregate(location), value)) => {
                self.evaluate_into(&location, value)
            }
            Some((ResultTarget::Scalar(type_id), value)) => {
                let failure = self.intern_violation(value.span);
                self.lower_scalar(value)
                    .check_range(self.get_value_range(type_id), failure)
            }
        };
        Expr::exit(label, value)
    }
}
