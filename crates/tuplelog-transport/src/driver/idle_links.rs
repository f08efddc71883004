//! Chooses the connections to close, so that a process holds only those that it uses.

use std::time::{Duration, Instant};

use super::link::Link;

/// When a [`Driver`](super::Driver) closes the connections that its endpoint has released.
#[derive(Clone, Copy, Debug)]
pub struct IdleConfig {
    /// A connection is closed after this long without a request, or at most twice as long.
    pub timeout: Duration,
    /// This many of the most recently used stay open. One of them verifies the next connection in one round trip.
    pub min_connection_count: usize,
}

impl Default for IdleConfig {
    fn default() -> Self {
        Self { timeout: Duration::from_secs(60), min_connection_count: 4 }
    }
}

impl IdleConfig {
    /// Returns whether any of `links` could become idle.
    pub(super) fn has_surplus(&self, links: &[Link]) -> bool {
        links.iter().filter(|link| link.is_open()).nth(self.min_connection_count).is_some()
    }

    pub(super) fn list_idle_links<'a>(
        &self,
        now: Instant,
        links: &'a mut [Link],
    ) -> Vec<&'a mut Link> {
        let mut links = Vec::from_iter(links.iter_mut().filter(|link| link.is_open()));
        links.sort_by_key(|link| link.used_at);
        links.truncate(links.len().saturating_sub(self.min_connection_count));
        links.retain(|link| now - link.used_at >= self.timeout);
        links
    }
}
