//! Faults of the data directory of a node that is not running.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use fastrand::Rng;
use walkdir::WalkDir;

pub struct Disk {
    pub data_directory: PathBuf,
}

impl Disk {
    fn get_snapshot_directory(&self) -> PathBuf {
        self.data_directory.with_extension("snapshot")
    }

    pub fn save_snapshot(&self) -> Result<()> {
        replace_directory(&self.data_directory, &self.get_snapshot_directory())
    }

    pub fn restore_snapshot(&self) -> Result<()> {
        replace_directory(&self.get_snapshot_directory(), &self.data_directory)
    }

    pub fn remove_data(&self) -> Result<()> {
        Ok(fs::remove_dir_all(&self.data_directory)?)
    }

    /// Truncates each segment file, inverts one of its bits, or leaves it intact.
    pub fn damage_segments(&self, rng: &mut Rng) -> Result<()> {
        // The number of files depends on timing, and must not shift the seed's later choices.
        let mut rng = rng.fork();
        let segment_directory = self.data_directory.join("segments");
        for entry in WalkDir::new(&self.data_directory) {
            let path = entry?.into_path();
            if !path.starts_with(&segment_directory) || !path.is_file() {
                continue;
            }
            let mut bytes = fs::read(&path)?;
            match (rng.choice(0..bytes.len()), rng.u8(..3)) {
                (Some(index), 0) => bytes.truncate(index),
                (Some(index), 1) => bytes[index] ^= 1 << rng.u8(..8),
                _ => continue,
            }
            fs::write(path, bytes)?;
        }
        Ok(())
    }
}

fn replace_directory(source: &Path, destination: &Path) -> Result<()> {
    if destination.exists() {
        fs::remove_dir_all(destination)?;
    }
    dircpy::copy_dir(source, destination).with_context(|| format!("cannot copy {source:?}"))
}
