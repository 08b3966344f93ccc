//! Expressions and statements. Operands and arguments are evaluated from left to right.

use super::{CoverId, FunctionId, Span, TypeId, VariableId};

#[derive(Clone, Debug)]
pub struct Expression {
    pub kind: ExpressionKind,
    pub type_id: TypeId,
    pub span: Span,
    /// Number of nodes on the longest path to a leaf.
    pub height: usize,
}

impl Expression {
    pub fn new(kind: ExpressionKind, type_id: TypeId, span: Span) -> Self {
        let operands = kind.list_operands();
        let height = 1 + operands
            .iter()
            .map(|operand| operand.height)
            .max()
            .unwrap_or(0);
        Self {
            kind,
            type_id,
            span,
            height,
        }
    }

    /// Returns the variable with which a designator starts, or `None` for any other expression.
    pub fn find_variable(&self) -> Option<VariableId> {
        match &self.kind {
            ExpressionKind::Variable(variable) => Some(*variable),
            ExpressionKind::Field { record: base, .. }
            | ExpressionKind::Index { array: base, .. } => base.find_variable(),
            _ => None,
        }
    }

    /// Whether the expression is a variable, a record field or an array element.
    pub fn is_designator(&self) -> bool {
        matches!(
            self.kind,
            ExpressionKind::Variable(_)
                | ExpressionKind::Field { .. }
                | ExpressionKind::Index { .. }
        )
    }
}

#[derive(Clone, Debug)]
pub enum ExpressionKind {
    /// A literal, an enum member or a named constant. Operators are not folded.
    Constant(i64),
    Variable(VariableId),
    /// `record` is a designator, and `field` indexes the fields of its type.
    Field {
        record: Box<Expression>,
        field: usize,
    },
    /// `array` is a designator. An index outside the index type fails. For a multiset, `index` is an
    /// index variable, which fails if it ranges over another multiset or if its entry is free.
    Index {
        array: Box<Expression>,
        index: Box<Expression>,
    },
    Unary(UnaryOperator, Box<Expression>),
    Binary(BinaryOperator, Box<Expression>, Box<Expression>),
    /// Short-circuit conjunction of two or more operands.
    And(Vec<Expression>),
    /// Short-circuit disjunction of two or more operands.
    Or(Vec<Expression>),
    /// Short-circuit implication.
    Implies(Box<Expression>, Box<Expression>),
    /// `condition ? if_true : if_false`. The branches may be aggregates.
    Conditional(Box<[Expression; 3]>),
    /// Stops at the first false value.
    Forall(Box<Quantifier>, Box<Expression>),
    /// Stops at the first true value.
    Exists(Box<Quantifier>, Box<Expression>),
    Call(Call),
    /// The operand is a scalar designator.
    IsUndefined(Box<Expression>),
    /// `UNDEFINED`, only as a whole argument that is passed by value.
    Undefined,
    /// The operand as a value of this expression's type, with which it shares a member. It fails for
    /// a value of another member, and may be undefined wherever a designator may.
    Convert(Box<Expression>),
    /// Whether the operand is a value of the enum or scalarset.
    IsMember(Box<Expression>, TypeId),
    /// The number of elements of a multiset for which the predicate holds.
    Count(Box<Quantifier>, Box<Expression>),
    /// Whether two index variables denote the same entry of the same multiset.
    SameEntry(VariableId, VariableId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum UnaryOperator {
    Not,
    Negate,
    BitNot,
}

/// An operator that evaluates both operands. Overflow of `i64` and division by zero fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum BinaryOperator {
    Add,
    Subtract,
    Multiply,
    /// Truncates toward zero.
    Divide,
    /// Takes the sign of the dividend.
    Remainder,
    /// Discards bits and never fails. A negative count shifts right; 64 or more gives 0.
    ShiftLeft,
    /// Arithmetic shift that never fails. A negative count shifts left; 64 or more gives 0.
    ShiftRight,
    BitAnd,
    BitOr,
    BitXor,
    /// Also compares aggregates of the same shape, in which undefined equals undefined.
    Equal,
    NotEqual,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
}

/// A call. The argument of a `var` parameter is a writable designator with the parameter's shape
/// and bounds. A designator that is passed by value may be undefined.
#[derive(Clone, Debug)]
pub struct Call {
    pub function: FunctionId,
    pub arguments: Vec<Expression>,
}

#[derive(Clone, Debug)]
pub struct Quantifier {
    pub variable: VariableId,
    pub domain: Domain,
    pub span: Span,
}

#[derive(Clone, Debug)]
pub enum Domain {
    /// Every value of the variable's type, ascending.
    Type,
    /// `from`, `from + step` and so on, not beyond `to`. The three are evaluated once, on entry.
    /// The default step is -1 if `to < from`, and otherwise 1. A step of 0, or one that leads away
    /// from `to`, fails.
    Interval {
        from: Expression,
        to: Expression,
        step: Option<Expression>,
    },
    /// The index of each entry of a multiset that is occupied when its turn comes, ascending.
    Multiset(Alias),
}

#[derive(Clone, Debug)]
pub struct Alias {
    /// A `ReferenceAlias` if `value` is a designator, and otherwise a `ValueAlias`. Aliases of
    /// constant expressions are resolved like named constants and do not appear in the tree.
    pub variable: VariableId,
    pub value: Expression,
}

#[derive(Clone, Debug)]
pub struct Statement {
    pub kind: StatementKind,
    pub span: Span,
}

/// `put` prints nothing. It is absent from the tree, or an empty `Alias` if it calls a function.
#[derive(Clone, Debug)]
pub enum StatementKind {
    /// Evaluates `value`, then the location of `target`. A scalar must be within the target's
    /// bounds and, except with CMurphi's semantics, defined. Aggregates have the same shape and bounds and are copied unchecked.
    Assign {
        target: Expression,
        value: Expression,
    },
    /// Empties multisets, and sets the other scalars to their lowest values.
    Clear(Expression),
    Undefine(Expression),
    /// Evaluates `value` like a `return`, then locates the multiset of `entries`, and fills its first
    /// free entry. It fails if there is none.
    Add {
        value: Expression,
        entries: Box<Quantifier>,
    },
    /// Frees the entry of an element of a multiset. `MultisetRemovePred` is a `For` around an `If`
    /// around this.
    Remove(Expression),
    /// The branches are the `if` and `elsif` clauses.
    If {
        branches: Vec<(Expression, Vec<Statement>)>,
        otherwise: Vec<Statement>,
    },
    /// Evaluates `value` once, then the labels in order until one is equal.
    Switch {
        value: Expression,
        cases: Vec<(Vec<Expression>, Vec<Statement>)>,
        otherwise: Vec<Statement>,
    },
    For {
        quantifier: Box<Quantifier>,
        body: Vec<Statement>,
    },
    While {
        condition: Expression,
        body: Vec<Statement>,
    },
    Alias {
        aliases: Vec<Alias>,
        body: Vec<Statement>,
    },
    /// A result is discarded.
    Call(Call),
    /// Has a value exactly in a function with a return type; it is checked like an assignment.
    Return(Option<Expression>),
    Assert {
        condition: Expression,
        message: Option<String>,
    },
    Assume(Expression),
    Cover {
        cover: CoverId,
        condition: Expression,
    },
    Error(String),
}
