//! Serializes code so that two compilations of one expression, with equal values for its free
//! names, give equal results. Code with equal signatures has equal values.

use std::mem::{Discriminant, discriminant};
use std::sync::Arc;

use fleetcheck_tla::{Binder, Builtin};
use itertools::Itertools;
use rustc_hash::FxHashMap;

use crate::code::{Closure, Code, Node, NodeKind, Register};
use crate::fault::grow_stack;
use crate::value::Value;

/// A shared node is written once for each binding of its free registers, so the total is bounded.
const MAX_NODE_COUNT: usize = 1 << 22;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Token {
    Kind(Discriminant<NodeKind>),
    Builtin(Discriminant<Builtin>),
    Binder(Discriminant<Binder>),
    Value(Value),
    Number(usize),
    /// The de Bruijn index of a bound register.
    Local(usize),
    /// A value of [`SignatureWriter::node_ids`].
    Node(usize),
}

/// The memoized signatures of a node with several references.
struct SharedNode {
    /// Prevents the reuse of the node's address.
    _code: Code,
    free_registers: Vec<Register>,
    /// The keys are the tokens of `free_registers`.
    signatures: FxHashMap<Vec<Token>, Token>,
}

#[derive(Default)]
pub struct SignatureWriter {
    tokens: Vec<Token>,
    bindings: Vec<(Register, Value)>,
    /// The registers that enclosing nodes bind, outermost first.
    bound_registers: Vec<Register>,
    /// The free registers of the nodes written so far, with duplicates.
    free_registers: Vec<Register>,
    /// Interns the tokens of a node, in which each operand is one token.
    node_ids: FxHashMap<Box<[Token]>, usize>,
    shared_nodes: FxHashMap<*const Node, SharedNode>,
    node_count: usize,
}

impl SignatureWriter {
    /// Returns `None` beyond [`MAX_NODE_COUNT`]. Only signatures of one writer are comparable.
    pub fn write_closure(&mut self, closure: &Closure) -> Option<Token> {
        (self.tokens, self.bound_registers, self.free_registers) = Default::default();
        self.bindings.clone_from(&closure.bindings);
        self.write_code(&closure.code)?;
        self.tokens.pop()
    }

    fn resolve_register(&self, register: Register) -> Option<Token> {
        let index = (self.bound_registers.iter().rev()).position(|&it| it == register);
        index.map(Token::Local).or_else(|| {
            let binding = self.bindings.iter().rfind(|it| it.0 == register)?;
            Some(Token::Value(binding.1))
        })
    }

    fn resolve_registers(&self, registers: &[Register]) -> Option<Vec<Token>> {
        (registers.iter().map(|&it| self.resolve_register(it))).collect()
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
        let start = self.free_registers.len();
        self.write_list([body])?;
        for index in (start..self.free_registers.len()).rev() {
            if self.bound_registers[depth..].contains(&self.free_registers[index]) {
                self.free_registers.swap_remove(index);
            }
        }
        self.bound_registers.truncate(depth);
        Some(())
    }

    /// Appends one token, the signature of `code`.
    fn write_code(&mut self, code: &Code) -> Option<()> {
        let is_leaf = matches!(code.kind, NodeKind::Constant(_) | NodeKind::Local(_));
        if is_leaf || Arc::strong_count(code) == 1 {
            return self.write_node(code);
        }
        if let Some(shared) = self.shared_nodes.get(&Arc::as_ptr(code))
            && let Some(&signature) =
                (shared.signatures).get(&self.resolve_registers(&shared.free_registers)?)
        {
            self.free_registers.extend(&shared.free_registers);
            self.tokens.push(signature);
            return Some(());
        }
        let start = self.free_registers.len();
        self.write_node(code)?;
        let free_registers =
            (self.free_registers.drain(start..).sorted_unstable().dedup()).collect_vec();
        self.free_registers.extend(&free_registers);
        let key = self.resolve_registers(&free_registers)?;
        let shared = (self.shared_nodes.entry(Arc::as_ptr(code))).or_insert_with(|| SharedNode {
            _code: code.clone(),
            free_registers,
            signatures: FxHashMap::default(),
        });
        shared.signatures.insert(key, *self.tokens.last()?);
        Some(())
    }

    fn write_node(&mut self, code: &Code) -> Option<()> {
        let start = self.tokens.len();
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
                self.tokens.push(self.resolve_register(*register)?);
                self.free_registers.push(*register);
                return Some(());
            }
            NodeKind::Variable(index) | NodeKind::Primed(index) => Token::Number(*index),
            NodeKind::Builtin(builtin, operands) => {
                self.write_list(operands)?;
                Token::Builtin(discriminant(builtin))
            }
            NodeKind::Bag(_, operands) => return grow_stack(|| self.write_code(operands.last()?)),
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
            NodeKind::Unchanged(variables, _) | NodeKind::Changed(variables) => {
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
        let tokens = &self.tokens[start..];
        let id = self.node_ids.get(tokens).copied().unwrap_or_else(|| {
            let id = self.node_ids.len();
            self.node_ids.insert(tokens.into(), id);
            id
        });
        self.tokens.truncate(start);
        self.tokens.push(Token::Node(id));
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::code::nodes::{create_builtin, create_node};

    fn create_local(register: Register) -> Code {
        create_node(NodeKind::Local(register))
    }

    fn create_quantifier(register: Register, body: &Code) -> Code {
        let bounds = vec![(register, create_node(NodeKind::Variable(0)))];
        create_node(NodeKind::Binder(Binder::Exists, bounds, body.clone()))
    }

    /// Binds register 0 to `value`.
    fn compute_signature(writer: &mut SignatureWriter, code: &Code, value: bool) -> Token {
        let (code, bindings) = (code.clone(), vec![(0, Value::from_boolean(value))]);
        writer.write_closure(&Closure { code, bindings }).unwrap()
    }

    #[test]
    fn shared_nodes_are_written_once_for_each_binding() {
        let create_chain = || {
            (0..40).fold(create_local(0), |code, _| {
                create_builtin(Builtin::And, [code.clone(), code])
            })
        };
        let (writer, chain) = (&mut SignatureWriter::default(), create_chain());
        let signature = compute_signature(writer, &chain, true);
        assert!(signature != compute_signature(writer, &chain, false));
        assert!(signature == compute_signature(writer, &create_chain(), true));
    }

    #[test]
    fn memoized_signatures_depend_on_free_registers() {
        let create_body = |index| create_builtin(Builtin::And, [0, index].map(create_local));
        let (writer, body) = (&mut SignatureWriter::default(), create_body(1));
        let signature = compute_signature(writer, &create_quantifier(1, &body), true);
        for code in [
            create_quantifier(1, &body),
            create_quantifier(2, &create_body(2)),
        ] {
            assert!(signature == compute_signature(writer, &code, true));
            assert!(signature != compute_signature(writer, &code, false));
        }
        let [outer, inner] = [(1, 2), (2, 1)].map(|(first, second)| {
            let code = create_quantifier(first, &create_quantifier(second, &body));
            compute_signature(writer, &code, true)
        });
        assert!(outer != inner);
    }
}
