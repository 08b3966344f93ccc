//! The cluster file, which lists the nodes. The credentials are in the same directory.

use std::collections::{BTreeSet, HashSet};
use std::fmt;
use std::fs::File;
use std::io::Write;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::{Generation, NodeId};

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

    /// Returns the ids of the `nodes` that may vote.
    pub(crate) fn select_nodes<'a>(
        self,
        nodes: impl IntoIterator<Item = (&'a NodeId, &'a NodeConfig)>,
    ) -> BTreeSet<NodeId> {
        let nodes = nodes
            .into_iter()
            .filter(|(_, node)| self.includes(node.role));
        nodes.map(|(&id, _)| id).collect()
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
    /// A log that lacks one of these additions and removals of nodes is outdated.
    pub generation: Generation,
    /// Indexed by [`NodeId`], so entries are only ever appended.
    pub nodes: Vec<NodeConfig>,
    /// The absolute path of the cluster file.
    #[serde(skip)]
    pub path: PathBuf,
}

impl ClusterConfig {
    /// Writes the file and the credentials of a new cluster into `directory`.
    pub fn create(
        directory: &Path,
        nodes: Vec<NodeConfig>,
        voters: VoterPolicy,
        shares_credential: bool,
    ) -> Result<Self> {
        let config = Self {
            version: FORMAT_VERSION,
            cluster_id: format!("{:016x}", rand::random::<u64>()),
            voters,
            generation: Generation::default(),
            nodes,
            path: std::path::absolute(directory.join(CLUSTER_FILE_NAME))?,
        };
        config.validate()?;
        let path = &config.path;
        ensure!(!path.exists(), "{} already exists", path.display());
        std::fs::create_dir_all(directory)
            .with_context(|| format!("cannot create {}", directory.display()))?;
        crate::net::generate_credentials(directory, shares_credential)?;
        crate::net::issue_node_credentials(directory, 0..config.nodes.len() as NodeId)?;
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
        config.path = std::path::absolute(path)?;
        Ok(config)
    }

    fn parse_file(path: &Path) -> Result<Self> {
        #[derive(Deserialize)]
        struct Header {
            version: u32,
        }
        let text = crate::text::decode_text(&std::fs::read(path)?);
        let Header { version } = toml::from_str(&text)?;
        ensure!(
            version == FORMAT_VERSION,
            "it has version {version}, but this checker reads only version {FORMAT_VERSION}"
        );
        let config: Self = toml::from_str(&text)?;
        config.validate()?;
        Ok(config)
    }

    fn save(&self) -> Result<()> {
        write_file_atomically(&self.path, toml::to_string(self)?.as_bytes())
    }

    /// Records in the cluster file that `generation` is settled, and appends `added_nodes`.
    pub fn record_change(&self, generation: &Generation, added_nodes: &[NodeConfig]) -> Result<()> {
        // The nodes of one machine may share the file.
        let directory = File::open(self.get_directory())?;
        directory.lock()?;
        let current = Self::load(&self.path)?;
        let mut changed = current.clone();
        changed.generation.advance_to(generation);
        let new_nodes = (added_nodes.iter()).filter(|node| !current.nodes.contains(node));
        changed.nodes.extend(new_nodes.cloned());
        if changed != current {
            changed.save()?;
        }
        Ok(())
    }

    /// Returns the directory of the cluster file and the credentials.
    pub fn get_directory(&self) -> &Path {
        self.path.parent().expect("the path names a file")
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

    pub fn validate(&self) -> Result<()> {
        ensure!(
            self.count_nodes(Role::Coordinator) > 0,
            "a cluster needs at least one coordinator"
        );
        let mut addresses = HashSet::new();
        for NodeConfig { address, .. } in &self.nodes {
            validate_address(address)?;
            ensure!(
                addresses.insert(address),
                "the address {address:?} is listed twice"
            );
        }
        Ok(())
    }
}

/// Accepts a host name or an IP address, followed by a port.
pub fn validate_address(address: &str) -> Result<()> {
    let is_label = |label: &str| {
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
        !label.is_empty() && label.bytes().all(is_allowed)
    };
    let is_name = |host: &str| {
        let mut labels = host.strip_suffix('.').unwrap_or(host).split('.');
        // A resolver would read a number as an IP address.
        labels.clone().all(is_label) && !labels.all(|label| label.parse::<u64>().is_ok())
    };
    let is_valid = address.rsplit_once(':').is_some_and(|(host, port)| {
        port.parse::<u16>().is_ok_and(|port| port != 0)
            && (address.parse::<SocketAddr>().is_ok() || is_name(host))
    });
    ensure!(
        is_valid,
        "the address {address:?} is not HOST:PORT; write an IPv6 address in brackets"
    );
    Ok(())
}

/// Replaces `path` with a file that holds `content` and that only its owner can read.
pub(crate) fn write_file_atomically(path: &Path, content: &[u8]) -> Result<()> {
    let write_file = || -> Result<()> {
        let directory = path.with_file_name(".");
        let mut file = tempfile::NamedTempFile::new_in(&directory)?;
        file.write_all(content)?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        Ok(File::open(directory)?.sync_all()?)
    };
    write_file().with_context(|| format!("cannot write {}", path.display()))
}
