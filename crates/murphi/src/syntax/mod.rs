//! From bytes to the untyped syntax tree.

pub mod ast;
mod grammar;
mod lexer;
mod mistakes;
mod recovery;
mod tokens;

pub use lexer::{decode_source, parse_integer, tokenize_source};
pub use mistakes::explain_operator_word;
pub use recovery::parse_items;
