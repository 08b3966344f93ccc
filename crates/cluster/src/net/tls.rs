//! TLS handshakes.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::ServerName;
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, ServerConfig};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio_rustls::{LazyConfigAcceptor, TlsConnector, server};

use super::credentials::{Credential, Principal};
use super::handshake::{ClusterIdentity, Hello, MemberList, Refusal};
use super::revocation::{PeerCertificate, RevocationList};
use super::{BuildCheck, ByteStream, PeerKind, Service, Stream};

const SERVICES: [Service; 4] = [
    Service::Client,
    Service::Log,
    Service::Exchange,
    Service::Scheduler,
];

/// Thousands of workers connect at once to a new leader. Their handshakes take turns, so that the
/// messages of the log wait behind only this many. See `journal/design/token-workers.md`.
const MAX_WORKER_HANDSHAKE_COUNT: usize = 8;
/// A handshake whose peer is slow gives up its turn after this time.
const HANDSHAKE_TURN: Duration = Duration::from_millis(20);

/// Returns the ALPN name of `service`. Its number changes with the messages of clients, which may
/// be of any build.
fn get_protocol_name(service: Service) -> Vec<u8> {
    format!("fleetcheck/5/{service:?}").into_bytes()
}

#[expect(
    deprecated,
    reason = "ring lacks post-quantum key exchange, but it builds quickly and its handshakes are small"
)]
fn create_provider() -> Arc<CryptoProvider> {
    Arc::new(CryptoProvider {
        // The default prefers P-384, for which ring has no assembly code.
        kx_groups: vec![rustls::crypto::ring::kx_group::X25519],
        ..rustls::crypto::ring::default_provider()
    })
}

/// Opens TLS connections over TCP.
#[derive(Clone)]
pub struct Network {
    connector: TlsConnector,
    identity: ClusterIdentity,
    /// A node must set this. A client does not use it.
    pub builds: Arc<BuildCheck>,
    pub revocations: RevocationList,
}

impl Network {
    pub(crate) fn new(credential: Credential, identity: ClusterIdentity) -> Result<Self> {
        let mut config = ClientConfig::builder_with_provider(create_provider())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(credential.roots)
            .with_client_auth_cert(vec![credential.certificate], credential.key)?;
        config.resumption = rustls::client::Resumption::disabled();
        let connector = TlsConnector::from(Arc::new(config));
        Ok(Self {
            connector,
            identity,
            builds: Arc::default(),
            revocations: RevocationList::default(),
        })
    }

    /// Connects to `service` of the member at `address`. The caller sets the timeout.
    pub async fn connect(&self, address: &str, service: Service) -> io::Result<Stream> {
        self.connect_to(Principal::Node, address, service).await
    }

    /// As [`Self::connect`], to a process with the credential of `server`.
    pub async fn connect_to(
        &self,
        server: Principal,
        address: &str,
        service: Service,
    ) -> io::Result<Stream> {
        Ok(self.open_connection(server, address, service).await?.0)
    }

    /// Returns the members as the node at `address` knows them.
    pub(crate) async fn fetch_members(&self, address: &str) -> io::Result<Option<MemberList>> {
        let (_, identity) = self
            .open_connection(Principal::Node, address, Service::Client)
            .await?;
        Ok(identity.members)
    }

    async fn open_connection(
        &self,
        server: Principal,
        address: &str,
        service: Service,
    ) -> io::Result<(Stream, ClusterIdentity)> {
        let socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        let name = ServerName::try_from(server.format_dns_name()).map_err(io::Error::other)?;
        let connector = self.connector.with_alpn(vec![get_protocol_name(service)]);
        let stream = connector.connect(name, socket).await;
        let stream = stream.map_err(|error| {
            if !is_protocol_mismatch(&error) {
                return error;
            }
            let refusal = Refusal::Build("another version of fleetcheck".to_owned());
            self.builds.record_refusal(address, refusal)
        })?;
        let certificate = PeerCertificate::from_session(stream.get_ref().1)?;
        self.exchange_hellos(stream, &certificate, service, address, true)
            .await
    }

