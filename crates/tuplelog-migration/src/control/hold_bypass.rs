//! A child that makes a new call before its worker has repeated its logs (R26).
//!
//! If one thread runs both, holding the call blocks the replay. An unchanged program may do that at
//! every start, such as a script that puts a tuple before it starts the model, and must continue. A
//! changed one must change nothing, so its job fails instead.

use crate::types::event::InterruptionCause;
use crate::types::job::ExitCause;
use tuplelog_protocol::ids::{JobId, ProcessId};

use super::ControlState;

impl ControlState {
    /// Returns whether the child `id` may make new calls ahead of the replay of its worker: in the
    /// recovery from a crash, with the consent of an operator, or if nothing indicates another program.
    pub(crate) fn may_bypass_hold(&self, id: ProcessId) -> bool {
        let Some((member, job)) = self.get_member(id) else { return true };
        self.is_hold_relaxed(job)
            || !(self.must_verify_all_logs(job)
                || self.tables.processes[&member].has_only_own_handle)
    }

    /// Returns whether the hold of `job` is for a crash, or an operator has accepted a divergence.
    fn is_hold_relaxed(&self, job: JobId) -> bool {
        let verification = &self.tables.jobs.records[&job].verification;
        verification.deadline.is_some() || !verification.replaced_acceptances.is_empty()
    }

    /// Returns whether `job` has another command than the one that wrote its logs, without an acceptance.
    pub(super) fn must_verify_all_logs(&self, job: JobId) -> bool {
        let record = &self.tables.jobs.records[&job];
        !self.is_hold_relaxed(job)
            && record.logged_commands.as_ref().is_some_and(|row| *row != record.list_commands())
    }

    /// Returns whether a log of its worker may be out of reach while the child `id` is held.
    pub(crate) fn may_block_replay(&self, id: ProcessId) -> bool {
        let Some((member, job)) = self.get_member(id).filter(|entry| entry.0 != id) else {
            return false;
        };
        let is_new = self.tables.jobs.records[&job].verification.new_children.contains(&id);
        self.get_owner(id).is_some()
            && (self.is_replaying_member(member) || (is_new && self.has_awaited_logs(member)))
    }

    /// Fails the job of the child `id`, if that still blocks a replay and must not bypass the hold.
    pub(super) fn fail_blocked_replay(&mut self, id: ProcessId) {
        if !self.is_held(id) || !self.may_block_replay(id) || self.may_bypass_hold(id) {
            return;
        }
        let (member, _) = self.get_member(id).expect("a held process has a member");
        let cause = ExitCause::BlockedReplay(self.tables.processes[&id].name.to_string());
        self.fail_held_job(member, cause);
    }

    pub(super) fn fail_held_job(&mut self, member: ProcessId, cause: ExitCause) {
        self.record_interruption(member, InterruptionCause::Exit(cause.clone()));
        let process = self.tables.processes.get_mut(&member).expect("a member exists");
        process.failures.last_failure = Some(Box::new((cause, String::new())));
        self.fail_job(member);
    }
}
