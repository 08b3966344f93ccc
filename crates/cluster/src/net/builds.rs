//! Keeps nodes of different builds apart. One build may have a defect that another has fixed, and
//! their messages need not have the same encoding.

use std::collections::{HashMap, HashSet};
use std::io;

use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::watch;

use super::Stream;

/// The build of this process, and the peers whose last handshake showed another.
#[derive(Default)]
pub struct BuildCheck {
    build_id: String,
    /// The build of each such peer, by address.
    mismatches: Mutex<HashMap<String, String>>,
    /// The addresses that have refused this node's credential as that of a removed node.
    refusing_peers: watch::Sender<HashSet<String>>,
}

impl BuildCheck {
    pub fn new(build_id: &str) -> Self {
        Self {
            build_id: build_id.to_owned(),
            ..Self::default()
        }
    }

    /// Sends this build's id and reads the peer's. Fails if they differ. Returns `false` if the peer
    /// ends the session instead, which it does only for the credential of a removed node.
    pub(super) async fn compare_builds(&self, stream: &mut Stream, peer: &str) -> io::Result<bool> {
        let id = self.build_id.as_bytes();
        stream.write_all(&[&[id.len() as u8], id].concat()).await?;
        stream.flush().await?;
        let mut length = [0];
        // Without TLS's close_notify, the end of the stream is an error.
        if stream.read(&mut length).await? == 0 {
            return Ok(false);
        }
        let mut peer_id = vec![0; length[0].into()];
        stream.read_exact(&mut peer_id).await?;
        if peer_id != id {
            let build = format!("build {}", peer_id.escape_ascii());
            return Err(self.record_mismatch(peer, build));
        }
        self.mismatches.lock().remove(peer);
        Ok(true)
    }

    pub(crate) fn record_refusal(&self, peer: &str) -> io::Error {
        (self.refusing_peers).send_if_modified(|peers| peers.insert(peer.to_owned()));
        io::Error::new(
            io::ErrorKind::PermissionDenied,
            "this node was removed from the cluster",
        )
    }

    /// Returns once `peer_count` peers have refused this node's credential as that of a removed node.
    pub async fn wait_for_refusals(&self, peer_count: usize) {
        let mut peers = self.refusing_peers.subscribe();
        _ = peers.wait_for(|peers| peers.len() >= peer_count).await;
    }

    pub(super) fn record_mismatch(&self, peer: &str, build: String) -> io::Error {
        let previous = self.mismatches.lock().insert(peer.into(), build.clone());
        let own = &self.build_id;
        if previous.as_ref() != Some(&build) && !own.is_empty() {
            tracing::warn!("refused {peer}: it runs {build}, but this node runs build {own}");
        }
        io::Error::other(format!("it runs {build}"))
    }

    pub fn get_build_id(&self) -> &str {
        &self.build_id
    }

    /// Describes the build of the node at `address`, if that is not this one.
    pub fn find_mismatch(&self, address: &str) -> Option<String> {
        self.mismatches.lock().get(address).cloned()
    }
}
