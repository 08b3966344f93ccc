//! The TLA+ front end: parser, modules, configuration and reference interpreter.

mod builtin;
mod source;
mod specification;
mod symbol;
mod tree;
mod value;

pub use builtin::*;
pub use source::*;
pub use specification::*;
pub use symbol::*;
pub use tree::*;
pub use value::*;
