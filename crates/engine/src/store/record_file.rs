//! Append-only files of checksummed records.
//!
//! A record is its length (8 bytes), its checksum (8 bytes) and its payload. The checksum covers
//! the format version, the run's identity, the plan, the generation, the file name and the record's
//! offset, so a record from anywhere else reads as corrupt.

use std::fs::{self, File, OpenOptions};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytemuck::Pod;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const FORMAT_VERSION: u32 = 1;
const HEADER_SIZE: u64 = 16;
/// This much of the disk is left to the replicated log, whose data cannot be recomputed.
const RESERVED_BYTES: u64 = 64 << 20;

/// The directory of one member's files for one run.
#[derive(Clone)]
pub struct RunDirectory {
    pub path: PathBuf,
    pub identity: [u8; 32],
    pub plan_fingerprint: u64,
    pub written_bytes: Arc<AtomicU64>,
}

impl RunDirectory {
    /// Returns an empty view of the file. Its first append overwrites what the file holds.
    pub fn get_file(&self, name: &str, generation: u32) -> RecordFile {
        let versions = [FORMAT_VERSION, generation].map(u32::to_le_bytes);
        RecordFile {
            path: self.path.join(name),
            seed: xxh3_64_with_seed(
                &[&self.identity, versions.as_flattened(), name.as_bytes()].concat(),
                self.plan_fingerprint,
            ),
            is_temporary: false,
            length: 0,
            written_bytes: Arc::clone(&self.written_bytes),
        }
    }

    /// Like [`Self::get_file`], for a file that only this view reads. Other members and earlier
    /// contents have the same name, so the checksum also covers a random number.
    pub fn get_temporary_file(&self, name: &str) -> RecordFile {
        RecordFile {
            is_temporary: true,
            ..self.get_file(name, 0)
        }
    }
}

#[derive(Clone)]
pub struct RecordFile {
    pub path: PathBuf,
    seed: u64,
    is_temporary: bool,
    /// The offset of the next record. Lowering it discards records.
    pub length: u64,
    written_bytes: Arc<AtomicU64>,
}

impl RecordFile {
    /// Appends a record and returns its offset.
    pub fn append_record<T: Pod>(&mut self, payload: &[T]) -> io::Result<u64> {
        self.append_with_reserve(bytemuck::cast_slice(payload), 0)
    }

    /// Like [`Self::append_record`], but fails unless a further `reserve` bytes stay free.
    pub fn append_with_reserve(&mut self, payload: &[u8], reserve: u64) -> io::Result<u64> {
        let offset = self.length;
        if self.is_temporary && offset == 0 {
            self.seed = RandomState::new().hash_one(self.seed);
        }
        let checksum = xxh3_64_with_seed(payload, self.seed ^ offset);
        let header = [payload.len() as u64, checksum].map(u64::to_le_bytes);
        let file =
            (OpenOptions::new().write(true).create(true).truncate(false)).open(&self.path)?;
        let disk = rustix::fs::fstatvfs(&file)?;
        let free_bytes = disk.f_bavail.saturating_mul(disk.f_frsize);
        if free_bytes < RESERVED_BYTES + reserve + payload.len() as u64 {
            return Err(io::ErrorKind::StorageFull.into());
        }
        file.write_all_at(header.as_flattened(), offset)?;
        file.write_all_at(payload, offset + HEADER_SIZE)?;
        self.length += HEADER_SIZE + payload.len() as u64;
        self.written_bytes
            .fetch_add(self.length - offset, Ordering::Relaxed);
        Ok(offset)
    }

    /// Reads the record at `offset`, and advances `offset` past it.
    pub fn read_record<T: Pod>(&self, offset: &mut u64) -> io::Result<Vec<T>> {
        let file = File::open(&self.path)?;
        let mut header = [[0; 8]; 2];
        file.read_exact_at(header.as_flattened_mut(), *offset)?;
        let [length, checksum] = header.map(u64::from_le_bytes);
        let describe_corruption = || {
            io::Error::other(format!(
                "corrupt record at {offset} of {}",
                self.path.display()
            ))
        };
        if length > file.metadata()?.len() {
            return Err(describe_corruption());
        }
        let mut payload = vec![T::zeroed(); length as usize / size_of::<T>()];
        let bytes = bytemuck::cast_slice_mut(&mut payload);
        file.read_exact_at(bytes, *offset + HEADER_SIZE)?;
        if xxh3_64_with_seed(bytes, self.seed ^ *offset) != checksum {
            return Err(describe_corruption());
        }
        *offset += HEADER_SIZE + length;
        Ok(payload)
    }

    pub fn synchronize(&self) -> io::Result<()> {
        File::open(&self.path)?.sync_data()
    }

    /// Deletes the file if this view has written to it. A file that stays behind is harmless.
    pub fn remove(&mut self) {
        if std::mem::take(&mut self.length) > 0 {
            let _ = fs::remove_file(&self.path);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_temporary_file_refuses_the_records_of_another_view_or_time() {
        let temporary_directory = tempfile::tempdir().unwrap();
        let directory = RunDirectory {
            path: temporary_directory.path().to_owned(),
            identity: [0; 32],
            plan_fingerprint: 0,
            written_bytes: Arc::default(),
        };
        let mut file = directory.get_temporary_file("sent");
        file.append_record(&[1_u8]).unwrap();
        assert_eq!(file.read_record::<u8>(&mut 0).unwrap(), [1]);
        let mut reused_file = file.clone();
        reused_file.remove();
        for mut other in [directory.get_temporary_file("sent"), reused_file] {
            other.append_record(&[2_u8]).unwrap();
            assert!(file.read_record::<u8>(&mut 0).is_err());
        }
    }
}
