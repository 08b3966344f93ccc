//! What a failed fsync, and damage to a file that was never closed, leave of a log.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use redb::{BackendError, StorageBackend};

use super::*;

/// A file on Linux, where a failed fsync leaves its pages in the cache and marks them as clean.
#[derive(Debug, Default)]
struct CachedFile {
    cache: Vec<u8>,
    disk: Vec<u8>,
    dirty_ranges: Vec<Range<usize>>,
    /// The number of fsyncs before the disk fails.
    remaining_sync_count: Option<usize>,
}

#[derive(Clone, Debug, Default)]
struct Backend(Arc<Mutex<CachedFile>>);

impl StorageBackend for Backend {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.0.lock().cache.len() as u64)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        out.copy_from_slice(&self.0.lock().cache[offset as usize..][..out.len()]);
        Ok(())
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        let mut file = self.0.lock();
        file.cache.resize(length as usize, 0);
        file.disk.resize(length as usize, 0);
        file.dirty_ranges
            .retain(|range| range.end <= length as usize);
        Ok(())
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        let file = &mut *self.0.lock();
        let ranges = std::mem::take(&mut file.dirty_ranges);
        if let Some(count) = &mut file.remaining_sync_count {
            *count = (count.checked_sub(1)).ok_or(io::Error::from(io::ErrorKind::StorageFull))?;
        }
        for range in ranges {
            file.disk[range.clone()].copy_from_slice(&file.cache[range]);
        }
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        let (mut file, start) = (self.0.lock(), offset as usize);
        file.cache[start..][..data.len()].copy_from_slice(data);
        file.dirty_ranges.push(start..start + data.len());
        Ok(())
    }
}

fn open_store(backend: &Backend) -> Store {
    Store {
        database: create_builder()
            .create_with_backend(backend.clone())
            .unwrap()
            .into(),
        path: PathBuf::new(),
    }
}

const ENTRY_BYTES: usize = 20_000;

fn write_entry(store: &Store, index: u64) -> Result<()> {
    store.write(Durability::Immediate, |transaction| {
        transaction
            .open_table(ENTRIES)?
            .insert(index, &[index as u8; ENTRY_BYTES][..])?;
        Ok(())
    })
}

#[test]
fn a_failed_fsync_keeps_the_commits_before_and_after_it() {
    for sync_count in 0..2 {
        let backend = Backend::default();
        let store = open_store(&backend);
        write_entry(&store, 1).unwrap();
        backend.0.lock().remaining_sync_count = Some(sync_count);
        assert!(write_entry(&store, 2).is_err());
        drop(store);
        backend.0.lock().remaining_sync_count = None;
        write_entry(&open_store(&backend), 3).unwrap();

        let disk = backend.0.lock().disk.clone();
        backend.0.lock().cache = disk;
        let store = open_store(&backend);
        let table = store.begin_read().unwrap().open_table(ENTRIES).unwrap();
        for index in [1, 3] {
            assert!(table.get(index).unwrap().unwrap().value() == [index as u8; ENTRY_BYTES]);
        }
    }
}

#[test]
fn damage_to_the_last_commit_of_an_open_log_is_reported() {
    let directory = tempfile::tempdir().unwrap();
    let [path, copy] = ["log.redb", "copy.redb"].map(|name| directory.path().join(name));
    let store = Store::open(&path, "node 1").unwrap();
    write_entry(&store, 7).unwrap();
    let mut bytes = std::fs::read(&path).unwrap();
    let offset = bytes.windows(64).position(|window| window == [7; 64]);
    bytes[offset.unwrap()] ^= 1;
    std::fs::write(&copy, bytes).unwrap();
    let error = Store::open(&copy, "node 1").err().unwrap();
    assert!(format!("{error:#}").contains("corrupted"), "{error:#}");
}
