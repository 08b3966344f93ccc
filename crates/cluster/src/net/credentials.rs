//! The certificates and keys of a cluster.
//!
//! A cluster has its own certificate authority, which signs one certificate for all clients. It also
//! signs one for each node, or on request one for all nodes,
//! and its key is then discarded. It also signs worker tokens. Certificates name no host.

use std::fmt;
use std::path::Path;
use std::str::FromStr;
use std::sync::Arc;

use anyhow::{Context, Result};
use rcgen::{
    BasicConstraints, Certificate, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair,
};
use rustls::RootCertStore;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::NodeId;
use crate::atomic_file::write_file_atomically;

const AUTHORITY_FILE_NAME: &str = "ca.pem";
const AUTHORITY_KEY_FILE_NAME: &str = "ca-key.pem";

/// Identifies a worker token. Written as 16 hexadecimal digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct TokenId(u64);

impl TokenId {
    /// Returns the id whose first 12 digits are those of `number`, and whose last 4 are their checksum.
    fn append_checksum(number: u64) -> Self {
        let prefix = number & !0xffff;
        let digest = Sha256::digest(prefix.to_be_bytes());
        Self(prefix | u64::from(u16::from_be_bytes([digest[0], digest[1]])))
    }

    /// Tokens are issued offline, so only the checksum can tell a mistyped id from a valid one.
    pub fn has_valid_checksum(self) -> bool {
        self == Self::append_checksum(self.0)
    }
}

impl fmt::Display for TokenId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

impl FromStr for TokenId {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let number = u64::from_str_radix(text, 16).ok();
        (number.filter(|_| text.len() == 16).map(Self))
            .with_context(|| format!("the token id {text:?} is not 16 hexadecimal digits"))
    }
}

impl From<TokenId> for String {
    fn from(id: TokenId) -> Self {
        id.to_string()
    }
}

impl TryFrom<String> for TokenId {
    type Error = anyhow::Error;

    fn try_from(text: String) -> Result<Self> {
        text.parse()
    }
}

/// The holder of a credential.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Principal {
    /// Every node.
    Node,
    /// One node. Its certificate also has the name of [`Self::Node`].
    SingleNode(NodeId),
    Client,
    /// Every token worker.
    TokenWorker,
    /// The holders of one token. Its certificate also has the name of [`Self::TokenWorker`].
    Token(TokenId),
}

impl Principal {
    /// Returns the principal as which `node` connects, given the files in `directory`.
    pub fn select_for_node(directory: &Path, node: NodeId) -> Self {
        let own = Self::SingleNode(node);
        let is_shared = !own.get_path(directory).exists() && has_shared_credential(directory);
        if is_shared { Self::Node } else { own }
    }

    pub(crate) fn format_name(self) -> String {
        match self {
            Self::Node => "node".to_owned(),
            Self::SingleNode(node) => format!("node-{node}"),
            Self::Client => "client".to_owned(),
            Self::TokenWorker => "token".to_owned(),
            Self::Token(id) => format!("token-{id}"),
        }
    }

    pub fn get_path(self, directory: &Path) -> std::path::PathBuf {
        directory.join(format!("{}.pem", self.format_name()))
    }

    pub(super) fn format_dns_name(self) -> String {
        format!("{}.fleetcheck.invalid", self.format_name())
    }
}

/// Whether `directory` has the credential of all nodes, instead of one for each.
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

/// Replaces the credential of `principal` in `directory`. Returns the fingerprint of the previous one, if
/// the directory had it.
pub fn replace_credential(directory: &Path, principal: Principal) -> Result<Option<String>> {
    let issuer = load_issuer(directory)?.with_context(|| {
        format!("{AUTHORITY_KEY_FILE_NAME} signs credentials, but a cluster whose nodes share node.pem has none")
    })?;
    let path = principal.get_path(directory);
    let previous = path.exists().then(|| read_pem(&path)).transpose()?;
    write_credential(directory, principal, &issuer)?;
    Ok(previous.as_ref().map(compute_fingerprint))
}

