//! Tells the histories apart that continue from one backup of a cluster.

use serde::{Deserialize, Serialize};

/// Two histories are compared only if their lengths differ by less than this.
const MAX_TOKEN_COUNT: usize = 128;

/// The random tokens of the last starts of servers, in the order in which the control shard committed
/// them. Without a restore, one of any two values is a prefix of the other.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterHistory {
    dropped_count: u64,
    tokens: Vec<u32>,
}

impl ClusterHistory {
    /// Returns the number of tokens, including those that were dropped.
    pub fn get_length(&self) -> u64 {
        self.dropped_count.saturating_add(self.tokens.len() as u64)
    }

    /// Returns whether `token` is among the last tokens.
    pub fn contains_token(&self, token: u32) -> bool {
        self.tokens.contains(&token)
    }

    /// Returns the tokens after the first `length`, unless it is shorter or has dropped one of them.
    pub fn get_tokens_after(&self, length: u64) -> Option<&[u32]> {
        self.tokens.get(length.checked_sub(self.dropped_count)? as usize..)
    }

    /// Appends `token` unless it is present.
    pub fn add_token(&mut self, token: u32) {
        if !self.contains_token(token) {
            self.tokens.push(token);
        }
        if self.tokens.len() > MAX_TOKEN_COUNT {
            self.tokens.remove(0);
            self.dropped_count += 1;
        }
    }

    /// Returns whether `other` has another token at some index.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        self.iter_tokens_from(other.dropped_count)
            .zip(other.iter_tokens_from(self.dropped_count))
            .any(|(token, other_token)| token != other_token)
    }

    /// Returns whether `other` can be an earlier or the same value of this history.
    pub fn starts_with(&self, other: &Self) -> bool {
        other.get_length() <= self.get_length() && !self.conflicts_with(other)
    }

    fn iter_tokens_from(&self, index: u64) -> impl Iterator<Item = &u32> {
        self.tokens.iter().skip(index.saturating_sub(self.dropped_count) as usize)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_history(tokens: impl Iterator<Item = u32>) -> ClusterHistory {
        let mut history = ClusterHistory::default();
        tokens.for_each(|token| history.add_token(token));
        history
    }

    #[test]
    fn history_starts_with_each_earlier_value_and_no_later_one() {
        let history = build_history(0..200);
        for length in 0..400 {
            let other = build_history(0..length);
            assert!(!history.conflicts_with(&other));
            assert_eq!(history.starts_with(&other), length <= 200);
        }
    }

    #[test]
    fn fork_conflicts_while_its_token_is_kept() {
        let fork = build_history((0..150).chain([1_000]));
        for length in 0..400 {
            let (other, expected) = (build_history(0..length), (151..279).contains(&length));
            assert_eq!([fork.conflicts_with(&other), other.conflicts_with(&fork)], [expected; 2]);
        }
    }
}
