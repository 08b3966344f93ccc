//! The declarations of an algorithm, and its statements as a control-flow graph.

use super::term::Term;
use crate::{Builtin, Span};

#[derive(Default)]
pub struct Algorithm {
    /// Of the header, up to the name.
    pub span: Span,
    /// Whether the header is `--fair algorithm`.
    pub is_fair: bool,
    pub variables: Vec<Declaration>,
    pub definitions: Vec<(Term, Span)>,
    /// The procedures, and then the processes or the body of the algorithm.
    pub routines: Vec<Routine>,
    pub statements: Vec<Statement>,
}

/// `name = value` or `name \in value`.
pub struct Declaration {
    pub name: String,
    pub is_membership: bool,
    pub value: Term,
    pub span: Span,
}

#[derive(Default)]
pub struct Routine {
    pub name: String,
    /// Of the header.
    pub span: Span,
    pub is_procedure: bool,
    /// The identifier or the set of identifiers of a process.
    pub process: Option<Declaration>,
    /// `Builtin::WeakFairness` or `Builtin::StrongFairness`.
    pub fairness: Option<Builtin>,
    /// The parameters of a procedure come first.
    pub variables: Vec<Declaration>,
    pub entry: Option<StatementId>,
}

/// An index into `Algorithm::statements`.
pub type StatementId = usize;
pub type Block = Vec<StatementId>;

pub struct Statement {
    pub kind: StatementKind,
    /// The branches of `if` and `either`, or the body of `while` and `with`.
    pub blocks: Vec<Block>,
    pub label: Option<Label>,
    /// `None` at the end of the routine.
    pub successor: Option<StatementId>,
    pub routine_index: usize,
    pub span: Span,
}

pub struct Label {
    pub name: String,
    /// `+` or `-`.
    pub modifier: Option<&'static str>,
    pub span: Span,
}

pub enum StatementKind {
    Skip,
    /// Each target with its value.
    Assign(Vec<(Term, Term)>),
    Await(Term),
    Assert(Term),
    Print(Term),
    If(Term),
    While(Term),
    /// `while TRUE`, whose test the translator omits.
    Loop,
    Either,
    With(Vec<Declaration>),
    Goto(String),
    /// The procedure, applied to its arguments.
    Call(Term),
    Return,
}
