//! The certificates and keys of a cluster.
//!
//! A cluster has its own certificate authority, which signs one certificate for all clients. It also
//! signs one for each node, which the removal of that node revokes, or on request one for all nodes,
//! and its key is then discarded. Certificates name no host.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use rcgen::{
    BasicConstraints, Certificate, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair,
};
use rustls::RootCertStore;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

use crate::NodeId;
use crate::config::write_file_atomically;

const AUTHORITY_FILE_NAME: &str = "ca.pem";
const AUTHORITY_KEY_FILE_NAME: &str = "ca-key.pem";

/// The holder of a credential.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Principal {
    /// Every node.
    Node,
    /// One node. Its certificate also has the name of [`Self::Node`].
    SingleNode(NodeId),
    Client,
    /// Whoever can give a new node its credential. It connects as [`Self::Node`].
    Operator,
}

impl Principal {
    /// Returns the principal as which `node` connects, given the files in `directory`.
    pub fn select_for_node(directory: &Path, node: NodeId) -> Self {
        let own = Self::SingleNode(node);
        let is_shared = !own.get_path(directory).exists() && has_shared_credential(directory);
        if is_shared { Self::Node } else { own }
    }

    fn format_name(self) -> String {
        match self {
            Self::Node | Self::Operator => "node".to_owned(),
            Self::SingleNode(node) => format!("node-{node}"),
            Self::Client => "client".to_owned(),
        }
    }

    pub(crate) fn get_path(self, directory: &Path) -> std::path::PathBuf {
        directory.join(format!("{}.pem", self.format_name()))
    }

    pub(super) fn format_dns_name(self) -> String {
        format!("{}.fleetcheck.invalid", self.format_name())
    }
}

/// Whether `directory` has the credential of all nodes, which no removal revokes.
pub fn has_shared_credential(directory: &Path) -> bool {
    Principal::Node.get_path(directory).exists()
}

/// rcgen's default is P-384, for which ring has no assembly code. A handshake then costs milliseconds.
fn generate_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

fn create_authority_parameters() -> CertificateParams {
    let mut parameters = CertificateParams::default();
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    (parameters.distinguished_name).push(DnType::CommonName, "fleetcheck cluster authority");
    parameters
}

/// Writes the authority's certificate and the client credential. With `is_shared` it writes the
/// credential of all nodes, and otherwise the authority's key, for [`issue_node_credentials`].
pub fn generate_credentials(directory: &Path, is_shared: bool) -> Result<()> {
    let (parameters, key) = (create_authority_parameters(), generate_key()?);
    let certificate = parameters.self_signed(&key)?.pem();
    write_file_atomically(&directory.join(AUTHORITY_FILE_NAME), certificate.as_bytes())?;
    let (key_text, issuer) = (key.serialize_pem(), Issuer::new(parameters, key));
    write_credential(directory, Principal::Client, &issuer)?;
    match is_shared {
        true => write_credential(directory, Principal::Node, &issuer),
        false => write_file_atomically(
            &directory.join(AUTHORITY_KEY_FILE_NAME),
            key_text.as_bytes(),
        ),
    }
}

/// Writes a credential for each of `nodes`, unless the nodes share one.
pub fn issue_node_credentials(directory: &Path, nodes: std::ops::Range<NodeId>) -> Result<()> {
    let Some(issuer) = load_issuer(directory)? else {
        return Ok(());
    };
    (nodes.map(Principal::SingleNode))
        .try_for_each(|node| write_credential(directory, node, &issuer))
}

/// Returns `None` if the nodes share one credential.
fn load_issuer(directory: &Path) -> Result<Option<Issuer<'static, KeyPair>>> {
    let path = directory.join(AUTHORITY_KEY_FILE_NAME);
    if !path.exists() && has_shared_credential(directory) {
        return Ok(None);
    }
    let key_text = std::fs::read_to_string(&path).with_context(|| {
        let path = path.display();
        format!("cannot read {path}, which signs the credentials of new nodes")
    })?;
    let key = KeyPair::from_pem(&key_text)?;
    Ok(Some(Issuer::new(create_authority_parameters(), key)))
}

fn write_credential(
    directory: &Path,
    principal: Principal,
    issuer: &Issuer<KeyPair>,
) -> Result<()> {
    let (certificate, key) = sign_credential(principal, issuer)?;
    let content = certificate.pem() + &key.serialize_pem();
    write_file_atomically(&principal.get_path(directory), content.as_bytes())
}

fn sign_credential(
    principal: Principal,
    issuer: &Issuer<KeyPair>,
) -> Result<(Certificate, KeyPair)> {
    let mut names = vec![principal.format_dns_name()];
    if let Principal::SingleNode(_) = principal {
        names.push(Principal::Node.format_dns_name());
    }
    let mut parameters = CertificateParams::new(names)?;
    let usages = &mut parameters.extended_key_usages;
    usages.push(ExtendedKeyUsagePurpose::ClientAuth);
    usages.extend((principal != Principal::Client).then_some(ExtendedKeyUsagePurpose::ServerAuth));
    let key = generate_key()?;
    Ok((parameters.signed_by(&key, issuer)?, key))
}

pub(super) struct Credential {
    pub roots: Arc<RootCertStore>,
    pub certificate: CertificateDer<'static>,
    pub key: PrivateKeyDer<'static>,
}

impl Credential {
    pub fn load(directory: &Path, principal: Principal) -> Result<Self> {
        let mut roots = RootCertStore::empty();
        roots.add(read_pem(&directory.join(AUTHORITY_FILE_NAME))?)?;
        let (certificate, key) = if principal == Principal::Operator
            && let Some(issuer) = load_issuer(directory)?
        {
            let (certificate, key) = sign_credential(principal, &issuer)?;
            (
                certificate.into(),
                PrivateKeyDer::Pkcs8(key.serialize_der().into()),
            )
        } else {
            let path = principal.get_path(directory);
            (read_pem(&path)?, read_pem(&path)?)
        };
        Ok(Self {
            roots: Arc::new(roots),
            certificate,
            key,
        })
    }
}

fn read_pem<T: PemObject>(path: &Path) -> Result<T> {
    T::from_pem_file(path).with_context(|| format!("cannot read the credential {}", path.display()))
}
