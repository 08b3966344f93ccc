//! The first message of each side after the TLS handshake. It keeps clusters apart, and members that
//! disagree on who the members are. It also keeps nodes of different builds apart, because one build
//! may have a defect that another has fixed, and their messages need not have the same encoding.

use std::collections::HashMap;
use std::io;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

const MAX_HELLO_BYTES: u32 = 1 << 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterIdentity {
    pub cluster_id: String,
    /// Describes the list of members. Only a member sends it.
    pub members: Option<String>,
}

/// Part of the client protocol.
#[derive(Serialize, Deserialize)]
pub(super) struct Hello {
    pub identity: ClusterIdentity,
    /// `None` on a connection of a client, which may be of any build.
    pub build_id: Option<String>,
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
    Members { peer: String, own: String },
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

    pub fn find_refusal(self, peer: Self) -> Option<Refusal> {
        let escape = |text: String| text.escape_debug().to_string();
        if peer.identity.cluster_id != self.identity.cluster_id {
            let (peer, own) = (escape(peer.identity.cluster_id), self.identity.cluster_id);
            Some(Refusal::Cluster { peer, own })
        } else if self.is_receiver_revoked {
            Some(Refusal::PeerRevoked)
        } else if peer.is_receiver_revoked {
            Some(Refusal::OwnRevoked)
        } else if peer.build_id != self.build_id {
            let build_id = escape(peer.build_id.unwrap_or_default());
            Some(Refusal::Build(format!("build {build_id}")))
        } else {
            let (peer, own) = (escape(peer.identity.members?), self.identity.members?);
            (peer != own).then_some(Refusal::Members { peer, own })
        }
    }
}

/// The build of this process, and the peers whose last handshake was refused.
#[derive(Default)]
pub struct BuildCheck {
    build_id: String,
    /// By address.
    refusals: Mutex<HashMap<String, Refusal>>,
}

impl BuildCheck {
    pub fn new(build_id: &str) -> Self {
        Self {
            build_id: build_id.to_owned(),
            ..Self::default()
        }
    }

    pub(super) fn record_acceptance(&self, peer: &str) {
        self.refusals.lock().remove(peer);
    }

    /// A node logs each new cause. A client only returns it.
    pub(super) fn record_refusal(&self, peer: &str, refusal: Refusal) -> io::Error {
        let previous = self.refusals.lock().insert(peer.into(), refusal.clone());
        let own = &self.build_id;
        match &refusal {
            _ if previous.as_ref() == Some(&refusal) || own.is_empty() => {}
            Refusal::Build(_) => {
                tracing::warn!("refused {peer}: {refusal}, but this node runs build {own}")
            }
            _ => tracing::warn!("refused {peer}: {refusal}"),
        }
        io::Error::new(io::ErrorKind::PermissionDenied, refusal)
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
