//! Serializes code so that two compilations of one expression, with equal values for its free
//! names, give equal results. Code with equal signatures has equal values.

use std::mem::{Discriminant, discriminant};

use fleetcheck_tla::{Binder, Builtin};

use crate::code::{Closure, Code, NodeKind, Register};
use crate::fault::grow_stack;
use crate::value::Value;

/// Shared subexpressions are written each time, so the total is bounded.
const MAX_NODE_COUNT: usize = 1 << 22;

#[derive(PartialEq, Eq, Hash)]
pub enum Token {
    Kind(Discriminant<NodeKind>),
    Builtin(Discriminant<Builtin>),
    Binder(Discriminant<Binder>),
    Value(Value),
    Number(usize),
}

#[derive(Default)]
pub struct SignatureWriter {
    tokens: Vec<Token>,
    bindings: Vec<(Register, Value)>,
    /// The registers that enclosing nodes bind, outermost first.
    bound_registers: Vec<Register>,
    node_count: usize,
}

impl SignatureWriter {
    /// Returns `None` beyond the bound on the size.
    pub fn write_closure(&mut self, closure: &Closure) -> Option<Vec<Token>> {
        (self.tokens, self.bound_registers) = Default::default();
        self.bindings.clone_from(&closure.bindings);
        self.write_code(&closure.code)?;
        Some(std::mem::take(&mut self.tokens))
    }

    fn write_list<'c>(&mut self, codes: impl IntoIterator<Item = &'c Code>) -> Option<()> {
        let mut count = 0;
        for code in codes {
            grow_stack(|| self.write_code(code))?;
            count += 1;
        }
        self.tokens.push(Token::Number(count));
        Some(())
    }

    fn write_body(
        &mut self,
        registers: impl IntoIterator<Item = Register>,
        body: &Code,
    ) -> Option<()> {
        let depth = self.bound_registers.len();
        self.bound_registers.extend(registers);
        self.write_list([body])?;
        self.bound_registers.truncate(depth);
        Some(())
    }

    fn write_code(&mut self, code: &Code) -> Option<()> {
        self.node_count += 1;
        (self.node_count <= MAX_NODE_COUNT).then_some(())?;
        let detail = match &code.kind {
            NodeKind::Cached(_, body)
            | NodeKind::Deferred(_, body)
            | NodeKind::Scope(_, body)
            | NodeKind::Action(_, body) => return grow_stack(|| self.write_code(body)),
            NodeKind::Constant(value) => {
                self.tokens.push(Token::Value(*value));
                return Some(());
            }
            NodeKind::Local(register) => {
                match self.bound_registers.iter().rposition(|it| it == register) {
                    Some(depth) => Token::Number(depth),
                    None => {
                        let (_, value) = self
                            .bindings
                            .iter()
                            .rfind(|binding| binding.0 == *register)?;
                        self.tokens.push(Token::Value(*value));
                        return Some(());
                    }
                }
            }
            NodeKind::Variable(index) | NodeKind::Primed(index) => Token::Number(*index),
            NodeKind::Builtin(builtin, operands) => {
                self.write_list(operands)?;
                Token::Builtin(discriminant(builtin))
            }
            NodeKind::HigherOrder(builtin, registers, body, operands) => {
                self.write_list(operands)?;
                self.write_body(registers.iter().copied(), body)?;
                Token::Builtin(discriminant(builtin))
            }
            NodeKind::Case(arms, other) => {
                self.write_list(arms.iter().flat_map(|arm| [&arm.0, &arm.1]).chain(other))?;
                Token::Number(arms.len())
            }
            NodeKind::Binder(binder, bounds, body) => {
                self.write_list(bounds.iter().map(|bound| &bound.1))?;
                self.write_body(bounds.iter().map(|bound| bound.0), body)?;
                Token::Binder(discriminant(binder))
            }
            NodeKind::Record(domain, items) | NodeKind::Product(domain, items) => {
                self.write_list(items)?;
                Token::Value(*domain)
            }
            NodeKind::Except(function, updates) => {
                self.write_list([function])?;
                for update in updates {
                    self.write_list(&update.path)?;
                    self.write_body([update.old_value], &update.value)?;
                }
                Token::Number(updates.len())
            }
            // A function that reads a register of its caller is compiled anew for each caller.
            NodeKind::Call(function, arguments) => {
                self.write_list(arguments)?;
                Token::Number(*function)
            }
            NodeKind::Unchanged(variables) | NodeKind::Changed(variables) => {
                self.tokens
                    .extend(variables.iter().copied().map(Token::Number));
                Token::Number(variables.len())
            }
            NodeKind::Attempt(body) => {
                self.write_list([body])?;
                Token::Number(0)
            }
        };
        // In this postfix form, the last tokens of a node tell how to read those before them.
        self.tokens
            .extend([detail, Token::Kind(discriminant(&code.kind))]);
        Some(())
    }
}
