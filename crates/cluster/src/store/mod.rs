//! A node's database: the entries of the log, its latest snapshot and the runs that have ended.

mod backup_file;
mod deletion;
#[cfg(test)]
mod durability_tests;
mod inspection;
mod legacy;
mod log_copy;
mod replay;
mod restore;
mod reuse;
mod row;
mod runs;
mod tables;

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::RwLock;
use redb::{
    CompactionError, CompactionMode, Database, Durability, ReadTransaction, ReadableDatabase,
    ReadableTable, WriteTransaction,
};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use self::backup_file::{BackupSummary, BackupWriter};
pub use self::deletion::remove_runs;
pub use self::inspection::inspect_owner;
pub use self::log_copy::LogCopy;
use self::row::{decode_postcard_row, encode_postcard_row};
pub use self::row::{decode_row, encode_row, get_decoded_length};
pub use self::tables::ENTRIES;
use self::tables::RECORDS;

/// Versions 3 and 4 read the rows of version 2 unchanged, but write some that earlier builds would misread.
const FORMAT_VERSION: u32 = 4;
/// The owner of the log of a single machine.
pub const LOCAL_OWNER: &str = "local runs";
/// The ids that such a log has deleted.
pub const DELETED_RECORD: &str = "deleted";
/// Marks the log of a member whose cluster an earlier release has created.
pub const UPGRADE_RECORD: &str = "upgrade";
/// The first word of the owner of a member's log. Earlier releases used "node".
pub const MEMBER_OWNER_PREFIX: &str = "member";
const MAX_RESERVE_BYTES: u64 = 256 << 20;
const CACHE_BYTES: usize = 1 << 20;
/// redb reports this progress only before it rolls back a one-phase commit with a bad checksum.
const ROLLBACK_PROGRESS: f64 = 0.3;

/// The cause with which an intact log of another owner or a later version is refused.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct ForeignLog(pub String);

pub struct Store {
    /// Only [`Self::shrink_file`] locks it for writing.
    database: RwLock<Database>,
    path: PathBuf,
}

impl Store {
    /// Opens or creates the database at `path`. Refuses one whose owner is not `owner`.
    pub fn open(path: &Path, owner: &str) -> Result<Self> {
        let store = if path.exists() {
            Self::open_database(path, Some(owner))
        } else {
            Self::create_database(path, owner)
        };
        store.with_context(|| format!("cannot use the log {}", path.display()))
    }

    /// redb cannot open a file whose creation was interrupted, so `path` appears only afterwards.
    fn create_database(path: &Path, owner: &str) -> Result<Self> {
        std::fs::create_dir_all(path.with_file_name(""))?;
        let directory = path.with_file_name(".");
        let file = tempfile::NamedTempFile::new_in(&directory)?;
        let database = create_builder().create(file.path())?;
        let store = Self {
            database: database.into(),
            path: path.to_owned(),
        };
        store.write(Durability::Immediate, |transaction| {
            tables::create_tables(transaction)?;
            write_header(transaction, "version", &FORMAT_VERSION)?;
            write_header(transaction, "owner", &owner)
        })?;
        file.persist_noclobber(path)?;
        sync_ancestors(path)?;
        Ok(store)
    }

    fn open_database(path: &Path, owner: Option<&str>) -> Result<Self> {
        let database = create_builder().open(path)?;
        let store = Self {
            database: database.into(),
            path: path.to_owned(),
        };
        // After a process crash, the page cache can hold a commit that the disk lacks.
        File::open(path)?.sync_data()?;
        let version: u32 = store.read_header("version")?;
        ensure!(
            (1..=FORMAT_VERSION).contains(&version),
            ForeignLog(format!(
                "it has format version {version}, but this checker reads only versions 1 to {FORMAT_VERSION}"
            ))
        );
        let actual_owner = store.read_owner()?;
        if let Some(owner) = owner.filter(|&owner| owner != actual_owner) {
            bail!(ForeignLog(format!(
                "it belongs to {actual_owner}, not to {owner}"
            )));
        }
        if version < FORMAT_VERSION {
            store.write(Durability::Immediate, |transaction| {
                if version == 1 {
                    legacy::migrate_version1_rows(transaction)?;
                }
                write_header(transaction, "version", &FORMAT_VERSION)
            })?;
        }
        Ok(store)
    }

    fn read_header<T: DeserializeOwned>(&self, name: &str) -> Result<T> {
        let table = self.begin_read()?.open_table(RECORDS)?;
        let row = table.get(name)?;
        decode_postcard_row(row.with_context(|| format!("it has no {name}"))?.value())
    }

