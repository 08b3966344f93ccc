//! The cluster file, which lists the nodes. The credentials are in the same directory.

mod file;

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::fmt;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

pub(crate) use self::file::write_file_atomically;
use self::file::{ClusterFile, FORMAT_VERSION, lock_directory};
use crate::net::Principal;
use crate::store::Store;
use crate::{Generation, NodeId};

pub const CLUSTER_FILE_NAME: &str = "cluster.toml";
pub(crate) const LOG_FILE_NAME: &str = "log.redb";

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
    /// are much more reliable than the workers. See `journal/design/wide-voter-set.md`.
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

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(into = "ClusterFile")]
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
        std::fs::create_dir_all(directory)
            .with_context(|| format!("cannot create {}", directory.display()))?;
        let _lock = lock_directory(path)?;
        ensure!(!path.exists(), "{} already exists", path.display());
        crate::net::generate_credentials(directory, shares_credential)?;
        crate::net::issue_node_credentials(directory, 0..config.nodes.len() as NodeId)?;
        write_file_atomically(path, toml::to_string(&config)?.as_bytes())?;
        Ok(config)
    }

    /// Reads the cluster file at `path`, which may also name the file's directory.
    pub fn load(path: &Path) -> Result<Self> {
        let path = if path.is_dir() {
            &path.join(CLUSTER_FILE_NAME)
        } else {
            path
        };
        let read_config = || -> Result<Self> {
            let config = ClusterFile::read(path)?.into_config(std::path::absolute(path)?);
            config.validate()?;
            Ok(config)
        };
        read_config().with_context(|| format!("cannot use the cluster file {}", path.display()))
    }

    /// Returns the nodes that the cluster file now lists as removed.
    pub fn read_removed_nodes(&self) -> Result<BTreeSet<NodeId>> {
        let file = ClusterFile::read(&self.path)?;
        file.check_cluster_id(self)?;
        Ok(file.removed_nodes)
    }

    /// Whether an earlier version of the cluster file listed node `first` but not yet node `second`.
    pub fn is_added_before(&self, first: NodeId, second: NodeId) -> Result<bool> {
        let initial_count = ClusterFile::read(&self.path)?.initial_node_count;
        let mut node_counts = self.generation.iter_node_counts().chain(initial_count);
        Ok(node_counts.any(|count| (first + 1..=second).contains(&(count as NodeId))))
    }

    /// Records in the cluster file that `generation` is settled, that it has `nodes`, and that
    /// `removed_nodes` are removed. A file with a conflicting generation stays as it is.
    pub fn record_change(
        &self,
        generation: &Generation,
        nodes: &BTreeMap<NodeId, NodeConfig>,
        removed_nodes: &BTreeSet<NodeId>,
    ) -> Result<()> {
        ClusterFile::update(self, |file| {
            if file.generation.conflicts_with(generation) {
                return;
            }
            file.generation.advance_to(generation);
            file.removed_nodes.extend(removed_nodes);
            // A node that this file never listed still occupies its index after its removal.
            let create_placeholder = |id| {
                file.removed_nodes.contains(&id).then(|| NodeConfig {
                    role: Role::Worker,
                    address: format!("removed-{id}.invalid:1"),
                })
            };
            let find_node = |id| nodes.get(&id).cloned().or_else(|| create_placeholder(id));
            // A file that lists an address twice could not be loaded again.
            while let Some(node) = find_node(file.nodes.len() as NodeId)
                && file
                    .nodes
                    .iter()
                    .all(|listed| listed.address != node.address)
            {
                file.initial_node_count.get_or_insert(file.nodes.len());
                file.nodes.push(node);
            }
        })
    }

    /// Returns the directory of the cluster file and the credentials.
    pub fn get_directory(&self) -> &Path {
        self.path.parent().expect("the path names a file")
    }

    pub fn get_node(&self, id: NodeId) -> Option<&NodeConfig> {
        self.nodes.get(usize::try_from(id).ok()?)
    }

    /// Returns the name under which the log of node `id` is stored.
    pub(crate) fn format_log_owner(&self, id: NodeId) -> String {
        format!("node {id} of cluster {}", self.cluster_id)
    }

    /// Whether the directory has a credential with which node `id` can run.
    pub fn has_credential(&self, id: NodeId) -> bool {
        let directory = self.get_directory();
        Principal::select_for_node(directory, id)
            .get_path(directory)
            .exists()
    }

    /// Whether `data_directory` holds the log of node `id`.
    pub fn owns_log(&self, id: NodeId, data_directory: &Path) -> bool {
        let path = data_directory.join(LOG_FILE_NAME);
        path.exists() && Store::open(&path, &self.format_log_owner(id)).is_ok()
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
