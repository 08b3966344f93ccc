//! Opens the logs of a member, and binds its current log to one list of members.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use redb::Durability;
use tokio::time::{Instant, sleep, timeout};

use crate::NodeId;
use crate::atomic_file::rename_file_durably;
use crate::config::{ClusterConfig, LEGACY_LOG_FILE_NAME, LOG_FILE_NAME};
use crate::net::{MemberList, Network};
use crate::raft::{LegacyLog, has_entries};
use crate::store::{
    ForeignLog, MEMBER_OWNER_PREFIX, Store, UPGRADE_RECORD, inspect_owner, write_record,
};

const MEMBERS_RECORD: &str = "members";
/// The number of nodes that are asked for the members at a time.
const SAMPLE_SIZE: usize = 8;
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(1);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
const WARNING_INTERVAL: Duration = Duration::from_secs(20);

pub struct NodeLogs {
    pub store: Store,
    pub legacy_log: Option<LegacyLog>,
    /// Those of the last start.
    recorded_members: Option<MemberList>,
}

impl NodeLogs {
    pub fn open(config: &ClusterConfig, node_id: NodeId, data_directory: &Path) -> Result<Self> {
        let path = std::path::absolute(data_directory.join(LOG_FILE_NAME))?;
        let legacy_path =
            (config.legacy.as_ref()).map(|_| path.with_file_name(LEGACY_LOG_FILE_NAME));
        let owner = |kind| format!("{kind} {node_id} of cluster {}", config.cluster_id);
        // The current log keeps the name, because backup jobs copy it.
        if let Some(legacy_path) = &legacy_path
            && !legacy_path.try_exists()?
            && path.try_exists()?
            && inspect_owner(&path)? == owner("node")
        {
            rename_file_durably(&path, legacy_path)?;
        }
        let store = Store::open(&path, &owner(MEMBER_OWNER_PREFIX)).map_err(|error| {
            match legacy_path.is_some() && inspect_owner(&path).is_ok_and(|it| it == owner("node")) {
                true => error.context(format!(
                    "both {LOG_FILE_NAME} and {LEGACY_LOG_FILE_NAME} are logs of an earlier release; \
                     move the older one out of the data directory"
                )),
                false => error,
            }
        })?;
        if legacy_path.is_some() && store.read_record::<bool>(UPGRADE_RECORD)?.is_none() {
            store.write(Durability::Immediate, |transaction| {
                write_record(transaction, UPGRADE_RECORD, &true)
            })?;
        }
        let legacy_log = legacy_path.map(|path| LegacyLog::load(&path, &owner("node"), &store));
        Ok(Self {
            legacy_log: legacy_log.transpose()?.flatten(),
            recorded_members: store.read_record(MEMBERS_RECORD)?,
            store,
        })
    }

    /// Returns the nodes that the generation of `listed` has removed, if a log knows them. Fails if
    /// the legacy log shows that the cluster file is outdated.
    pub fn find_removed_nodes(&self, listed: &MemberList) -> Result<Option<BTreeSet<NodeId>>> {
        let recorded =
            (self.recorded_members.as_ref()).filter(|it| it.generation == listed.generation);
        let mut removed_nodes = recorded.map(|members| members.removed_nodes.clone());
        if let Some(log) = &self.legacy_log {
            let (generation, nodes) = log.get_membership();
            let is_same_generation = generation == listed.generation;
            let has_unlisted_node = nodes.last() >= Some(&listed.node_count);
            ensure!(
                !generation.starts_with(&listed.generation)
                    || is_same_generation && !has_unlisted_node,
                ForeignLog(format!(
                    "the cluster file is outdated or truncated: it has {listed}, but {} has the nodes \
                     {nodes:?} in generation {generation:?}; give this node the current file",
                    log.path.display()
                ))
            );
            if is_same_generation && !nodes.is_empty() {
                removed_nodes.get_or_insert(&BTreeSet::from_iter(0..listed.node_count) - nodes);
            }
        }
        Ok(removed_nodes)
    }

    /// Fails if the log has entries that other members have committed.
    pub fn record_members(&self, members: &MemberList) -> Result<()> {
        match &self.recorded_members {
            Some(recorded) if recorded == members => Ok(()),
            Some(recorded) if has_entries(&self.store)? => Err(ForeignLog(format!(
                "{} is the log of {recorded}, but the cluster file has {members}; the members never \
                 change, so correct the file, or pass that log to `cluster restore` and empty the data directory",
                self.store.get_path().display()
            ))
            .into()),
            _ => self.store.write(Durability::Immediate, |transaction| {
                write_record(transaction, MEMBERS_RECORD, members)
            }),
        }
    }
}

/// Asks the other nodes until one that runs names the nodes which the generation of `config` has removed.
pub async fn fetch_removed_nodes(
    config: &ClusterConfig,
    network: &Network,
) -> Result<BTreeSet<NodeId>> {
    let (listed, mut warned_at) = (config.get_member_list(), Instant::now());
    loop {
        let sample = fastrand::choose_multiple(&config.nodes, SAMPLE_SIZE);
        let ask_node = async |address| {
            timeout(SAMPLE_TIMEOUT, network.fetch_members(address))
                .await
                .ok()?
                .ok()?
        };
        let answers = join_all(sample.iter().map(|node| ask_node(&node.address))).await;
        if let Some(members) = answers.into_iter().flatten().next() {
            ensure!(
                members.generation == listed.generation,
                "the cluster file is outdated: it has {listed}, but another node has {members}"
            );
            return Ok(members.removed_nodes);
        }
        if warned_at.elapsed() >= WARNING_INTERVAL {
            warned_at = Instant::now();
            tracing::warn!(
                "the cluster file does not say which nodes were removed, and no node that knows them \
                 answers; start one with a current log, or add `removed_nodes = [INDEX, ...]` to the top of the file"
            );
        }
        sleep(SAMPLE_INTERVAL).await;
    }
}
