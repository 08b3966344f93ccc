//! From source text to the syntax tree of a module.

pub mod ast;
mod brackets;
mod cursor;
mod expressions;
mod keywords;
pub mod lexer;
mod operators;
mod proofs;
mod units;

pub use cursor::Cursor;
pub use expressions::{is_comparison_operand, parse_expression};
pub use units::{parse_let_unit, parse_module};
