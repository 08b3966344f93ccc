//! Operators of the language and native operators of modules.

/// Operands are in source order. Standard operators that are missing here, such as those of
/// `Bags`, are ordinary definitions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Builtin {
    /// Any number of operands, evaluated from left to right with short-circuiting.
    And,
    /// Like `And`, but every operand is a branch in an action or initial predicate.
    Or,
    Not,
    Implies,
    Equivalent,
    /// Condition, then value, else value.
    If,
    Equal,
    NotEqual,

    In,
    NotIn,
    /// `{a, b}`. `BOOLEAN` is a constant.
    SetLiteral,
    Union,
    Intersection,
    Difference,
    SubsetEq,
    /// `SUBSET S`.
    PowerSet,
    /// `UNION S`.
    BigUnion,
    /// `A \X B \X C`, with two or more operands.
    Product,
    /// `[S -> T]`.
    FunctionSet,
    /// `a..b`.
    Range,
    Nat,
    Int,
    StringSet,
    /// `Seq(S)`.
    SeqSet,
    /// `TLC!Any`, which contains every value.
    AnySet,
    Cardinality,
    IsFiniteSet,

    Tuple,
    /// Function and key. `r.a` has a string constant as its key, and `f[a, b]` a tuple.
    Apply,
    Domain,
    /// `key :> value`.
    SingletonFunction,
    /// `f @@ g`.
    MergeFunctions,

    Add,
    Subtract,
    Multiply,
    /// Rounds towards negative infinity.
    Divide,
    /// The divisor must be positive.
    Modulo,
    Power,
    Negate,
    Less,
    LessEqual,
    Greater,
    GreaterEqual,
    BitAnd,
    BitOr,
    BitXor,

    /// `Len`, `Concat`, `Tail` and `SubSeq` also accept strings.
    Len,
    Concat,
    Append,
    Head,
    Tail,
    SubSeq,
    /// `SelectSeq(sequence, Test(_))`.
    SelectSeq,
    /// `SortSeq(sequence, IsLess(_, _))`, a stable insertion sort.
    SortSeq,
    /// The elements of a set in ascending order.
    SetToSeq,
    /// `FoldLeft(Op(accumulator, element), base, sequence)`. All other folds are defined with it.
    FoldLeft,

    Permutations,
    ToString,
    /// A 32-bit hash of a string.
    HashText,
    /// `Assert(condition, message)`.
    Assert,
    /// `Print(message, value)`. As in `Assert`, an error in the message is an error of the call,
    /// unless it is a limit of the checker.
    Print,

    Prime,
    Unchanged,
    /// The action and, if the operator is written in an instantiated module, the number of that
    /// instance as an integer constant.
    Enabled,
    /// A variable of an instantiated module: the expression that stands for it, then the number of
    /// the instance and the index of the variable's name, as integer constants. It equals the
    /// expression, except that under an `Enabled` of that instance, or of one within it, its primed
    /// form is a variable.
    MappedVariable,
    /// `A \cdot B`. The state between the steps has only the variables of the root module.
    Compose,
    /// Equals its first operand, an action. The others are the indexes of variables that a later
    /// conjunct keeps, and that therefore keep their values within the compositions of that action.
    KeepVariables,
    /// `[A]_v`: action and subscript.
    ActionOrStutter,
    /// `<<A>>_v`: action and subscript.
    ActionAndChange,

    // Temporal operators occur in no formula of a `Specification`, only in its definitions.
    Always,
    Eventually,
    LeadsTo,
    /// Action, subscript and, as for `Enabled`, an optional instance.
    WeakFairness,
    StrongFairness,

    // These occur only after `Specification::bind_registers`.
    /// The key, and an optional default.
    ReadRegister,
    WriteRegister,
    /// The operands of `RandomElement`, `RandomSubset` or `RandomSetOfSubsets`.
    DrawRandomly,

    /// Evaluation fails with `ErrorKind::Unsupported`. The operand is a string constant that
    /// names the feature, such as an unbounded `CHOOSE`.
    Unsupported,
}

impl Builtin {
    /// Whether a message is composed with it. It evaluates all of its operands.
    pub fn composes_message(self) -> bool {
        matches!(
            self,
            Self::Tuple | Self::SetLiteral | Self::Concat | Self::ToString
        )
    }

    /// The feature that both evaluators refuse.
    pub const MAPPED_COMPOSITION: &str =
        r"`\cdot` under ENABLED, WF or SF in an instance that substitutes variables";
}
