//! Credentials that are read-only, or for one space.
//!
//! The key of the authority is never stored, so the key of the servers signs these, and their holder presents
//! the certificate of the servers with its own. That key could already do everything that they allow.

use std::sync::Arc;

use rcgen::{ExtendedKeyUsagePurpose, Issuer, KeyPair, SanType};
use rustls::client::danger::HandshakeSignatureValid;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{
    CertificateError, DigitallySignedStruct, DistinguishedName, Error, RootCertStore,
    SignatureScheme,
};
use tuplelog_protocol::message::Role;

use crate::credentials::{create_parameters, generate_key, get_certificate_name, read_role};

/// The only name of such a certificate is a URI with this prefix, and its encoded [`Restriction`].
const URI_PREFIX: &str = "tuplelog:";

/// What a credential of `credentials issue` allows.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Restriction {
    /// It changes nothing, and reads every space or only this one.
    ReadOnly(Option<String>),
    /// It uses only this space.
    Space(String),
}

impl Restriction {
    pub(crate) fn get_role(&self) -> Role {
        match self {
            Self::ReadOnly(_) => Role::Reader,
            Self::Space(_) => Role::Writer,
        }
    }

    pub(crate) fn into_space(self) -> Option<String> {
        match self {
            Self::ReadOnly(space) => space,
            Self::Space(space) => Some(space),
        }
    }

    /// Returns the restriction that `certificate` names. The caller checks who signed it.
    pub(crate) fn read(certificate: &CertificateDer<'_>) -> Option<Self> {
        let parsed = webpki::EndEntityCert::try_from(certificate).ok()?;
        let digits = parsed.valid_uri_names().next()?.strip_prefix(URI_PREFIX)?;
        let parse_byte = |index| u8::from_str_radix(digits.get(index..index + 2)?, 16).ok();
        let bytes: Vec<u8> = (0..digits.len()).step_by(2).map(parse_byte).collect::<Option<_>>()?;
        tuplelog_protocol::codec::decode(&bytes.into()).ok()
    }

    /// Returns a certificate for this restriction and its private key, as PEM.
    pub(crate) fn issue_credential(
        &self,
        server_key: &PrivateKeyDer<'_>,
    ) -> Result<String, rcgen::Error> {
        let server_name = get_certificate_name(Role::Server).to_str().into_owned();
        let issuer = Issuer::new(
            create_parameters(&server_name, Vec::new())?,
            KeyPair::try_from(server_key)?,
        );
        let encoding = tuplelog_protocol::codec::encode(self);
        let mut parameters = create_parameters("restricted tuplelog client", Vec::new())?;
        parameters
            .subject_alt_names
            .push(SanType::URI(format!("{URI_PREFIX}{encoding:x}").try_into()?));
        parameters.insert_extended_key_usage(ExtendedKeyUsagePurpose::ClientAuth);
        let key = generate_key()?;
        Ok(parameters.signed_by(&key, &issuer)?.pem() + &key.serialize_pem())
    }
}

/// Accepts what `authority` accepts, and a restricted certificate that the servers have signed.
#[derive(Debug)]
pub(crate) struct PeerVerifier {
    pub authority: Arc<dyn ClientCertVerifier>,
    pub provider: Arc<CryptoProvider>,
}

impl ClientCertVerifier for PeerVerifier {
    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        let ([issuer], Some(_)) = (intermediates, Restriction::read(certificate)) else {
            return self.authority.verify_client_cert(certificate, intermediates, now);
        };
        self.authority.verify_client_cert(issuer, &[], now)?;
        if read_role(issuer) != Some(Role::Server) {
            return Err(CertificateError::UnknownIssuer.into());
        }
        let mut roots = RootCertStore::empty();
        roots.add(issuer.clone())?;
        let verifier =
            WebPkiClientVerifier::builder_with_provider(roots.into(), self.provider.clone());
        verifier.build().expect("the store has a root").verify_client_cert(certificate, &[], now)
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.authority.root_hint_subjects()
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.authority.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.authority.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.authority.supported_verify_schemes()
    }
}
