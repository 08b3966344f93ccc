//! The signatures of the engine, until it is implemented.

use fleetcheck_engine::{EngineError, LedgerUpdate, Problem, Progress, Resources, Summary, Tally};

pub enum Node {}

impl Node {
    pub fn new(_: Problem, _: Resources) -> Result<Self, EngineError> {
        Err(EngineError::Internal(
            "the engine is not implemented".to_owned(),
        ))
    }

    pub fn abort_epoch(&self) {}

    pub fn get_progress(&self) -> Progress {
        match *self {}
    }
}

pub fn run_alone(
    node: &Node,
    _: &[Tally],
    _: impl FnMut(LedgerUpdate),
) -> Result<Summary, EngineError> {
    match *node {}
}
