//! What the export needs to know about a whole model.

use std::collections::{HashMap, HashSet};
use std::rc::Rc;

use itertools::Itertools;

use super::{Exporter, terminals};
use crate::TypedModel;
use crate::syntax::tokenize_source;
use crate::typed::{
    Call, Expression, ExpressionKind, FunctionId, RulesetParameter, Span, Statement, StatementKind,
    VariableId, VariableKind,
};

/// Is shared by every `Exporter` of a model.
#[derive(Clone)]
pub struct ModelFacts {
    pub tokens: Vec<Span>,
    /// For each function, the global variables and `var` parameters that it may write.
    pub function_writes: Vec<HashSet<VariableId>>,
    /// By the span of their name. A ruleset without items has none.
    pub ruleset_parameters: HashMap<Span, RulesetParameter>,
    /// The aliases around an item that is no `terminal`.
    pub shared_aliases: HashSet<VariableId>,
    pub terminal_callees: HashSet<FunctionId>,
}

impl ModelFacts {
    /// Leaves `function_writes` empty.
    pub fn new(model: &TypedModel) -> Self {
        let tokens = tokenize_source(&model.source).expect("the model was parsed before");
        let rules = model.start_states.iter().chain(&model.rules);
        let headers = (rules.map(|it| ("rule", &it.header)))
            .chain(model.list_properties().map(|(kind, it)| (kind, &it.header)))
            .collect_vec();
        Self {
            tokens: tokens.iter().map(|it| it.span).collect(),
            function_writes: vec![HashSet::new(); model.functions.len()],
            ruleset_parameters: (headers.iter().flat_map(|it| &it.1.parameters))
                .map(|&it| (model.variables[it.variable].span, it))
                .collect(),
            shared_aliases: (headers.iter().filter(|it| it.0 != "terminal"))
                .flat_map(|it| it.1.aliases.iter().map(|alias| alias.variable))
                .collect(),
            terminal_callees: terminals::collect_terminal_callees(model),
        }
    }
}

impl Exporter<'_> {
    pub(super) fn find_function_writes(&mut self) {
        let model = self.model;
        for (index, function) in model.functions.iter().enumerate() {
            // A recursive call can permute the parameters, so this iterates to a fixed point.
            loop {
                let mut writes = self.collect_block_writes(&function.body);
                writes.retain(|&id| model.variables[id].kind != VariableKind::Local);
                if writes == self.facts.function_writes[index] {
                    break;
                }
                Rc::make_mut(&mut self.facts).function_writes[index] = writes;
            }
        }
    }

    /// Returns the variables that `block` may write, with its own aliases resolved.
    fn collect_block_writes(&self, block: &[Statement]) -> HashSet<VariableId> {
        use StatementKind::{Alias, Assign, Call, Clear, Undefine};
        let mut writes = HashSet::new();
        for Statement { kind, .. } in block {
            let (expressions, blocks) = kind.list_parts();
            writes.extend((expressions.into_iter()).flat_map(|it| self.list_expression_writes(it)));
            writes.extend((blocks.into_iter()).flat_map(|it| self.collect_block_writes(it)));
            match kind {
                Assign { target, .. } | Clear(target) | Undefine(target) => {
                    writes.extend(target.find_variable());
                }
                Call(call) => writes.extend(self.list_call_writes(call)),
                Alias { aliases, .. } => {
                    for alias in aliases.iter().rev() {
                        if writes.remove(&alias.variable) {
                            writes.extend(alias.value.find_variable());
                        }
                    }
                }
                _ => {}
            }
        }
        writes
    }

    pub(super) fn list_expression_writes(&self, expression: &Expression) -> Vec<VariableId> {
        let mut writes = match &expression.kind {
            _ if self.temporaries.get_name(expression.span).is_some() => return Vec::new(),
            ExpressionKind::Call(call) => self.list_call_writes(call),
            _ => Vec::new(),
        };
        let operands = expression.kind.list_operands().into_iter();
        writes.extend(operands.flat_map(|it| self.list_expression_writes(it)));
        writes
    }

    /// Returns the variables that the function of `call` may write, with arguments for its parameters.
    fn list_call_writes(&self, call: &Call) -> Vec<VariableId> {
        let parameters = &self.model.functions[call.function].parameters;
        let resolve_variable = |id: &VariableId| match parameters.iter().position(|it| it == id) {
            Some(index) => call.arguments[index].find_variable(),
            None => Some(*id),
        };
        let writes = self.facts.function_writes[call.function].iter();
        writes.filter_map(resolve_variable).collect()
    }
}
