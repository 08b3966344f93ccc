use std::collections::BTreeMap;

use tempfile::TempDir;

use super::*;
use crate::Resources;
use crate::search::position::Position;
use crate::store::block::{Block, BlockMemory, Section};
use crate::store::chain::{RunKind, RunRef};
use crate::store::chain_store::OwnedChain;
use crate::store::directory::RunDirectory;
use crate::store::memory::MemoryBudget;

const ID: ChainId = ChainId {
    layout: 7,
    range: 0..100,
};

struct Member {
    storage: Storage,
    copier: Arc<Copier>,
    _directory: TempDir,
}

impl Member {
    fn new(disk_limit: u64) -> Self {
        let directory = TempDir::new().unwrap();
        let run_directory = Arc::new(RunDirectory::open(
            directory.path().into(),
            Some(disk_limit),
        ));
        let budget = MemoryBudget::new(&Resources::new(1, 1 << 30), None);
        let storage = Storage::new(budget, Some(run_directory));
        Self {
            copier: Copier::new(&storage),
            storage,
            _directory: directory,
        }
    }

    fn acquire_chain(&self, roles: &[(u32, HolderRole)]) -> OwnedChain {
        self.copier.set_plan(CopyPlan {
            holders: [(ID, BTreeMap::from_iter(roles.iter().copied()))].into(),
            surplus: Vec::new(),
        });
        self.storage.chains.acquire_chain(&ID)
    }

    /// Appends a run of `length` times `byte`. It is a delta unless `fraction` is 0.
    fn append_run(
        &self,
        chain: &OwnedChain,
        (level_count, fraction): (u32, u32),
        byte: u8,
        length: usize,
    ) {
        let section = Section {
            levels: 0..1,
            tally: Default::default(),
            blocks: vec![Block::new(
                1,
                &vec![byte; length],
                &BlockMemory::new(&self.storage.budget),
            )],
        };
        let kind = [RunKind::Delta, RunKind::Levels][usize::from(fraction == 0)];
        chain.append_run(
            kind,
            Position::new(level_count, fraction, 1),
            vec![Arc::new(section)],
            Default::default(),
        );
    }

    fn list_runs(&self) -> Vec<RunRef> {
        self.storage.chains.list_runs(&ID)
    }
}

/// Lets the members at `indexes` work once. Returns the bytes that each member has been sent.
fn run_members(
    members: &[Member],
    indexes: &[usize],
    mut alter: impl FnMut(&mut [u8]),
) -> Vec<usize> {
    let mut byte_counts = vec![0; members.len()];
    for &source in indexes {
        members[source].copier.run_work(Duration::ZERO);
        for (destination, mut message) in members[source].copier.take_messages() {
            alter(&mut message);
            byte_counts[destination as usize] += message.len();
            (members[destination as usize].copier).deliver_message(source as u32, message);
        }
    }
    byte_counts
}

/// Repeats that until no message is sent.
fn exchange_messages(members: &[Member], indexes: &[usize]) -> Vec<usize> {
    let mut totals = vec![0; members.len()];
    loop {
        let byte_counts = run_members(members, indexes, |_| {});
        if byte_counts.iter().all(|&count| count == 0) {
            return totals;
        }
        (totals.iter_mut().zip(byte_counts)).for_each(|(total, count)| *total += count);
    }
}

fn create_members<const COUNT: usize>() -> [Member; COUNT] {
    [(); COUNT].map(|()| Member::new(1 << 30))
}

#[test]
fn a_holder_of_levels_gets_no_deltas() {
    let members = create_members::<3>();
    let chain = members[0].acquire_chain(&[(1, HolderRole::Full), (2, HolderRole::Levels)]);
    for position in [(1, 0), (1, 5), (2, 0), (2, 5), (2, 9)] {
        members[0].append_run(&chain, position, 1, 700_000);
        assert_eq!(members[0].copier.get_status(&ID).lagging, [1]);
        exchange_messages(&members, &[0, 1, 2]);
        assert_eq!(members[0].copier.get_status(&ID).current, [1]);
        assert_eq!(members[1].list_runs(), members[0].list_runs());
    }
    assert_eq!(members[2].list_runs(), members[0].list_runs()[..2]);
}

