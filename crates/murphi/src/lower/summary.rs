//! The size and the side effects of code, before inlining and unrolling.

use std::collections::HashSet;
use std::iter::Sum;
use std::ops::Add;

use crate::typed::{
    Call, Domain, Expression, ExpressionKind, FunctionId, Header, Statement, StatementKind,
    TypedModel, VariableId, VariableKind,
};

#[derive(Clone, Copy, Debug, Default)]
pub struct Summary {
    /// Number of syntax nodes.
    pub size: usize,
    /// Whether the code may write anything but the locals of the function that contains it.
    pub has_writes: bool,
}

impl Summary {
    fn from_size(size: usize) -> Self {
        Self {
            size,
            has_writes: false,
        }
    }
}

impl Add for Summary {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            size: self.size + other.size,
            has_writes: self.has_writes || other.has_writes,
        }
    }
}

impl Sum for Summary {
    fn sum<I: Iterator<Item = Self>>(summaries: I) -> Self {
        summaries.fold(Self::default(), Self::add)
    }
}

pub struct Summaries {
    functions: Vec<Summary>,
    locals: HashSet<VariableId>,
}

impl Summaries {
    pub fn new(model: &TypedModel) -> Self {
        let locals = (0..model.variables.len())
            .filter(|&id| model.variables[id].kind == VariableKind::Local);
        let mut summaries = Self {
            functions: Vec::new(),
            locals: locals.collect(),
        };
        for function in &model.functions {
            let declarations =
                Summary::from_size(1 + function.parameters.len() + function.locals.len());
            summaries
                .functions
                .push(declarations + summaries.summarize_block(model, &function.body));
        }
        summaries
    }

    /// While `function` itself is summarized, a recursive call adds no effect to those of its body.
    pub fn get_function(&self, function: FunctionId) -> Summary {
        self.functions.get(function).copied().unwrap_or_default()
    }

    /// Summarizes the aliases of `header` and the guard or property `condition`.
    pub fn summarize_entry(&self, header: &Header, condition: Option<&Expression>) -> Summary {
        let aliases = header.aliases.iter().map(|alias| &alias.value);
        Summary::from_size(header.parameters.len()) + self.summarize_all(aliases.chain(condition))
    }

    pub fn summarize_expression(&self, expression: &Expression) -> Summary {
        match &expression.kind {
            ExpressionKind::Call(call) => self.summarize_call(call),
            kind => Summary::from_size(1) + self.summarize_all(kind.list_operands()),
        }
    }

    /// The size excludes the function's body.
    pub fn summarize_call(&self, call: &Call) -> Summary {
        Summary {
            size: 1,
            ..self.get_function(call.function)
        } + self.summarize_all(&call.arguments)
    }

    fn summarize_all<'e>(&self, expressions: impl IntoIterator<Item = &'e Expression>) -> Summary {
        expressions
            .into_iter()
            .map(|expression| self.summarize_expression(expression))
            .sum()
    }

    pub fn summarize_block(&self, model: &TypedModel, block: &[Statement]) -> Summary {
        block
            .iter()
            .map(|statement| {
                Summary::from_size(1) + self.summarize_statement(model, &statement.kind)
            })
            .sum()
    }

    fn summarize_statement(&self, model: &TypedModel, statement: &StatementKind) -> Summary {
        let summarize_block = |block| self.summarize_block(model, block);
        match statement {
            StatementKind::Assign { target, value } => {
                self.summarize_target(target) + self.summarize_expression(value)
            }
            StatementKind::Clear(target) => {
                self.summarize_target(target)
                    + Summary::from_size(model.types[target.type_id].scalar_count)
            }
            StatementKind::Undefine(target) => self.summarize_target(target),
            StatementKind::If {
                branches,
                otherwise,
            } => {
                let branches = branches.iter().map(|(condition, body)| {
                    self.summarize_expression(condition) + summarize_block(body)
                });
                branches.sum::<Summary>() + summarize_block(otherwise)
            }
            StatementKind::Switch {
                value,
                cases,
                otherwise,
            } => {
                let cases = cases
                    .iter()
                    .map(|(labels, body)| self.summarize_all(labels) + summarize_block(body));
                self.summarize_expression(value) + cases.sum() + summarize_block(otherwise)
            }
            StatementKind::For { quantifier, body } => match &quantifier.domain {
                Domain::Type => summarize_block(body),
                Domain::Interval { from, to, step } => {
                    self.summarize_all([from, to].into_iter().chain(step)) + summarize_block(body)
                }
            },
            StatementKind::While { condition, body } => {
                self.summarize_expression(condition) + summarize_block(body)
            }
            StatementKind::Alias { aliases, body } => {
                self.summarize_all(aliases.iter().map(|alias| &alias.value)) + summarize_block(body)
            }
            StatementKind::Call(call) => self.summarize_call(call),
            StatementKind::Return(value) => self.summarize_all(value),
            StatementKind::Assert { condition, .. }
            | StatementKind::Assume(condition)
            | StatementKind::Cover { condition, .. } => self.summarize_expression(condition),
            StatementKind::Error(_) => Summary::default(),
        }
    }

    /// A write through an alias or a `var` parameter counts as one that may reach the state.
    fn summarize_target(&self, target: &Expression) -> Summary {
        let is_local = target
            .find_variable()
            .is_some_and(|variable| self.locals.contains(&variable));
        Summary {
            size: 0,
            has_writes: !is_local,
        } + self.summarize_expression(target)
    }
}
