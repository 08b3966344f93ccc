//! Chooses the next obligation of a fairness fixpoint. The choice affects only the cost.
//!
//! In the layered space an obligation that the upper layers mostly decide costs a hundredth of one
//! that begins in the lowest, and what it removes makes the others cheaper. So obligations get their
//! first turn from the top down, and then equal shares of the work.

use fleetcheck_model::{Obligation, StepClass};
use serde::{Deserialize, Serialize};

/// The work that stands for the rounds of a turn. It is all that a turn costs in the flat space.
const TURN_WORK: u64 = 2000;
/// A turn that has removed states counts only this much of it. It may have removed one link of a chain, so it is
/// repeated before the obligations that removed nothing.
const REMOVING_TURN_WORK: u64 = TURN_WORK / 16;

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Account {
    obligation: Obligation,
    /// Whether the current region satisfies the obligation.
    is_stable: bool,
    turn_count: usize,
    total_work: u64,
    /// 0 before the first turn.
    last_work: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Schedule {
    /// In the order of their first turns.
    accounts: Vec<Account>,
    current: usize,
    /// The most that a first turn has cost, which the next first turn is expected to cost.
    first_turn_work: u64,
}

impl Schedule {
    /// `depths` has the highest layer that each fairness constraint reads.
    pub fn new(mut obligations: Vec<Obligation>, depths: &[usize]) -> Self {
        // Rules tend to be declared in the order of the protocol, and states go from its end.
        obligations.reverse();
        obligations.sort_by_key(|obligation| match obligation.action {
            Some(StepClass::Fairness(index)) => depths.get(index),
            _ => None,
        });
        let create_account = |obligation| Account {
            obligation,
            is_stable: false,
            turn_count: 0,
            total_work: 0,
            last_work: 0,
        };
        Self {
            accounts: obligations.into_iter().map(create_account).collect(),
            current: 0,
            first_turn_work: 0,
        }
    }

    pub fn get_current(&self) -> Option<&Obligation> {
        Some(&self.accounts.get(self.current)?.obligation)
    }

    pub fn iterate_obligations(&self) -> impl Iterator<Item = &Obligation> {
        self.accounts.iter().map(|account| &account.obligation)
    }

    /// Whether every obligation has had `turn_count` turns.
    pub fn has_completed_turns(&self, turn_count: usize) -> bool {
        self.accounts
            .iter()
            .all(|account| account.turn_count >= turn_count)
    }

    /// Returns `None` if the region satisfies every obligation.
    pub fn start_turn(&mut self) -> Option<&Obligation> {
        let accounts = self
            .accounts
            .iter()
            .enumerate()
            .filter(|(_, account)| !account.is_stable);
        (self.current, _) = accounts.min_by_key(|(_, account)| match account.last_work {
            0 => self.first_turn_work,
            last_work => account.total_work + last_work,
        })?;
        self.get_current()
    }

    pub fn finish_turn(&mut self, work: u64, has_removed: bool) {
        let work = work
            + if has_removed {
                REMOVING_TURN_WORK
            } else {
                TURN_WORK
            };
        let account = &mut self.accounts[self.current];
        if account.last_work == 0 {
            self.first_turn_work = self.first_turn_work.max(work);
        }
        account.turn_count += 1;
        account.total_work += work;
        (account.last_work, account.is_stable) = (work, true);
    }

    /// Drops the current obligation, which every smaller region satisfies too.
    pub fn remove_current(&mut self) {
        self.accounts.remove(self.current);
    }

    /// Records that the region may have shrunk.
    pub fn reset_stability(&mut self) {
        (self.accounts.iter_mut()).for_each(|account| account.is_stable = false);
    }
}
