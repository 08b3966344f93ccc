//! Limits the time of a computation that runs on its own thread.

use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

#[derive(Debug, Default)]
struct Account {
    budget: Duration,
    spent_time: Duration,
    /// `None` while the computation is paused.
    resumption_time: Option<Instant>,
    is_finished: bool,
}

/// The computation calls [`Self::wait_for_budget`] before each of its steps, so it exceeds its
/// budget by one step at most.
#[derive(Debug, Default)]
pub struct Throttle {
    account: Mutex<Account>,
    changed: Condvar,
}

impl Account {
    fn charge_step(&mut self) {
        self.spent_time += (self.resumption_time.take()).map_or(Duration::ZERO, |it| it.elapsed());
    }

    fn is_idle(&self) -> bool {
        self.is_finished || self.resumption_time.is_none() && self.spent_time >= self.budget
    }
}

impl Throttle {
    fn lock_account(&self) -> MutexGuard<'_, Account> {
        self.account.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Sets the total time that the computation may take.
    pub fn set_budget(&self, budget: Duration) {
        self.lock_account().budget = budget;
        self.changed.notify_all();
    }

    /// Returns the time of the completed steps.
    pub fn get_spent_time(&self) -> Duration {
        self.lock_account().spent_time
    }

    /// Ends a step, and blocks until the budget allows the next one.
    pub fn wait_for_budget(&self) {
        let mut account = self.lock_account();
        account.charge_step();
        self.changed.notify_all();
        let account = self.changed.wait_while(account, |it| it.is_idle());
        (account.unwrap_or_else(PoisonError::into_inner)).resumption_time = Some(Instant::now());
    }

    /// Makes the running step count `factor` times, and then calls [`Self::wait_for_budget`].
    pub fn charge_step(&self, factor: u32) {
        let mut account = self.lock_account();
        let step_time = account
            .resumption_time
            .map_or(Duration::ZERO, |it| it.elapsed());
        account.spent_time += step_time * (factor - 1);
        drop(account);
        self.wait_for_budget();
    }

    /// Ends the last step.
    pub fn mark_finished(&self) {
        let mut account = self.lock_account();
        account.charge_step();
        account.is_finished = true;
        self.changed.notify_all();
    }

    /// Returns whether the computation has finished or paused within `timeout`.
    pub fn wait_until_idle(&self, timeout: Duration) -> bool {
        let result =
            (self.changed).wait_timeout_while(self.lock_account(), timeout, |it| !it.is_idle());
        result.unwrap_or_else(PoisonError::into_inner).0.is_idle()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

    use super::*;

    #[test]
    fn a_computation_pauses_after_the_step_that_exceeds_its_budget() {
        let (throttle, step_count) = (Throttle::default(), AtomicU32::new(0));
        std::thread::scope(|scope| {
            scope.spawn(|| {
                for _ in 0..3 {
                    throttle.wait_for_budget();
                    std::thread::sleep(Duration::from_millis(1));
                    step_count.fetch_add(1, SeqCst);
                }
                throttle.mark_finished();
            });
            let step_counts =
                [Duration::ZERO, Duration::from_nanos(1), Duration::MAX].map(|budget| {
                    throttle.set_budget(budget);
                    while !throttle.wait_until_idle(Duration::from_secs(1)) {}
                    step_count.load(SeqCst)
                });
            assert_eq!(step_counts, [0, 1, 3]);
        });
    }
}
