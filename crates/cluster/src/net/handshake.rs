//! The first message of each side after the TLS handshake. It keeps clusters apart, and members that
//! disagree on who the members are. It also keeps the searches of different builds apart, because one build
//! may have a defect that another has fixed. They share a log only if its messages have the same encoding.

use std::collections::{BTreeSet, HashMap};
use std::fmt;
use std::io;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::watch;

use crate::NodeId;

const MAX_HELLO_BYTES: u32 = 1 << 20;

/// What the members of a cluster must agree on.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MemberList {
    pub node_count: NodeId,
    /// This and `removed_nodes` are empty unless an earlier release has added or removed nodes.
    pub generation: Vec<u64>,
    pub removed_nodes: BTreeSet<NodeId>,
}

impl MemberList {
    fn count_members(&self) -> NodeId {
        self.node_count
            .saturating_sub(self.removed_nodes.len() as NodeId)
    }

    /// Whether `peer` is from after so many additions that a third of its members can be a quorum of this
    /// list. Any other later list may be that of an old disk, from before a restore that has undone it.
    fn is_outgrown_by(&self, peer: &Self) -> bool {
        peer.generation.starts_with(&self.generation)
            && peer.generation != self.generation
            && peer.count_members() >= 2 * self.count_members()
    }
}

impl fmt::Display for MemberList {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self {
            node_count,
            generation,
            removed_nodes,
        } = self;
        write!(formatter, "{node_count} nodes")?;
        if !generation.is_empty() || !removed_nodes.is_empty() {
            write!(
                formatter,
                " without {removed_nodes:?} in generation {generation:?}"
            )?;
        }
        Ok(())
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterIdentity {
    pub cluster_id: String,
    /// From the sender's cluster file. A token worker has none.
    pub members: Option<MemberList>,
}

/// Part of the client protocol.
#[derive(Serialize, Deserialize)]
pub(super) struct Hello {
    pub identity: ClusterIdentity,
    /// `None` on a connection of a client, which may be of any build.
    pub build_id: Option<String>,
    /// Only on a connection of the log.
    pub log_schema_id: Option<String>,
    /// The sender has revoked the credential of the receiver.
    pub is_receiver_revoked: bool,
}

/// Why a peer is refused.
#[derive(Clone, PartialEq, thiserror::Error, Debug)]
pub(super) enum Refusal {
    #[error("it runs {0}")]
    Build(String),
    #[error("it belongs to cluster {peer}, not to cluster {own}")]
    Cluster { peer: String, own: String },
    #[error("its cluster file has {peer}, but this one has {own}; give both the current file")]
    Members { peer: MemberList, own: MemberList },
    #[error("the cluster file of this node is outdated: it has {own}, but another node has {peer}")]
    OutdatedFile { peer: MemberList, own: MemberList },
    #[error("its credential is revoked")]
    PeerRevoked,
    #[error("it has revoked the credential of this process")]
    OwnRevoked,
}

impl Hello {
    /// Sends this message and returns the peer's.
    pub async fn exchange(
        &self,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    ) -> io::Result<Self> {
        let bytes = postcard::to_stdvec(self).map_err(io::Error::other)?;
        stream
            .write_all(&[&(bytes.len() as u32).to_be_bytes(), &*bytes].concat())
            .await?;
        stream.flush().await?;
        let mut bytes = vec![0; stream.read_u32().await?.min(MAX_HELLO_BYTES) as usize];
        stream.read_exact(&mut bytes).await?;
        postcard::from_bytes(&bytes).map_err(io::Error::other)
    }

