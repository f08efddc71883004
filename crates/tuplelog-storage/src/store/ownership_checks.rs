//! Checks of the fence for answers that need no write, and so pass no other check.

use super::LogStore;
use crate::job::JobQueue;

/// The number of a check of the fence. The default has always passed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct OwnershipTicket(u64);

/// One check runs at a time, and the requests during it share the next.
#[derive(Default)]
pub(super) struct OwnershipChecks {
    requested: OwnershipTicket,
    started: OwnershipTicket,
    passed: OwnershipTicket,
}

impl LogStore {
    /// Returns the ticket of a check that starts after this call. If it passes, no successor had
    /// opened the log at the time of the call. If it fails, the store stops.
    pub fn request_ownership_check(&mut self) -> OwnershipTicket {
        let checks = &mut self.ownership_checks;
        checks.requested = OwnershipTicket(checks.started.0 + 1);
        checks.requested
    }

    /// Returns the ticket of the last check that has passed.
    pub fn get_passed_ownership_ticket(&self) -> OwnershipTicket {
        self.ownership_checks.passed
    }

    /// The job is empty, because every job ends with a check.
    pub(super) fn start_ownership_check(&mut self) {
        let OwnershipChecks { requested, started, passed } = self.ownership_checks;
        if requested > started && started == passed {
            self.ownership_checks.started = requested;
            let finish = move |store: &mut Self, ()| store.ownership_checks.passed = requested;
            self.submit_job(JobQueue::OwnershipCheck, Vec::new(), |_| (), finish);
        }
    }
}
