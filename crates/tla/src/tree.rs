//! Resolved expressions. Modules, instances, constants and overrides are already eliminated.

use std::slice;

use crate::{Builtin, Diagnostic, Result, Span, Symbol, Value};

/// An index into `Specification::variables`.
pub type VariableId = usize;
/// An index into `Specification::definitions`.
pub type DefinitionId = usize;
/// A bound variable, parameter or `LET` definition. The low 32 bits are an index into
/// `Specification::local_names`, and the others tell apart the copies that substitution makes.
/// A reference denotes the innermost lexically enclosing binder with that id.
pub type LocalId = usize;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Expr {
    pub kind: ExprKind,
    pub span: Span,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum ExprKind {
    Constant(Value),
    Variable(VariableId),
    /// Has arguments only if the local is an operator parameter or a `LET` operator.
    Local(LocalId, Vec<Expr>),
    /// Arguments are passed by name: the callee may prime them, or never evaluate them.
    Call(DefinitionId, Vec<Expr>),
    Builtin(Builtin, Vec<Expr>),
    /// Occurs only as an argument. Every operator argument has this form.
    Lambda(Vec<LocalId>, Box<Expr>),
    /// Each definition is in scope in all of the definitions and in the body.
    Let(Vec<(LocalId, Definition)>, Box<Expr>),
    /// Condition and value pairs, then the value of `OTHER`.
    Case(Vec<(Expr, Expr)>, Option<Box<Expr>>),
    Binder(Binder, Vec<Bound>, Box<Expr>),
    /// `[a |-> 1]`, in source order.
    Record(Vec<(Symbol, Expr)>),
    /// `[a : S]`, in source order.
    RecordSet(Vec<(Symbol, Expr)>),
    /// The updates apply one after the other.
    Except(Box<Expr>, Vec<Update>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Binder {
    Forall,
    Exists,
    /// Has one bound.
    Choose,
    /// `{x \in S : body}`, with one bound.
    Filter,
    /// `{body : x \in S}`.
    Map,
    /// `[x \in S |-> body]`. With several bounds, the keys are tuples.
    Function,
}

/// `x, y \in S` is two bounds. The set of a bound cannot refer to another bound of its binder.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Bound {
    pub pattern: Pattern,
    pub set: Expr,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Pattern {
    Name(LocalId),
    Tuple(Vec<LocalId>),
}

/// `![a].b = value`. A field is a string constant, and `![a, b]` is one tuple.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Update {
    pub path: Vec<Expr>,
    /// `@`, in scope in `value`.
    pub old_value: LocalId,
    pub value: Expr,
}

/// An operator. `f[x \in S] == e` has no parameters, and a `Binder::Function` as its body.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Definition {
    pub name: String,
    /// From the name to the end of the body, before any override.
    pub span: Span,
    pub parameters: Vec<LocalId>,
    pub body: Expr,
    /// Declared `RECURSIVE`, or a function definition that refers to itself.
    pub is_recursive: bool,
    /// The level of `body`, given that all parameters and bound variables are constants.
    pub level: Level,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Level {
    Constant,
    State,
    Action,
    Temporal,
}

/// Defines a function that visits the direct subexpressions, by shared or mutable reference.
macro_rules! define_child_visitor {
    ($name:ident $(, $mutability:tt)?) => {
        pub fn $name<'a>(&'a $($mutability)? self, mut visit: impl FnMut(&'a $($mutability)? Expr)) {
            match &$($mutability)? self.kind {
                ExprKind::Constant(_) | ExprKind::Variable(_) => {}
                ExprKind::Local(_, arguments)
                | ExprKind::Call(_, arguments)
                | ExprKind::Builtin(_, arguments) => arguments.into_iter().for_each(visit),
                ExprKind::Lambda(_, body) => visit(body),
                ExprKind::Let(definitions, body) => {
                    for (_, definition) in definitions {
                        visit(&$($mutability)? definition.body);
                    }
                    visit(body);
                }
                ExprKind::Case(arms, other) => {
                    for (condition, value) in arms {
                        visit(condition);
                        visit(value);
                    }
                    if let Some(other) = other {
                        visit(other);
                    }
                }
                ExprKind::Binder(_, bounds, body) => {
                    for bound in bounds {
                        visit(&$($mutability)? bound.set);
                    }
                    visit(body);
                }
                ExprKind::Record(fields) | ExprKind::RecordSet(fields) => {
                    for (_, value) in fields {
                        visit(value);
                    }
                }
                ExprKind::Except(function, updates) => {
                    visit(function);
                    for Update { path, value, .. } in updates {
                        path.into_iter().for_each(&mut visit);
                        visit(value);
                    }
                }
            }
        }
    };
}

impl Expr {
    /// Returns `record` and the field name if this is written as `record.field`. Unlike a key in brackets, the
    /// name ends the expression.
    pub fn split_field_selection(&self) -> Option<(&Expr, &Value)> {
        match &self.kind {
            ExprKind::Builtin(Builtin::Apply, operands)
                if let ExprKind::Constant(name @ Value::String(_)) = &operands[1].kind
                    && operands[1].span.end == self.span.end =>
            {
                Some((&operands[0], name))
            }
            _ => None,
        }
    }

    pub fn new(kind: ExprKind, span: Span) -> Self {
        Self { kind, span }
    }

    /// The value of an integer constant that stands for an index.
    pub fn get_index(&self) -> usize {
        match self.kind {
            ExprKind::Constant(Value::Int(index)) => index as usize,
            _ => unreachable!("the operand is an index"),
        }
    }

    pub(crate) fn create_index(index: usize, span: Span) -> Self {
        Self::new(ExprKind::Constant(Value::Int(index as i32)), span)
    }

    pub(crate) fn count_nodes(&self) -> usize {
        let mut count = 1;
        self.visit_children(|child| count += child.count_nodes());
        count
    }

    /// Whether `predicate` holds for this node or one below it. Does not follow calls.
    pub fn contains_node(&self, predicate: &impl Fn(&Expr) -> bool) -> bool {
        let mut is_found = predicate(self);
        self.visit_children(|child| is_found = is_found || child.contains_node(predicate));
        is_found
    }

    define_child_visitor!(visit_children);
    define_child_visitor!(visit_children_mut, mut);
}

impl Pattern {
    pub fn get_locals(&self) -> &[LocalId] {
        match self {
            Self::Name(local) => slice::from_ref(local),
            Self::Tuple(locals) => locals,
        }
    }

    /// Returns the locals and their values, if the pattern is bound to `value`.
    pub fn match_value<'a>(
        &'a self,
        value: &'a Value,
        span: Span,
    ) -> Result<(&'a [LocalId], &'a [Value])> {
        match (self, value) {
            (Self::Name(local), _) => Ok((slice::from_ref(local), slice::from_ref(value))),
            (Self::Tuple(locals), Value::Tuple(values)) if locals.len() == values.len() => {
                Ok((locals, values))
            }
            (Self::Tuple(locals), _) => {
                let message = format!("{value} is no tuple of {} elements", locals.len());
                Err(Diagnostic::invalid(span, message))
            }
        }
    }
}