    /// `peer` names the other end in messages.
    async fn exchange_hellos(
        &self,
        mut stream: impl ByteStream + 'static,
        certificate: &PeerCertificate,
        service: Service,
        peer: &str,
        is_connecting: bool,
    ) -> io::Result<(Stream, ClusterIdentity)> {
        let own = Hello {
            identity: self.identity.clone(),
            build_id: (service != Service::Client).then(|| self.builds.get_build_id().to_owned()),
            log_schema_id: (self.builds.log_schema_id.clone()).filter(|_| service == Service::Log),
            is_receiver_revoked: self.revocations.contains(certificate),
        };
        let received = own.exchange(&mut stream).await?;
        if let Some(refusal) = own.find_refusal(&received, is_connecting) {
            return Err(self.builds.record_refusal(peer, refusal));
        }
        self.builds
            .record_acceptance(peer, received.build_id.as_deref());
        Ok((
            self.revocations.guard_stream(stream, certificate),
            received.identity,
        ))
    }
}

fn is_protocol_mismatch(error: &io::Error) -> bool {
    let expected = rustls::Error::AlertReceived(rustls::AlertDescription::NoApplicationProtocol);
    error.get_ref().and_then(|error| error.downcast_ref()) == Some(&expected)
}

/// Authenticates incoming connections.
pub struct Acceptor {
    config: Arc<ServerConfig>,
    worker_handshakes: Semaphore,
    network: Network,
}

impl Acceptor {
    /// Uses the credential of `principal` in `directory`.
    pub fn load(directory: &Path, principal: Principal, network: Network) -> Result<Self> {
        Self::new(Credential::load(directory, principal)?, network)
    }

    pub(crate) fn new(credential: Credential, network: Network) -> Result<Self> {
        let verifier =
            WebPkiClientVerifier::builder_with_provider(credential.roots, create_provider())
                .build()?;
        let mut config = ServerConfig::builder_with_provider(create_provider())
            .with_safe_default_protocol_versions()?
            .with_client_cert_verifier(verifier)
            .with_single_cert(vec![credential.certificate], credential.key)?;
        config.alpn_protocols = SERVICES.map(get_protocol_name).into();
        config.send_tls13_tickets = 0;
        Ok(Self {
            config: Arc::new(config),
            worker_handshakes: Semaphore::new(MAX_WORKER_HANDSHAKE_COUNT),
            network,
        })
    }

    async fn accept_tls(&self, socket: TcpStream) -> io::Result<server::TlsStream<TcpStream>> {
        let start = LazyConfigAcceptor::new(Default::default(), socket).await?;
        let name = get_protocol_name(Service::Scheduler);
        let is_worker = (start.client_hello().alpn()).is_some_and(|mut it| it.any(|it| it == name));
        if !is_worker {
            return start.into_stream(self.config.clone()).await;
        }
        let turn = self.worker_handshakes.acquire().await;
        let mut handshake = start.into_stream(self.config.clone());
        let result = tokio::time::timeout(HANDSHAKE_TURN, &mut handshake).await;
        drop(turn);
        match result {
            Ok(result) => result,
            Err(_) => handshake.await,
        }
    }

    /// Completes the handshake on `socket`. The caller sets the timeout.
    pub async fn accept_connection(
        &self,
        socket: TcpStream,
    ) -> io::Result<(Service, Stream, PeerKind)> {
        socket.set_nodelay(true)?;
        let peer = socket.peer_addr()?.ip().to_string();
        let stream = self.accept_tls(socket).await?;
        let session = stream.get_ref().1;
        let certificate = PeerCertificate::from_session(session)?;
        let peer_kind = certificate.kind;
        let service = SERVICES
            .into_iter()
            .find(|&service| session.alpn_protocol() == Some(&get_protocol_name(service)))
            .filter(|&service| peer_kind.may_use(service))
            .ok_or(io::ErrorKind::PermissionDenied)?;
        let kind = if service == Service::Client {
            "client"
        } else {
            "node"
        };
        let peer = format!("a {kind} at {peer}");
        let (stream, _) =
            (self
                .network
                .exchange_hellos(stream, &certificate, service, &peer, false))
            .await?;
        Ok((service, stream, peer_kind))
    }
}
