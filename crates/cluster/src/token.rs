//! The token file, which is all that a token worker needs to join a cluster.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::atomic_file::write_file_atomically;
use crate::config::{ClusterConfig, validate_address};
use crate::net::{
    Acceptor, BuildCheck, ClusterIdentity, Credential, Network, TokenId, issue_token_credential,
};

const FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Token {
    version: u32,
    pub id: TokenId,
    pub cluster_id: String,
    /// Of all members.
    pub addresses: Vec<String>,
    /// The certificate of the cluster's authority, in PEM format.
    authority: String,
    /// The token's certificate and key, in PEM format.
    credential: String,
}

impl Token {
    /// Signs a new token with the authority's key in the directory of `config`.
    pub fn issue(config: &ClusterConfig) -> Result<Self> {
        let (authority, credential) = issue_token_credential(config.get_directory())?;
        let id = Credential::from_pem(&authority, &credential)?.find_token_id();
        Ok(Self {
            version: FORMAT_VERSION,
            id: id.context("the new certificate names no token")?,
            cluster_id: config.cluster_id.clone(),
            addresses: config
                .iter_nodes()
                .map(|(_, it)| it.address.clone())
                .collect(),
            authority,
            credential,
        })
    }

    /// Writes a file that only its owner can read. `path` must be missing or empty.
    pub fn save(&self, path: &Path) -> Result<()> {
        ensure!(
            path.metadata()
                .ok()
                .is_none_or(|it| it.is_file() && it.len() == 0),
            "{} already exists",
            path.display()
        );
        write_file_atomically(path, toml::to_string(self)?.as_bytes())
    }

    pub fn load(path: &Path) -> Result<Self> {
        let read_token = || -> Result<Self> {
            // The full error would print a line of the file, which may belong to the key.
            let token: Self = toml::from_str(&std::fs::read_to_string(path)?)
                .map_err(|error| anyhow::anyhow!("{}", error.message()))?;
            token.validate()?;
            Ok(token)
        };
        read_token().with_context(|| format!("cannot use the token file {}", path.display()))
    }

    fn validate(&self) -> Result<()> {
        let (version, id) = (self.version, self.id);
        ensure!(
            version == FORMAT_VERSION,
            "it has version {version}, but this build reads version {FORMAT_VERSION}"
        );
        ensure!(!self.addresses.is_empty(), "it lists no addresses");
        (self.addresses.iter()).try_for_each(|address| validate_address(address))?;
        ensure!(
            self.parse_credential()?.find_token_id() == Some(id),
            "its credential does not belong to the id {id}"
        );
        Ok(())
    }

    fn parse_credential(&self) -> Result<Credential> {
        Credential::from_pem(&self.authority, &self.credential).context("its credential is invalid")
    }

    /// Returns the endpoints of a worker of build `build_id`.
    pub fn create_endpoints(&self, build_id: &str) -> Result<(Network, Acceptor)> {
        let identity = ClusterIdentity {
            cluster_id: self.cluster_id.clone(),
            members: None,
        };
        let mut network = Network::new(self.parse_credential()?, identity)?;
        network.builds = Arc::new(BuildCheck::new(build_id));
        let acceptor = Acceptor::new(self.parse_credential()?, network.clone())?;
        Ok((network, acceptor))
    }
}
