//! Connects a member's search to its copy stream: which chains go where, and what the rounds learn of that.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use crate::search::Search;
use crate::search::moves::Moves;
use crate::search::shard_map::{ChainId, ShardMap};
use crate::search::step::RoundStep;
use crate::search::stop::StopReport;
use crate::store::Storage;
use crate::store::chain_store::ChainStore;
use crate::store::copies::{Copier, CopyPlan, CopyStatus, HolderRole};

/// A leaving member waits this long for its last copies. Another round follows if they are late.
const DRAIN_TIMEOUT: Duration = Duration::from_millis(20);

/// The leaving members of the leader's last request to stop the epoch.
pub type StopRequest = Arc<Mutex<Option<Vec<u32>>>>;

pub struct Replication {
    pub copier: Arc<Copier>,
    pub stop_request: StopRequest,
    chains: Arc<ChainStore>,
    member: u32,
    /// What the plan of `copier` was made from.
    map: Arc<ShardMap>,
    moves: Moves,
    leaving_members: Option<Vec<u32>>,
    /// The chains of the owned shards.
    ids: Vec<ChainId>,
}

/// A chain that every holder refuses cannot be saved by waiting.
fn is_drained(status: &CopyStatus) -> bool {
    !status.current.is_empty() || status.lagging.is_empty()
}

impl Replication {
    pub fn new(storage: &Storage) -> Self {
        Self {
            copier: Copier::new(storage),
            stop_request: StopRequest::default(),
            chains: Arc::clone(&storage.chains),
            member: 0,
            map: Arc::default(),
            moves: Moves::default(),
            leaving_members: None,
            ids: Vec::new(),
        }
    }

    pub fn begin_epoch(&mut self, member: u32) {
        self.copier.begin_epoch();
        *self.stop_request.lock() = None;
        (self.member, self.map, self.leaving_members) = (member, Arc::default(), None);
        self.ids.clear();
    }

    /// Gives the copy stream a new plan, if the map, the targets or the leaving members have changed.
    pub fn follow_search(&mut self, search: &Search) {
        let leaving_members = self.stop_request.lock().clone();
        let is_unchanged = Arc::ptr_eq(&self.map, &search.map)
            && self.moves.has_targets_of(&search.moves)
            && self.leaving_members == leaving_members;
        if matches!(search.step, RoundStep::Inventory) || is_unchanged {
            return;
        }
        (self.map, self.moves) = (Arc::clone(&search.map), search.moves.clone());
        self.leaving_members = leaving_members;
        if search.balancer.capacities.len() > 1 {
            let plan = self.create_plan(search);
            self.copier.set_plan(plan);
        }
    }

    fn create_plan(&mut self, search: &Search) -> CopyPlan {
        let layout = search
            .ledger
            .sharding
            .compute_layout(&search.ledger.strategy);
        let list_roles = |shard: usize, leaving_members: &[u32]| {
            let assignment = &search.map.shards[shard];
            let holders = (search.ring).select_holders(
                assignment.range.start,
                assignment.owner,
                leaving_members,
            );
            let target =
                (search.moves.get_target(shard)).filter(|it| !leaving_members.contains(it));
            let of_levels = holders.of_levels.iter().map(|&it| (it, HolderRole::Levels));
            let full = holders.full.iter().map(|&it| (it, HolderRole::Full));
            BTreeMap::from_iter(
                of_levels
                    .chain(full)
                    .chain(target.map(|it| (it, HolderRole::Target))),
            )
        };
        let (mut plan, stored_ids) = (CopyPlan::default(), self.chains.list_chains());
        self.ids.clear();
        for (shard, assignment) in search.map.shards.iter().enumerate() {
            let range = assignment.range.clone();
            let id = ChainId { layout, range };
            if assignment.owner == self.member {
                let leaving_members = self.leaving_members.as_deref().unwrap_or_default();
                plan.holders
                    .insert(id.clone(), list_roles(shard, leaving_members));
                self.ids.push(id);
            } else if stored_ids.binary_search(&id).is_ok()
                && !list_roles(shard, &[]).contains_key(&self.member)
            {
                plan.surplus.push((id, assignment.owner));
            }
        }
        plan
    }

    pub fn is_leaving(&self) -> bool {
        (self.leaving_members.iter().flatten()).any(|&member| member == self.member)
    }

    pub fn wait_until_drained(&self) {
        if self.is_leaving() {
            (self.copier).wait_for_copies(&self.ids, is_drained, DRAIN_TIMEOUT);
        }
    }

    pub fn create_stop_report(&self) -> StopReport {
        let is_ready = || {
            !self.is_leaving()
                || self
                    .ids
                    .iter()
                    .all(|id| is_drained(&self.copier.get_status(id)))
        };
        match &self.leaving_members {
            Some(members) if is_ready() => StopReport::create_ready(members.len()),
            _ => StopReport::default(),
        }
    }
}
