//! Verifies the signature of the authority on each certificate once per process.
//!
//! A cluster has three certificates, and a process makes up to thousands of handshakes. Only the
//! arithmetic is skipped, and only for the same key, message and signature. Every handshake still
//! checks the names and usages of the certificate, and that the peer has its private key.

use std::collections::VecDeque;
use std::sync::{LazyLock, Mutex};

use rustls::crypto::{WebPkiSupportedAlgorithms, ring};
use rustls::pki_types::{AlgorithmIdentifier, InvalidSignature, SignatureVerificationAlgorithm};

/// Enough for a process that uses several clusters.
const MAX_ENTRY_COUNT: usize = 16;

#[allow(deprecated, reason = "only the signature algorithms of the provider are used")]
static ALGORITHMS: LazyLock<WebPkiSupportedAlgorithms> = LazyLock::new(|| {
    let uncached = ring::default_provider().signature_verification_algorithms;
    let add_cache = |&inner| &*Box::leak(Box::new(SignatureCache::new(inner))) as _;
    // `all` verifies certificates. `mapping` verifies handshakes, whose signatures never repeat.
    let all = uncached.all.iter().map(add_cache).collect::<Vec<_>>().leak();
    WebPkiSupportedAlgorithms { all, ..uncached }
});

/// Returns the algorithms of ring, with a cache for the signatures on certificates.
pub(crate) fn get_caching_algorithms() -> WebPkiSupportedAlgorithms {
    *ALGORITHMS
}

#[derive(Debug)]
struct SignatureCache {
    inner: &'static dyn SignatureVerificationAlgorithm,
    /// The public key, the message and the signature of recent successes, oldest first. Nothing waits
    /// for the lock: in the child of a `fork` it may belong to a thread that no longer exists.
    entries: Mutex<VecDeque<[Vec<u8>; 3]>>,
}

impl SignatureCache {
    fn new(inner: &'static dyn SignatureVerificationAlgorithm) -> Self {
        Self { inner, entries: Mutex::default() }
    }
}

impl SignatureVerificationAlgorithm for SignatureCache {
    fn verify_signature(
        &self,
        public_key: &[u8],
        message: &[u8],
        signature: &[u8],
    ) -> Result<(), InvalidSignature> {
        let inputs = [public_key, message, signature];
        if self.entries.try_lock().is_ok_and(|entries| entries.iter().any(|own| *own == inputs)) {
            return Ok(());
        }
        self.inner.verify_signature(public_key, message, signature)?;
        let Ok(mut entries) = self.entries.try_lock() else { return Ok(()) };
        if entries.len() == MAX_ENTRY_COUNT {
            entries.pop_front();
        }
        entries.push_back(inputs.map(<[u8]>::to_vec));
        Ok(())
    }

    fn public_key_alg_id(&self) -> AlgorithmIdentifier {
        self.inner.public_key_alg_id()
    }

    fn signature_alg_id(&self) -> AlgorithmIdentifier {
        self.inner.signature_alg_id()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use rustls::pki_types::alg_id;

    use super::*;

    /// Accepts one combination of inputs, and counts its calls.
    #[derive(Debug, Default)]
    struct CountingAlgorithm(AtomicUsize);

    impl SignatureVerificationAlgorithm for CountingAlgorithm {
        fn verify_signature(
            &self,
            public_key: &[u8],
            message: &[u8],
            signature: &[u8],
        ) -> Result<(), InvalidSignature> {
            self.0.fetch_add(1, Ordering::Relaxed);
            let is_valid = [public_key, message, signature] == [b"k", b"m", b"s"];
            is_valid.then_some(()).ok_or(InvalidSignature)
        }

        fn public_key_alg_id(&self) -> AlgorithmIdentifier {
            alg_id::ED25519
        }

        fn signature_alg_id(&self) -> AlgorithmIdentifier {
            alg_id::ED25519
        }
    }

    #[test]
    fn only_a_repeated_valid_signature_skips_the_verification() {
        let algorithm: &CountingAlgorithm = Box::leak(Box::default());
        let cache = SignatureCache::new(algorithm);
        for _ in 0..2 {
            assert!(cache.verify_signature(b"k", b"m", b"s").is_ok());
            assert!(cache.verify_signature(b"x", b"m", b"s").is_err());
            assert!(cache.verify_signature(b"k", b"x", b"s").is_err());
            assert!(cache.verify_signature(b"k", b"m", b"x").is_err());
        }
        assert_eq!(algorithm.0.load(Ordering::Relaxed), 1 + 2 * 3);
    }

    #[test]
    fn cache_that_stays_locked_verifies_every_signature() {
        let cache = SignatureCache::new(Box::leak(Box::<CountingAlgorithm>::default()));
        let _entries = cache.entries.lock();
        assert!(cache.verify_signature(b"k", b"m", b"s").is_ok());
        assert!(cache.verify_signature(b"k", b"m", b"x").is_err());
    }
}
