//! A search under one plan, on one thread, that advances by a budget of work at a time.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use crate::operations::action::create_set;
use crate::operations::counting::count_states;
use crate::operations::events::{Source, get_top_events};
use crate::operations::saturation::saturate_set;
use crate::operations::{Local, Scope, Tables};
use crate::term::TermId;
use crate::{Plan, RuleSelection, SetId, SetResult, SetSpace, SymbolicModel};

pub struct Trial {
    pub tables: Tables,
    local: Local,
    /// The states found so far.
    pub states: SetId,
    pub state_count: u128,
    pub is_complete: bool,
}

impl Trial {
    pub fn new(
        model: &Arc<SymbolicModel>,
        plan: &Plan,
        start_states: &[Vec<u64>],
        memory_limit: u64,
        stop: &Arc<AtomicBool>,
    ) -> SetResult<Self> {
        let tables = SetSpace::create_tables(Arc::clone(model), plan, memory_limit, Arc::clone(stop), 1);
        let mut local = Local::default();
        let start_states = Vec::from_iter(start_states.iter().map(Vec::as_slice));
        let scope = &mut Scope {
            tables: &tables,
            local: &mut local,
        };
        Ok(Self {
            states: create_set(scope, &start_states, 0)?,
            state_count: start_states.len() as u128,
            is_complete: false,
            tables,
            local,
        })
    }

    pub fn seed_search(&mut self, seeds: &[Vec<u64>], budget: u64) -> SetResult<()> {
        let scope = &mut Scope { tables: &self.tables, local: &mut self.local };
        let events = get_top_events(scope, Source::Rules(RuleSelection::All));
        for seed in seeds {
            scope.local.work_limit = Some(scope.local.get_work() + budget / seeds.len() as u64);
            let set = create_set(scope, &[seed], 0)?;
            let Ok(set) = saturate_set(scope, events, set) else { continue };
            scope.local.work_limit = None;
            self.states = crate::operations::algebra::unite_sets(scope, self.states, set)?;
        }
        Ok(())
    }

    pub fn get_work(&self) -> u64 {
        self.local.get_work()
    }

    /// Continues until the search is complete, or its work in all exceeds `work_limit`.
    pub fn advance_search(&mut self, work_limit: u64) -> SetResult<()> {
        self.local.work_limit = Some(work_limit);
        let scope = &mut Scope {
            tables: &self.tables,
            local: &mut self.local,
        };
        let events = get_top_events(scope, Source::Rules(RuleSelection::All));
        self.states = saturate_set(scope, events, self.states)?;
        self.is_complete = !scope.local.is_over_budget();
        scope.local.work_limit = None;
        self.state_count = count_states(scope, TermId::TRUE, self.states, 0)?;
        Ok(())
    }
}
