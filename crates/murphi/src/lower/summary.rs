//! The size and the side effects of code, before inlining and unrolling.

use std::iter::Sum;
use std::ops::Add;

use crate::error::{Diagnostic, Result};
use crate::limits::{MAX_EXPANDED_SIZE, MAX_MASK_WORD_COUNT};
use crate::typed::{
    Call, Expression, ExpressionKind, FunctionId, Header, Property, Statement, StatementKind,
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

pub struct Summaries<'m> {
    model: &'m TypedModel,
    functions: Vec<Summary>,
}

impl<'m> Summaries<'m> {
    pub fn new(model: &'m TypedModel) -> Self {
        let mut summaries = Self {
            model,
            functions: Vec::new(),
        };
        for function in &model.functions {
            let declarations =
                Summary::from_size(1 + function.parameters.len() + function.locals.len());
            summaries
                .functions
                .push(declarations + summaries.summarize_block(&function.body));
        }
        summaries
    }

    /// Returns the number of routines that the model may need, unless it is too large.
    pub fn count_routines(&self) -> Result<usize> {
        let model = self.model;
        let rules = model.start_states.iter().chain(&model.rules).map(|rule| {
            let entry = self.summarize_entry(&rule.header, rule.guard.as_ref());
            (&rule.header, 1, entry + self.summarize_block(&rule.body))
        });
        let properties = model.list_properties().map(
            |(
                _,
                Property {
                    header,
                    condition,
                    covers,
                },
            )| {
                (
                    header,
                    1 + covers.len(),
                    self.summarize_entry(header, Some(condition)),
                )
            },
        );
        let functions = (model.functions.iter().zip(&self.functions))
            .map(|(function, summary)| (function.span, 1, *summary));
        let instances = rules
            .chain(properties)
            .map(|(header, copy_count, summary)| {
                (
                    header.span,
                    copy_count * header.count_instances() as usize,
                    summary,
                )
            });
        let (mut routine_count, mut total_size) = (0, 0);
        let word_count = model.create_layout().get_word_count();
        for (span, count, Summary { size, .. }) in functions.chain(instances) {
            routine_count += count;
            total_size += count * size;
            if total_size > MAX_EXPANDED_SIZE {
                let message = format!(
                    "with its rulesets instantiated, the model exceeds the limit of {MAX_EXPANDED_SIZE} operations"
                );
                return Err(Diagnostic::new(span, message));
            }
            if routine_count * word_count > MAX_MASK_WORD_COUNT {
                let message = format!(
                    "{routine_count} instances times a state of {word_count} words exceed the limit of {MAX_MASK_WORD_COUNT} words"
                );
                return Err(Diagnostic::new(span, message));
            }
        }
        Ok(routine_count)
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

    pub fn summarize_block(&self, block: &[Statement]) -> Summary {
        block
            .iter()
            .map(|statement| Summary::from_size(1) + self.summarize_statement(&statement.kind))
            .sum()
    }

    fn summarize_statement(&self, statement: &StatementKind) -> Summary {
        let operation = match statement {
            StatementKind::Call(call) => return self.summarize_call(call),
            StatementKind::Assign { target, .. }
            | StatementKind::Undefine(target)
            | StatementKind::Remove(target) => self.summarize_write(target, 0),
            StatementKind::Add { entries, .. } => {
                self.summarize_write(entries.domain.list_bounds()[0], 0)
            }
            StatementKind::Clear(target) => {
                self.summarize_write(target, self.model.types[target.type_id].scalar_count)
            }
            _ => Summary::default(),
        };
        let (expressions, blocks) = statement.list_parts();
        let blocks = blocks.into_iter().map(|block| self.summarize_block(block));
        operation + self.summarize_all(expressions) + blocks.sum()
    }

    /// A write through an alias or a `var` parameter counts as one that may reach the state.
    fn summarize_write(&self, target: &Expression, size: usize) -> Summary {
        let is_local =
            |variable: VariableId| self.model.variables[variable].kind == VariableKind::Local;
        Summary {
            size,
            has_writes: !target.find_variable().is_some_and(is_local),
        }
    }
}
