//! The stated limits of the language. `docs/language.md` lists them for users.

use fleetcheck_model::ir;

/// Size of a model file in bytes.
pub const MAX_FILE_BYTES: usize = 8 << 20;

/// Nesting depth of expressions, statements, types and rulesets. A chain of boolean `&`, of boolean
/// `|` or of `elsif` counts as one level.
pub const MAX_NESTING_DEPTH: usize = 1_000;

/// Scalars in the state, and in any one type.
pub const MAX_SCALAR_COUNT: usize = 1 << 16;

/// Values of one union type.
pub const MAX_UNION_SIZE: i64 = 1 << 16;

/// Instances of all start states, rules and properties together.
pub const MAX_INSTANCE_COUNT: usize = 1 << 18;

/// Instances times the 64-bit words of a state. Each instance has masks as wide as a state.
pub const MAX_MASK_WORD_COUNT: usize = 1 << 26;

/// Source bytes of ruleset and alias headers, counted once for each rule or property within them.
pub const MAX_HEADER_BYTES: usize = MAX_FILE_BYTES;

/// Operators, operands and statements of the model, counted once per rule or property instance.
/// `clear` counts once per scalar.
pub const MAX_EXPANDED_SIZE: usize = 1 << 23;

/// Scalars in the local variables and temporary copies of one rule, property or function.
pub const MAX_LOCAL_COUNT: usize = 1 << 18;

/// Loop iterations plus calls that one outermost loop or call may take at run time.
pub const MAX_STEP_COUNT: u64 = ir::MAX_STEP_COUNT;

/// Calls of recursive functions that may be active at once.
pub const MAX_CALL_DEPTH: usize = ir::MAX_CALL_DEPTH as usize;

/// The stack that the active calls may take before another starts. A local scalar takes 8 bytes.
pub const MAX_RECURSION_BYTES: usize = ir::MAX_RECURSION_BYTES;