#[test]
fn a_stalled_holder_gets_one_window_and_delays_no_other() {
    let members = create_members::<3>();
    let chain = members[0].acquire_chain(&[(1, HolderRole::Full), (2, HolderRole::Full)]);
    members[0].append_run(&chain, (1, 0), 1, 10);
    exchange_messages(&members, &[0, 1, 2]);
    members[0].append_run(&chain, (2, 0), 1, 5 << 20);
    assert!(exchange_messages(&members, &[0, 1])[2] < 1 << 20);
    let status = members[0].copier.get_status(&ID);
    assert_eq!((status.current, status.lagging), (vec![1], vec![2]));
    exchange_messages(&members, &[0, 1, 2]);
    assert_eq!(members[2].list_runs(), members[0].list_runs());
}

#[test]
fn a_new_owner_sends_only_what_differs() {
    let members = create_members::<3>();
    let chain = members[0].acquire_chain(&[(1, HolderRole::Full), (2, HolderRole::Full)]);
    members[0].append_run(&chain, (1, 0), 1, 100_000);
    exchange_messages(&members, &[0, 1, 2]);
    members[0].append_run(&chain, (1, 5), 1, 10);
    exchange_messages(&members, &[0, 2]);
    members
        .iter()
        .for_each(|member| member.copier.begin_epoch());
    let chain = members[1].acquire_chain(&[(2, HolderRole::Full)]);
    members[1].append_run(&chain, (1, 5), 2, 10);
    assert!(exchange_messages(&members, &[1, 2])[2] < 1000);
    assert_eq!(members[2].list_runs(), members[1].list_runs());
    assert_ne!(members[2].list_runs(), members[0].list_runs());
}

#[test]
fn an_altered_run_is_refused_and_sent_again() {
    let members = create_members::<2>();
    let chain = members[0].acquire_chain(&[(1, HolderRole::Full)]);
    members[0].append_run(&chain, (1, 0), 1, 10_000);
    let alter = |message: &mut [u8]| message.get_mut(5000).into_iter().for_each(|byte| *byte = 2);
    let byte_counts = [(); 2].map(|()| run_members(&members, &[0, 1], alter)[1]);
    assert!(byte_counts[1] > 10_000 && members[1].list_runs().is_empty());
    exchange_messages(&members, &[0, 1]);
    assert_eq!(members[1].list_runs(), members[0].list_runs());
}

#[test]
fn a_run_that_is_replaced_in_transit_does_not_stop_the_stream() {
    let members = create_members::<2>();
    let chain = members[0].acquire_chain(&[(1, HolderRole::Full)]);
    members[0].append_run(&chain, (0, 5), 1, 2 << 20);
    (0..2).for_each(|_| _ = run_members(&members, &[0, 1], |_| {}));
    members[0].append_run(&chain, (1, 0), 2, 2 << 20);
    exchange_messages(&members, &[0, 1]);
    assert_eq!(members[1].list_runs(), members[0].list_runs());
}

#[test]
fn a_full_holder_refuses_and_is_asked_less_and_less_often() {
    let members = [Member::new(1 << 30), Member::new(1000)];
    let chain = members[0].acquire_chain(&[(1, HolderRole::Full)]);
    let attempt_count = (1..=40).filter(|&level_count| {
        members[0].append_run(&chain, (level_count, 0), 1, 1000);
        exchange_messages(&members, &[0, 1])[1] > 0
    });
    assert_eq!(attempt_count.count(), 6);
    assert_eq!(members[0].copier.get_status(&ID), CopyStatus::default());
}

#[test]
fn a_surplus_copy_is_deleted_only_once_the_holders_have_the_chain() {
    let members = create_members::<3>();
    let chain = members[0].acquire_chain(&[(1, HolderRole::Full)]);
    members[0].append_run(&chain, (1, 0), 1, 10);
    exchange_messages(&members, &[0, 1]);
    drop(members[0].acquire_chain(&[(2, HolderRole::Full)]));
    members[1].copier.set_plan(CopyPlan {
        surplus: vec![(ID, 0)],
        ..CopyPlan::default()
    });
    exchange_messages(&members, &[0, 1]);
    assert_eq!(members[1].list_runs().len(), 1);
    exchange_messages(&members, &[0, 1, 2]);
    assert_eq!([1, 2].map(|index| members[index].list_runs().len()), [0, 1]);
}
