//! Refuses revoked credentials, and closes their open connections.

use std::collections::BTreeSet;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};

use futures::FutureExt;
use futures::future::{BoxFuture, Fuse, FusedFuture};
use rustls::CommonState;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::watch;

use super::credentials::{compute_fingerprint, find_token_id, list_names};
use super::{ByteStream, PeerKind, Principal, Stream, TokenId};

/// Accepts the fingerprint of a certificate, or the name of one node or one token.
pub fn validate_credential_id(id: &str) -> anyhow::Result<()> {
    let is_digit = |byte: u8| matches!(byte, b'0'..=b'9' | b'a'..=b'f');
    let is_name = |principal: Option<Principal>| principal.is_some_and(|it| it.format_name() == id);
    let suffix = id.split_once('-').map_or("", |(_, suffix)| suffix);
    anyhow::ensure!(
        id.len() == 64 && id.bytes().all(is_digit)
            || is_name(suffix.parse().ok().map(Principal::SingleNode))
            || is_name(suffix.parse::<TokenId>().ok().map(Principal::Token)),
        "the revoked credential {id:?} is not node-INDEX, token-ID or 64 lowercase hexadecimal digits"
    );
    Ok(())
}

/// The verified certificate of the other end of a connection.
#[derive(Clone)]
pub(super) struct PeerCertificate {
    pub kind: PeerKind,
    /// Its names and its fingerprint.
    ids: Vec<String>,
}

impl PeerCertificate {
    pub fn from_session(session: &CommonState) -> io::Result<Self> {
        let certificate = session.peer_certificates().and_then(<[_]>::first);
        let certificate = certificate.ok_or(io::ErrorKind::PermissionDenied)?;
        let mut ids = list_names(certificate);
        let kind = match find_token_id(certificate) {
            Some(id) => PeerKind::Token(id),
            None if ids.contains(&Principal::Node.format_name()) => PeerKind::Member,
            None => PeerKind::Client,
        };
        ids.push(compute_fingerprint(certificate));
        Ok(Self { kind, ids })
    }

    fn is_any_of(&self, ids: &BTreeSet<String>) -> bool {
        self.ids.iter().any(|id| ids.contains(id))
    }
}

/// The names and fingerprints of the revoked certificates. Clones share the list.
#[derive(Clone, Default)]
pub struct RevocationList(watch::Sender<BTreeSet<String>>);

impl RevocationList {
    pub fn revoke_credentials(&self, ids: impl IntoIterator<Item = String>) {
        self.0.send_if_modified(|revoked| {
            let previous_count = revoked.len();
            revoked.extend(ids);
            revoked.len() > previous_count
        });
    }

    pub(crate) fn list_ids(&self) -> BTreeSet<String> {
        self.0.borrow().clone()
    }

    pub(super) fn contains(&self, peer: &PeerCertificate) -> bool {
        peer.is_any_of(&self.0.borrow())
    }

    /// Makes every operation on `stream` fail once `peer` is revoked, a pending one too.
    pub(super) fn guard_stream(
        &self,
        stream: impl ByteStream + 'static,
        peer: &PeerCertificate,
    ) -> Stream {
        let wait_for_revocation = || {
            let (list, peer) = (self.clone(), peer.clone());
            let wait = async move {
                let mut receiver = list.0.subscribe();
                _ = receiver.wait_for(|ids| peer.is_any_of(ids)).await;
            };
            Revocation(wait.boxed().fuse())
        };
        Box::new(RevocableStream {
            stream,
            for_reader: wait_for_revocation(),
            for_writer: wait_for_revocation(),
        })
    }
}

struct Revocation(Fuse<BoxFuture<'static, ()>>);

impl Revocation {
    fn check_access(&mut self, context: &mut Context) -> io::Result<()> {
        if self.0.is_terminated() || self.0.poll_unpin(context).is_ready() {
            let message = "the credential of the peer is revoked";
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, message));
        }
        Ok(())
    }
}

/// Different tasks may read and write, and a future wakes only one.
struct RevocableStream<S> {
    stream: S,
    for_reader: Revocation,
    for_writer: Revocation,
}

impl<S: ByteStream> AsyncRead for RevocableStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        self.for_reader.check_access(context)?;
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl<S: ByteStream> AsyncWrite for RevocableStream<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.for_writer.check_access(context)?;
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.for_writer.check_access(context)?;
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.for_writer.check_access(context)?;
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
