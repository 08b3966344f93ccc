//! The stated limits of the language. `docs/language.md` lists them for users.

/// Size of a model file in bytes.
pub const MAX_FILE_BYTES: usize = 16 << 20;

/// Nesting depth of expressions, statements, types and rulesets, taken together. A chain of `&`,
/// of `|` or of `elsif` counts as one level.
pub const MAX_NESTING_DEPTH: usize = 1_000;

/// Scalars in the state, and in any one type.
pub const MAX_SCALAR_COUNT: usize = 1 << 16;

/// Instances of all start states, rules and properties together.
pub const MAX_INSTANCE_COUNT: usize = 1 << 18;

/// Iterations of all `while` loops together in one evaluation: a firing (guard, body and global
/// assumptions), a start state or a property instance. The iteration after this many fails.
pub const MAX_WHILE_ITERATIONS: u64 = 1 << 20;

/// Active calls of recursive functions in one evaluation. The call after this many fails.
pub const MAX_CALL_DEPTH: usize = 1_000;
