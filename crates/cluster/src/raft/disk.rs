//! The thread that performs a node's writes in order, so that no fsync delays a heartbeat.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::Instant;

use super::history::HistoryTracker;
use crate::store::Store;

type Task = Box<dyn FnOnce(&Store) + Send>;

#[derive(Clone)]
pub struct Disk {
    /// A read does not wait for writes, but does for [`Store::shrink_file`], so none may run on the
    /// runtime once the node has started.
    pub store: Arc<Store>,
    pub(super) history: Arc<HistoryTracker>,
    tasks: mpsc::UnboundedSender<Task>,
    /// When each unfinished task was queued, in order.
    queue_times: Arc<Mutex<VecDeque<Instant>>>,
    failure: watch::Sender<Option<String>>,
}

impl Disk {
    /// The caller must execute the tasks that the receiver yields, in order.
    pub(super) fn new(store: Store) -> (Self, mpsc::UnboundedReceiver<Task>) {
        let (tasks, receiver) = mpsc::unbounded_channel();
        let disk = Self {
            store: Arc::new(store),
            history: Arc::default(),
            tasks,
            queue_times: Arc::default(),
            failure: watch::Sender::new(None),
        };
        (disk, receiver)
    }

    pub fn start(store: Store) -> io::Result<Self> {
        let (disk, mut receiver) = Self::new(store);
        let store = disk.store.clone();
        let execute_tasks =
            move || std::iter::from_fn(|| receiver.blocking_recv()).for_each(|task| task(&store));
        (std::thread::Builder::new().name("log".to_owned())).spawn(execute_tasks)?;
        Ok(disk)
    }

    /// Makes the node stop. After one failed write, redb refuses all others until it is reopened.
    pub fn report_failure(&self, error: anyhow::Error) -> io::Error {
        let message = format!("{error:#}");
        (self.failure).send_modify(|failure| _ = failure.get_or_insert(message));
        io::Error::other(error)
    }

    /// Returns the first failure.
    pub async fn wait_for_failure(&self) -> anyhow::Error {
        let mut failures = self.failure.subscribe();
        _ = failures.wait_for(Option::is_some).await;
        let message = failures.borrow().clone().unwrap_or_default();
        anyhow::anyhow!("the log has stopped: {message}")
    }

    /// Returns the age of the oldest unfinished task.
    pub fn get_queue_delay(&self) -> Duration {
        (self.queue_times.lock().front()).map_or(Duration::ZERO, Instant::elapsed)
    }

    /// Queues `task` behind all earlier tasks.
    pub fn spawn_task(&self, task: impl FnOnce(&Store) + Send + 'static) -> io::Result<()> {
        let queue_times = self.queue_times.clone();
        queue_times.lock().push_back(Instant::now());
        let result = self.tasks.send(Box::new(move |store| {
            task(store);
            queue_times.lock().pop_front();
        }));
        result.map_err(|_| io::Error::other("the thread of the log has stopped"))
    }

    /// Queues `task` behind all earlier tasks, and waits for it. An error stops the node.
    pub async fn run_task<T: Send + 'static>(
        &self,
        task: impl FnOnce(&Store) -> anyhow::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (sender, receiver) = oneshot::channel();
        self.spawn_task(move |store| _ = sender.send(task(store)))?;
        let result = receiver.await.map_err(io::Error::other)?;
        result.map_err(|error| self.report_failure(error))
    }
}