    pub fn find_refusal(self, peer: &Self, is_connecting: bool) -> Option<Refusal> {
        let escape = |text: &str| text.escape_debug().to_string();
        let disagreement =
            (self.identity.members.zip(peer.identity.members.clone())).and_then(|(own, peer)| {
                let has_own_changes = peer.generation.starts_with(&own.generation);
                match self.build_id {
                    // The file of a client may be from before a change of the nodes, but not that of its node.
                    None if !is_connecting
                        || has_own_changes && peer.node_count >= own.node_count =>
                    {
                        None
                    }
                    Some(_) if peer == own => None,
                    Some(_) if own.is_outgrown_by(&peer) => {
                        Some(Refusal::OutdatedFile { peer, own })
                    }
                    _ => Some(Refusal::Members { peer, own }),
                }
            });
        if peer.identity.cluster_id != self.identity.cluster_id {
            let (peer, own) = (escape(&peer.identity.cluster_id), self.identity.cluster_id);
            Some(Refusal::Cluster { peer, own })
        } else if self.is_receiver_revoked {
            Some(Refusal::PeerRevoked)
        } else if disagreement.is_some() {
            disagreement
        } else if peer.is_receiver_revoked {
            Some(Refusal::OwnRevoked)
        } else {
            let build_id = peer.build_id.as_deref().unwrap_or_default();
            let shares_log =
                self.log_schema_id.is_some() && self.log_schema_id == peer.log_schema_id;
            (peer.build_id != self.build_id && !shares_log)
                .then(|| Refusal::Build(format!("build {}", escape(build_id))))
        }
    }
}

/// The build of this process, and the peers whose last handshake was refused.
#[derive(Default)]
pub struct BuildCheck {
    build_id: String,
    pub(super) log_schema_id: Option<String>,
    /// By address.
    refusals: Mutex<HashMap<String, Refusal>>,
    outdated_file: watch::Sender<Option<Refusal>>,
}

impl BuildCheck {
    pub fn new(build_id: &str) -> Self {
        Self {
            build_id: build_id.to_owned(),
            ..Self::default()
        }
    }

    pub fn with_log_schema(self, id: &str) -> Self {
        let log_schema_id = Some(id.to_owned());
        Self {
            log_schema_id,
            ..self
        }
    }

    /// A peer whose `build_id` is another one is accepted only for the log.
    pub(super) fn record_acceptance(&self, peer: &str, build_id: Option<&str>) {
        match build_id.filter(|id| *id != self.build_id) {
            Some(id) => {
                _ = self
                    .record_refusal(peer, Refusal::Build(format!("build {}", id.escape_debug())))
            }
            None => _ = self.refusals.lock().remove(peer),
        }
    }

    /// A node logs each new cause. A client only returns it.
    pub(super) fn record_refusal(&self, peer: &str, refusal: Refusal) -> io::Error {
        let previous = self.refusals.lock().insert(peer.into(), refusal.clone());
        if let Refusal::OutdatedFile { .. } = refusal {
            self.outdated_file.send_replace(Some(refusal.clone()));
        }
        let own = &self.build_id;
        match &refusal {
            _ if previous.as_ref() == Some(&refusal) || own.is_empty() => {}
            Refusal::Build(_) => {
                tracing::warn!(
                    "cannot search with {peer}: {refusal}, but this node runs build {own}"
                )
            }
            _ => tracing::warn!("refused {peer}: {refusal}"),
        }
        io::Error::new(io::ErrorKind::PermissionDenied, refusal)
    }

    /// Returns once a member has shown that the cluster has outgrown this node's file.
    pub(crate) async fn wait_for_outdated_file(&self) -> anyhow::Error {
        let mut refusals = self.outdated_file.subscribe();
        let refusal = (refusals.wait_for(Option::is_some).await)
            .ok()
            .and_then(|it| it.clone());
        refusal.expect("this holds the sender").into()
    }

    pub fn get_build_id(&self) -> &str {
        &self.build_id
    }

    /// Describes the build of the node at `address`, if that is not this one.
    pub fn find_mismatch(&self, address: &str) -> Option<String> {
        match self.refusals.lock().get(address)? {
            Refusal::Build(build) => Some(build.clone()),
            _ => None,
        }
    }
}
