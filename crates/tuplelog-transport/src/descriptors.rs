//! Divides the file descriptors of a process, so that no number of clients can take those that its
//! files, its peers and the handshakes need.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tuplelog_protocol::message::Role;

/// The descriptors that are kept for files, event loops and outgoing connections. The last grow with
/// the cluster, so a high limit keeps a sixteenth instead.
const MIN_OWN_COUNT: usize = 256;
/// The most descriptors that clients leave to servers, agents and handshakes.
const MAX_MARGIN_COUNT: usize = 256;

#[derive(Debug)]
pub(crate) struct DescriptorBudget {
    pub limit: usize,
    /// One permit for each accepted socket, authenticated or not.
    sockets: Arc<Semaphore>,
    /// One permit for each authenticated connection.
    connections: Arc<Semaphore>,
    margin_count: usize,
    refusal_count: AtomicU64,
}

impl DescriptorBudget {
    pub fn new(limit: usize) -> Self {
        let own_count = (limit / 16).max(MIN_OWN_COUNT.min(limit / 2));
        let socket_count = (limit - own_count).min(Semaphore::MAX_PERMITS);
        Self {
            limit,
            sockets: Arc::new(Semaphore::new(socket_count)),
            connections: Arc::new(Semaphore::new(socket_count)),
            margin_count: MAX_MARGIN_COUNT.min(limit / 16),
            refusal_count: AtomicU64::new(0),
        }
    }

    pub async fn reserve_socket(&self) -> OwnedSemaphorePermit {
        self.sockets.clone().acquire_owned().await.expect("the semaphore is never closed")
    }

    /// Returns `None` if a peer with `role` must be refused. Each role leaves some descriptors, so
    /// that a handshake can always run, if only to tell the cause of a refusal.
    pub fn reserve_connection(&self, role: Role) -> Option<OwnedSemaphorePermit> {
        let kept_count = match role {
            Role::Client => self.margin_count,
            Role::Agent => self.margin_count / 2,
            Role::Server => self.margin_count / 8,
        };
        let permit = self.connections.clone().try_acquire_owned().ok();
        if permit.is_some() && self.connections.available_permits() >= kept_count {
            return permit;
        }
        let refusal_count = self.refusal_count.fetch_add(1, Ordering::Relaxed) + 1;
        if refusal_count.is_power_of_two() {
            let limit = self.limit;
            tracing::warn!(refusal_count, limit, "refusing connections; raise `ulimit -n`");
        }
        None
    }
}
