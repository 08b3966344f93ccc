//! Ends computations early: permanently, until an abort is revoked, or after a timeout.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex, PoisonError, Weak};
use std::thread::Thread;
use std::time::{Duration, Instant};

/// The longest time for which a waiting thread misses a cancellation.
pub const CANCELLATION_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A flag that computations poll. It is set while there is any cause. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct CancellationToken(Arc<SharedState>);

/// Refers to a token only while its computation holds it.
#[derive(Clone, Debug, Default)]
pub struct WeakCancellationToken(Weak<SharedState>);

#[derive(Debug, Default)]
struct SharedState {
    is_cancelled: AtomicBool,
    causes: Mutex<Causes>,
}

#[derive(Debug, Default)]
struct Causes {
    is_permanent: bool,
    is_aborted: bool,
    has_timed_out: bool,
    /// The start and the timeout of each active call of [`CancellationToken::run_with_timeout`].
    timers: Vec<(Instant, Duration)>,
    timer_thread: Option<Thread>,
    /// The number of times that the flag was cleared.
    reset_count: u64,
    children: Vec<WeakCancellationToken>,
}

/// Why work under a [`CancellationToken`] has no result.
#[derive(Debug, thiserror::Error)]
pub enum WaitError {
    #[error("the computation was cancelled")]
    Cancelled,
    #[error("cannot start a thread: {0}")]
    Spawn(#[from] std::io::Error),
    #[error("the computation panicked")]
    Panicked,
}

impl CancellationToken {
    #[inline]
    pub fn is_cancelled(&self) -> bool {
        self.0.is_cancelled.load(Relaxed)
    }

    /// Sets the flag of this token and of its children permanently.
    pub fn cancel(&self) {
        let children = self.update_causes(|causes| {
            causes.is_permanent = true;
            causes.children.clone()
        });
        (children.iter().filter_map(WeakCancellationToken::upgrade)).for_each(|it| it.cancel());
    }

    /// Adds or removes a temporary cause, which children do not inherit.
    pub fn set_aborted(&self, is_aborted: bool) {
        self.update_causes(|causes| causes.is_aborted = is_aborted);
    }

    /// Returns a token that inherits [`Self::cancel`], and whose own causes do not affect this one.
    pub fn create_child(&self) -> Self {
        let child = Self::default();
        let is_permanent = self.update_causes(|causes| {
            causes.children.retain(|it| it.0.strong_count() > 0);
            causes.children.push(child.downgrade());
            causes.is_permanent
        });
        if is_permanent {
            child.cancel();
        }
        child
    }

    /// Makes the present children independent. Returns false, and changes nothing, if this token is already cancelled for good.
    pub fn release_children(&self) -> bool {
        self.update_causes(|causes| {
            causes.children.retain(|_| causes.is_permanent);
            !causes.is_permanent
        })
    }

    pub fn downgrade(&self) -> WeakCancellationToken {
        WeakCancellationToken(Arc::downgrade(&self.0))
    }

    /// Runs `operation`, and sets the flag after `timeout`. Also returns whether the token has timed out
    /// and is not aborted. Concurrent calls share the flag, so a timeout lasts until all have returned.
    pub fn run_with_timeout<T>(
        &self,
        timeout: Duration,
        operation: impl FnOnce() -> T,
    ) -> std::io::Result<(T, bool)> {
        let timer = (Instant::now(), timeout);
        self.update_causes(|causes| {
            if causes.timer_thread.is_none() {
                let token = self.clone();
                let handle = std::thread::Builder::new().spawn(move || token.poll_timers())?;
                causes.timer_thread = Some(handle.thread().clone());
            }
            causes.timers.push(timer);
            // The thread finds a longer timeout in time by polling.
            if timeout < CANCELLATION_POLL_INTERVAL {
                causes.timer_thread.iter().for_each(Thread::unpark);
            }
            std::io::Result::Ok(())
        })?;
        let result = operation();
        let has_timed_out = self.update_causes(|causes| {
            let index = causes.timers.iter().position(|&it| it == timer);
            (causes.timers).swap_remove(index.expect("the timer is active"));
            let has_timed_out = causes.has_timed_out;
            causes.has_timed_out &= !causes.timers.is_empty();
            has_timed_out && !causes.is_aborted
        });
        Ok((result, has_timed_out))
    }

    /// Returns the result of a call of `compute` during which the flag was never set, or `None` if it is
    /// set now. A thread that outlives an abort needs this, since the flag is then cleared.
    pub fn compute_without_cancellation<T>(&self, mut compute: impl FnMut() -> T) -> Option<T> {
        let get_reset_count = || self.update_causes(|causes| causes.reset_count);
        loop {
            let previous_count = get_reset_count();
            let result = compute();
            if self.0.is_cancelled.load(SeqCst) {
                return None;
            } else if get_reset_count() == previous_count {
                return Some(result);
            }
        }
    }

