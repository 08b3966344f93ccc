//! The thread that performs a node's writes in order, so that no fsync delays a heartbeat.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::Instant;

use super::history::HistoryTracker;
use crate::store::Store;

type Task = Box<dyn FnOnce(&Store) + Send>;

#[derive(Default)]
struct Progress {
    unfinished_count: usize,
    /// When the first of the unfinished tasks began.
    started_at: Option<Instant>,
    /// The durations of the last two tasks that appended entries.
    append_times: [Duration; 2],
}

#[derive(Clone)]
pub struct Disk {
    /// A read does not wait for writes, but does for [`Store::shrink_file`], so none may run on the
    /// runtime once the node has started.
    pub store: Arc<Store>,
    pub(super) history: Arc<HistoryTracker>,
    /// The length of the JSON of the entries that were appended since the last snapshot began.
    pub(super) appended_bytes: Arc<AtomicUsize>,
    tasks: mpsc::UnboundedSender<Task>,
    progress: Arc<Mutex<Progress>>,
    failure: watch::Sender<Option<String>>,
}

impl Disk {
    /// The caller must execute the tasks that the receiver yields, in order.
    pub(super) fn new(store: Store) -> (Self, mpsc::UnboundedReceiver<Task>) {
        let (tasks, receiver) = mpsc::unbounded_channel();
        let disk = Self {
            store: Arc::new(store),
            history: Arc::default(),
            appended_bytes: Arc::default(),
            tasks,
            progress: Arc::default(),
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

    /// Returns the time for which the current task has been running.
    pub fn get_task_time(&self) -> Duration {
        (self.progress.lock().started_at).map_or(Duration::ZERO, |time| time.elapsed())
    }

    /// Records the duration of the current task, which has appended entries.
    pub(super) fn record_append_time(&self) {
        let time = self.get_task_time();
        let times = &mut self.progress.lock().append_times;
        *times = [times[1], time];
    }

    /// Returns the shorter duration of the last two appends, so that one outlier has no effect.
    pub(super) fn get_append_time(&self) -> Duration {
        let [first, second] = self.progress.lock().append_times;
        first.min(second)
    }

    pub(super) fn clear_append_times(&self) {
        self.progress.lock().append_times = Default::default();
    }

    /// Queues `task` behind all earlier tasks.
    pub fn spawn_task(&self, task: impl FnOnce(&Store) + Send + 'static) -> io::Result<()> {
        let shared_progress = self.progress.clone();
        let mut progress = self.progress.lock();
        progress.unfinished_count += 1;
        progress.started_at.get_or_insert_with(Instant::now);
        let result = self.tasks.send(Box::new(move |store| {
            task(store);
            let mut progress = shared_progress.lock();
            progress.unfinished_count -= 1;
            progress.started_at = (progress.unfinished_count > 0).then(Instant::now);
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