/// Returns the SHA-256 of `certificate` in hexadecimal digits.
pub(super) fn compute_fingerprint(certificate: &CertificateDer) -> String {
    format!("{:x}", Sha256::digest(certificate))
}

/// Returns the authority's certificate and the credential of a new token, both in PEM format.
pub(crate) fn issue_token_credential(directory: &Path) -> Result<(String, String)> {
    let issuer = load_issuer(directory)?.with_context(|| {
        format!("{AUTHORITY_KEY_FILE_NAME} signs tokens, but a cluster whose nodes share node.pem has none")
    })?;
    let id = TokenId::append_checksum(rand::random());
    let (certificate, key) = sign_credential(Principal::Token(id), &issuer)?;
    let path = directory.join(AUTHORITY_FILE_NAME);
    let authority = std::fs::read_to_string(&path)
        .with_context(|| format!("cannot read {}", path.display()))?;
    Ok((authority, certificate.pem() + &key.serialize_pem()))
}

/// Returns the names of `certificate`, such as `node-3`.
pub(super) fn list_names(certificate: &CertificateDer) -> Vec<String> {
    let certificate = webpki::EndEntityCert::try_from(certificate);
    let names = certificate.iter().flat_map(|it| it.valid_dns_names());
    (names.filter_map(|name| Some(name.split_once('.')?.0.to_owned()))).collect()
}

/// Returns the id of the token that `certificate` belongs to, if any.
pub(super) fn find_token_id(certificate: &CertificateDer) -> Option<TokenId> {
    let parse_name = |name: &String| name.strip_prefix("token-")?.parse().ok();
    list_names(certificate).iter().find_map(parse_name)
}

/// Returns `None` if the nodes share one credential.
fn load_issuer(directory: &Path) -> Result<Option<Issuer<'static, KeyPair>>> {
    let path = directory.join(AUTHORITY_KEY_FILE_NAME);
    if !path.exists() && has_shared_credential(directory) {
        return Ok(None);
    }
    let key_text = std::fs::read_to_string(&path).with_context(|| {
        let path = path.display();
        format!("cannot read {path}, which signs new credentials")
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
    match principal {
        Principal::SingleNode(_) => names.push(Principal::Node.format_dns_name()),
        Principal::Token(_) => names.push(Principal::TokenWorker.format_dns_name()),
        _ => {}
    }
    let mut parameters = CertificateParams::new(names)?;
    let usages = &mut parameters.extended_key_usages;
    usages.push(ExtendedKeyUsagePurpose::ClientAuth);
    usages.extend((principal != Principal::Client).then_some(ExtendedKeyUsagePurpose::ServerAuth));
    let key = generate_key()?;
    Ok((parameters.signed_by(&key, issuer)?, key))
}

pub(crate) struct Credential {
    pub roots: Arc<RootCertStore>,
    pub certificate: CertificateDer<'static>,
    pub key: PrivateKeyDer<'static>,
}

impl Credential {
    /// `credential` holds a certificate and its key.
    pub fn from_pem(authority: &str, credential: &str) -> Result<Self> {
        let mut roots = RootCertStore::empty();
        roots.add(PemObject::from_pem_slice(authority.as_bytes())?)?;
        Ok(Self {
            roots: Arc::new(roots),
            certificate: PemObject::from_pem_slice(credential.as_bytes())?,
            key: PemObject::from_pem_slice(credential.as_bytes())?,
        })
    }

    pub fn find_token_id(&self) -> Option<TokenId> {
        find_token_id(&self.certificate)
    }

    pub fn load(directory: &Path, principal: Principal) -> Result<Self> {
        let mut roots = RootCertStore::empty();
        roots.add(read_pem(&directory.join(AUTHORITY_FILE_NAME))?)?;
        let path = principal.get_path(directory);
        let (certificate, key) = (read_pem(&path)?, read_pem(&path)?);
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
