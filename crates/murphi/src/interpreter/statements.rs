//! Execution of statements, loops and calls.

use std::ops::ControlFlow::{self, Break, Continue};

use super::Slot;
use super::evaluation::{Address, Evaluated, Evaluation, Interrupt, exceed_limit, fail_at};
use crate::ensure_stack;
use crate::limits::MAX_CALL_DEPTH;
use crate::typed::{
    Call, Domain, Expression, Quantifier, Span, Statement, StatementKind, TypeId, TypeKind, Types,
    VariableId, VariableKind,
};

/// `Break` is a `return` statement, with its operand and the operand's value.
type Flow<'s> = ControlFlow<Option<(&'s Expression, Vec<Slot>)>>;

impl Evaluation<'_> {
    pub fn run_block<'s>(&mut self, block: &'s [Statement]) -> Evaluated<Flow<'s>> {
        for statement in block {
            let flow = ensure_stack(|| self.run_statement(statement))?;
            if flow.is_break() {
                return Ok(flow);
            }
        }
        Ok(Continue(()))
    }

    fn run_statement<'s>(&mut self, statement: &'s Statement) -> Evaluated<Flow<'s>> {
        match &statement.kind {
            StatementKind::If {
                branches,
                otherwise,
            } => {
                for (condition, body) in branches {
                    if self.evaluate_condition(condition)? {
                        return self.run_block(body);
                    }
                }
                return self.run_block(otherwise);
            }
            StatementKind::Switch {
                value,
                cases,
                otherwise,
            } => {
                let value = self.evaluate_strictly(value)?;
                for (labels, body) in cases {
                    for label in labels {
                        if self.evaluate_strictly(label)? == value {
                            return self.run_block(body);
                        }
                    }
                }
                return self.run_block(otherwise);
            }
            StatementKind::For { quantifier, body } => {
                return self
                    .iterate_quantifier(quantifier, |evaluation| evaluation.run_block(body));
            }
            StatementKind::While { condition, body } => {
                while self.evaluate_condition(condition)? {
                    self.count_step(statement.span)?;
                    let flow = self.run_block(body)?;
                    if flow.is_break() {
                        return Ok(flow);
                    }
                }
            }
            StatementKind::Alias { aliases, body } => {
                return self.run_in_scope(|evaluation| {
                    evaluation.bind_aliases(aliases)?;
                    evaluation.run_block(body)
                });
            }
            StatementKind::Return(None) => return Ok(Break(None)),
            StatementKind::Return(Some(value)) => {
                return Ok(Break(Some((value, self.evaluate_strictly(value)?))));
            }
            _ => self.run_simple_statement(statement)?,
        }
        Ok(Continue(()))
    }

    fn run_simple_statement(&mut self, statement: &Statement) -> Evaluated<()> {
        match &statement.kind {
            StatementKind::Assign { target, value } => {
                let slots = match self.model.has_cmurphi_semantics {
                    true => self.evaluate_slots(value)?,
                    false => self.evaluate_strictly(value)?,
                };
                let address = self.locate_designator(target)?;
                self.check_slots(&slots, target.type_id, "assigned value", target)?;
                self.write_slots(address, &slots);
            }
            StatementKind::Clear(target) => {
                let mut slots = Vec::new();
                append_lowest_values(&self.model.types, target.type_id, &mut slots);
                let address = self.locate_designator(target)?;
                self.write_slots(address, &slots);
            }
            StatementKind::Undefine(target) => {
                let address = self.locate_designator(target)?;
                self.write_slots(address, &vec![None; self.count_slots(target.type_id)]);
            }
            StatementKind::Add { value, entries } => {
                self.add_element(value, entries, statement.span)?
            }
            StatementKind::Remove(element) => self.remove_element(element)?,
            StatementKind::Call(call) => drop(self.call_function(call, statement.span)?),
            StatementKind::Assert { condition, message } => {
                if !self.evaluate_condition(condition)? {
                    let describe =
                        || format!("assertion {} failed", self.quote_source(condition.span));
                    return fail_at(statement.span, message.clone().unwrap_or_else(describe));
                }
            }
            StatementKind::Assume(condition) => {
                if !self.evaluate_condition(condition)? {
                    return Err(Interrupt::Abandoned);
                }
            }
            StatementKind::Cover { cover, condition } => {
                if self.evaluate_condition(condition)? && !self.covers_hit.contains(cover) {
                    self.covers_hit.push(*cover);
                }
            }
            StatementKind::Error(message) => return fail_at(statement.span, message.clone()),
            _ => unreachable!("run_statement handles control flow"),
        }
        Ok(())
    }

    /// Like `evaluate_slots`, but an undefined scalar fails unless its type is nullable.
    pub fn evaluate_strictly(&mut self, expression: &Expression) -> Evaluated<Vec<Slot>> {
        if self.model.types.is_scalar(expression.type_id) {
            return Ok(vec![self.evaluate_nullable(expression)?]);
        }
        self.evaluate_slots(expression)
    }

    /// Checks a defined scalar against the bounds of `type_id`. Aggregates need no check.
    pub fn check_slots(
        &self,
        slots: &[Slot],
        type_id: TypeId,
        role: &str,
        context: &Expression,
    ) -> Evaluated<()> {
        match slots {
            [Some(value)] if self.model.types.is_scalar(type_id) => {
                self.check_range(*value, type_id, role, context).map(drop)
            }
            _ => Ok(()),
        }
    }

    /// Calls `visit` with the variable of `quantifier` bound to each value, until it breaks.
    pub fn iterate_quantifier<B>(
        &mut self,
        quantifier: &Quantifier,
        mut visit: impl FnMut(&mut Self) -> Evaluated<ControlFlow<B>>,
    ) -> Evaluated<ControlFlow<B>> {
        if let Domain::Multiset(source) = &quantifier.domain {
            return self.run_in_scope(|evaluation| {
                evaluation.bind_aliases(std::slice::from_ref(source))?;
                evaluation.iterate_values(quantifier, |evaluation| {
                    match evaluation.is_occupied(quantifier.variable) {
                        true => visit(evaluation),
                        false => Ok(Continue(())),
                    }
                })
            });
        }
        self.iterate_values(quantifier, visit)
    }

    fn iterate_values<B>(
        &mut self,
        quantifier: &Quantifier,
        mut visit: impl FnMut(&mut Self) -> Evaluated<ControlFlow<B>>,
    ) -> Evaluated<ControlFlow<B>> {
        let (first, last, step) = self.evaluate_domain(quantifier)?;
        let values = std::iter::successors(Some(first), |value| value.checked_add(step));
        for value in values.take_while(|&value| {
            if step > 0 {
                value <= last
            } else {
                value >= last
            }
        }) {
            self.count_step(quantifier.span)?;
            let flow = self.run_in_scope(|evaluation| {
                evaluation.bind_value(quantifier.variable, &[Some(value)]);
                visit(evaluation)
            })?;
            if flow.is_break() {
                return Ok(flow);
            }
        }
        Ok(Continue(()))
    }

    /// Returns the first value, the bound and the step of `quantifier`.
    fn evaluate_domain(&mut self, quantifier: &Quantifier) -> Evaluated<(i64, i64, i64)> {
        let Domain::Interval { from, to, step } = &quantifier.domain else {
            let type_id = self.model.variables[quantifier.variable].type_id;
            let (low, high) = self
                .model
                .types
                .get_bounds(type_id)
                .expect("a quantifier is scalar");
            return Ok((low, high, 1));
        };
        let (first, last) = (self.evaluate_scalar(from)?, self.evaluate_scalar(to)?);
        let step = match step {
            Some(step) => self.evaluate_scalar(step)?,
            None if last < first => {
                let message = format!(
                    "the loop from {first} to {last} has no `by`; write `by 1` to make it empty, or `by -1` to count down"
                );
                return fail_at(quantifier.span, message);
            }
            None => 1,
        };
        if step == 0 {
            let message = format!("loop step 0 does not lead from {first} to {last}");
            return fail_at(quantifier.span, message);
        }
        Ok((first, last, step))
    }

    /// Returns the result of a function, or no slots for a procedure.
    pub fn call_function(&mut self, call: &Call, span: Span) -> Evaluated<Vec<Slot>> {
        let function = &self.model.functions[call.function];
        let flow = self.run_in_scope(|evaluation| {
            // In a recursive call the arguments refer to the caller's parameters, so all are
            // evaluated before any is bound.
            let addresses: Vec<_> = (function.parameters.iter().zip(&call.arguments))
                .map(|(&parameter, argument)| evaluation.pass_argument(parameter, argument))
                .collect::<Evaluated<_>>()?;
            for (&parameter, address) in function.parameters.iter().zip(addresses) {
                evaluation.bind_address(parameter, address);
            }
            evaluation.bind_locals(&function.locals);
            evaluation.count_step(span)?;
            evaluation.recursion_depth += usize::from(function.is_recursive);
            if evaluation.recursion_depth > MAX_CALL_DEPTH {
                return exceed_limit(span, format!("more than {MAX_CALL_DEPTH} nested calls"));
            }
            let flow = evaluation.run_block(&function.body);
            evaluation.recursion_depth -= usize::from(function.is_recursive);
            flow
        })?;
        match (function.return_type, flow) {
            (None, _) => Ok(Vec::new()),
            (Some(type_id), Break(Some((operand, slots)))) => {
                self.check_slots(&slots, type_id, "returned value", operand)?;
                Ok(slots)
            }
            _ => fail_at(
                function.span,
                format!("function {} ends without a return value", function.name),
            ),
        }
    }

    fn pass_argument(
        &mut self,
        parameter: VariableId,
        argument: &Expression,
    ) -> Evaluated<Address> {
        let parameter = &self.model.variables[parameter];
        if parameter.kind == VariableKind::ReferenceParameter {
            return self.locate_designator(argument);
        }
        let slots = self.evaluate_slots(argument)?;
        self.check_slots(&slots, parameter.type_id, "argument", argument)?;
        Ok(self.push_slots(&slots))
    }
}

fn append_lowest_values(types: &Types, type_id: TypeId, slots: &mut Vec<Slot>) {
    ensure_stack(|| match &types[type_id].kind {
        _ if types[type_id].scalar_count == 0 => {}
        TypeKind::Record { fields } => fields
            .iter()
            .for_each(|field| append_lowest_values(types, field.type_id, slots)),
        TypeKind::Array { element, .. } => {
            let element_count = types[type_id].scalar_count / types[*element].scalar_count;
            (0..element_count).for_each(|_| append_lowest_values(types, *element, slots));
        }
        TypeKind::Multiset { .. } => slots.resize(slots.len() + types[type_id].scalar_count, None),
        _ => slots.push(types.get_bounds(type_id).map(|(low, _)| low)),
    });
}
