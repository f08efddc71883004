//! TLS session tickets that every holder of one credential accepts.
//!
//! All servers have the same certificate, so a client can resume at one of them the session of another.
//! That saves the signatures, which are most of a handshake. The key follows from the private key of the
//! credential and the authority, so a ticket proves no more than its certificate did, and ends with a renewal.
//! Every resumption still exchanges ephemeral keys, so the ticket key cannot decrypt recorded traffic.

use ring::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::hkdf::{HKDF_SHA256, Prk, Salt};
use rustls::pki_types::PrivateKeyDer;
use rustls::server::ProducesTickets;

/// A ticket starts with this many random bytes, from which its own key is derived. So no number of
/// tickets can repeat a nonce.
const SALT_BYTES: usize = 24;
/// The longest that TLS 1.3 permits.
const LIFETIME_SECONDS: u32 = 7 * 24 * 3600;

#[derive(Debug)]
pub(crate) struct Ticketer(Prk);

impl Ticketer {
    pub fn new(authority_id: &str, key: &PrivateKeyDer<'_>) -> Self {
        let salt = format!("tuplelog session tickets {authority_id}");
        Self(Salt::new(HKDF_SHA256, salt.as_bytes()).extract(key.secret_der()))
    }

    fn derive_key(&self, salt: &[u8]) -> Option<(LessSafeKey, Nonce)> {
        let key = UnboundKey::from(self.0.expand(&[salt], &AES_256_GCM).ok()?);
        Some((LessSafeKey::new(key), Nonce::assume_unique_for_key([0; NONCE_LEN])))
    }
}

impl ProducesTickets for Ticketer {
    fn enabled(&self) -> bool {
        true
    }

    fn lifetime(&self) -> u32 {
        LIFETIME_SECONDS
    }

    fn encrypt(&self, plaintext: &[u8]) -> Option<Vec<u8>> {
        let (mut salt, mut body) = ([0; SALT_BYTES], plaintext.to_vec());
        getrandom::fill(&mut salt).ok()?;
        let (key, nonce) = self.derive_key(&salt)?;
        key.seal_in_place_append_tag(nonce, Aad::empty(), &mut body).ok()?;
        Some([&salt, body.as_slice()].concat())
    }

    fn decrypt(&self, ticket: &[u8]) -> Option<Vec<u8>> {
        let (salt, body) = ticket.split_at_checked(SALT_BYTES)?;
        let (key, nonce) = self.derive_key(salt)?;
        Some(key.open_in_place(nonce, Aad::empty(), &mut body.to_vec()).ok()?.to_vec())
    }
}
