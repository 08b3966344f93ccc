//! The format of the cluster file.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::node::NodeConfig;
use crate::NodeId;
use crate::text::decode_text;

pub const FORMAT_VERSION: u32 = 3;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Voters {
    All,
    Coordinators,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterFile {
    pub version: u32,
    pub cluster_id: String,
    /// Without it, a file that is truncated after a node would describe a smaller cluster. Version 1 lacks it.
    pub node_count: Option<usize>,
    #[serde(default)]
    pub revoked_credentials: BTreeSet<String>,
    // Only versions 1 and 2 have the next four fields.
    pub voters: Option<Voters>,
    pub generation: Option<Vec<u64>>,
    pub initial_node_count: Option<usize>,
    pub removed_nodes: Option<BTreeSet<NodeId>>,
    pub nodes: Vec<NodeConfig>,
}

impl ClusterFile {
    pub fn read(path: &Path) -> Result<Self> {
        #[derive(Deserialize)]
        struct Header {
            version: u32,
        }
        let text = decode_text(&std::fs::read(path)?);
        let Header { version } = toml::from_str(&text)?;
        ensure!(
            (1..=FORMAT_VERSION).contains(&version),
            "it has version {version}, but this checker reads only versions 1 to {FORMAT_VERSION}"
        );
        let file: Self = toml::from_str(&text)?;
        if version > 1 {
            let expected_count = file.node_count.context("it has no node_count")?;
            ensure!(
                file.nodes.len() == expected_count,
                "its node_count is {expected_count}, but it lists {}; it may be truncated",
                file.nodes.len()
            );
        }
        ensure!(
            version < FORMAT_VERSION
                || file.voters.is_none()
                    && file.generation.is_none()
                    && file.removed_nodes.is_none(),
            "version {version} has no voters, generation or removed_nodes; the members never change, and all vote"
        );
        Ok(file)
    }
}
