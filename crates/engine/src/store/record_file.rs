//! Append-only files of checksummed records.
//!
//! A record is its length (8 bytes), its checksum (8 bytes) and its payload. The checksum covers
//! the format version, the run's fingerprint, the strategy, the file name and the record's
//! offset, so a record from anywhere else reads as corrupt.

use std::fs::{File, OpenOptions};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, BufWriter, Seek, SeekFrom, Write};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::directory::{Importance, RunDirectory};

const FORMAT_VERSION: u64 = 2;
const HEADER_SIZE: u64 = 16;

/// A view of a file. Its first append overwrites what the file holds.
#[derive(Clone)]
pub struct RecordFile {
    directory: Arc<RunDirectory>,
    pub path: PathBuf,
    seed: u64,
    is_temporary: bool,
    /// The offset of the next record. Lowering it discards records.
    pub length: u64,
}

impl RecordFile {
    /// Only a view with the same `name` and `identity` can read the records.
    pub fn new(directory: &Arc<RunDirectory>, name: &str, identity: u64) -> Self {
        Self {
            directory: Arc::clone(directory),
            path: directory.path.join(name),
            seed: xxh3_64_with_seed(name.as_bytes(), identity ^ FORMAT_VERSION),
            is_temporary: false,
            length: 0,
        }
    }

    /// Creates a view of a file that only this view reads. Other members and earlier contents have
    /// the same name, so the checksum also covers a random number.
    pub fn create_temporary(directory: &Arc<RunDirectory>, name: &str) -> Self {
        Self {
            is_temporary: true,
            ..Self::new(directory, name, 0)
        }
    }

    /// Appends a record and returns its offset.
    pub fn append_record(&mut self, payload: &[u8], importance: Importance) -> io::Result<u64> {
        Ok(self.append_records(&[payload], importance)?[0])
    }

    /// Appends all records or none, and returns their offsets.
    pub fn append_records(
        &mut self,
        payloads: &[impl AsRef<[u8]>],
        importance: Importance,
    ) -> io::Result<Vec<u64>> {
        if self.is_temporary && self.length == 0 {
            self.seed = RandomState::new().hash_one(self.seed);
        }
        let sizes = payloads.iter().map(|payload| payload.as_ref().len() as u64);
        let end = self.length + sizes.map(|size| HEADER_SIZE + size).sum::<u64>();
        self.directory.reserve_space(&self.path, end, importance)?;
        let open_file =
            || (OpenOptions::new().write(true).create(true).truncate(false)).open(&self.path);
        let mut file = self.directory.run_in_directory(open_file)?;
        file.seek(SeekFrom::Start(self.length))?;
        let (mut writer, mut offset) = (BufWriter::new(file), self.length);
        let mut offsets = Vec::new();
        for payload in payloads.iter().map(AsRef::as_ref) {
            let checksum = xxh3_64_with_seed(payload, self.seed ^ offset);
            let header = [payload.len() as u64, checksum].map(u64::to_le_bytes);
            writer.write_all(header.as_flattened())?;
            writer.write_all(payload)?;
            offsets.push(offset);
            offset += HEADER_SIZE + payload.len() as u64;
        }
        writer.flush()?;
        self.length = end;
        Ok(offsets)
    }

    /// Reads the record at `offset`, and advances `offset` past it.
    pub fn read_record(&self, offset: &mut u64) -> io::Result<Vec<u8>> {
        self.open_reader()?.read_record(offset)
    }

    pub fn open_reader(&self) -> io::Result<RecordReader<'_>> {
        let file = File::open(&self.path)?;
        let size = file.metadata()?.len();
        Ok(RecordReader {
            view: self,
            file,
            size,
        })
    }

    pub fn synchronize(&self) -> io::Result<()> {
        File::open(&self.path)?.sync_data()
    }

    /// Deletes the file if this view has written to it.
    pub fn remove(&mut self) {
        if std::mem::take(&mut self.length) > 0 {
            self.directory.remove_file(&self.path);
        }
    }
}

/// Reads several of the records that a file had when it was opened.
pub struct RecordReader<'a> {
    view: &'a RecordFile,
    file: File,
    size: u64,
}

impl RecordReader<'_> {
    /// See [`RecordFile::read_record`].
    pub fn read_record(&self, offset: &mut u64) -> io::Result<Vec<u8>> {
        let mut header = [[0; 8]; 2];
        (self.file).read_exact_at(header.as_flattened_mut(), *offset)?;
        let [length, checksum] = header.map(u64::from_le_bytes);
        let describe_corruption = || {
            let path = self.view.path.display();
            io::Error::other(format!("corrupt record at {offset} of {path}"))
        };
        if length > self.size {
            return Err(describe_corruption());
        }
        let mut payload = vec![0; length as usize];
        (self.file).read_exact_at(&mut payload, *offset + HEADER_SIZE)?;
        if xxh3_64_with_seed(&payload, self.view.seed ^ *offset) != checksum {
            return Err(describe_corruption());
        }
        *offset += HEADER_SIZE + length;
        Ok(payload)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_temporary_file_refuses_the_records_of_another_view_or_time() {
        let temporary_directory = tempfile::tempdir().unwrap();
        let directory = Arc::new(RunDirectory::open(temporary_directory.path().into(), None));
        let mut file = RecordFile::create_temporary(&directory, "sent");
        file.append_record(&[1_u8], Importance::Required).unwrap();
        assert_eq!(file.read_record(&mut 0).unwrap(), [1]);
        let mut reused_file = file.clone();
        reused_file.remove();
        for mut other in [
            RecordFile::create_temporary(&directory, "sent"),
            reused_file,
        ] {
            other.append_record(&[2_u8], Importance::Required).unwrap();
            assert!(file.read_record(&mut 0).is_err());
        }
    }
}
