//! The typed syntax tree: names are resolved, constants are evaluated and every rule of the
//! language that can be checked statically holds.
//!
//! A scalar value is an `i64`: an integer is itself, `false` and `true` are 0 and 1, and enum
//! members and scalarset values count from 0. An aggregate is the sequence of its scalars.

mod children;
mod code;
mod instances;
mod multisets;
mod types;
mod unions;

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;

use fleetcheck_model::FairnessKind;

pub use code::*;
pub use instances::count_interval;
pub use multisets::Entries;
pub use types::*;
pub use unions::NULL_VALUE;

/// A byte range of the source text and the 1-based line on which it starts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Span {
    pub start: u32,
    pub end: u32,
    pub line: u32,
}

impl Span {
    /// Returns the span from the start of `self` to the end of `last`.
    pub fn extend_to(self, last: Self) -> Self {
        Self {
            end: last.end,
            ..self
        }
    }
}

/// Index into [`TypedModel::variables`].
pub type VariableId = usize;
/// Index into [`TypedModel::functions`].
pub type FunctionId = usize;
/// Index into [`TypedModel::covers`].
pub type CoverId = usize;

/// A model that passed the type checker. Every list is in source order.
#[derive(Clone, Debug, Default)]
pub struct TypedModel {
    pub file_name: String,
    /// The text that spans refer to: valid UTF-8 without a byte order mark.
    pub source: String,
    pub types: Types,
    /// Top-level constants with overrides applied.
    pub constants: Vec<Constant>,
    /// The name and the line of each overridden constant that nothing checked uses.
    pub unused_overrides: Vec<(String, u32)>,
    /// Every name that is bound at run time, in any scope.
    pub variables: Vec<Variable>,
    /// The variable that contains the location of each reference alias.
    pub alias_roots: HashMap<VariableId, VariableId>,
    /// For each index variable over a multiset, the reference alias of that multiset.
    pub index_sources: HashMap<VariableId, VariableId>,
    /// The model declares a union or a multiset. An assignment then copies an undefined scalar,
    /// some types are [nullable](Self::is_nullable), and a loop without `by` may be empty.
    pub has_cmurphi_semantics: bool,
    /// The description and the line of the first construct that Rumur lacks and CMurphi has.
    pub cmurphi_construct: Option<(&'static str, u32)>,
    pub functions: Vec<Function>,
    /// Their guards are `None`.
    pub start_states: Vec<Rule>,
    pub rules: Vec<Rule>,
    pub invariants: Vec<Property>,
    pub assumptions: Vec<Property>,
    /// The `liveness` declarations without `leadsto`.
    pub liveness: Vec<Property>,
    pub leadsto: Vec<Leadsto>,
    pub terminals: Vec<Property>,
    /// Top-level `cover` declarations, each with its entry in `covers`.
    pub cover_properties: Vec<(CoverId, Property)>,
    /// One entry per `cover` declaration or statement.
    pub covers: Vec<Cover>,
    /// The first expression that uses a value of one scalarset as a value of another of the same
    /// size. Rumur allows that, and the two are then not independently symmetric.
    pub scalarset_conversion: Option<Span>,
    /// The conditionals that are a branch of another without parentheses, also in constant expressions.
    pub chained_conditionals: Vec<Span>,
}

impl TypedModel {
    /// Lists the property declarations, each with its keyword. A `leadsto` has two entries.
    pub fn list_properties(&self) -> impl Iterator<Item = (&'static str, &Property)> {
        let lists = [
            ("invariant", &self.invariants),
            ("assume", &self.assumptions),
            ("liveness", &self.liveness),
            ("terminal", &self.terminals),
        ];
        let leadsto = self.leadsto.iter().flat_map(Leadsto::list_operands);
        let covers = self
            .cover_properties
            .iter()
            .map(|entry| ("cover", &entry.1));
        lists
            .into_iter()
            .flat_map(|(keyword, list)| std::iter::repeat(keyword).zip(list))
            .chain(std::iter::repeat("liveness").zip(leadsto))
            .chain(covers)
    }

