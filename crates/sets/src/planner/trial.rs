//! A search under one plan, on one thread, that advances by a budget of work at a time.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Instant;

use crate::operations::action::create_set;
use crate::operations::counting::count_states;
use crate::operations::events::{Source, get_top_events};
use crate::operations::saturation::saturate_set;
use crate::operations::{Local, Scope, Tables};
use crate::term::TermId;
use crate::{Plan, RuleSelection, SetId, SetResult, SetSpace, SymbolicModel};

/// The states that a search has found grow about as this power of its work.
const GROWTH_EXPONENT: f64 = 1.5;

/// What all trials of a race have in common.
pub struct TrialSetup<'a> {
    pub model: &'a Arc<SymbolicModel>,
    pub start_states: &'a [Vec<u64>],
    pub memory_limit: u64,
    pub stop: &'a Arc<AtomicBool>,
}

pub struct Trial {
    tables: Tables,
    local: Local,
    /// The states found so far.
    states: SetId,
    pub state_count: u128,
    pub is_complete: bool,
    pub seconds: f64,
}

impl Trial {
    pub fn new(setup: &TrialSetup, plan: &Plan) -> SetResult<Self> {
        let (model, stop) = (Arc::clone(setup.model), Arc::clone(setup.stop));
        let tables = SetSpace::create_tables(model, plan, setup.memory_limit, stop, 1);
        let mut local = Local::default();
        let start_states = Vec::from_iter(setup.start_states.iter().map(Vec::as_slice));
        let scope = &mut Scope {
            tables: &tables,
            local: &mut local,
        };
        Ok(Self {
            states: create_set(scope, &start_states, 0)?,
            state_count: start_states.len() as u128,
            is_complete: false,
            seconds: 0.0,
            tables,
            local,
        })
    }

    pub fn get_plan(&self) -> &Plan {
        &self.tables.plan
    }

    pub fn get_work(&self) -> u64 {
        self.local.get_work()
    }

    /// Continues until the search is complete, or its work in all exceeds `work_limit`. After an
    /// error, the trial keeps what it had found before.
    pub fn advance_search(&mut self, work_limit: u64) -> SetResult<()> {
        if self.is_complete || self.get_work() >= work_limit {
            return Ok(());
        }
        let start = Instant::now();
        self.local.work_limit = Some(work_limit);
        self.local.stack.clear();
        let scope = &mut Scope {
            tables: &self.tables,
            local: &mut self.local,
        };
        let events = get_top_events(scope, Source::Rules(RuleSelection::All));
        let result = saturate_set(scope, events, self.states).and_then(|states| {
            let is_complete = !scope.local.is_over_budget();
            scope.local.work_limit = None;
            self.state_count = count_states(scope, TermId::TRUE, states, 0)?;
            (self.states, self.is_complete) = (states, is_complete);
            Ok(())
        });
        self.seconds += start.elapsed().as_secs_f64();
        result
    }

    /// Returns the logarithm of the states per unit of work, corrected for their growth. A plan
    /// whose score is greater by 1 needs about half the work.
    pub fn compute_score(&self) -> f64 {
        (self.state_count as f64).log2() / GROWTH_EXPONENT - (self.get_work() as f64).log2()
    }
}
