//! Expressions in the form that the evaluator runs: operators are inlined unless they are
//! recursive, primes are on variables, and every local has its own register.

pub mod access_path;
pub mod lifting;
pub mod nodes;
pub mod order_sites;
pub mod signature;

use std::ops::Range;
use std::sync::Arc;

use fleetcheck_tla::{Binder, Builtin, DefinitionId, Span};

use crate::evaluator::Evaluator;
use crate::fault::Fallible;
use crate::value::Value;
use access_path::AccessPath;

pub type Register = usize;
pub type Code = Arc<Node>;

pub type Handler = fn(&mut Evaluator, &Node) -> Fallible<Value>;

pub struct Node {
    /// Evaluates the node lazily.
    pub handler: Handler,
    pub kind: NodeKind,
    pub access_path: Option<AccessPath>,
    pub facts: Facts,
    /// A set that membership tests do not enumerate.
    pub is_symbolic: bool,
    /// A function that an application does not evaluate as a whole.
    pub is_pointwise: bool,
    /// The key of `record.field`. Unlike a key in brackets, it does not defer the functions in `record`.
    pub is_field_name: bool,
}

/// What a node depends on.
#[derive(Clone, Copy)]
pub struct Facts {
    pub reads_state: bool,
    pub has_primes: bool,
    /// The unprimed variables that it reads. The highest bit stands for all further ones.
    pub variable_mask: u64,
    /// The least register of a bound variable that is free in the node, or `usize::MAX`.
    pub least_register: Register,
}

impl Facts {
    pub const CONSTANT: Self = Self {
        reads_state: false,
        has_primes: false,
        variable_mask: 0,
        least_register: usize::MAX,
    };

    pub fn join(self, other: Self) -> Self {
        Self {
            reads_state: self.reads_state | other.reads_state,
            has_primes: self.has_primes | other.has_primes,
            variable_mask: self.variable_mask | other.variable_mask,
            least_register: self.least_register.min(other.least_register),
        }
    }

    pub fn is_constant(self) -> bool {
        !self.reads_state && self.least_register == usize::MAX
    }
}

/// An explicit tag is faster to test than a niche.
#[repr(u8)]
pub enum NodeKind {
    Constant(Value),
    Local(Register),
    Variable(usize),
    Primed(usize),
    /// A constant expression, evaluated once into the cell with the given index.
    Cached(usize, Code),
    /// An argument or a definition, evaluated on first use.
    Deferred(Register, Code),
    /// Discards the values of deferred expressions, and evaluates the body.
    Scope(Vec<Register>, Code),
    /// The body of a definition that is an action.
    Action(DefinitionId, Code),
    Builtin(Builtin, Vec<Code>),
    /// A builtin with an operator argument: the registers and the body of that, and the other
    /// operands.
    HigherOrder(Builtin, Vec<Register>, Code, Vec<Code>),
    /// An operator of the module `Bags`: its arguments, and then its definition.
    Bag(BagOperator, Vec<Code>),
    Case(Vec<(Code, Code)>, Option<Code>),
    /// A quantifier binds only its first bound. The others are those of the quantifiers that it
    /// encloses, if the source has them in one list.
    Binder(Binder, Vec<(Register, Code)>, Code),
    /// A record or a tuple: the domain, and the items in its order.
    Record(Value, Vec<Code>),
    /// A set of records or tuples.
    Product(Value, Vec<Code>),
    Except(Code, Vec<Update>),
    /// Indexes [`Routines::functions`].
    Call(usize, Vec<Code>),
    /// The variables, and the source of the `UNCHANGED`, unless they are the subscript of an action.
    Unchanged(Vec<usize>, Option<Span>),
    /// The negation of `Unchanged`, except that a variable that is not assigned can change.
    Changed(Vec<usize>),
    /// A condition that is false where its operand has an evaluation error. It assigns nothing.
    Attempt(Code),
}

#[derive(Clone, Copy, PartialEq, Eq, Debug, Hash)]
pub enum BagOperator {
    Sum,
    Difference,
    Cardinality,
    /// `BagAdd` of the module `BagsExt`, which has no shortcut.
    Insertion,
}

pub struct Update {
    pub path: Vec<Code>,
    pub old_value: Register,
    pub value: Code,
    /// The source of the first key.
    pub span: Span,
}

/// A recursive operator. Its parameters are its first registers, and are passed by value unless
/// their evaluation fails.
#[derive(Clone)]
pub struct Function {
    pub registers: Range<Register>,
    pub body: Code,
    /// The result depends on the arguments alone.
    pub is_pure: bool,
    /// The body is the item of a recursive function definition, which TLC evaluates only on demand.
    pub is_function_item: bool,
    /// The indexes of the parameters that are never passed by value.
    pub by_name_parameters: Vec<usize>,
    /// The indexes of the parameters that may be parts of an action if the call is one.
    pub action_parameters: Vec<usize>,
}

/// What all compiled expressions of a specification share.
#[derive(Clone, Default)]
pub struct Routines {
    pub functions: Vec<Function>,
    pub register_count: usize,
    pub cell_count: usize,
    /// The cells of constant definitions, which TLC evaluates as values even in an action.
    pub definition_cells: rustc_hash::FxHashSet<usize>,
    /// The sets of the field names of all record constructors.
    pub record_domains: std::collections::BTreeSet<Value>,
    pub variable_count: usize,
    /// The last variable is `TLCGet("level")`.
    pub has_level_variable: bool,
    /// The additional primed variables under `ENABLED`.
    pub mapped_variable_count: usize,
    pub symbols: fleetcheck_tla::SymbolTable,
}

/// Code with values for its free registers.
#[derive(Clone)]
pub struct Closure {
    pub code: Code,
    pub bindings: Vec<(Register, Value)>,
}

impl From<Code> for Closure {
    fn from(code: Code) -> Self {
        let bindings = Vec::new();
        Self { code, bindings }
    }
}

/// A disjunct of the next-state action.
#[derive(Clone)]
pub struct Rule {
    pub action: Closure,
    /// The definitions that enclose the disjunct, outermost first.
    pub definitions: Vec<DefinitionId>,
    /// The handlers that fire with this rule, and name no step.
    pub handler_names: Vec<String>,
}
