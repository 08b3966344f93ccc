//! The operations on a reference interpreter, with its state type erased.

use crate::Interpreter;

/// Implemented by every [`Interpreter`].
pub trait Oracle: Sync {}

impl<I: Interpreter> Oracle for I {}
