//! Runs a check on several members in one process.

use std::hash::BuildHasher;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use fleetcheck_liveness::{Check, Entries, Host, Member, NodeSpace, Progress, Report, Result};
use parking_lot::Mutex;

/// The tasks between two garbage collections.
const COLLECTION_INTERVAL: usize = 97;

/// One member's space, its share of the states, and its garbage collector.
pub struct Setup<S: NodeSpace> {
    pub space: S,
    pub entries: Vec<Entries<S::Set>>,
    pub collect_garbage: Box<dyn Fn(Vec<S::Set>) + Sync>,
}

struct TestHost<'a, Set> {
    member: u32,
    task_count: &'a AtomicUsize,
    inboxes: &'a [Mutex<Vec<Vec<u8>>>],
    collect_garbage: &'a (dyn Fn(Vec<Set>) + Sync),
}

impl<Set> Host<Set> for TestHost<'_, Set> {
    fn get_member(&self) -> u32 {
        self.member
    }

    fn is_alone(&self) -> bool {
        self.inboxes.len() == 1
    }

    fn find_owner(&self, core: &[u64]) -> u32 {
        (rustc_hash::FxBuildHasher.hash_one(core) % self.inboxes.len() as u64) as u32
    }

    fn send_batch(&self, member: u32, batch: Vec<u8>) {
        assert_ne!(member, self.member);
        self.inboxes[member as usize].lock().push(batch);
    }

    fn reserve_memory(&self, _: usize) -> Result {
        Ok(())
    }

    fn should_collect_garbage(&self) -> bool {
        self.task_count
            .fetch_add(1, Relaxed)
            .is_multiple_of(COLLECTION_INTERVAL)
    }

    fn collect_garbage(&self, roots: Vec<Set>) {
        (self.collect_garbage)(roots);
    }
}

pub fn run_check<S: NodeSpace>(
    setups: Vec<Setup<S>>,
    state_count: usize,
    thread_count: usize,
) -> Progress {
    let problem = setups[0].space.get_problem().clone();
    let inboxes = Vec::from_iter(setups.iter().map(|_| Mutex::default()));
    let create_member = |setup: Setup<S>| {
        (
            Member::new(setup.space, thread_count, setup.entries),
            setup.collect_garbage,
        )
    };
    let mut members = Vec::from_iter(setups.into_iter().map(create_member));
    let (mut check, mut progress) = (Check::new(state_count as u128), Progress::default());
    let task_count = AtomicUsize::new(state_count);
    while !progress.is_finished(&problem) {
        let batches: Vec<Vec<_>> = inboxes
            .iter()
            .map(|inbox| std::mem::take(&mut *inbox.lock()))
            .collect();
        let mut report = Report::default();
        for (index, (member, collect_garbage)) in members.iter_mut().enumerate() {
            let host = TestHost {
                member: index as u32,
                task_count: &task_count,
                inboxes: &inboxes,
                collect_garbage,
            };
            report.merge(
                member
                    .run_operation(&check.operation, &batches[index], &host)
                    .unwrap(),
            );
        }
        let has_traffic = inboxes.iter().any(|inbox| !inbox.lock().is_empty());
        check
            .advance(report, has_traffic, &mut progress, &problem)
            .unwrap();
    }
    progress
}
