//! Child processes that never outlive their parent.

use std::process::{Child, Command};
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rustix::process::{Pid, getppid};

const REAP_INTERVAL: Duration = Duration::from_millis(100);

/// Kills its processes when it is dropped.
pub struct ProcessGroup {
    pub pids: Vec<u32>,
    /// The indexes of the processes that have exited.
    exited: Arc<Mutex<Vec<usize>>>,
    stop: mpsc::Sender<()>,
    supervisor: Option<JoinHandle<()>>,
}

impl ProcessGroup {
    /// Starts `commands`, each of which must call [`bind_to_parent`].
    ///
    /// The kernel signals a child when the *thread* that started it ends, so one thread starts the
    /// children, reaps them, and lives as long as the group.
    pub fn start(commands: impl Iterator<Item = Result<Command>> + Send + 'static) -> Result<Self> {
        let exited = Arc::<Mutex<Vec<usize>>>::default();
        let (stop, stop_receiver) = mpsc::channel();
        let (pid_sender, pid_receiver) = mpsc::channel();
        let thread_exited = exited.clone();
        let supervisor = std::thread::spawn(move || {
            let mut children = Vec::new();
            let started = commands.map(|command| -> Result<u32> {
                let child = command?.spawn().context("cannot start a node")?;
                Ok(children.push_mut(child).id())
            });
            _ = pid_sender.send(started.collect::<Result<Vec<u32>>>());
            while stop_receiver.recv_timeout(REAP_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                *thread_exited.lock() = reap_children(&mut children);
            }
            children.iter_mut().for_each(|child| _ = child.kill());
            children.iter_mut().for_each(|child| _ = child.wait());
        });
        let mut group = Self {
            pids: Vec::new(),
            exited,
            stop,
            supervisor: Some(supervisor),
        };
        group.pids = pid_receiver.recv()??;
        Ok(group)
    }

    /// Returns the indexes of the processes that have exited.
    pub fn list_exited(&self) -> Vec<usize> {
        self.exited.lock().clone()
    }
}

fn reap_children(children: &mut [Child]) -> Vec<usize> {
    let statuses = children.iter_mut().map(Child::try_wait).enumerate();
    let exited = statuses.filter(|(_, status)| matches!(status, Ok(Some(_))));
    exited.map(|(index, _)| index).collect()
}

impl Drop for ProcessGroup {
    fn drop(&mut self) {
        _ = self.stop.send(());
        _ = self.supervisor.take().map(JoinHandle::join);
    }
}

/// Makes the kernel kill this process, even while it is stopped, when its parent `parent_pid` ends.
/// The calling thread must live as long as the process.
pub fn bind_to_parent(parent_pid: u32) -> Result<()> {
    #[cfg(target_os = "linux")]
    rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;
    ensure!(
        getppid() == Pid::from_raw(parent_pid as i32),
        "the parent process {parent_pid} has ended"
    );
    Ok(())
}