    /// Runs `work`, which may poll the token only between long steps, on a thread with `stack_bytes`.
    /// After a cancellation, returns [`WaitError::Cancelled`] without joining that thread.
    pub fn run_until_cancelled<T: Send + 'static, E: From<WaitError> + Send + 'static>(
        &self,
        stack_bytes: usize,
        work: impl FnOnce(&Self) -> Result<T, E> + Send + 'static,
    ) -> Result<T, E> {
        let ((sender, receiver), token) = (mpsc::channel(), self.clone());
        (std::thread::Builder::new().stack_size(stack_bytes))
            .spawn(move || _ = sender.send(work(&token)))
            .map_err(WaitError::Spawn)?;
        loop {
            match receiver.recv_timeout(CANCELLATION_POLL_INTERVAL) {
                _ if self.is_cancelled() => return Err(WaitError::Cancelled.into()),
                Ok(result) => return result,
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return Err(WaitError::Panicked.into()),
            }
        }
    }

    fn update_causes<T>(&self, update: impl FnOnce(&mut Causes) -> T) -> T {
        let causes = &mut *self.0.causes.lock().unwrap_or_else(PoisonError::into_inner);
        let result = update(causes);
        let is_cancelled = causes.is_permanent || causes.is_aborted || causes.has_timed_out;
        if is_cancelled != self.is_cancelled() {
            self.0.is_cancelled.store(is_cancelled, SeqCst);
            causes.reset_count += u64::from(!is_cancelled);
        }
        result
    }

    /// Runs until it finds no active timer, so a series of short operations shares one thread.
    fn poll_timers(&self) {
        let mut next_delay = Some(Duration::MAX);
        while let Some(delay) = next_delay {
            std::thread::park_timeout(delay.min(CANCELLATION_POLL_INTERVAL));
            next_delay = self.update_causes(|causes| {
                let remaining_time = (causes.timers.iter())
                    .map(|(start, timeout)| timeout.saturating_sub(start.elapsed()))
                    .min();
                match remaining_time {
                    None => causes.timer_thread = None,
                    Some(Duration::ZERO) => causes.has_timed_out = true,
                    Some(_) => {}
                }
                remaining_time.map(|it| if it.is_zero() { Duration::MAX } else { it })
            });
        }
    }
}

/// Tokens are equal if they share their flag.
impl PartialEq for CancellationToken {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl WeakCancellationToken {
    pub fn upgrade(&self) -> Option<CancellationToken> {
        self.0.upgrade().map(CancellationToken)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn wait_until_cancelled(token: &CancellationToken) {
        while !token.is_cancelled() {
            std::thread::yield_now();
        }
    }

    #[test]
    fn a_computation_that_saw_a_revoked_abort_is_repeated() {
        let (token, mut aborts) = (CancellationToken::default(), [true, false].into_iter());
        let was_cancelled = token.compute_without_cancellation(|| {
            token.set_aborted(aborts.next().unwrap());
            let was_cancelled = token.is_cancelled();
            token.set_aborted(false);
            was_cancelled
        });
        assert_eq!(was_cancelled, Some(false));
        let result = token.compute_without_cancellation(|| token.set_aborted(true));
        assert_eq!(result, None);
    }

    #[test]
    fn children_inherit_only_a_permanent_cancellation() {
        let parent = CancellationToken::default();
        let (child, cancelled_child) = (parent.create_child(), parent.create_child());
        cancelled_child.cancel();
        assert!(!parent.is_cancelled());
        parent.set_aborted(true);
        assert!(!child.is_cancelled());
        parent.cancel();
        parent.set_aborted(false);
        assert!(parent.is_cancelled() && child.is_cancelled());
        assert!(parent.create_child().is_cancelled());
    }

    #[test]
    fn a_timeout_lasts_until_all_concurrent_operations_have_returned() {
        let token = &CancellationToken::default();
        let outer_result = token.run_with_timeout(Duration::MAX, || {
            let result = token.run_with_timeout(Duration::ZERO, || wait_until_cancelled(token));
            (result.unwrap().1, token.is_cancelled())
        });
        assert_eq!(outer_result.unwrap(), ((true, true), true));
        let result = token.run_with_timeout(Duration::MAX, || token.is_cancelled());
        assert_eq!(result.unwrap(), (false, false));
    }

    #[test]
    fn an_abort_takes_precedence_over_a_timeout() {
        let token = &CancellationToken::default();
        let result = token.run_with_timeout(Duration::ZERO, || {
            wait_until_cancelled(token);
            token.set_aborted(true);
        });
        assert!(!result.unwrap().1 && token.is_cancelled());
    }

    #[test]
    fn a_cancellation_ends_the_wait_for_blocked_work() {
        let (_sender, receiver) = mpsc::channel::<()>();
        let result = CancellationToken::default().run_until_cancelled(1 << 20, move |token| {
            token.cancel();
            Ok(receiver.recv())
        });
        assert!(matches!(result, Err(WaitError::Cancelled)));
    }
}
