//! Immutable, checksummed blocks, each in memory, in a file or in both.

use std::fs::{File, OpenOptions};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use fleetcheck_flat::BlockBounds;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::directory::{Importance, RunDirectory};
use super::memory::{MemoryAccount, MemoryBudget};
use crate::CountChecksum;

/// A file that is opened for each access, since a member has more of them than file descriptors.
pub struct BlockFile {
    directory: Arc<RunDirectory>,
    path: PathBuf,
    /// Whether the file is deleted with the last block in it.
    is_temporary: bool,
}

impl BlockFile {
    pub fn new(directory: &Arc<RunDirectory>, name: &str) -> Arc<Self> {
        Arc::new(Self {
            directory: Arc::clone(directory),
            path: directory.path.join(name),
            is_temporary: false,
        })
    }

    pub fn create_temporary(directory: &Arc<RunDirectory>) -> Arc<Self> {
        let name = format!("{:016x}.blocks", fastrand::u64(..));
        Arc::new(Self {
            directory: Arc::clone(directory),
            path: directory.path.join(name),
            is_temporary: true,
        })
    }

    /// Accounts for the growth of the file to `size`, or refuses it.
    pub fn reserve_space(&self, size: u64, importance: Importance) -> io::Result<()> {
        self.directory.reserve_space(&self.path, size, importance)
    }

    /// Opens the file for writes within its reserved space.
    pub fn open_writer(&self) -> io::Result<File> {
        let open_file =
            || (OpenOptions::new().write(true).create(true).truncate(false)).open(&self.path);
        self.directory.run_in_directory(open_file)
    }

    pub fn read_bytes(&self, offset: u64, length: u64) -> io::Result<Vec<u8>> {
        let file = File::open(&self.path)?;
        if offset.saturating_add(length) > file.metadata()?.len() {
            return Err(self.describe_corruption(offset));
        }
        let mut bytes = vec![0; length as usize];
        file.read_exact_at(&mut bytes, offset)?;
        Ok(bytes)
    }

    pub fn describe_corruption(&self, offset: u64) -> io::Error {
        let path = self.path.display();
        let message = format!("corrupt data at offset {offset} of {path}");
        io::Error::new(io::ErrorKind::InvalidData, message)
    }

    /// Returns 0 if the file is missing.
    pub fn measure_size(&self) -> u64 {
        self.path.metadata().map_or(0, |metadata| metadata.len())
    }

    pub fn synchronize(&self) -> io::Result<()> {
        File::open(&self.path)?.sync_data()
    }

    pub fn remove(&self) {
        self.directory.remove_file(&self.path);
    }
}

impl Drop for BlockFile {
    fn drop(&mut self) {
        if self.is_temporary {
            self.remove();
        }
    }
}

/// One account for all blocks of a member, because an account rounds its bytes.
pub struct BlockMemory(Mutex<MemoryAccount>);

impl BlockMemory {
    pub fn new(budget: &Arc<MemoryBudget>) -> Arc<Self> {
        Arc::new(Self(Mutex::new(MemoryAccount::new(budget))))
    }

    fn add_bytes(&self, byte_count: isize) {
        let account = &mut *self.0.lock();
        account.set_bytes(account.get_bytes().strict_add_signed(byte_count));
    }
}

struct ResidentBytes {
    bytes: Arc<[u8]>,
    memory: Arc<BlockMemory>,
}

