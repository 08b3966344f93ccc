//! Moves the parts of an expression that its test cannot handle into temporary variables: a call that
//! writes, which the test would repeat, and a computed record or array, which `isundefined` refuses.

use std::collections::HashMap;
use std::rc::Rc;

use itertools::Itertools;

use super::Exporter;
use super::failures::join_tests;
use crate::typed::{
    Alias, Call, Expression, ExpressionKind, FunctionId, Span, StatementKind, TypeId, TypeKind,
    VariableId, VariableKind,
};

/// The temporary variables of one function or rule.
#[derive(Clone, Default)]
pub(super) struct Temporaries {
    /// By the span of the expression that each replaces.
    names: HashMap<Span, String>,
    declarations: Vec<(String, TypeId, Span)>,
    /// An operand that needs a variable whose type cannot be written.
    undeclarable_span: Option<Span>,
    /// They belong to the rule of a `terminal`, not to the check of a function.
    pub is_in_rule: bool,
}

impl Temporaries {
    pub fn get_name(&self, span: Span) -> Option<&String> {
        self.names.get(&span)
    }
}

impl Exporter<'_> {
    /// Returns the statement that ends a check, or discards the firing of a rule, unless `test` holds.
    pub(super) fn format_exit(&self, test: Option<String>) -> String {
        test.map_or_else(String::new, |test| match self.temporaries.is_in_rule {
            true => format!("assume {test}; "),
            false => format!("if !({test}) then return false; end; "),
        })
    }

    /// Returns the type of the `var` parameter in which the check of `function` stores its result, if it
    /// has one. A function that writes cannot be called again for that result.
    pub(super) fn get_result_type(&self, function: FunctionId) -> Option<TypeId> {
        let has_writes = !self.facts.function_writes[function].is_empty();
        self.model.functions[function]
            .return_type
            .filter(|_| has_writes)
    }

    /// Whether `alias` names a record or an array that is no variable.
    pub(super) fn is_computed_aggregate(&self, alias: &Alias) -> bool {
        self.model.variables[alias.variable].kind == VariableKind::ValueAlias
            && !self.model.types.is_scalar(alias.value.type_id)
    }

    /// Returns the text of `type_id`, which the value at `span` has. An `enum` or a `scalarset` cannot
    /// be written twice, so the export fails if neither it nor a type around it has a name.
    pub(super) fn declare_type(&mut self, type_id: TypeId, span: Span) -> String {
        self.format_type(type_id).unwrap_or_else(|| {
            self.unnamed_type_span.get_or_insert(span);
            String::new()
        })
    }

    /// It avoids names, since equal types share one that may be out of scope.
    fn format_type(&self, type_id: TypeId) -> Option<String> {
        let declaration = &self.model.types[type_id];
        let format_structure = || {
            Some(match &declaration.kind {
                TypeKind::Union { .. } | TypeKind::Multiset { .. } => return None,
                TypeKind::Boolean => "boolean".to_owned(),
                TypeKind::Integer => format!("-{0}..{0}", i64::MAX / 2),
                TypeKind::Range { low, high } => format!("{low}..{high}"),
                TypeKind::Enum { .. } | TypeKind::Scalarset { .. } => return None,
                TypeKind::Record { fields } => {
                    let fields = (fields.iter()).map(|it| {
                        Some(format!("{}: {}; ", it.name, self.format_type(it.type_id)?))
                    });
                    format!("record {}end", fields.collect::<Option<String>>()?)
                }
                &TypeKind::Array { index, element } => {
                    format!(
                        "array [{}] of {}",
                        self.format_type(index)?,
                        self.format_type(element)?
                    )
                }
            })
        };
        format_structure().or_else(|| declaration.name.clone())
    }

    /// Returns the `var` sections of `temporaries`.
    pub(super) fn declare_temporaries(&mut self, temporaries: &Temporaries) -> String {
        self.unnamed_type_span = self.unnamed_type_span.or(temporaries.undeclarable_span);
        (temporaries.declarations.iter())
            .map(|(name, type_id, span)| {
                format!("var {name}: {}; ", self.declare_type(*type_id, *span))
            })
            .collect()
    }

    /// Adds a variable that replaces the expression at `span` from now on.
    pub(super) fn add_temporary(&mut self, span: Span, type_id: TypeId) -> String {
        let name = format!("value_{}_{}_", span.start, span.end);
        let temporaries = Rc::make_mut(&mut self.temporaries);
        temporaries.names.insert(span, name.clone());
        temporaries.declarations.push((name.clone(), type_id, span));
        name
    }

    pub(super) fn has_write(&self, expression: &Expression) -> bool {
        !self.list_expression_writes(expression).is_empty()
    }

    /// Returns the statements that make the writes of `expression`, which then has none.
    pub(super) fn extract_writes(&mut self, expression: &Expression) -> String {
        if !self.has_write(expression) {
            return String::new();
        }
        let operands = expression.kind.list_operands();
        match &expression.kind {
            ExpressionKind::And(_) | ExpressionKind::Implies(..) => {
                self.store_chain(&operands, |it| it)
            }
            ExpressionKind::Or(_) => self.store_chain(&operands, |it| format!("!{it}")),
            ExpressionKind::Conditional(_) => {
                let text = self.store_value(operands[0]);
                let [first, second] = [1, 2].map(|index| self.extract_writes(operands[index]));
                format!(
                    "{text}if {} then {first}else {second}end; ",
                    self.format_bound(operands[0])
                )
            }
            ExpressionKind::Forall(quantifier, body) | ExpressionKind::Exists(quantifier, body) => {
                let is_universal = matches!(expression.kind, ExpressionKind::Forall(..));
                let text = self.extract_operand_writes(&quantifier.domain.list_bounds())
                    + &self.format_exit(self.format_domain_test(quantifier));
                let (header, emptiness_test) = self.format_quantifier_header(quantifier);
                let (step, value) = (self.store_value(body), self.format_bound(body));
                let name = self.add_temporary(expression.span, TypeId::BOOLEAN);
                format!(
                    "{text}{name} := {is_universal}; if !({emptiness_test}false) then for {header} do \
                     if {name} = {is_universal} then {step}{name} := {value}; end; end; end; "
                )
            }
            ExpressionKind::Binary(..) => self.extract_operand_writes(&operands),
            ExpressionKind::Call(call) if self.get_result_type(call.function).is_some() => {
                self.run_check(call, expression.span)
            }
            ExpressionKind::Call(call) => self.extract_argument_writes(call),
            ExpressionKind::Index { .. } => {
                self.store_indexes(expression, &self.list_expression_writes(expression))
            }
            _ => operands.iter().map(|it| self.extract_writes(it)).collect(),
        }
    }

    /// As [`Self::extract_writes`], for what `statement` evaluates once before its blocks.
    pub(super) fn extract_statement_writes(&mut self, statement: &StatementKind) -> String {
        let (expressions, _) = statement.list_parts();
        match statement {
            _ if !expressions.iter().any(|it| self.has_write(it)) => String::new(),
            StatementKind::Alias { .. } | StatementKind::Call(_) => String::new(),
            StatementKind::Assign { target, value } if self.has_write(target) => {
                self.store_operand(value, &self.list_expression_writes(target))
                    + &self.extract_writes(target)
            }
            StatementKind::If { .. } => self.store_chain(&expressions, |it| format!("!{it}")),
            StatementKind::Switch { value, .. } => {
                let labels = &expressions[1..];
                let text = self.store_operand(value, &self.list_writes(labels));
                let value = self.format_bound(value);
                match labels.iter().any(|it| self.has_write(it)) {
                    true => text + &self.store_chain(labels, |it| format!("({value}) != {it}")),
                    false => text,
                }
            }
            StatementKind::For { .. } => self.extract_operand_writes(&expressions),
            _ => expressions
                .iter()
                .map(|it| self.extract_writes(it))
                .collect(),
        }
    }

    /// Returns the statements that precede the binding of `alias`, and exit if that would fail.
    pub(super) fn prepare_alias(&mut self, alias: &Alias) -> String {
        match self.is_computed_aggregate(alias) {
            true => self.store_value(&alias.value),
            false => {
                self.extract_writes(&alias.value)
                    + &self.format_exit(self.format_operand_tests(&alias.value))
            }
        }
    }

    /// Returns the statements that make the writes of `call`, which has `span`, and exit if it fails.
    pub(super) fn run_check(&mut self, call: &Call, span: Span) -> String {
        let text = self.extract_argument_writes(call);
        let result = (self.get_result_type(call.function)).map(|it| self.add_temporary(span, it));
        let check = self.format_check_call(call, result);
        text + &self.format_exit(join_tests([self.format_argument_tests(call), Some(check)]))
    }

    /// Makes the writes of the arguments of `call`, and stores each argument that precedes one.
    fn extract_argument_writes(&mut self, call: &Call) -> String {
        let (model, arguments) = (self.model, call.arguments.iter().collect_vec());
        let mut text = String::new();
        for (index, &parameter) in model.functions[call.function].parameters.iter().enumerate() {
            let (argument, writes) = (arguments[index], self.list_writes(&arguments[index + 1..]));
            let is_reference = model.variables[parameter].kind == VariableKind::ReferenceParameter;
            if writes.is_empty() {
                text += &self.extract_writes(argument);
            } else if !argument.is_designator() {
                text += &self.store_operand(argument, &writes);
            } else {
                text += &self.store_indexes(argument, &writes);
                if !is_reference && self.may_overwrite(&writes, argument) {
                    text += &self.copy_argument(argument);
                }
            }
        }
        text
    }

    /// Returns the statements that copy `designator`, which may be undefined, to a temporary variable.
    fn copy_argument(&mut self, designator: &Expression) -> String {
        let exit = self.format_exit(self.format_operand_tests(designator));
        let value = self.format_bound(designator);
        let name = self.add_temporary(designator.span, designator.type_id);
        match self.model.types.is_scalar(designator.type_id) {
            true => format!(
                "{exit}undefine {name}; if !isundefined({value}) then {name} := {value}; end; "
            ),
            false => format!("{exit}{name} := {value}; "),
        }
    }

    /// Stores each of `operands` that precedes a write.
    fn extract_operand_writes(&mut self, operands: &[&Expression]) -> String {
        let Some(last) = operands.iter().rposition(|it| self.has_write(it)) else {
            return String::new();
        };
        let writes = self.list_writes(operands);
        let text = operands[..last]
            .iter()
            .map(|it| self.store_operand(it, &writes))
            .join("");
        text + &self.extract_writes(operands[last])
    }

    fn list_writes(&self, expressions: &[&Expression]) -> Vec<VariableId> {
        (expressions
            .iter()
            .flat_map(|it| self.list_expression_writes(it)))
        .collect()
    }

    /// Stores `operands` in turn, while the condition `format_continuation` holds for the last one.
    fn store_chain(
        &mut self,
        operands: &[&Expression],
        format_continuation: impl Fn(String) -> String,
    ) -> String {
        let (mut text, writes) = (String::new(), self.list_writes(operands));
        for operand in operands {
            text += &self.store_operand(operand, &writes);
            let value = format!("({})", self.format_bound(operand));
            text += &format!("if {} then ", format_continuation(value));
        }
        text + &"end; ".repeat(operands.len())
    }

    /// Returns the statements after which the text of `operand` keeps its value during `later_writes`.
    /// No variable holds every integer, and some types cannot be declared, so it may store the parts of `operand`.
    fn store_operand(&mut self, operand: &Expression, later_writes: &[VariableId]) -> String {
        let is_integer = matches!(self.model.types[operand.type_id].kind, TypeKind::Integer);
        if self.temporaries.get_name(operand.span).is_some()
            || !is_integer && self.is_declarable(operand.type_id)
        {
            return self.store_value(operand);
        }
        let text = match &operand.kind {
            ExpressionKind::Conditional(operands) => {
                let [condition, branches @ ..] = &**operands;
                let text = self.store_value(condition);
                let [first, second] = branches
                    .each_ref()
                    .map(|it| self.store_operand(it, later_writes));
                format!(
                    "{text}if {} then {first}else {second}end; ",
                    self.format_bound(condition)
                )
            }
            _ if operand.is_designator() => {
                if self.may_overwrite(later_writes, operand) {
                    Rc::make_mut(&mut self.temporaries).undeclarable_span = Some(operand.span);
                }
                self.store_indexes(operand, later_writes)
            }
            ExpressionKind::Call(_) => return self.store_value(operand),
            kind => (kind.list_operands().iter())
                .map(|it| self.store_operand(it, later_writes))
                .collect(),
        };
        text + &self.format_exit(self.format_success_test(operand))
    }

    /// Returns the statements after which `designator` keeps its location during `later_writes`.
    fn store_indexes(&mut self, designator: &Expression, later_writes: &[VariableId]) -> String {
        match &designator.kind {
            ExpressionKind::Field { record, .. } => self.store_indexes(record, later_writes),
            ExpressionKind::Index { array, index } => {
                self.store_indexes(array, later_writes) + &self.store_operand(index, later_writes)
            }
            _ => String::new(),
        }
    }

    /// Whether one of `writes` may change the variable of `designator`, also through a reference.
    fn may_overwrite(&self, writes: &[VariableId], designator: &Expression) -> bool {
        let is_reference = |id: VariableId| {
            matches!(
                self.model.variables[id].kind,
                VariableKind::ReferenceAlias | VariableKind::ReferenceParameter
            )
        };
        designator.find_variable().is_some_and(|variable| {
            self.model.variables[variable].kind != VariableKind::Quantifier
                && self.model.variables[variable].kind != VariableKind::ValueAlias
                && (writes.iter())
                    .any(|&it| it == variable || is_reference(it) || is_reference(variable))
        })
    }

    /// Whether `type_id` has a text, in which no name may be hidden by another declaration.
    fn is_declarable(&self, type_id: TypeId) -> bool {
        let may_be_hidden = |word: &str| {
            let texts = self.facts.tokens.iter().map(|&it| self.model.get_text(it));
            let mut declarations = (texts.tuple_windows())
                .filter(|&(name, next)| name == word && [":", ",", ":="].contains(&next));
            (self.model.types.0.iter()).any(|it| it.name.as_deref() == Some(word))
                && declarations.nth(1).is_some()
        };
        (self.format_type(type_id))
            .is_some_and(|text| !text.split([' ', ';', '[', ']']).any(may_be_hidden))
    }

    /// Returns the statements that evaluate `expression` once, and exit if it fails.
    fn store_value(&mut self, expression: &Expression) -> String {
        let text = self.extract_writes(expression);
        if self.temporaries.get_name(expression.span).is_some()
            || matches!(expression.kind, ExpressionKind::Constant(_))
        {
            return text;
        }
        let exit = self.format_exit(self.format_success_test(expression));
        let value = self.format_bound(expression);
        let name = self.add_temporary(expression.span, expression.type_id);
        format!("{text}{exit}{name} := {value}; ")
    }
}
