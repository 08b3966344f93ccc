//! Credentials and TLS handshakes.
//!
//! A cluster has its own certificate authority, which signs one certificate for all nodes and one
//! for all clients. Its key is then discarded. Certificates name no host, so a node can be added
//! at any address without a new credential.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::{BuildCheck, Service, Stream};
use crate::config::write_file_atomically;

const AUTHORITY_FILE_NAME: &str = "ca.pem";
const SERVICES: [Service; 4] = [
    Service::Client,
    Service::Log,
    Service::Exchange,
    Service::Scheduler,
];

/// The holder of a credential.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Principal {
    Node,
    Client,
}

impl Principal {
    fn get_file_name(self) -> &'static str {
        match self {
            Self::Node => "node.pem",
            Self::Client => "client.pem",
        }
    }

    fn get_dns_name(self) -> &'static str {
        match self {
            Self::Node => "node.fleetcheck.invalid",
            Self::Client => "client.fleetcheck.invalid",
        }
    }
}

/// Returns the ALPN name of `service`. Its number changes with the messages of clients, which may
/// be of any build.
fn get_protocol_name(service: Service) -> Vec<u8> {
    format!("fleetcheck/2/{service:?}").into_bytes()
}

/// rcgen's default is P-384, for which ring has no assembly code. A handshake then costs milliseconds.
fn generate_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

/// Writes the authority's certificate, the node credential and the client credential.
pub fn generate_credentials(directory: &Path) -> Result<()> {
    let mut parameters = CertificateParams::default();
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters
        .distinguished_name
        .push(DnType::CommonName, "fleetcheck cluster authority");
    let key = generate_key()?;
    let certificate = parameters.self_signed(&key)?.pem();
    write_file_atomically(&directory.join(AUTHORITY_FILE_NAME), certificate.as_bytes())?;

    let issuer = Issuer::new(parameters, key);
    for principal in [Principal::Node, Principal::Client] {
        let mut parameters = CertificateParams::new([principal.get_dns_name().to_owned()])?;
        parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
        if principal == Principal::Node {
            let usages = &mut parameters.extended_key_usages;
            usages.push(ExtendedKeyUsagePurpose::ServerAuth);
        }
        let key = generate_key()?;
        let content = parameters.signed_by(&key, &issuer)?.pem() + &key.serialize_pem();
        let path = directory.join(principal.get_file_name());
        write_file_atomically(&path, content.as_bytes())?;
    }
    Ok(())
}

/// Returns the files that [`generate_credentials`] writes into `directory`.
pub fn list_credential_paths(directory: &Path) -> [PathBuf; 3] {
    let [node, client] = [Principal::Node, Principal::Client].map(Principal::get_file_name);
    [AUTHORITY_FILE_NAME, node, client].map(|name| directory.join(name))
}

struct Credential {
    roots: Arc<RootCertStore>,
    certificate: CertificateDer<'static>,
    key: PrivateKeyDer<'static>,
}

impl Credential {
    fn load(directory: &Path, principal: Principal) -> Result<Self> {
        let mut roots = RootCertStore::empty();
        roots.add(read_pem(&directory.join(AUTHORITY_FILE_NAME))?)?;
        let path = directory.join(principal.get_file_name());
        Ok(Self {
            roots: Arc::new(roots),
            certificate: read_pem(&path)?,
            key: read_pem(&path)?,
        })
    }
}

#[expect(
    deprecated,
    reason = "ring lacks post-quantum key exchange, but it builds quickly and its handshakes are small"
)]
fn create_provider() -> Arc<CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}

fn read_pem<T: PemObject>(path: &Path) -> Result<T> {
    T::from_pem_file(path).with_context(|| format!("cannot read the credential {}", path.display()))
}

/// Opens TLS connections over TCP.
#[derive(Clone)]
pub struct Network {
    connector: TlsConnector,
    /// A node must set this. A client does not use it.
    pub builds: Arc<BuildCheck>,
}

impl Network {
    /// Uses the credential of `principal` in `directory`.
    pub fn load(directory: &Path, principal: Principal) -> Result<Self> {
        let credential = Credential::load(directory, principal)?;
        let mut config = ClientConfig::builder_with_provider(create_provider())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(credential.roots)
            .with_client_auth_cert(vec![credential.certificate], credential.key)?;
        config.resumption = rustls::client::Resumption::disabled();
        let connector = TlsConnector::from(Arc::new(config));
        Ok(Self {
            connector,
            builds: Arc::default(),
        })
    }

    /// Connects to `service` at `address`. The caller sets the timeout.
    pub async fn connect(&self, address: &str, service: Service) -> io::Result<Stream> {
        let socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        let name =
            ServerName::try_from(Principal::Node.get_dns_name()).map_err(io::Error::other)?;
        let connector = self.connector.with_alpn(vec![get_protocol_name(service)]);
        let stream = connector.connect(name, socket).await;
        let mut stream: Stream = Box::new(stream.map_err(|error| {
            if !is_protocol_mismatch(&error) {
                return error;
            }
            (self.builds).record_mismatch(address, "another version of fleetcheck".to_owned())
        })?);
        if service != Service::Client {
            self.builds.compare_builds(&mut stream, address).await?;
        }
        Ok(stream)
    }
}

fn is_protocol_mismatch(error: &io::Error) -> bool {
    let expected = rustls::Error::AlertReceived(rustls::AlertDescription::NoApplicationProtocol);
    error.get_ref().and_then(|error| error.downcast_ref()) == Some(&expected)
}

/// Authenticates incoming connections.
pub struct Acceptor {
    acceptor: TlsAcceptor,
    node_certificate: CertificateDer<'static>,
    builds: Arc<BuildCheck>,
}

impl Acceptor {
    /// Uses the node credential in `directory`.
    pub fn load(directory: &Path, builds: Arc<BuildCheck>) -> Result<Self> {
        let credential = Credential::load(directory, Principal::Node)?;
        let verifier =
            WebPkiClientVerifier::builder_with_provider(credential.roots, create_provider())
                .build()?;
        let mut config = ServerConfig::builder_with_provider(create_provider())
            .with_safe_default_protocol_versions()?
            .with_client_cert_verifier(verifier)
            .with_single_cert(vec![credential.certificate.clone()], credential.key)?;
        config.alpn_protocols = SERVICES.map(get_protocol_name).into();
        config.send_tls13_tickets = 0;
        Ok(Self {
            acceptor: TlsAcceptor::from(Arc::new(config)),
            node_certificate: credential.certificate,
            builds,
        })
    }

    /// Completes the handshake on `socket`. The caller sets the timeout.
    pub async fn accept_connection(&self, socket: TcpStream) -> io::Result<(Service, Stream)> {
        socket.set_nodelay(true)?;
        let peer = socket.peer_addr()?.ip().to_string();
        let stream = self.acceptor.accept(socket).await?;
        let session = stream.get_ref().1;
        let is_node =
            session.peer_certificates().and_then(<[_]>::first) == Some(&self.node_certificate);
        let service = SERVICES
            .into_iter()
            .find(|&service| session.alpn_protocol() == Some(&get_protocol_name(service)))
            .filter(|&service| is_node || service == Service::Client)
            .ok_or(io::ErrorKind::PermissionDenied)?;
        let mut stream: Stream = Box::new(stream);
        if service != Service::Client {
            self.builds
                .compare_builds(&mut stream, &format!("a node at {peer}"))
                .await?;
        }
        Ok((service, stream))
    }
}
