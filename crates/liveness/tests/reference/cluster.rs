//! Runs a check on several members in one process.

use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use fleetcheck_liveness::{
    Check, FactTable, Host, Member, NodeSpace, Operation, Progress, PruningOperation, Report,
    Result,
};
use fleetcheck_testkit::seeds::Statistics;
use parking_lot::Mutex;

/// The tasks between two garbage collections.
const COLLECTION_INTERVAL: usize = 97;

/// One member's space, its share of the states, and its garbage collector.
pub struct Setup<S: NodeSpace> {
    pub space: S,
    /// Groups of cores, each with its set.
    pub entries: Vec<Vec<(Vec<u64>, S::Set)>>,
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
    free_bytes: Option<usize>,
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

    fn unpack_states(&self, packed: &[u64], range: Range<usize>) -> Vec<u64> {
        packed[range.start * self.cluster.word_count..range.end * self.cluster.word_count].to_vec()
    }

    fn send_batch(&self, members: &[u32], batch: Vec<u8>) {
        for &member in members {
            assert_ne!(member, self.member);
            self.cluster.inboxes[member as usize].lock()[1].push(batch.clone());
        }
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

    fn free_memory(&self, _: usize) -> usize {
        (self.cluster.free_bytes).unwrap_or_else(|| self.get_free_bytes())
    }

    fn set_charged_bytes(&self, _: usize) {}

    fn release_memory(&self, _: usize) {}

    fn can_spill(&self) -> bool {
        self.cluster.is_spilling
    }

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

/// The resources of the members, and what they keep when an epoch ends.
#[derive(Default)]
pub struct Epoch {
    pub thread_count: usize,
    pub is_spilling: bool,
    /// The memory of the pruning. With 0, the edges decide every property.
    pub free_bytes: Option<usize>,
    /// The epoch is aborted after the members have run this many rounds in total.
    pub max_round_count: Option<usize>,
    /// The last rounds, before none of which the check could have stopped for a drain.
    pub rounds_since_stopping_point: usize,
    pub progress: Progress,
    /// By member, as far as they have any.
    pub facts: Vec<Option<FactTable>>,
}

/// Returns whether the check has finished.
pub fn run_epoch<S: NodeSpace>(
    setups: Vec<Setup<S>>,
    state_count: usize,
    epoch: &mut Epoch,
    statistics: &Statistics,
) -> bool {
    let problem = setups[0].space.get_problem().clone();
    let cluster = &Cluster {
        word_count: problem.get_description().word_count,
        task_count: state_count.into(),
        is_spilling: epoch.is_spilling,
        free_bytes: epoch.free_bytes,
        records: Mutex::default(),
        inboxes: setups.iter().map(|_| Mutex::default()).collect(),
    };
    let mut facts = std::mem::take(&mut epoch.facts).into_iter();
    let create_member = |(setup, index): (Setup<S>, u32)| {
        let host = TestHost {
            member: index,
            cluster,
            collect_garbage: setup.collect_garbage,
        };
        let member = Member::new(
            setup.space,
            epoch.thread_count,
            state_count,
            facts.next().flatten(),
            &host,
        );
        for (rank, entries) in setup.entries.iter().enumerate() {
            for block in entries.chunks(member.get_max_block_length()) {
                let (cores, sets): (Vec<_>, _) = block.iter().cloned().unzip();
                member
                    .add_block((rank, rank as u32 / 2), &cores.concat(), sets, &host)
                    .unwrap();
            }
        }
        (member, host)
    };
    let mut members = Vec::from_iter(setups.into_iter().zip(0..).map(create_member));
    let progress = &mut epoch.progress;
    let mut check = Check::new(state_count as u128, S::IS_FLAT, progress, &problem);
    let mut remaining_count = epoch.max_round_count.unwrap_or(usize::MAX);
    while !check.is_finished(progress, &problem) {
        epoch.rounds_since_stopping_point =
            (epoch.rounds_since_stopping_point + 1) * usize::from(!check.can_stop());
        let mut report = Report::default();
        for (member, host) in members.iter_mut().take(remaining_count) {
            report.merge(member.run_round(&check.operations, host).unwrap());
        }
        let Some(count) = remaining_count.checked_sub(members.len()) else {
            epoch.facts = members.into_iter().map(|it| it.0.into_facts()).collect();
            return false;
        };
        remaining_count = count;
        count_cases(&check.operations, &report, statistics);
        (cluster.inboxes.iter()).for_each(|inbox| inbox.lock().swap(0, 1));
        let has_traffic = (cluster.inboxes.iter()).any(|inbox| !inbox.lock()[0].is_empty());
        (check.advance(report, has_traffic, progress, &problem)).unwrap();
    }
    true
}

fn count_cases(operations: &[Operation], report: &Report, statistics: &Statistics) {
    let counts = report.pruning.counts;
    statistics.add_cases("pruning: expanded state", counts.expanded_count);
    statistics.add_cases("pruning: component", counts.component_count);
    statistics.add_cases("pruning: postponed state", counts.postponed_count);
    statistics.add_cases("pruning: ambiguous state", counts.ambiguous_count);
    statistics.add_cases("pruning: overflow", counts.overflow_count);
    statistics.add_cases("pruning: no memory", report.pruning.lacks_memory.into());
    match operations {
        [Operation::Prune(PruningOperation::Finish)] => statistics.count_case("pruning: pass"),
        [
            Operation::Prune(PruningOperation::DecideStates {
                min_position: 1..,
                members,
            }),
        ] if members.len() > 1 => {
            statistics.count_case("pruning: exchange of facts");
        }
        [Operation::Prune(PruningOperation::CopyFacts { receivers, .. })] => {
            statistics.count_case("pruning: resumed pass");
            statistics.add_cases("pruning: copied table", receivers.len() as u64);
        }
        [Operation::Link(scope)] if scope.has_tested_steps => {
            statistics.count_case("edges after a whole pass")
        }
        _ => {}
    }
}
