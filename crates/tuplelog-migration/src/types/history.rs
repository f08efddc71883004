//! Tells the histories apart that continue from one backup of a cluster.

use serde::{Deserialize, Serialize};

/// Two histories are compared only if their lengths differ by less than this.
const MAX_TOKEN_COUNT: usize = 128;

/// The random tokens of the last starts of servers, in the order in which the control shard committed
/// them. Without a restore, one of any two values is a prefix of the other.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterHistory {
    pub dropped_count: u64,
    pub tokens: Vec<u32>,
}

impl ClusterHistory {
    /// Returns whether `token` is among the last tokens.
    pub(crate) fn contains_token(&self, token: u32) -> bool {
        self.tokens.contains(&token)
    }

    /// Appends `token` unless it is present.
    pub(crate) fn add_token(&mut self, token: u32) {
        if !self.contains_token(token) {
            self.tokens.push(token);
        }
        if self.tokens.len() > MAX_TOKEN_COUNT {
            self.tokens.remove(0);
            self.dropped_count += 1;
        }
    }
}
