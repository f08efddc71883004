//! Tokens that exist outside the data directory, and that only one process can redeem.

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::panic::RefUnwindSafe;
use std::sync::{Arc, Mutex, OnceLock};

use serde::{Deserialize, Serialize};

/// Names one token of a [`TokenStore`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Token {
    /// It is never used again.
    pub id: u64,
    /// Distinguishes the token from a copy of it that was restored after its removal.
    pub stamp: u64,
}

/// The result of a request, which is set when that has ended. `None` is a failure.
pub type TokenResult<T> = Arc<OnceLock<Option<T>>>;

/// A durable set that every server of the cluster reaches, and that a restore of a data directory does
/// not change. No method may block.
pub trait TokenStore: Debug + Send + Sync + RefUnwindSafe {
    /// Adds a new token.
    fn create_token(&self) -> TokenResult<Token>;

    /// Yields whether `token` can still be redeemed.
    fn check_token(&self, token: Token) -> TokenResult<bool>;

    /// Removes `token` durably. At most one request yields true, and none if it is cancelled.
    fn redeem_token(&self, token: Token) -> TokenResult<bool>;

    /// Makes sure that `token` is never redeemed. Every request yields true, unless it may have been
    /// redeemed before.
    fn cancel_token(&self, token: Token) -> TokenResult<bool>;

    /// Removes every trace of `token`.
    fn discard_token(&self, token: Token);
}

/// A [`TokenStore`] for simulations.
#[derive(Debug, Default)]
pub struct MemoryTokenStore(Mutex<MemoryTokens>);

#[derive(Debug, Default)]
struct MemoryTokens {
    tokens: BTreeSet<Token>,
    cancelled_tokens: BTreeSet<Token>,
    last_id: u64,
    is_failing: bool,
}

impl MemoryTokenStore {
    /// While `is_failing`, every request fails and has no effect.
    pub fn set_failing(&self, is_failing: bool) {
        self.0.lock().expect("no holder panics").is_failing = is_failing;
    }

    /// Makes every token unusable, as a restore of the rendezvous directory does.
    pub fn invalidate_tokens(&self) {
        self.0.lock().expect("no holder panics").tokens.clear();
    }

    /// Returns the number of tokens, cancelled ones included.
    pub fn count_tokens(&self) -> usize {
        let state = self.0.lock().expect("no holder panics");
        state.tokens.len() + state.cancelled_tokens.len()
    }

    fn run_request<T>(&self, request: impl FnOnce(&mut MemoryTokens) -> T) -> TokenResult<T> {
        let state = &mut *self.0.lock().expect("no holder panics");
        Arc::new((!state.is_failing).then(|| request(state)).into())
    }
}

impl TokenStore for MemoryTokenStore {
    fn create_token(&self) -> TokenResult<Token> {
        self.run_request(|state| {
            state.last_id += 1;
            let token = Token { id: state.last_id, stamp: 0 };
            state.tokens.insert(token);
            token
        })
    }

    fn check_token(&self, token: Token) -> TokenResult<bool> {
        self.run_request(|state| state.tokens.contains(&token))
    }

    fn redeem_token(&self, token: Token) -> TokenResult<bool> {
        self.run_request(|state| state.tokens.remove(&token))
    }

    fn cancel_token(&self, token: Token) -> TokenResult<bool> {
        self.run_request(|state| {
            state.cancelled_tokens.extend(state.tokens.take(&token));
            state.cancelled_tokens.contains(&token)
        })
    }

    fn discard_token(&self, token: Token) {
        self.run_request(|state| {
            state.tokens.remove(&token) | state.cancelled_tokens.remove(&token)
        });
    }
}
