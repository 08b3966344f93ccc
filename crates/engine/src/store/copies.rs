//! Streams a member's chains to their holders, and stores the runs that other owners send.
//! See `journal/design/copies.md`.
//!
//! No round waits for any of this, and nothing here can change a result: a holder appends a run only if it
//! follows the chain and its checksums match.

mod message;
mod receiver;
mod sender;

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

use self::message::Messages;
use self::receiver::Receiver;
use self::sender::Sender;
pub use self::sender::{CopyPlan, CopyStatus, HolderRole};
use super::Storage;
use super::chain::ChainId;
use super::chain_store::ChainStore;
use crate::CopyStream;

/// What the network threads use, so no thread holds it while it waits for the disk.
#[derive(Default)]
struct Queues {
    /// Counts the epochs.
    generation: u64,
    incoming: Vec<(u32, Vec<u8>)>,
    outgoing: Vec<(u32, Vec<u8>)>,
    /// The next call need not wait.
    has_work: bool,
    has_new_runs: bool,
}

pub struct Copier {
    chains: Arc<ChainStore>,
    queues: Mutex<Queues>,
    work_available: Condvar,
    /// Locked before `queues`.
    sender: Mutex<Sender>,
    status_changed: Condvar,
    receiver: Mutex<Receiver>,
}

impl Copier {
    pub fn new(storage: &Storage) -> Arc<Self> {
        Arc::new_cyclic(|copier: &Weak<Self>| {
            // The shards save together, so the runs wait for the next call, and share messages.
            let copier = copier.clone();
            storage.chains.set_listener(Box::new(move || {
                (copier.upgrade()).inspect(|it| it.queues.lock().has_new_runs = true);
            }));
            Self {
                chains: Arc::clone(&storage.chains),
                queues: Mutex::default(),
                work_available: Condvar::new(),
                sender: Mutex::default(),
                status_changed: Condvar::new(),
                receiver: Mutex::new(Receiver::new(storage)),
            }
        })
    }

    /// Forgets every stream and message, because the members have other indexes now.
    pub fn begin_epoch(&self) {
        let (mut sender, mut queues) = (self.sender.lock(), self.queues.lock());
        *sender = Sender::default();
        *queues = Queues {
            generation: queues.generation + 1,
            ..Queues::default()
        };
    }

    pub fn set_plan(&self, plan: CopyPlan) {
        self.sender.lock().set_plan(plan);
        self.queues.lock().has_new_runs = true;
        self.notify_worker();
    }

    /// Has the new runs sent at once.
    pub fn notify_worker(&self) {
        self.queues.lock().has_work = true;
        self.work_available.notify_one();
    }

    /// Returns which holders have all runs of the owned chain `id`.
    pub fn get_status(&self, id: &ChainId) -> CopyStatus {
        self.sender.lock().get_status(id, &self.chains)
    }

    /// Sends the new runs at once, and waits up to `timeout` until the statuses of `ids` satisfy `is_done`.
    pub fn wait_for_copies(
        &self,
        ids: &[ChainId],
        is_done: impl Fn(&CopyStatus) -> bool,
        timeout: Duration,
    ) {
        self.notify_worker();
        let (deadline, mut sender) = (Instant::now() + timeout, self.sender.lock());
        for id in ids {
            while !is_done(&sender.get_status(id, &self.chains)) {
                if (self.status_changed.wait_until(&mut sender, deadline)).timed_out() {
                    return;
                }
            }
        }
    }
}

impl CopyStream for Copier {
    fn deliver_message(&self, source: u32, message: Vec<u8>) {
        self.queues.lock().incoming.push((source, message));
        self.notify_worker();
    }

    fn run_work(&self, timeout: Duration) {
        let mut queues = self.queues.lock();
        if !queues.has_work && !timeout.is_zero() {
            self.work_available.wait_for(&mut queues, timeout);
        }
        let (generation, incoming) = (queues.generation, std::mem::take(&mut queues.incoming));
        let has_new_runs = std::mem::take(&mut queues.has_new_runs);
        if !std::mem::take(&mut queues.has_work) && !has_new_runs {
            return;
        }
        drop(queues);
        let (mut messages, mut replies) = (Messages::default(), Vec::new());
        for (source, bytes) in &incoming {
            let Ok(message) = message::decode_message(bytes) else {
                tracing::warn!(source, "ignored a malformed message of the copy stream");
                continue;
            };
            replies.extend(message.replies.into_iter().map(|reply| (*source, reply)));
            (self.receiver.lock()).handle_requests(
                generation,
                *source,
                message.requests,
                &mut messages,
            );
        }
        let reads = {
            let sender = &mut *self.sender.lock();
            if self.queues.lock().generation != generation {
                return;
            }
            (replies.into_iter()).for_each(|(source, reply)| sender.handle_reply(source, reply));
            if has_new_runs {
                sender.refresh_chains(&self.chains);
            }
            sender.schedule_requests(&mut messages)
        };
        self.status_changed.notify_all();
        for read in reads {
            read.execute(&self.chains, &mut messages);
        }
        let mut encoded = messages.encode();
        let queues = &mut *self.queues.lock();
        if queues.generation == generation {
            queues.outgoing.append(&mut encoded);
        }
    }

    fn take_messages(&self) -> Vec<(u32, Vec<u8>)> {
        std::mem::take(&mut self.queues.lock().outgoing)
    }
}

#[cfg(test)]
mod tests;
