//! The syntax tree of an algorithm, in which macros are expanded.

use super::expression::Expression;
use crate::Span;

#[derive(Default)]
pub struct Algorithm {
    /// Of the header, up to the name.
    pub span: Span,
    /// Whether the header is `--fair algorithm`.
    pub is_fair: bool,
    pub variables: Vec<Declaration>,
    /// The content of `define`.
    pub definitions: Expression,
    /// The procedures, and then the processes or the body of the algorithm.
    pub routines: Vec<Routine>,
}

/// `name`, `name = value` or `name \in value`.
#[derive(Clone)]
pub struct Declaration {
    pub name: String,
    pub is_membership: bool,
    pub value: Option<Expression>,
    pub span: Span,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fairness {
    Weak,
    Strong,
}

#[derive(Default)]
pub struct Routine {
    /// Empty for the body of an algorithm without processes.
    pub name: String,
    /// Of the header.
    pub span: Span,
    pub is_procedure: bool,
    /// The identifier or the set of identifiers of a process.
    pub process: Option<Process>,
    pub fairness: Option<Fairness>,
    /// The parameters of a procedure come first.
    pub variables: Vec<Declaration>,
    pub parameter_count: usize,
    /// Not empty.
    pub body: Vec<Statement>,
}

pub struct Process {
    pub is_set: bool,
    pub identifiers: Expression,
}

pub struct Statement {
    pub kind: StatementKind,
    /// The two branches of `if`, those of `either`, or the body of `while` and `with`.
    pub blocks: Vec<Vec<Statement>>,
    pub label: Option<Label>,
    pub span: Span,
}

pub struct Label {
    pub name: String,
    /// `+` or `-`.
    pub modifier: Option<&'static str>,
    pub span: Span,
}

pub struct Assignment {
    pub variable: String,
    /// Its parts, concatenated, select a component of the variable.
    pub path: Vec<Expression>,
    pub value: Expression,
}

pub enum StatementKind {
    Skip,
    Assign(Vec<Assignment>),
    Await(Expression),
    /// With the message of its failure.
    Assert(Expression, String),
    Print(Expression),
    If(Expression),
    While(Expression),
    /// `while TRUE`, whose test the translation omits.
    Loop,
    Either,
    With(Vec<Declaration>),
    Goto(String),
    Call(String, Vec<Expression>),
    Return,
}

/// The index of the routine that declares a variable, if it is not global, and its index there.
pub type VariableId = (Option<usize>, usize);

impl Algorithm {
    pub fn has_processes(&self) -> bool {
        self.routines.iter().any(|it| it.process.is_some())
    }

    pub fn has_procedures(&self) -> bool {
        self.routines[0].is_procedure
    }
}

impl Routine {
    pub fn list_statements(&self) -> Vec<&Statement> {
        list_statements(&self.body)
    }

    pub fn list_labels(&self) -> impl Iterator<Item = &Label> {
        (self.list_statements().into_iter()).filter_map(|it| it.label.as_ref())
    }
}

impl Statement {
    pub fn is_jump(&self) -> bool {
        use StatementKind::{Call, Goto, Return};
        matches!(self.kind, Call(..) | Return | Goto(_))
    }

    /// Whether a step can end within the statement: it is or contains a jump, or contains a label.
    pub fn can_end_step(&self) -> bool {
        let mut inner = self.blocks.iter().flat_map(|block| list_statements(block));
        self.is_jump() || inner.any(|it| it.is_jump() || it.label.is_some())
    }
}

/// Lists the statements of `block` at any depth, in source order.
pub fn list_statements(block: &[Statement]) -> Vec<&Statement> {
    let (mut pending, mut statements) = (Vec::from_iter(block.iter().rev()), Vec::new());
    while let Some(statement) = pending.pop() {
        statements.push(statement);
        pending.extend(statement.blocks.iter().flatten().rev());
    }
    statements
}
