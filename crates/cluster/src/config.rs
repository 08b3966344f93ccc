//! The cluster file, which lists the members. The credentials are in the same directory.
//!
//! Only [`ClusterConfig::create`] writes it.

mod file;
mod node;

use std::collections::{BTreeSet, HashSet};
use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

use self::file::{ClusterFile, FORMAT_VERSION, Voters};
pub use self::node::{NodeConfig, Role, validate_address};
use crate::NodeId;
use crate::atomic_file::{remove_file_durably, write_file_atomically};
use crate::net::{
    ClusterIdentity, Credential, MemberList, Network, Principal, validate_credential_id,
};

pub const CLUSTER_FILE_NAME: &str = "cluster.toml";
const BOOTSTRAP_FILE_NAME: &str = "bootstrap";
const BOOTSTRAP_TEXT: &str = "The first client command in this directory creates the log of the cluster, \
    and deletes this file. Do not copy it.\n";
pub(crate) const LOG_FILE_NAME: &str = "log.redb";
/// The log of an earlier release, which the first start renames.
pub(crate) const LEGACY_LOG_FILE_NAME: &str = "log.legacy.redb";

/// What a cluster file of version 1 or 2 says about the logs that are to be migrated.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LegacyConfig {
    /// One random id for each addition and removal of nodes.
    pub generation: Vec<u64>,
    pub had_only_coordinator_votes: bool,
    /// Their indexes stay unused. A file of version 1 with a generation does not say which they are.
    pub removed_nodes: Option<BTreeSet<NodeId>>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClusterConfig {
    /// Random. Data directories and handshakes carry it, so that no two clusters mix.
    pub cluster_id: String,
    /// Indexed by [`NodeId`]. [`Self::iter_nodes`] yields the members among them.
    pub nodes: Vec<NodeConfig>,
    /// Fingerprints or names of certificates.
    pub revoked_credentials: BTreeSet<String>,
    pub legacy: Option<LegacyConfig>,
    /// The absolute path of the cluster file.
    pub path: PathBuf,
}

impl ClusterConfig {
    /// Writes the file, the credentials and the bootstrap file of a new cluster into `directory`.
    pub fn create(
        directory: &Path,
        nodes: Vec<NodeConfig>,
        shares_credential: bool,
    ) -> Result<Self> {
        let file = ClusterFile {
            version: FORMAT_VERSION,
            cluster_id: format!("{:016x}", rand::random::<u64>()),
            node_count: Some(nodes.len()),
            nodes,
            ..ClusterFile::default()
        };
        let text = toml::to_string(&file)?;
        let config = Self::from_file(file, &directory.join(CLUSTER_FILE_NAME))?;
        let path = &config.path;
        std::fs::create_dir_all(directory)
            .with_context(|| format!("cannot create {}", directory.display()))?;
        // Concurrent commands must not mix their credentials.
        let lock = File::open(config.get_directory())?;
        lock.lock()?;
        ensure!(!path.exists(), "{} already exists", path.display());
        crate::net::generate_credentials(directory, shares_credential)?;
        crate::net::issue_node_credentials(directory, 0..config.nodes.len() as NodeId)?;
        write_file_atomically(&config.get_bootstrap_path(), BOOTSTRAP_TEXT.as_bytes())?;
        write_file_atomically(path, text.as_bytes())?;
        Ok(config)
    }

    /// Reads the cluster file at `path`, which may also name the file's directory.
    pub fn load(path: &Path) -> Result<Self> {
        let path = if path.is_dir() {
            &path.join(CLUSTER_FILE_NAME)
        } else {
            path
        };
        (ClusterFile::read(path).and_then(|file| Self::from_file(file, path)))
            .with_context(|| format!("cannot use the cluster file {}", path.display()))
    }

    /// Reads the file again. Fails if it now describes another cluster.
    pub fn reload(&self) -> Result<Self> {
        let current = Self::load(&self.path)?;
        ensure!(
            current.cluster_id == self.cluster_id,
            "{} now belongs to cluster {}, not to cluster {}",
            self.path.display(),
            current.cluster_id,
            self.cluster_id
        );
        Ok(current)
    }

