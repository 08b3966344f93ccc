//! The cluster file, which lists the nodes. The credentials are in the same directory.

use std::collections::HashSet;
use std::fmt;
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::NodeId;

pub const CLUSTER_FILE_NAME: &str = "cluster.toml";
const FORMAT_VERSION: u32 = 1;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    /// Votes, and is preferred as the leader. Holds no states.
    Coordinator,
    #[default]
    Worker,
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.pad(match self {
            Self::Coordinator => "coordinator",
            Self::Worker => "worker",
        })
    }
}

/// The nodes that vote in the replicated log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum VoterPolicy {
    /// Every node. The log survives the loss of any third of the nodes.
    #[default]
    All,
    /// The coordinators only. Commits and elections are faster, but the loss of a majority of the
    /// coordinators stops the cluster, so this is not the default. Use it where the coordinators
    /// are much more reliable than the workers. See `journal/wide-voter-set.md`.
    Coordinators,
}

impl VoterPolicy {
    pub fn includes(self, role: Role) -> bool {
        self == Self::All || role == Role::Coordinator
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    pub role: Role,
    /// `HOST:PORT`.
    pub address: String,
}

impl NodeConfig {
    pub fn get_host(&self) -> Option<&str> {
        self.address.rsplit_once(':').map(|(host, _)| host)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterConfig {
    pub version: u32,
    /// Random. Data directories carry it, so that no other cluster uses them.
    pub cluster_id: String,
    pub voters: VoterPolicy,
    /// The first `founder_count` nodes are the initial members of the log.
    pub founder_count: usize,
    /// Indexed by [`NodeId`], so entries are only ever appended.
    pub nodes: Vec<NodeConfig>,
    /// The directory of the cluster file.
    #[serde(skip)]
    pub directory: PathBuf,
}

impl ClusterConfig {
    /// Writes the file and the credentials of a new cluster into `directory`.
    pub fn create(directory: &Path, nodes: Vec<NodeConfig>, voters: VoterPolicy) -> Result<Self> {
        let config = Self {
            version: FORMAT_VERSION,
            cluster_id: format!("{:016x}", rand::random::<u64>()),
            voters,
            founder_count: nodes.len(),
            nodes,
            directory: directory.to_owned(),
        };
        config.validate()?;
        let path = config.get_path();
        ensure!(!path.exists(), "{} already exists", path.display());
        std::fs::create_dir_all(directory)
            .with_context(|| format!("cannot create {}", directory.display()))?;
        crate::net::generate_credentials(directory)?;
        config.save()?;
        Ok(config)
    }

    /// Reads the cluster file at `path`, which may also name the file's directory.
    pub fn load(path: &Path) -> Result<Self> {
        let path = if path.is_dir() {
            &path.join(CLUSTER_FILE_NAME)
        } else {
            path
        };
        let mut config = Self::parse_file(path)
            .with_context(|| format!("cannot use the cluster file {}", path.display()))?;
        config.directory = std::path::absolute(path)?;
        config.directory.pop();
        Ok(config)
    }

    fn parse_file(path: &Path) -> Result<Self> {
        #[derive(Deserialize)]
        struct Header {
            version: u32,
        }
        let text = std::fs::read_to_string(path)?;
        let Header { version } = toml::from_str(&text)?;
        ensure!(
            version == FORMAT_VERSION,
            "it has version {version}, but this checker reads only version {FORMAT_VERSION}"
        );
        let config: Self = toml::from_str(&text)?;
        config.validate()?;
        Ok(config)
    }

    /// Validates the configuration and replaces the cluster file with it.
    pub fn save(&self) -> Result<()> {
        self.validate()?;
        write_file_atomically(&self.get_path(), toml::to_string(self)?.as_bytes())
    }

    pub fn get_path(&self) -> PathBuf {
        self.directory.join(CLUSTER_FILE_NAME)
    }

    pub fn get_node(&self, id: NodeId) -> Option<&NodeConfig> {
        self.nodes.get(usize::try_from(id).ok()?)
    }

    pub fn count_nodes(&self, role: Role) -> usize {
        self.nodes.iter().filter(|node| node.role == role).count()
    }

    pub fn iter_nodes(&self) -> impl Iterator<Item = (NodeId, &NodeConfig)> {
        (0..).zip(&self.nodes)
    }

    fn validate(&self) -> Result<()> {
        let founders = self.nodes.get(..self.founder_count).with_context(|| {
            format!(
                "founder_count is {}, but only {} nodes are listed",
                self.founder_count,
                self.nodes.len()
            )
        })?;
        ensure!(
            founders.iter().any(|node| node.role == Role::Coordinator),
            "a cluster needs at least one coordinator"
        );
        let mut addresses = HashSet::new();
        for NodeConfig { address, .. } in &self.nodes {
            let is_valid = address.rsplit_once(':').is_some_and(|(host, port)| {
                !host.is_empty() && port.parse::<u16>().is_ok_and(|port| port != 0)
            });
            ensure!(is_valid, "the address {address:?} is not HOST:PORT");
            ensure!(
                addresses.insert(address),
                "the address {address:?} is listed twice"
            );
        }
        Ok(())
    }
}

/// Replaces `path` with a file that holds `content` and that only its owner can read.
pub(crate) fn write_file_atomically(path: &Path, content: &[u8]) -> Result<()> {
    let write_file = || -> Result<()> {
        let mut file = tempfile::NamedTempFile::new_in(path.with_file_name("."))?;
        file.write_all(content)?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        Ok(())
    };
    write_file().with_context(|| format!("cannot write {}", path.display()))
}
