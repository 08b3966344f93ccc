//! A node's data directory, and its faults.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use fastrand::Rng;
use walkdir::WalkDir;

use crate::command::{Program, format_path};
use crate::namespace::Namespace;

pub struct Disk {
    /// As this process sees it, which differs from the node's path if the disk is a tmpfs.
    data_directory: PathBuf,
    snapshot_directory: PathBuf,
    /// Holds the tmpfs of a disk that can be filled.
    pub mount_namespace: Option<Namespace>,
}

impl Disk {
    /// Creates an empty disk and snapshot in `directory`, which must be absolute.
    pub fn create(directory: &Path, is_fillable: bool) -> Result<Self> {
        let mut disk = Self {
            data_directory: directory.join("data"),
            snapshot_directory: directory.with_extension("snapshot"),
            mount_namespace: None,
        };
        fs::create_dir(directory)?;
        fs::create_dir(&disk.snapshot_directory)?;
        if is_fillable {
            let namespace = Namespace::create("--mount")?;
            let path = format_path(directory)?;
            let mount = namespace.wrap_program(&Program::new("mount"));
            mount.run_checked(&["--types=tmpfs", "--options=size=1G", "tmpfs", path])?;
            disk.data_directory = format!("/proc/{}/root{path}/data", namespace.get_pid()).into();
            disk.mount_namespace = Some(namespace);
        }
        Ok(disk)
    }

    /// Leaves only `free_byte_count` bytes free, until the returned file is dropped.
    pub fn fill_space(&self, free_byte_count: u64) -> Result<File> {
        ensure!(self.mount_namespace.is_some(), "only a tmpfs may be filled");
        let mut file = tempfile::tempfile_in(self.data_directory.with_file_name(""))?;
        let error = io::copy(&mut io::repeat(0), &mut file).expect_err("the input is infinite");
        ensure!(error.kind() == ErrorKind::StorageFull, error);
        file.set_len(file.metadata()?.len().saturating_sub(free_byte_count))?;
        Ok(file)
    }

    pub fn save_snapshot(&self) -> Result<()> {
        replace_directory(&self.data_directory, &self.snapshot_directory)
    }

    pub fn restore_snapshot(&self) -> Result<()> {
        replace_directory(&self.snapshot_directory, &self.data_directory)
    }

    pub fn remove_data(&self) -> Result<()> {
        Ok(fs::remove_dir_all(&self.data_directory)?)
    }

    /// Truncates each segment file, inverts one of its bits, or leaves it intact. Returns the
    /// number of damaged files.
    pub fn damage_segments(&self, rng: &mut Rng) -> Result<usize> {
        // The number of files depends on timing, and must not shift the seed's later choices.
        let mut rng = rng.fork();
        let segment_directory = self.data_directory.join("segments");
        let mut damaged_file_count = 0;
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
            damaged_file_count += 1;
        }
        Ok(damaged_file_count)
    }
}

fn replace_directory(source: &Path, destination: &Path) -> Result<()> {
    if destination.exists() {
        fs::remove_dir_all(destination)?;
    }
    Program::new("cp").run_checked(&["-r", format_path(source)?, format_path(destination)?])
}