    fn from_file(file: ClusterFile, path: &Path) -> Result<Self> {
        let generation = file.generation.unwrap_or_default();
        let config = Self {
            cluster_id: file.cluster_id,
            nodes: file.nodes,
            revoked_credentials: file.revoked_credentials,
            legacy: (file.version < FORMAT_VERSION).then(|| LegacyConfig {
                removed_nodes: (file.removed_nodes)
                    .or((file.version > 1 || generation.is_empty()).then(BTreeSet::new)),
                generation,
                had_only_coordinator_votes: file.voters == Some(Voters::Coordinators),
            }),
            path: std::path::absolute(path)?,
        };
        ensure!(
            config
                .nodes
                .iter()
                .any(|node| node.role == Role::Coordinator),
            "a cluster needs at least one coordinator"
        );
        let mut addresses = HashSet::new();
        for NodeConfig { address, .. } in &config.nodes {
            validate_address(address)?;
            ensure!(
                addresses.insert(address),
                "the address {address:?} is listed twice"
            );
        }
        (config.revoked_credentials.iter()).try_for_each(|id| validate_credential_id(id))?;
        Ok(config)
    }

    /// Returns the directory of the cluster file and the credentials.
    pub fn get_directory(&self) -> &Path {
        self.path.parent().expect("the path names a file")
    }

    /// While this file exists, a client in its directory lets empty members create the log.
    pub fn get_bootstrap_path(&self) -> PathBuf {
        self.path.with_file_name(BOOTSTRAP_FILE_NAME)
    }

    /// Call this once a leader shows that the log exists. With the file, a client would create another
    /// after a wipe.
    pub(crate) fn remove_bootstrap_file(&self) {
        let path = self.get_bootstrap_path();
        // The directory may now belong to a new cluster.
        if path.exists()
            && self.reload().is_ok()
            && let Err(error) = remove_file_durably(&path)
            && path.exists()
        {
            tracing::warn!(
                "cannot delete {}: {error}; delete it yourself",
                path.display()
            );
        }
    }

    fn get_removed_nodes(&self) -> Option<&BTreeSet<NodeId>> {
        self.legacy.as_ref()?.removed_nodes.as_ref()
    }

    fn is_removed(&self, id: NodeId) -> bool {
        self.get_removed_nodes()
            .is_some_and(|nodes| nodes.contains(&id))
    }

    /// Returns `None` unless `id` is a member.
    pub fn get_node(&self, id: NodeId) -> Option<&NodeConfig> {
        (self.nodes.get(usize::try_from(id).ok()?)).filter(|_| !self.is_removed(id))
    }

    /// Yields the members.
    pub fn iter_nodes(&self) -> impl Iterator<Item = (NodeId, &NodeConfig)> {
        (0..)
            .zip(&self.nodes)
            .filter(|&(id, _)| !self.is_removed(id))
    }

    pub fn count_members(&self) -> usize {
        self.iter_nodes().count()
    }

    pub fn count_nodes(&self, role: Role) -> usize {
        self.iter_nodes()
            .filter(|(_, node)| node.role == role)
            .count()
    }

    /// Whether the directory has a credential with which node `id` can run.
    pub fn has_credential(&self, id: NodeId) -> bool {
        let directory = self.get_directory();
        Principal::select_for_node(directory, id)
            .get_path(directory)
            .exists()
    }

    /// Loads the credential of `principal`.
    pub fn create_network(&self, principal: Principal) -> Result<Network> {
        let credential = Credential::load(self.get_directory(), principal)?;
        let identity = ClusterIdentity {
            cluster_id: self.cluster_id.clone(),
            members: Some(self.get_member_list()),
        };
        let network = Network::new(credential, identity)?;
        self.apply_revocations(&network);
        Ok(network)
    }

    /// Makes `network` refuse the revoked credentials, and those of removed nodes.
    pub(crate) fn apply_revocations(&self, network: &Network) {
        let removed_nodes = self.get_removed_nodes().into_iter().flatten();
        let names = removed_nodes.map(|&id| Principal::SingleNode(id).format_name());
        (network.revocations)
            .revoke_credentials(names.chain(self.revoked_credentials.iter().cloned()));
    }

    pub(crate) fn get_member_list(&self) -> MemberList {
        MemberList {
            node_count: self.nodes.len() as NodeId,
            generation: (self.legacy.clone().unwrap_or_default()).generation,
            removed_nodes: self.get_removed_nodes().cloned().unwrap_or_default(),
        }
    }
}
