//! The untyped syntax tree. Left-associative constructs are lists, so the parser's nesting limit
//! bounds the depth of the tree.

use fleetcheck_model::FairnessKind;

use crate::typed::{BinaryOperator, Span, UnaryOperator};

#[derive(Debug)]
pub struct Spanned<T> {
    pub node: T,
    pub span: Span,
}

pub type Name = Spanned<String>;
pub type Expression = Spanned<ExpressionKind>;
pub type Type = Spanned<TypeKind>;
pub type Statement = Spanned<StatementKind>;
pub type Item = Spanned<ItemKind>;

/// `a, b: value`.
#[derive(Debug)]
pub struct NameGroup<T> {
    pub names: Vec<Name>,
    pub value: T,
}

#[derive(Debug)]
pub enum ExpressionKind {
    Integer(i64),
    Boolean(bool),
    Designator(Name, Vec<Spanned<Selector>>),
    Parenthesized(Box<Expression>),
    Unary(UnaryOperator, Box<Expression>),
    /// Each operator applies to the result so far and to its operand.
    Chain(Box<Expression>, Vec<(Operator, Expression)>),
    Conditional(Box<[Expression; 3]>),
    Forall(Box<Quantifier>, Box<Expression>),
    Exists(Box<Quantifier>, Box<Expression>),
    Call(Call),
    IsUndefined(Box<Expression>),
    MultisetCount(Box<Selection>, Box<Expression>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operator {
    /// `BitAnd` and `BitOr` are logical operators if their operands are boolean.
    Binary(BinaryOperator),
    And,
    Or,
    Implies,
}

impl Expression {
    /// Returns the name if the expression consists of one.
    pub fn get_name(&self) -> Option<&Name> {
        match &self.node {
            ExpressionKind::Designator(name, selectors) if selectors.is_empty() => Some(name),
            _ => None,
        }
    }

    pub fn append_operand(self, operator: Operator, operand: Self) -> Self {
        let span = self.span.extend_to(operand.span);
        let (first, mut links) = match self.node {
            ExpressionKind::Chain(first, links) => (first, links),
            _ => (Box::new(self), Vec::new()),
        };
        links.push((operator, operand));
        Self {
            node: ExpressionKind::Chain(first, links),
            span,
        }
    }
}

#[derive(Debug)]
pub enum Selector {
    Field(Name),
    Index(Expression),
}

#[derive(Debug)]
pub struct Call {
    pub name: Name,
    pub arguments: Vec<Expression>,
}

#[derive(Debug)]
pub struct Quantifier {
    pub name: Name,
    pub domain: Spanned<Domain>,
    /// It follows another in the header of one loop, which the parser splits into nested loops.
    pub is_chained: bool,
}

/// `name: multiset`, which declares an index over the elements of a multiset.
#[derive(Debug)]
pub struct Selection {
    pub name: Name,
    pub multiset: Expression,
}

#[derive(Debug)]
pub enum Domain {
    Type(Type),
    Interval {
        from: Expression,
        to: Expression,
        step: Option<Box<Expression>>,
    },
}

#[derive(Debug)]
pub enum TypeKind {
    Boolean,
    Named(Name),
    Range(Box<[Expression; 2]>),
    Enum(Vec<Name>),
    Scalarset(Box<Expression>),
    Record(Vec<NameGroup<Type>>),
    Array {
        index: Box<Type>,
        element: Box<Type>,
    },
    Union(Vec<Type>),
    Multiset {
        capacity: Box<Expression>,
        element: Box<Type>,
    },
}

#[derive(Debug)]
pub enum StatementKind {
    Assign(Expression, Expression),
    Clear(Expression),
    Undefine(Expression),
    If(Vec<(Expression, Vec<Statement>)>, Vec<Statement>),
    Switch(
        Expression,
        Vec<(Vec<Expression>, Vec<Statement>)>,
        Vec<Statement>,
    ),
    For(Box<Quantifier>, Vec<Statement>),
    While(Expression, Vec<Statement>),
    Alias(Vec<NameGroup<Expression>>, Vec<Statement>),
    Call(Call),
    MultisetRemovePred(Box<Selection>, Expression),
    Return(Option<Expression>),
    Property(Property),
    Error(String),
    /// `None` for a string.
    Put(Option<Expression>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PropertyKind {
    /// `assert` or `invariant`.
    Assertion,
    Assumption,
    Cover,
    Liveness,
    Terminal,
}

#[derive(Debug)]
pub struct Property {
    pub kind: PropertyKind,
    pub name: Option<String>,
    pub condition: Expression,
    /// The expression after `leadsto`, only in a `liveness` property.
    pub goal: Option<Expression>,
}

/// A `const`, `type` or `var` section.
#[derive(Debug)]
pub enum Section {
    Constants(Vec<NameGroup<Expression>>),
    Types(Vec<NameGroup<Type>>),
    Variables(Vec<NameGroup<Type>>),
}

#[derive(Debug)]
pub struct Body {
    pub sections: Vec<Section>,
    pub statements: Vec<Statement>,
}

#[derive(Debug)]
pub struct Parameter {
    pub is_reference: bool,
    pub binding: NameGroup<Type>,
}

#[derive(Debug)]
pub struct Function {
    pub name: Name,
    pub parameters: Vec<Parameter>,
    pub return_type: Option<Type>,
    pub body: Body,
}

#[derive(Debug)]
pub enum ItemKind {
    Section(Section),
    Function(Function),
    StartState {
        name: Option<String>,
        body: Body,
    },
    Rule {
        fairness: Option<Spanned<FairnessKind>>,
        priority: Option<Spanned<i64>>,
        name: Option<String>,
        guard: Option<Expression>,
        body: Body,
    },
    Property(Property),
    Ruleset(Spanned<Vec<Quantifier>>, Vec<Item>),
    Alias(Spanned<Vec<NameGroup<Expression>>>, Vec<Item>),
    Choose(Spanned<Vec<Selection>>, Vec<Item>),
}
