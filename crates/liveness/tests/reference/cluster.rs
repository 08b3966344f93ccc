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

pub fn find_owner(core: &[u64], member_count: usize) -> usize {
    rustc_hash::FxBuildHasher.hash_one(core) as usize % member_count
}

/// What all members share.
struct Cluster {
    word_count: usize,
    task_count: AtomicUsize,
    /// Whether two of three arrays go to `records`.
    is_spilling: bool,
    records: Mutex<Vec<Vec<u8>>>,
    /// By member, the batches for this round and for the next.
    inboxes: Vec<Mutex<[Vec<Vec<u8>>; 2]>>,
}

struct TestHost<'a, Set> {
    member: u32,
    cluster: &'a Cluster,
    collect_garbage: Box<dyn Fn(Vec<Set>) + Sync>,
}

impl<Set> Host<Set> for TestHost<'_, Set> {
    fn get_member(&self) -> u32 {
        self.member
    }

    fn is_single_member(&self) -> bool {
        self.cluster.inboxes.len() == 1
    }

    fn find_owners(&self, cores: &[u64]) -> Vec<u32> {
        let cores = cores.chunks(self.cluster.word_count);
        cores
            .map(|core| find_owner(core, self.cluster.inboxes.len()) as u32)
            .collect()
    }

    fn send_batch(&self, member: u32, batch: Vec<u8>) {
        assert_ne!(member, self.member);
        self.cluster.inboxes[member as usize].lock()[1].push(batch);
    }

    fn receive_batch(&self) -> Result<Option<Vec<u8>>> {
        Ok(self.cluster.inboxes[self.member as usize].lock()[0].pop())
    }

    fn reserve_memory(&self, _: usize) -> Result {
        Ok(())
    }

    fn get_free_bytes(&self) -> usize {
        match self.cluster.is_spilling {
            true => 4096 << (self.cluster.task_count.fetch_add(1, Relaxed) % 8),
            false => usize::MAX,
        }
    }

    fn try_reserve_memory(&self, _: usize) -> bool {
        !self.cluster.is_spilling
            || self
                .cluster
                .task_count
                .fetch_add(1, Relaxed)
                .is_multiple_of(3)
    }

    fn release_memory(&self, _: usize) {}

    fn write_record(&self, bytes: &[u8]) -> Result<u64> {
        let records = &mut *self.cluster.records.lock();
        records.push(bytes.to_vec());
        Ok(records.len() as u64 - 1)
    }

    fn read_record(&self, address: u64) -> Result<Vec<u8>> {
        Ok(self.cluster.records.lock()[address as usize].clone())
    }

    fn should_collect_garbage(&self) -> bool {
        (self.cluster.task_count.fetch_add(1, Relaxed)).is_multiple_of(COLLECTION_INTERVAL)
    }

    fn collect_garbage(&self, roots: Vec<Set>) {
        (self.collect_garbage)(roots);
    }
}

pub fn run_check<S: NodeSpace>(
    setups: Vec<Setup<S>>,
    state_count: usize,
    thread_count: usize,
    is_spilling: bool,
) -> Progress {
    let problem = setups[0].space.get_problem().clone();
    let cluster = &Cluster {
        word_count: problem.get_description().word_count,
        task_count: state_count.into(),
        is_spilling,
        records: Mutex::default(),
        inboxes: setups.iter().map(|_| Mutex::default()).collect(),
    };
    let create_member = |(setup, index): (Setup<S>, u32)| {
        let host = TestHost {
            member: index,
            cluster,
            collect_garbage: setup.collect_garbage,
        };
        let member = Member::new(setup.space, thread_count, state_count, &host).unwrap();
        for (rank, entries) in setup.entries.iter().enumerate() {
            member.add_entries(rank, entries, &host).unwrap();
        }
        (member, host)
    };
    let mut members = Vec::from_iter(setups.into_iter().zip(0..).map(create_member));
    let (mut check, mut progress) = (Check::new(state_count as u128, false), Progress::default());
    while !check.is_finished(&progress, &problem) {
        let mut report = Report::default();
        for (member, host) in &mut members {
            report.merge(member.run_round(&check.operations, host).unwrap());
        }
        cluster
            .inboxes
            .iter()
            .for_each(|inbox| inbox.lock().swap(0, 1));
        let has_traffic = cluster
            .inboxes
            .iter()
            .any(|inbox| !inbox.lock()[0].is_empty());
        check
            .advance(report, has_traffic, &mut progress, &problem)
            .unwrap();
    }
    progress
}
