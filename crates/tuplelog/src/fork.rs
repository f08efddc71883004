//! Keeps the child of a `fork` away from the handles and the locks of its parent.
//!
//! The client waits only on locks of `std`. Those of `parking_lot` link waiting threads into a global
//! table, and a child would inherit entries that point into the stacks of threads that it lacks.

use std::mem;

pub use tuplelog_transport::defer_fork;
use tuplelog_transport::{get_fork_count, register_fork_handlers};

/// A value that only the OS process that created it can use or drop.
///
/// The child of a fork shares the UDP sockets and the epoll instance of its parent, but lacks its
/// other threads. Using a handle there would take the parent's events or wait for a lock forever,
/// and dropping it would deregister the parent's sockets.
pub(crate) struct ProcessLocal<T> {
    /// `None` only during the drop.
    value: Option<T>,
    owner_fork_count: u32,
}

impl<T> ProcessLocal<T> {
    pub fn new(value: T) -> Self {
        register_fork_handlers();
        Self { value: Some(value), owner_fork_count: get_fork_count() }
    }

    pub fn get(&self) -> crate::Result<&T> {
        self.value.as_ref().filter(|_| self.is_owner()).ok_or(crate::Error::Forked)
    }

    pub fn get_mut(&mut self) -> crate::Result<&mut T> {
        let is_owner = self.is_owner();
        self.value.as_mut().filter(|_| is_owner).ok_or(crate::Error::Forked)
    }

    fn is_owner(&self) -> bool {
        get_fork_count() == self.owner_fork_count
    }
}

impl<T> Drop for ProcessLocal<T> {
    fn drop(&mut self) {
        if !self.is_owner() {
            mem::forget(self.value.take());
        }
    }
}
