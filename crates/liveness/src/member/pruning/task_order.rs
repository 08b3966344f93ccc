//! Lets a task wait for those of deeper levels. In a deep graph it would otherwise expand all of their states again.

use std::ops::RangeInclusive;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

use crate::{Problem, Result};

/// A stop ends a thread without finishing the task that it has taken, so a wait checks for one at this interval.
const STOP_CHECK_INTERVAL: Duration = Duration::from_millis(10);

/// The tasks of a round. Threads take them in order, so a task waits only for ones that have started.
pub struct TaskOrder {
    /// The levels at which the blocks of each task begin. They descend from task to task.
    levels: Vec<RangeInclusive<u32>>,
    /// Whether each task has ended, and the index of the first that has not.
    ended: Mutex<(Vec<bool>, usize)>,
    task_ended: Condvar,
}

/// Ends its task when it is dropped.
pub struct RunningTask<'a> {
    order: &'a TaskOrder,
    index: usize,
}

impl TaskOrder {
    pub fn new(levels: Vec<RangeInclusive<u32>>) -> Self {
        Self {
            ended: Mutex::new((vec![false; levels.len()], 0)),
            levels,
            task_ended: Condvar::new(),
        }
    }

    pub fn start_task(&self, index: usize) -> RunningTask<'_> {
        RunningTask { order: self, index }
    }
}

impl RunningTask<'_> {
    /// Waits for the tasks that are at least two levels deeper. Those of a wide graph hardly overlap, and never wait.
    pub fn wait_for_deeper_tasks(&self, problem: &Problem) -> Result {
        let levels = &self.order.levels;
        let next_level = levels[self.index].end().saturating_add(1);
        let deeper_count = levels[..self.index].partition_point(|it| *it.start() > next_level);
        let mut ended = self.order.ended.lock();
        while ended.1 < deeper_count {
            problem.check_stop()?;
            (self.order.task_ended).wait_for(&mut ended, STOP_CHECK_INTERVAL);
        }
        Ok(())
    }
}

impl Drop for RunningTask<'_> {
    fn drop(&mut self) {
        let (has_ended, first_index) = &mut *self.order.ended.lock();
        has_ended[self.index] = true;
        *first_index += (has_ended[*first_index..].iter().take_while(|it| **it)).count();
        self.order.task_ended.notify_all();
    }
}