    /// Whether `property`, a declaration of this model, is a `terminal`, whose failure is no violation.
    pub fn is_terminal(&self, property: &Property) -> bool {
        (self.terminals.iter()).any(|terminal| std::ptr::eq(terminal, property))
    }

    /// Returns the variable that contains the location of a designator, through aliases.
    pub fn find_root(&self, expression: &Expression) -> Option<VariableId> {
        let variable = expression.find_variable()?;
        Some(*self.alias_roots.get(&variable).unwrap_or(&variable))
    }

    /// Returns the source text of `span`.
    pub fn get_text(&self, span: Span) -> &str {
        &self.source[span.start as usize..span.end as usize]
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Constant {
    pub name: String,
    pub type_id: TypeId,
    pub value: i64,
}

#[derive(Clone, Debug)]
pub struct Variable {
    pub name: String,
    pub type_id: TypeId,
    pub kind: VariableKind,
    pub span: Span,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VariableKind {
    /// Part of the state, from scalar `offset` of [`TypedModel::list_state_scalars`].
    Global { offset: usize },
    /// Undefined on each entry to its function or rule.
    Local,
    /// A read-only copy of the argument, which may be undefined.
    ValueParameter,
    /// A `var` parameter, bound to the location of the argument.
    ReferenceParameter,
    /// A read-only ruleset, `for`, `forall` or `exists` variable; always defined.
    Quantifier,
    /// An alias of a designator, bound to its location on entry.
    ReferenceAlias,
    /// A read-only alias of any other expression, evaluated once on entry.
    ValueAlias,
}

/// A function, or a procedure if `return_type` is `None`. It calls only itself and earlier ones.
#[derive(Clone, Debug)]
pub struct Function {
    pub name: String,
    pub parameters: Vec<VariableId>,
    pub return_type: Option<TypeId>,
    pub locals: Vec<VariableId>,
    pub body: Vec<Statement>,
    pub is_recursive: bool,
    /// The line of an `assume` statement in the function or in one that it calls.
    pub assumption_line: Option<u32>,
    /// The `cover` statements in the function and in those that it calls.
    pub covers: BTreeSet<CoverId>,
    pub span: Span,
}

/// What rules and properties have in common.
#[derive(Clone, Debug)]
pub struct Header {
    /// The quoted name, or else the kind and the 1-based index within the kind, such as `rule 3`.
    pub name: String,
    pub has_generated_name: bool,
    /// Parameters of the enclosing rulesets, outermost first.
    pub parameters: Vec<RulesetParameter>,
    /// Enclosing aliases, outermost first. They are bound once, after the parameters and before
    /// the guard or condition. A `choose` is a parameter with an alias of its multiset, after which
    /// the rule is disabled unless the entry is occupied.
    pub aliases: Vec<Alias>,
    pub span: Span,
}

/// A parameter that takes the `count` values `first`, `first + step`, and so on.
#[derive(Clone, Copy, Debug)]
pub struct RulesetParameter {
    pub variable: VariableId,
    pub first: i64,
    pub step: i64,
    pub count: u64,
}

#[derive(Clone, Debug)]
pub struct Rule {
    pub header: Header,
    /// Applies to each instance separately.
    pub fairness: Option<FairnessKind>,
    /// The rule is disabled while the guard of one with a lower number holds. The default is 0.
    pub priority: i64,
    pub guard: Option<Expression>,
    pub locals: Vec<VariableId>,
    pub body: Vec<Statement>,
}

#[derive(Clone, Debug)]
pub struct Property {
    pub header: Header,
    pub condition: Expression,
    /// The `cover` statements in the functions that the aliases and the condition call.
    pub covers: BTreeSet<CoverId>,
}

/// `liveness premise leadsto goal`. Both operands have the same header.
#[derive(Clone, Debug)]
pub struct Leadsto {
    pub premise: Property,
    pub goal: Property,
}

impl Leadsto {
    pub fn list_operands(&self) -> [&Property; 2] {
        [&self.premise, &self.goal]
    }
}

#[derive(Clone, Debug)]
pub struct Cover {
    /// The quoted name, or else `cover` and the 1-based index.
    pub name: String,
    /// Its indexes in [`TypedModel::list_cover_instances`]. A statement has one.
    pub instances: Range<usize>,
    pub span: Span,
}
