use std::fs;
use std::path::Path;

use super::*;
use crate::Resources;
use crate::store::block::{Block, BlockMemory};
use crate::store::memory::MemoryBudget;

const ID: ChainId = ChainId {
    layout: 7,
    range: 0..100,
};

fn open_store(path: &Path, disk_limit: u64) -> Arc<ChainStore> {
    let directory = RunDirectory::open(path.into(), Some(disk_limit));
    let store = ChainStore::new(Some(Arc::new(directory)));
    store.load_files();
    store
}

/// Appends a run of two blocks with `contents`. It is a delta unless `fraction` is 0.
fn append_run(chain: &OwnedChain, level_count: u32, fraction: u32, contents: &[u8]) {
    let resources = Resources::new(1, 1 << 30);
    let memory = BlockMemory::new(&Arc::new(MemoryBudget::new(&resources, None)));
    let section = Section {
        levels: 0..1,
        tally: Default::default(),
        blocks: vec![Block::new(1, contents, &memory); 2],
    };
    let kind = [RunKind::Delta, RunKind::Levels][usize::from(fraction == 0)];
    let end = Position::new(level_count, fraction, 1);
    chain.append_run(kind, end, vec![Arc::new(section)], Default::default());
}

fn append_example_runs(chain: &OwnedChain) {
    for (level_count, fraction) in [(0, 5), (1, 0), (1, 5), (3, 0), (3, 5), (3, 9)] {
        append_run(chain, level_count, fraction, b"contents");
    }
}

fn copy_run(source: &ChainStore, target: &ChainStore, run: &RunRef) -> io::Result<()> {
    let mut copy = target.begin_copied_run(&ID, run)?;
    for offset in (0..run.byte_count).step_by(7) {
        copy.append(&source.read_run_bytes(&ID, run.checksum, offset, 7)?)?;
    }
    copy.finish()
}

#[test]
fn damage_at_any_offset_gives_a_prefix_of_the_chain() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path(), u64::MAX);
    append_example_runs(&store.acquire_chain(&ID));
    store.flush();
    let runs = store.list_runs(&ID);
    drop(store);
    assert_eq!(runs.len(), 4);
    assert_eq!(open_store(directory.path(), u64::MAX).list_runs(&ID), runs);
    let paths = fs::read_dir(directory.path()).unwrap();
    let files = paths.map(|entry| entry.unwrap().path());
    let files = Vec::from_iter(files.map(|path| (fs::read(&path).unwrap(), path)));
    assert_eq!(files.len(), 2);
    for (bytes, path) in &files {
        let first_index = 2 * usize::from(path.extension().unwrap() == "deltas");
        for offset in 0..bytes.len() {
            let mut changed = bytes.clone();
            changed[offset] ^= 1 << (offset % 8);
            for damaged in [&changed, &bytes[..offset]] {
                (files.iter()).for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
                fs::write(path, damaged).unwrap();
                let is_in_second = offset as u64 >= runs[first_index].byte_count;
                let expected = &runs[..first_index + usize::from(is_in_second)];
                let actual = open_store(directory.path(), u64::MAX).list_runs(&ID);
                assert_eq!(actual, expected, "offset {offset} of {path:?}");
            }
        }
    }
}

#[test]
fn the_deltas_of_two_writers_never_mix() {
    let directories = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let [first, second, holder] = (directories.each_ref()).map(|it| open_store(it.path(), 1 << 20));
    for (store, contents) in [(&first, b"first"), (&second, b"other")] {
        let chain = store.acquire_chain(&ID);
        append_run(&chain, 1, 0, b"level");
        append_run(&chain, 1, 5, contents);
        append_run(&chain, 1, 9, b"equal");
    }
    let [first_runs, second_runs] = [&first, &second].map(|store| store.list_runs(&ID));
    (first_runs[..2].iter()).for_each(|run| copy_run(&first, &holder, run).unwrap());
    assert!(copy_run(&second, &holder, &second_runs[2]).is_err());
    copy_run(&first, &holder, &first_runs[2]).unwrap();
    assert_eq!(holder.list_runs(&ID), first_runs);
    // The file still has the first writer's last delta, at the right offset.
    copy_run(&second, &holder, &second_runs[1]).unwrap();
    assert_eq!(holder.list_runs(&ID), second_runs[..2]);
    drop(holder);
    let holder = open_store(directories[2].path(), 1 << 20);
    assert_eq!(holder.list_runs(&ID), second_runs[..2]);
}

#[test]
fn a_copy_is_refused_if_it_is_damaged_or_the_holder_has_become_the_owner() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [owner, holder] = (directories.each_ref()).map(|it| open_store(it.path(), 1 << 20));
    append_example_runs(&owner.acquire_chain(&ID));
    let run = owner.list_runs(&ID)[0];
    let bytes = owner.read_run_bytes(&ID, run.checksum, 0, 1000).unwrap();
    for offset in 0..bytes.len() {
        let (mut copy, mut damaged) = (holder.begin_copied_run(&ID, &run).unwrap(), bytes.clone());
        damaged[offset] ^= 1;
        copy.append(&damaged).unwrap();
        assert!(copy.finish().is_err(), "offset {offset}");
    }
    let mut copy = holder.begin_copied_run(&ID, &run).unwrap();
    copy.append(&bytes).unwrap();
    let _chain = holder.acquire_chain(&ID);
    assert!(copy.finish().is_err());
    assert!(copy_run(&owner, &holder, &run).is_err());
    assert_eq!(holder.list_runs(&ID), []);
}

#[test]
fn deltas_stay_on_disk_until_their_level_is_durable() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path(), u64::MAX);
    store.close();
    let chain = store.acquire_chain(&ID);
    let count_files = || fs::read_dir(directory.path()).unwrap().count();
    for (level_count, fraction) in [(1, 0), (1, 5), (2, 0)] {
        append_run(&chain, level_count, fraction, b"contents");
        chain.chain.write_runs(Importance::Optional).unwrap();
    }
    assert_eq!(count_files(), 2);
    chain.chain.synchronize_files().unwrap();
    assert_eq!(count_files(), 1);
}

#[test]
fn required_data_displaces_held_copies() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [owner, holder] = (directories.each_ref()).map(|it| open_store(it.path(), 10_000));
    append_run(&owner.acquire_chain(&ID), 1, 0, &[0; 2000]);
    copy_run(&owner, &holder, &owner.list_runs(&ID)[0]).unwrap();
    let owned_id = ChainId { layout: 8, ..ID };
    let chain = holder.acquire_chain(&owned_id);
    append_run(&chain, 1, 0, &[0; 4000]);
    holder.flush();
    assert!(chain.chain.has_unwritten_runs());
    assert_eq!(holder.list_chains().len(), 2);
    chain.chain.write_runs(Importance::Required).unwrap();
    assert_eq!(holder.list_chains(), [owned_id]);
}
