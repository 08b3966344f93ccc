//! The tables of the database.

use anyhow::Result;
use redb::{MultimapTableDefinition, TableDefinition, WriteTransaction};

use crate::RunId;

/// Single values by name.
pub const RECORDS: TableDefinition<&str, &[u8]> = TableDefinition::new("records");
/// Log entries by index.
pub const ENTRIES: TableDefinition<u64, &[u8]> = TableDefinition::new("entries");
pub const RUNS: TableDefinition<RunId, &[u8]> = TableDefinition::new("runs");
pub const SUMMARIES: TableDefinition<RunId, &[u8]> = TableDefinition::new("summaries");
/// Run ids by submission key, and by the hash of the request. The key of a deleted run may be used again.
pub const KEYS: MultimapTableDefinition<&str, RunId> = MultimapTableDefinition::new("run_keys");

pub fn create_tables(transaction: &WriteTransaction) -> Result<()> {
    for table in [ENTRIES, RUNS, SUMMARIES] {
        transaction.open_table(table)?;
    }
    transaction.open_multimap_table(KEYS)?;
    Ok(())
}
