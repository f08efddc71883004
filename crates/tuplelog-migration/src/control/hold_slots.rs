//! The slots that verified members of a held job lend to those that have none (R26).

use std::collections::{BTreeMap, BTreeSet};

use crate::types::event::InterruptionCause;
use serde::{Deserialize, Serialize};
use tuplelog_protocol::ids::{JobId, ProcessId};

use super::ControlState;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SlotLoans {
    /// For each member in a lent slot, the member that the scheduler gave that slot to.
    pub lenders: BTreeMap<ProcessId, ProcessId>,
    /// The verified members that the hold itself has stopped.
    pub evicted: BTreeSet<ProcessId>,
}

impl ControlState {
    /// Gives each of `borrowers` the slot of a verified member of `job`, as far as there are any.
    pub(super) fn lend_slots(&mut self, job: JobId, borrowers: Vec<ProcessId>) {
        let mut verified = self.tables.jobs.list_remaining(job);
        verified.retain(|&id| {
            self.has_usable_slot(id) && !(self.format >= 7 && self.is_awaited_member(id))
        });
        for (borrower, evicted) in borrowers.into_iter().zip(verified) {
            // The lease of a borrower that still has an agent has expired.
            if self.tables.processes[&borrower].agent.is_some() {
                self.record_interruption(borrower, InterruptionCause::LeaseExpiry);
                self.displace_process(borrower);
            }
            self.transfer_slot(evicted, borrower);
            let loans = &mut self.get_verification_mut(job).loans;
            let lender = loans.lenders.remove(&evicted).unwrap_or(evicted);
            loans.lenders.insert(borrower, lender);
            loans.evicted.insert(evicted);
        }
    }

    /// Restores the placement of the scheduler once the hold of `job` has ended. A borrower may block
    /// on a tuple of its lender, which would then never run.
    pub(super) fn return_lent_slots(&mut self, job: JobId) {
        let verification = self.get_verification_mut(job);
        if !verification.is_complete() {
            return;
        }
        for (borrower, lender) in std::mem::take(&mut verification.loans).lenders {
            if self.has_usable_slot(borrower) && self.tables.agents.is_waiting(job, lender) {
                self.transfer_slot(borrower, lender);
            }
        }
    }

    fn has_usable_slot(&self, id: ProcessId) -> bool {
        let agent = self.get_process(id).filter(|row| !row.is_finished()).and_then(|row| row.agent);
        agent.is_some_and(|agent| self.agents()[&agent].is_usable()) && !self.is_stopping(id)
    }

    fn transfer_slot(&mut self, source: ProcessId, target: ProcessId) {
        let agent = self.tables.processes[&source].agent.expect("the source has a slot");
        let assignment_bytes = self.agents()[&agent].processes[&source];
        self.requeue_process(source);
        self.assign_process(target, agent, assignment_bytes);
    }
}
