//! Certificates. One authority signs one certificate per role, and the role is its only name.

use std::fmt::Display;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::Arc;

use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa,
    KeyPair,
};
use rustls::client::{Resumption, verify_server_name};
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tuplelog_protocol::ids::Digest;
use tuplelog_protocol::message::Role;

use crate::agent_verifier::AgentVerifier;
use crate::error::ClusterFileError;
use crate::handshake::INTRODUCTION_PROTOCOL;
use crate::restricted::{PeerVerifier, Restriction};
use crate::ticketer::Ticketer;

pub(crate) const ROLES: [Role; 3] = [Role::Client, Role::Agent, Role::Server];
/// The TLS library keeps 8 session tickets for the name of the servers, and 8 for that of the agents.
const MAX_TICKET_COUNT: usize = 16;
/// A restricted credential, which has two certificates, has under 2 KiB.
const MAX_CREDENTIAL_BYTES: u64 = 8 << 10;
/// Starts the line of a renewed authority file that has the id of its cluster.
pub(crate) const CLUSTER_ID_PREFIX: &str = "Cluster id: ";

/// Returns the name of `role` in file names and certificates.
pub(crate) fn get_role_name(role: Role) -> &'static str {
    match role {
        Role::Client => "client",
        Role::Agent => "agent",
        Role::Server => "server",
        Role::Reader => "reader",
        Role::Writer => "writer",
    }
}

/// Returns the subject alternative name of the certificate of `role`.
pub(crate) fn get_certificate_name(role: Role) -> ServerName<'static> {
    let name = format!("{}.tuplelog.invalid", get_role_name(role));
    ServerName::try_from(name).expect("a role name is a DNS label")
}

/// Returns the role that `certificate` names. The caller checks who signed it.
pub(crate) fn read_role(certificate: &CertificateDer<'_>) -> Option<Role> {
    if let Some(restriction) = Restriction::read(certificate) {
        return Some(restriction.get_role());
    }
    let parsed = ParsedCertificate::try_from(certificate).ok()?;
    ROLES.into_iter().find(|&role| verify_server_name(&parsed, &get_certificate_name(role)).is_ok())
}

/// Returns whether the regular file at `path` is a credential of any cluster, whatever its name.
pub fn is_credential_file(path: &Path) -> bool {
    fs::metadata(path).is_ok_and(|file| file.len() <= MAX_CREDENTIAL_BYTES)
        && read_text(path).is_ok_and(|text| text.starts_with("-----BEGIN "))
        && read_pem::<PrivateKeyDer>(path).is_ok()
        && read_pem(path).is_ok_and(|certificate| read_role(&certificate).is_some())
}

/// A new certificate authority. Its key is never stored, so nobody can issue further credentials of a node.
pub(crate) struct Authority(CertifiedIssuer<'static, KeyPair>);

impl Authority {
    pub fn generate() -> Result<Self, rcgen::Error> {
        let mut parameters = create_parameters("tuplelog cluster authority", Vec::new())?;
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        CertifiedIssuer::self_signed(parameters, generate_key()?).map(Self)
    }

    pub fn encode_certificate(&self) -> String {
        self.0.pem()
    }

    /// Returns a certificate for `role` and its private key, as PEM.
    pub fn issue_credential(&self, role: Role) -> Result<String, rcgen::Error> {
        let name = get_certificate_name(role).to_str().into_owned();
        let mut parameters = create_parameters(&name, vec![name.clone()])?;
        parameters.insert_extended_key_usage(ExtendedKeyUsagePurpose::ClientAuth);
        if role == Role::Server {
            parameters.insert_extended_key_usage(ExtendedKeyUsagePurpose::ServerAuth);
        }
        let key = generate_key()?;
        Ok(parameters.signed_by(&key, &self.0)?.pem() + &key.serialize_pem())
    }
}

/// Not the default of rcgen, P-384, with which a handshake takes ten times as long.
pub(crate) fn generate_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ED25519)
}

/// The validity period is so wide that neither clock skew nor expiry can stop a run.
pub(crate) fn create_parameters(
    subject: &str,
    names: Vec<String>,
) -> Result<CertificateParams, rcgen::Error> {
    let mut parameters = CertificateParams::new(names)?;
    parameters.distinguished_name.push(DnType::CommonName, subject);
    parameters.not_before = rcgen::date_time_ymd(1970, 1, 1);
    parameters.not_after = rcgen::date_time_ymd(9999, 1, 1);
    Ok(parameters)
}

