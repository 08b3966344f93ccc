//! From bytes to the untyped syntax tree.

pub mod ast;
mod grammar;
mod lexer;
mod tokens;

pub use grammar::parse_items;
pub use lexer::{decode_source, parse_integer, tokenize_source};
