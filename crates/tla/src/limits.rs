//! Limits on specifications. `docs/tla.md` lists them.

/// The errors that are reported after the first.
pub(crate) const ERROR_LIMIT: usize = 50;

/// Levels of nested expressions, modules and configuration values.
pub(crate) const NESTING_LIMIT: usize = 500;
/// Definitions after the expansion of all instances, and conjuncts of temporal formulas.
pub(crate) const EXPANSION_LIMIT: usize = 200_000;
/// Levels of nested evaluation.
pub(crate) const RECURSION_LIMIT: usize = 100_000;
/// Elements of a set that is enumerated.
pub const SET_SIZE_LIMIT: usize = 1 << 22;
/// Parts of the value of a variable, and characters of a value that `ToString` formats.
pub const TREE_SIZE_LIMIT: usize = 1 << 24;

/// Runs `body` on a new stack segment if the current one is nearly full.
pub(crate) fn grow_stack<T>(body: impl FnOnce() -> T) -> T {
    stacker::maybe_grow(256 << 10, 4 << 20, body)
}
