//! The TLA+ front end: parser, modules, configuration and reference interpreter.

mod builtin;
mod checks;
mod config;
mod field_names;
pub mod frontend;
mod interpreter;
mod level_rules;
mod levels;
mod library;
mod limits;
mod load;
mod modules;
mod operators;
mod pluscal;
mod resolve;
mod rewrite;
mod source;
mod specification;
mod symbol;
mod syntax;
mod temporal;
mod tree;
mod value;

pub use builtin::*;
pub use interpreter::*;
pub use limits::SET_SIZE_LIMIT;
pub use load::*;
pub use modules::ModuleFinder;
pub use operators::*;
pub use rewrite::substitute_locals;
pub use source::*;
pub use specification::*;
pub use symbol::*;
pub use tree::*;
pub use value::*;
