//! The interface between an input language and a run, and everything that is written once for all
//! languages: values, schedules, replay and the validation of logs.

mod interpreter;
mod oracle;
mod outline;
mod source;
mod value;

pub use interpreter::*;
pub use oracle::*;
pub use outline::*;
pub use source::*;
pub use value::*;
