//! Reads the owner of a database, and leaves its file unchanged.
//!
//! redb writes to a file that it opens, and its read-only mode refuses the file of a killed process.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use redb::{BackendError, DatabaseError, ReadOnlyDatabase, StorageBackend};

use super::{Store, create_builder};

const BLOCK_BYTES: usize = 4096;

/// Fails if a process has the database at `path` open.
pub fn inspect_owner(path: &Path) -> Result<String> {
    let read_owner = || {
        if let Err(error @ DatabaseError::DatabaseAlreadyOpen) = ReadOnlyDatabase::open(path) {
            return Err(error.into());
        }
        let file = File::open(path)?;
        let length = file.metadata()?.len();
        let overlay = Overlay {
            file,
            file_length: length,
            length: length.into(),
            blocks: Mutex::default(),
        };
        let database =
            (create_builder().set_check_integrity_on_open(false)).create_with_backend(overlay)?;
        Store {
            database: database.into(),
            path: path.to_owned(),
        }
        .read_owner()
    };
    read_owner().with_context(|| format!("cannot use the log {}", path.display()))
}

/// A file whose writes stay in memory.
#[derive(Debug)]
struct Overlay {
    file: File,
    file_length: u64,
    length: Mutex<u64>,
    /// The written blocks, by offset.
    blocks: Mutex<HashMap<u64, Vec<u8>>>,
}

impl Overlay {
    /// Bytes beyond the end of the file are 0.
    fn read_block(&self, offset: u64) -> io::Result<Vec<u8>> {
        let mut block = vec![0; BLOCK_BYTES];
        let stored_bytes = (self.file_length.saturating_sub(offset)).min(BLOCK_BYTES as u64);
        (self.file).read_exact_at(&mut block[..stored_bytes as usize], offset)?;
        Ok(block)
    }
}

/// Yields the offset of each block that a buffer at `offset` overlaps, and that part of the block and of the buffer.
fn split_into_blocks(
    offset: u64,
    byte_count: usize,
) -> impl Iterator<Item = (u64, Range<usize>, Range<usize>)> {
    let (start, end) = (offset as usize, offset as usize + byte_count);
    (start - start % BLOCK_BYTES..end)
        .step_by(BLOCK_BYTES)
        .map(move |block| {
            let (first, last) = (start.max(block), end.min(block + BLOCK_BYTES));
            (
                block as u64,
                first - block..last - block,
                first - start..last - start,
            )
        })
}

impl StorageBackend for Overlay {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(*self.length.lock())
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> Result<(), BackendError> {
        for (block, in_block, in_buffer) in split_into_blocks(offset, buffer.len()) {
            let written = self.blocks.lock().get(&block).cloned();
            let block = written.map_or_else(|| self.read_block(block), Ok)?;
            buffer[in_buffer].copy_from_slice(&block[in_block]);
        }
        Ok(())
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        *self.length.lock() = length;
        Ok(())
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(())
    }

    fn write(&self, offset: u64, buffer: &[u8]) -> Result<(), BackendError> {
        let mut blocks = self.blocks.lock();
        for (block, in_block, in_buffer) in split_into_blocks(offset, buffer.len()) {
            let block = match blocks.entry(block) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => entry.insert(self.read_block(block)?),
            };
            block[in_block].copy_from_slice(&buffer[in_buffer]);
        }
        Ok(())
    }
}
