//! The syntax tree. Operators have their canonical spelling.

use crate::{Binder, Builtin, Span};

#[derive(Clone, Debug)]
pub struct Name {
    pub text: String,
    pub span: Span,
}

#[derive(Debug)]
pub struct Module {
    pub name: Name,
    pub extends: Vec<Name>,
    pub units: Vec<Unit>,
}

#[derive(Debug)]
pub enum Unit {
    Constants(Vec<Parameter>),
    Variables(Vec<Name>),
    Recursive(Vec<Parameter>),
    Definition(Definition),
    Instance(Instance),
    Assumption(Option<Name>, Syntax),
    /// Only theorems with a name are kept.
    Theorem(Name, Syntax),
    Module(Module),
}

#[derive(Debug)]
pub struct Parameter {
    pub name: Name,
    pub arity: usize,
}

#[derive(Debug)]
pub struct Definition {
    pub name: Name,
    pub parameters: Vec<Parameter>,
    pub body: Syntax,
    pub span: Span,
    /// `f[x \in S] == e`, whose name is in scope in its body.
    pub is_function: bool,
    pub is_local: bool,
}

#[derive(Debug)]
pub struct Instance {
    pub name: Option<Name>,
    pub parameters: Vec<Parameter>,
    pub module: Name,
    pub substitutions: Vec<(Name, Syntax)>,
    pub is_local: bool,
}

#[derive(Debug)]
pub struct Syntax {
    pub kind: SyntaxKind,
    pub span: Span,
}

#[derive(Debug)]
pub enum SyntaxKind {
    Integer(i32),
    String(String),
    /// `I(a)!Op(b)`, or a use of a prefix, infix or postfix operator.
    Reference(Vec<Segment>),
    Builtin(Builtin, Vec<Syntax>),
    Lambda(Vec<Name>, Box<Syntax>),
    Let(Vec<Unit>, Box<Syntax>),
    Case(Vec<(Syntax, Syntax)>, Option<Box<Syntax>>),
    Binder(Binder, Vec<Bound>, Box<Syntax>),
    Record(Vec<(Name, Syntax)>),
    RecordSet(Vec<(Name, Syntax)>),
    /// The function, then each path with its new value.
    Except(Box<Syntax>, Vec<(Vec<Syntax>, Syntax)>),
    Label(Name, Box<Syntax>),
    /// Names a feature that cannot be evaluated.
    Unsupported(&'static str),
}

/// The name of a subexpression selector is its text, such as `1` or `:`. That of `!(a)` is empty.
#[derive(Debug)]
pub struct Segment {
    pub name: Name,
    pub arguments: Vec<Syntax>,
}

#[derive(Debug)]
pub struct Bound {
    pub names: Vec<Name>,
    pub is_tuple: bool,
    pub set: Syntax,
}

impl Definition {
    /// The arity of each parameter.
    pub fn get_signature(&self) -> Vec<usize> {
        self.parameters.iter().map(|it| it.arity).collect()
    }
}

impl Parameter {
    /// Returns the signature of an operator that is declared `RECURSIVE` among `units`. Only its
    /// definition says which of its parameters are operators.
    pub fn find_recursive_signature(&self, units: &[Unit]) -> Vec<usize> {
        let signature = units.iter().find_map(|unit| match unit {
            Unit::Definition(it) if it.name.text == self.name.text => Some(it.get_signature()),
            _ => None,
        });
        signature.unwrap_or_else(|| vec![0; self.arity])
    }
}