impl Drop for ResidentBytes {
    fn drop(&mut self) {
        self.memory.add_bytes(-(self.bytes.len() as isize));
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct BlockHeader {
    pub row_count: u32,
    pub length: u64,
    checksum: u64,
    /// The length and the checksum of the first bytes, which hold the states without their payloads.
    states: (u64, u64),
}

/// At least one of the two is present.
struct BlockState {
    resident: Option<ResidentBytes>,
    location: Option<(Arc<BlockFile>, u64)>,
}

pub struct Block {
    pub header: BlockHeader,
    state: Mutex<BlockState>,
    /// Of flat states, once a merge has decoded them.
    pub bounds: OnceLock<BlockBounds>,
}

impl Block {
    pub fn new(row_count: usize, bytes: &[u8], memory: &Arc<BlockMemory>) -> Arc<Self> {
        Self::with_payloads(row_count, bytes, bytes.len(), memory)
    }

    /// The payloads follow the first `state_length` of `bytes`.
    pub fn with_payloads(
        row_count: usize,
        bytes: &[u8],
        state_length: usize,
        memory: &Arc<BlockMemory>,
    ) -> Arc<Self> {
        memory.add_bytes(bytes.len() as isize);
        let resident = ResidentBytes {
            bytes: bytes.into(),
            memory: Arc::clone(memory),
        };
        Arc::new(Self {
            header: BlockHeader {
                row_count: row_count as u32,
                length: bytes.len() as u64,
                checksum: xxh3_64(bytes),
                states: (state_length as u64, xxh3_64(&bytes[..state_length])),
            },
            state: Mutex::new(BlockState {
                resident: Some(resident),
                location: None,
            }),
            bounds: OnceLock::new(),
        })
    }

    pub fn from_location(header: BlockHeader, file: &Arc<BlockFile>, offset: u64) -> Arc<Self> {
        let state = Mutex::new(BlockState {
            resident: None,
            location: Some((Arc::clone(file), offset)),
        });
        Arc::new(Self {
            header,
            state,
            bounds: OnceLock::new(),
        })
    }

    pub fn get_row_count(&self) -> usize {
        self.header.row_count as usize
    }

    /// Returns the bytes, which have passed their checksum if they come from a file. An error is `InvalidData`.
    pub fn read_bytes(&self) -> io::Result<Arc<[u8]>> {
        self.read_prefix((self.header.length, self.header.checksum))
    }

    /// Like [`Self::read_bytes`], but the payloads may be missing.
    pub fn read_states(&self) -> io::Result<Arc<[u8]>> {
        self.read_prefix(self.header.states)
    }

    fn read_prefix(&self, (length, checksum): (u64, u64)) -> io::Result<Arc<[u8]>> {
        let (file, offset) = match &*self.state.lock() {
            BlockState {
                resident: Some(resident),
                ..
            } => return Ok(Arc::clone(&resident.bytes)),
            BlockState { location, .. } => location.clone().expect("an evicted block has a file"),
        };
        let bytes = (file.read_bytes(offset, length))
            .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
        match xxh3_64(&bytes) == checksum {
            true => Ok(bytes.into()),
            false => Err(file.describe_corruption(offset)),
        }
    }

    /// Records that `file` has the block at `offset`.
    pub fn set_location(&self, file: &Arc<BlockFile>, offset: u64) {
        self.state.lock().location = Some((Arc::clone(file), offset));
    }

    /// Frees the memory of the block if a file has it. Returns whether one does.
    pub fn evict_bytes(&self) -> bool {
        let state = &mut *self.state.lock();
        state.resident.take_if(|_| state.location.is_some());
        state.location.is_some()
    }
}

/// Moves `blocks` out of memory. Those that no file has go to a new temporary one.
pub fn spill_blocks<'a>(
    blocks: impl IntoIterator<Item = &'a Arc<Block>>,
    directory: &Arc<RunDirectory>,
) -> io::Result<()> {
    let unsaved = Vec::from_iter(blocks.into_iter().filter(|block| !block.evict_bytes()));
    if unsaved.is_empty() {
        return Ok(());
    }
    let file = BlockFile::create_temporary(directory);
    let size = unsaved.iter().map(|block| block.header.length).sum();
    file.reserve_space(size, Importance::Required)?;
    let (writer, mut offset) = (file.open_writer()?, 0);
    for block in unsaved {
        writer.write_all_at(&block.read_bytes()?, offset)?;
        let state = &mut *block.state.lock();
        // The writer of a chain may have saved the block meanwhile.
        (state.location).get_or_insert_with(|| (Arc::clone(&file), offset));
        state.resident = None;
        offset += block.header.length;
    }
    Ok(())
}

/// Blocks whose rows ascend from the first to the last.
///
/// In a history a section is one level, or several small ones. It then has one block of rows, which
/// follows a block without rows that holds the level of each.
#[derive(Serialize, Deserialize)]
pub struct Section<B = Arc<Block>> {
    pub levels: Range<u32>,
    /// The states of the rows, computed before they were encoded.
    pub tally: CountChecksum,
    pub blocks: Vec<B>,
}

impl Section {
    /// Creates a section that is no level.
    pub fn from_blocks(blocks: Vec<Arc<Block>>, tally: CountChecksum) -> Self {
        Self {
            levels: 0..0,
            tally,
            blocks,
        }
    }

    pub fn iterate_row_blocks(&self) -> impl Iterator<Item = &Arc<Block>> {
        self.blocks.iter().filter(|block| block.get_row_count() > 0)
    }

    /// Returns the rows of the longest block. They depend on the memory of the member that has encoded it.
    pub fn get_max_block_length(&self) -> usize {
        (self.blocks.iter().map(|it| it.get_row_count()).max()).unwrap_or(0)
    }

    pub fn count_rows(&self) -> u64 {
        let headers = self.blocks.iter().map(|block| block.header);
        headers.map(|header| u64::from(header.row_count)).sum()
    }
}
