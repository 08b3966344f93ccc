//! Mutually authenticated, encrypted connections between nodes and clients.

mod credentials;
mod duplex;
mod frames;
mod handshake;
mod revocation;
mod tls;

use tokio::io::{AsyncRead, AsyncWrite};

pub(crate) use credentials::{Credential, issue_token_credential};
pub use credentials::{
    Principal, TokenId, generate_credentials, has_shared_credential, issue_node_credentials,
    replace_credential,
};
pub use duplex::{MessageQueue, MessageSender, create_message_queue};
pub use frames::{FrameReader, FrameWriter, split_into_frames};
pub use handshake::{BuildCheck, ClusterIdentity, MemberList};
pub use revocation::RevocationList;
pub(crate) use revocation::validate_credential_id;
pub use tls::{Acceptor, Network};

/// More than one Ethernet frame, because a link with a wrong MTU still carries small packets.
pub(crate) const PING_BYTES: usize = 2 << 10;

/// What a connection is for. The TLS handshake selects it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Service {
    /// Requests of clients. This is the only service that the client credential opens.
    Client,
    /// Replication of the log.
    Log,
    /// Worker to worker.
    Exchange,
    /// Worker to leader.
    Scheduler,
}

/// Whose credential opened a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PeerKind {
    Member,
    Client,
    Token(TokenId),
}

impl PeerKind {
    fn may_use(self, service: Service) -> bool {
        match self {
            Self::Member => true,
            Self::Client => service == Service::Client,
            Self::Token(_) => matches!(service, Service::Scheduler | Service::Exchange),
        }
    }
}

pub trait ByteStream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> ByteStream for T {}

/// An established connection. Writes are buffered until a flush.
pub type Stream = Box<dyn ByteStream>;
