//! A node's disk, and its faults.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use fastrand::Rng;
use walkdir::WalkDir;

use crate::command::{Program, format_path};
use crate::namespace::Namespace;

pub const DATA_DIRECTORY: &str = "data";
pub const TOKEN_FILE: &str = "worker.token";
pub const CLUSTER_FILE: &str = "cluster.toml";

/// A directory with the node's own copy of the configuration, and its data directory.
pub struct Disk {
    /// As this process sees it, which differs from the node's path if the disk is a tmpfs.
    directory: PathBuf,
    snapshot_directory: PathBuf,
    /// Holds the tmpfs of a disk that can be filled.
    pub mount_namespace: Option<Namespace>,
}

impl Disk {
    /// Creates an empty disk in `directory`, which must be absolute.
    pub fn create(directory: &Path, is_fillable: bool) -> Result<Self> {
        let mut disk = Self {
            directory: directory.into(),
            snapshot_directory: directory.with_extension("snapshot"),
            mount_namespace: None,
        };
        fs::create_dir(directory)?;
        if is_fillable {
            let namespace = Namespace::create("--mount")?;
            let path = format_path(directory)?;
            let mount = namespace.wrap_program(&Program::new("mount"));
            mount.run_checked(&["--types=tmpfs", "--options=size=1G", "tmpfs", path])?;
            disk.directory = format!("/proc/{}/root{path}", namespace.get_pid()).into();
            disk.mount_namespace = Some(namespace);
        }
        Ok(disk)
    }

    /// Copies the files `names` from `source_directory`, and saves a first snapshot.
    pub fn install_configuration(&self, source_directory: &Path, names: &[&str]) -> Result<()> {
        for name in names {
            fs::copy(source_directory.join(name), self.directory.join(name))?;
        }
        fs::create_dir(self.directory.join(DATA_DIRECTORY))?;
        self.save_snapshot()
    }

    /// Copies the file `name` from `source_directory`. With `includes_snapshot`, no rollback undoes that.
    pub fn update_file(
        &self,
        source_directory: &Path,
        name: &str,
        includes_snapshot: bool,
    ) -> Result<()> {
        let directories = [&self.directory, &self.snapshot_directory];
        for directory in &directories[..=usize::from(includes_snapshot)] {
            let temporary_path = directory.join("update");
            fs::copy(source_directory.join(name), &temporary_path)?;
            fs::rename(temporary_path, directory.join(name))?;
        }
        Ok(())
    }

    /// Returns the logs in the last snapshot.
    pub fn list_old_logs(&self) -> Result<Vec<PathBuf>> {
        let entries = fs::read_dir(self.snapshot_directory.join(DATA_DIRECTORY))?;
        let mut paths = (entries.map(|entry| Ok(entry?.path()))).collect::<Result<Vec<_>>>()?;
        paths.retain(|path| path.extension().is_some_and(|it| it == "redb"));
        Ok(paths)
    }

    /// Leaves only `free_byte_count` bytes free, until the returned file is dropped.
    pub fn fill_space(&self, free_byte_count: u64) -> Result<File> {
        ensure!(self.mount_namespace.is_some(), "only a tmpfs may be filled");
        let mut file = tempfile::tempfile_in(&self.directory)?;
        let error = io::copy(&mut io::repeat(0), &mut file).expect_err("the input is infinite");
        ensure!(error.kind() == ErrorKind::StorageFull, error);
        file.set_len(file.metadata()?.len().saturating_sub(free_byte_count))?;
        Ok(file)
    }

    pub fn save_snapshot(&self) -> Result<()> {
        replace_directory(&self.directory, &self.snapshot_directory)
    }

    pub fn restore_data(&self) -> Result<()> {
        let snapshot = self.snapshot_directory.join(DATA_DIRECTORY);
        replace_directory(&snapshot, &self.directory.join(DATA_DIRECTORY))
    }

    pub fn restore_data_and_configuration(&self) -> Result<()> {
        replace_directory(&self.snapshot_directory, &self.directory)
    }

    pub fn remove_data(&self) -> Result<()> {
        let path = self.directory.join(DATA_DIRECTORY);
        if path.exists() {
            fs::remove_dir_all(path)?;
        }
        Ok(())
    }

    /// Truncates each segment file, inverts one of its bits, or leaves it intact. Returns the
    /// number of damaged files.
    pub fn damage_segments(&self, rng: &mut Rng) -> Result<usize> {
        // The number of files depends on timing, and must not shift the seed's later choices.
        let mut rng = rng.fork();
        let segment_directory = self.directory.join(DATA_DIRECTORY).join("segments");
        let mut damaged_file_count = 0;
        for entry in WalkDir::new(&self.directory) {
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
    Program::new("cp")
        .run_checked(&["-r", format_path(source)?, format_path(destination)?])
        .map(drop)
}
