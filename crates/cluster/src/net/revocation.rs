//! Closes the open connections of a node when it is removed from the cluster.

use std::collections::BTreeSet;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};

use futures::FutureExt;
use futures::future::{BoxFuture, Fuse, FusedFuture};
use rustls::CommonState;
use rustls::client::verify_server_name;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::server::ParsedCertificate;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::watch;

use super::credentials::find_token_id;
use super::{ByteStream, PeerKind, Principal, Stream};
use crate::NodeId;

/// The verified certificate of the other end of a connection.
#[derive(Clone)]
pub(super) struct PeerCertificate(CertificateDer<'static>);

impl PeerCertificate {
    pub fn from_session(session: &CommonState) -> io::Result<Self> {
        let certificate = session.peer_certificates().and_then(<[_]>::first);
        Ok(Self(
            certificate.ok_or(io::ErrorKind::PermissionDenied)?.clone(),
        ))
    }

    pub fn has_name(&self, principal: Principal) -> bool {
        let name = ServerName::try_from(principal.format_dns_name());
        (ParsedCertificate::try_from(&self.0).ok().zip(name.ok()))
            .is_some_and(|(certificate, name)| verify_server_name(&certificate, &name).is_ok())
    }

    pub fn get_kind(&self) -> PeerKind {
        match find_token_id(&self.0) {
            Some(id) => PeerKind::Token(id),
            None if self.has_name(Principal::Node) => PeerKind::Member,
            None => PeerKind::Client,
        }
    }

    pub fn is_any_of(&self, nodes: &BTreeSet<NodeId>) -> bool {
        (nodes.iter()).any(|&node| self.has_name(Principal::SingleNode(node)))
    }
}

/// The nodes whose connections are closed. Clones share the list.
#[derive(Clone, Default)]
pub struct RevocationList(watch::Sender<BTreeSet<NodeId>>);

impl RevocationList {
    pub fn revoke_node(&self, node: NodeId) {
        self.0.send_if_modified(|nodes| nodes.insert(node));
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
                _ = receiver.wait_for(|nodes| peer.is_any_of(nodes)).await;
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
            let message = "the peer was removed from the cluster";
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