/// A loaded credential, as TLS 1.3 configurations that trust only the cluster authority.
#[derive(Debug)]
pub(crate) struct Credentials {
    pub role: Role,
    /// A hash of the authority certificate. It labels rendezvous entries and authenticates nothing.
    pub authority_id: String,
    /// The `authority_id` of the first authority of the cluster.
    pub cluster_id: String,
    /// For connections to servers.
    pub client_config: Arc<ClientConfig>,
    /// For connections to agents.
    pub agent_client_config: Arc<ClientConfig>,
    pub server_config: Arc<ServerConfig>,
}

impl Credentials {
    pub fn load(authority_path: &Path, credential_path: &Path) -> Result<Self, ClusterFileError> {
        let authority: CertificateDer = read_pem(authority_path)?;
        let authority_id = compute_authority_id(&authority);
        let mut roots = RootCertStore::empty();
        roots.add(authority).map_err(|cause| describe_error(authority_path, cause))?;

        let chain = CertificateDer::pem_slice_iter(read_text(credential_path)?.as_bytes())
            .collect::<Result<Vec<_>, _>>()
            .map_err(|cause| describe_error(credential_path, cause))?;
        let role = read_role(&read_pem(credential_path)?)
            .ok_or_else(|| describe_error(credential_path, "the certificate names no role"))?;
        let (client_config, agent_client_config, server_config) =
            build_configs(&authority_id, Arc::new(roots), chain, read_pem(credential_path)?)
                .map_err(|cause| describe_error(credential_path, cause))?;
        if fs::metadata(credential_path).is_ok_and(|file| file.permissions().mode() & 0o004 != 0) {
            tracing::warn!(path = ?credential_path, "every user can read the credential; chmod 600");
        }
        Ok(Self {
            role,
            authority_id,
            cluster_id: read_cluster_id(authority_path)?,
            agent_client_config: Arc::new(agent_client_config),
            client_config: Arc::new(client_config),
            server_config: Arc::new(server_config),
        })
    }
}

fn compute_authority_id(authority: &CertificateDer<'_>) -> String {
    format!("{:032x}", u128::from_le_bytes(Digest::compute(authority).0))
}

/// Returns the id of the cluster that the authority file at `path` belongs to.
pub(crate) fn read_cluster_id(path: &Path) -> Result<String, ClusterFileError> {
    match read_text(path)?.lines().find_map(|line| line.strip_prefix(CLUSTER_ID_PREFIX)) {
        Some(id) => Ok(id.trim().to_owned()),
        None => Ok(compute_authority_id(&read_pem(path)?)),
    }
}

#[allow(deprecated, reason = "ring lacks post-quantum key exchange, but needs only a C compiler")]
fn build_configs(
    authority_id: &str,
    roots: Arc<RootCertStore>,
    chain: Vec<CertificateDer<'static>>,
    key: PrivateKeyDer<'static>,
) -> Result<(ClientConfig, ClientConfig, ServerConfig), Box<dyn std::error::Error>> {
    let provider = Arc::new(CryptoProvider {
        cipher_suites: vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256],
        kx_groups: vec![ring::kx_group::X25519],
        ..ring::default_provider()
    });
    let mut client = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_root_certificates(roots.clone())
        .with_client_auth_cert(chain.clone(), key.clone_key())?;
    client.resumption = Resumption::in_memory_sessions(MAX_TICKET_COUNT);
    client.alpn_protocols = vec![INTRODUCTION_PROTOCOL.into()];
    let ticketer = Arc::new(Ticketer::new(authority_id, &key));
    let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).build()?;
    let mut agent_client = client.clone();
    agent_client.dangerous().set_certificate_verifier(Arc::new(AgentVerifier(verifier.clone())));
    let mut server = ServerConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_client_cert_verifier(Arc::new(PeerVerifier { authority: verifier, provider }))
        .with_single_cert(chain, key)?;
    server.ticketer = ticketer;
    server.alpn_protocols = vec![INTRODUCTION_PROTOCOL.into()];
    Ok((client, agent_client, server))
}

pub(crate) fn read_pem<T: PemObject>(path: &Path) -> Result<T, ClusterFileError> {
    T::from_pem_slice(read_text(path)?.as_bytes()).map_err(|cause| describe_error(path, cause))
}

pub(crate) fn read_text(path: &Path) -> Result<String, ClusterFileError> {
    let text = fs::read_to_string(path).map_err(|cause| describe_error(path, cause))?;
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}

fn describe_error(path: &Path, cause: impl Display) -> ClusterFileError {
    ClusterFileError::Credential { path: path.to_owned(), cause: cause.to_string() }
}
