//! Creates, renames and deletes files so that a crash leaves the old state or the new one.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;

use anyhow::{Context, Result};

/// Replaces `path` with a file that holds `content` and that only its owner can read.
pub fn write_file_atomically(path: &Path, content: &[u8]) -> Result<()> {
    let write_file = || -> Result<()> {
        let mut file = tempfile::NamedTempFile::new_in(path.with_file_name("."))?;
        file.write_all(content)?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        Ok(sync_directory(path)?)
    };
    write_file().with_context(|| format!("cannot write {}", path.display()))
}

pub fn remove_file_durably(path: &Path) -> io::Result<()> {
    std::fs::remove_file(path)?;
    sync_directory(path)
}

/// Both paths must be in one directory.
pub fn rename_file_durably(path: &Path, new_path: &Path) -> io::Result<()> {
    std::fs::rename(path, new_path)?;
    sync_directory(path)
}

fn sync_directory(file_path: &Path) -> io::Result<()> {
    File::open(file_path.with_file_name("."))?.sync_all()
}