    pub fn read_owner(&self) -> Result<String> {
        self.read_header("owner")
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    pub fn begin_read(&self) -> Result<ReadTransaction> {
        Ok(self.database.read().begin_read()?)
    }

    /// Runs `change` in one transaction. A durable commit makes all earlier commits durable too.
    pub fn write(
        &self,
        durability: Durability,
        change: impl FnOnce(&WriteTransaction) -> Result<()>,
    ) -> Result<()> {
        let mut transaction = self.database.read().begin_write()?;
        transaction.set_durability(durability)?;
        // The header names a commit only after an fsync of its pages has succeeded. With one phase,
        // the next open would adopt a failed commit from the page cache, and would take a damaged
        // last commit for an interrupted one.
        transaction.set_two_phase_commit(true);
        change(&transaction)?;
        Ok(transaction.commit()?)
    }

    /// Returns free pages to the file system. That blocks reads for a time that grows with the
    /// remaining data, so it is done only if a quarter of the file is free. New rows reuse the rest.
    pub fn shrink_file(&self) -> Result<()> {
        let statistics = self.database.read().begin_write()?.stats()?;
        let used_bytes =
            (statistics.leaf_pages() + statistics.branch_pages()) * statistics.page_size() as u64;
        if 4 * used_bytes.max(statistics.stored_bytes()) > 3 * self.path.metadata()?.len() {
            return Ok(());
        }
        let mut database = self.database.write();
        loop {
            match database.compact(CompactionMode::Balanced) {
                // No read can begin, so the remaining ones end.
                Err(CompactionError::TransactionInProgress) => std::thread::yield_now(),
                result => return Ok(result.map(drop)?),
            }
        }
    }

    /// Whether the disk has so little room that it should be kept for the runs in the queue.
    pub fn is_disk_low(&self) -> bool {
        rustix::fs::statvfs(&self.path).is_ok_and(|disk| {
            let reserve_bytes = MAX_RESERVE_BYTES.min(disk.f_blocks * disk.f_frsize / 4);
            disk.f_bavail * disk.f_frsize < reserve_bytes
        })
    }

    pub fn read_record<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>> {
        let table = self.begin_read()?.open_table(RECORDS)?;
        let row = table.get(name)?;
        row.map(|row| decode_row(row.value())).transpose()
    }
}

/// Makes the name of `path` durable, with those of the directories that were created for it.
fn sync_ancestors(path: &Path) -> io::Result<()> {
    let (mut child, mut parent_path) = (path.metadata()?, path.with_file_name("."));
    loop {
        let parent = match File::open(&parent_path) {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => return Ok(()),
            result => result?,
        };
        let metadata = parent.metadata()?;
        let is_top =
            child.is_dir() && (metadata.dev() != child.dev() || metadata.ino() == child.ino());
        if is_top {
            return Ok(());
        }
        parent.sync_all()?;
        child = metadata;
        parent_path.push("..");
    }
}

fn create_builder() -> redb::Builder {
    let mut builder = Database::builder();
    builder.set_cache_size(CACHE_BYTES);
    // By default, redb verifies checksums only after an unclean shutdown.
    builder.set_check_integrity_on_open(true);
    builder.set_repair_callback(|session| {
        if session.progress() == ROLLBACK_PROGRESS {
            tracing::warn!(
                "discarded the last commit of the log, which an earlier version wrote; it was \
                 interrupted, or the file is damaged"
            );
        }
    });
    builder
}

fn write_header(transaction: &WriteTransaction, name: &str, value: &impl Serialize) -> Result<()> {
    let mut table = transaction.open_table(RECORDS)?;
    table.insert(name, encode_postcard_row(value)?.as_slice())?;
    Ok(())
}

pub fn write_record(
    transaction: &WriteTransaction,
    name: &str,
    value: &impl Serialize,
) -> Result<()> {
    let mut table = transaction.open_table(RECORDS)?;
    table.insert(name, encode_row(value)?.as_slice())?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_open_error(path: &Path, owner: &str) -> String {
        format!("{:#}", Store::open(path, owner).err().unwrap())
    }

    #[test]
    fn refuses_another_owner() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("log.redb");
        Store::open(&path, "node 1").unwrap();
        assert!(get_open_error(&path, "node 2").contains("belongs to node 1, not to node 2"));
    }

    #[test]
    fn refuses_a_value_with_a_flipped_bit() {
        const VALUE: &[u8] = b"a saved result";
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("log.redb");
        Store::open(&path, "node 1")
            .unwrap()
            .write(Durability::Immediate, |transaction| {
                write_header(transaction, "value", &VALUE)
            })
            .unwrap();
        let mut bytes = std::fs::read(&path).unwrap();
        let offset = bytes
            .windows(VALUE.len())
            .position(|window| window == VALUE);
        bytes[offset.unwrap()] ^= 1;
        std::fs::write(&path, bytes).unwrap();
        assert!(get_open_error(&path, "node 1").contains("corrupted"));
    }

    #[test]
    fn refuses_a_row_with_any_flipped_bit() {
        let row = encode_row(&"verified").unwrap();
        assert_eq!(decode_row::<String>(&row).unwrap(), "verified");
        for bit in 0..8 * row.len() {
            let mut damaged = row.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(decode_row::<String>(&damaged).is_err(), "bit {bit}");
        }
    }

    #[test]
    fn refuses_an_unknown_version() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("log.redb");
        Store::open(&path, "node 1")
            .unwrap()
            .write(Durability::Immediate, |transaction| {
                write_header(transaction, "version", &99u32)
            })
            .unwrap();
        assert!(get_open_error(&path, "node 1").contains("format version 99"));
    }
}
