//! The format of the cluster file, and its atomic replacement.

use std::collections::BTreeSet;
use std::fs::{File, Metadata};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, MetadataExt, fchown};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use toml_edit::{DocumentMut, Item};

use super::{ClusterConfig, NodeConfig, VoterPolicy};
use crate::text::decode_text;
use crate::{Generation, NodeId};

pub const FORMAT_VERSION: u32 = 2;

/// Version 1 lacks `node_count`, `initial_node_count` and `removed_nodes`.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterFile {
    version: u32,
    cluster_id: String,
    voters: VoterPolicy,
    pub generation: Generation,
    /// Without it, a file that is truncated after a node would describe a smaller cluster.
    node_count: Option<usize>,
    /// The number of nodes before the first one was appended to this file.
    pub initial_node_count: Option<usize>,
    #[serde(default)]
    pub removed_nodes: BTreeSet<NodeId>,
    pub nodes: Vec<NodeConfig>,
}

impl From<ClusterConfig> for ClusterFile {
    fn from(config: ClusterConfig) -> Self {
        Self {
            version: FORMAT_VERSION,
            cluster_id: config.cluster_id,
            voters: config.voters,
            generation: config.generation,
            node_count: Some(config.nodes.len()),
            initial_node_count: None,
            removed_nodes: BTreeSet::new(),
            nodes: config.nodes,
        }
    }
}

impl ClusterFile {
    pub fn read(path: &Path) -> Result<Self> {
        let read_file = || Self::parse(&decode_text(&std::fs::read(path)?));
        read_file().or_else(|error| {
            // `overwrite_file` may be in progress. Otherwise a paused writer blocks no reader.
            let _lock = lock_directory(&path.canonicalize()?).map_err(|_| error)?;
            read_file()
        })
    }

    fn parse(text: &str) -> Result<Self> {
        #[derive(Deserialize)]
        struct Header {
            version: u32,
        }
        let Header { version } = toml::from_str(text)?;
        ensure!(
            (1..=FORMAT_VERSION).contains(&version),
            "it has version {version}, but this checker reads only versions 1 to {FORMAT_VERSION}"
        );
        let file: Self = toml::from_str(text)?;
        if version > 1 {
            let expected_count = file.node_count.context("it has no node_count")?;
            ensure!(
                file.nodes.len() == expected_count,
                "its node_count is {expected_count}, but it lists {}; it may be truncated",
                file.nodes.len()
            );
        }
        Ok(file)
    }

    pub fn into_config(self, path: PathBuf) -> ClusterConfig {
        ClusterConfig {
            version: self.version,
            cluster_id: self.cluster_id,
            voters: self.voters,
            generation: self.generation,
            nodes: self.nodes,
            path,
        }
    }

    /// Fails if the file of `config` has been replaced by that of another cluster.
    pub fn check_cluster_id(&self, config: &ClusterConfig) -> Result<()> {
        ensure!(
            self.cluster_id == config.cluster_id,
            "it now belongs to cluster {}, not to cluster {}",
            self.cluster_id,
            config.cluster_id
        );
        Ok(())
    }

    /// Applies `change` to the file of `config`. The file keeps its comments, owner and mode, and
    /// a symbolic link stays one.
    pub fn update(config: &ClusterConfig, change: impl FnOnce(&mut Self)) -> Result<()> {
        let update_file = || -> Result<()> {
            let path = match config.path.is_symlink() {
                true => config.path.canonicalize()?,
                false => config.path.clone(),
            };
            let _lock = lock_directory(&path)?;
            let text = decode_text(&std::fs::read(&path)?);
            let current = Self::parse(&text)?;
            current.check_cluster_id(config)?;
            let mut changed = current.clone();
            change(&mut changed);
            if changed == current {
                return Ok(());
            }
            (changed.version, changed.node_count) = (FORMAT_VERSION, Some(changed.nodes.len()));
            let text = changed.merge_into_text(&text)?;
            replace_file(&path, text.as_bytes(), Some(&path.metadata()?))
        };
        update_file().with_context(|| format!("cannot write {}", config.path.display()))
    }

    /// Returns `text` with the values of this file, whose nodes must extend those of `text`.
    fn merge_into_text(&self, text: &str) -> Result<String> {
        let mut document: DocumentMut = text.parse()?;
        for (key, item) in toml_edit::ser::to_document(self)?.iter() {
            let mut value = item.as_value().context("a field is no value")?.clone();
            match &mut document[key] {
                Item::ArrayOfTables(tables) => {
                    let values = value.as_array().into_iter().flatten().skip(tables.len());
                    for table in values.filter_map(|value| value.as_inline_table()) {
                        tables.push(table.clone().into_table());
                    }
                }
                target => {
                    if let Some(previous) = target.as_value() {
                        value.decor_mut().clone_from(previous.decor());
                    }
                    *target = value.into();
                }
            }
        }
        Ok(document.to_string())
    }
}

/// Locks the directory of the file `path`, which the nodes and clients of one machine may share.
pub fn lock_directory(path: &Path) -> io::Result<File> {
    let directory = File::open(path.with_file_name("."))?;
    directory.lock()?;
    Ok(directory)
}

/// Replaces `path` with a file that holds `content` and that only its owner can read.
pub fn write_file_atomically(path: &Path, content: &[u8]) -> Result<()> {
    replace_file(path, content, None).with_context(|| format!("cannot write {}", path.display()))
}

/// The new file has the mode of `previous`, and its group and owner as far as this user may set them.
/// Only the owner of the directory may take a file from a user who may then be unable to read it.
/// Any other user overwrites it in place.
fn replace_file(path: &Path, content: &[u8], previous: Option<&Metadata>) -> Result<()> {
    let directory = path.with_file_name(".");
    let mut file = tempfile::NamedTempFile::new_in(&directory)?;
    file.write_all(content)?;
    if let Some(previous) = previous {
        file.as_file().set_permissions(previous.permissions())?;
        _ = fchown(&file, None, Some(previous.gid()));
        _ = fchown(&file, Some(previous.uid()), None);
        let owner = file.as_file().metadata()?.uid();
        let stays_readable = [0, owner].contains(&previous.uid()) || previous.mode() & 0o004 != 0;
        if !stays_readable && directory.metadata()?.uid() != owner {
            return overwrite_file(path, content).with_context(|| {
                format!(
                    "its owner, user {}, could lose access to it; repeat the command as that user",
                    previous.uid()
                )
            });
        }
    }
    file.as_file().sync_all()?;
    file.persist(path)?;
    Ok(File::open(directory)?.sync_all()?)
}

/// Keeps the inode of `path`, and so its owner. Blank lines first reserve the space, so that one write
/// turns a valid file into another, and neither a full disk nor the end of this process can damage it.
fn overwrite_file(path: &Path, content: &[u8]) -> io::Result<()> {
    let file = File::options().write(true).open(path)?;
    let previous_length = file.metadata()?.len() as usize;
    let mut padded = vec![b'\n'; content.len().max(previous_length)];
    file.write_all_at(&padded[previous_length..], previous_length as u64)?;
    file.sync_all()?;
    padded[..content.len()].copy_from_slice(content);
    file.write_all_at(&padded, 0)?;
    file.set_len(content.len() as u64)?;
    file.sync_all()
}
