//! Checks how a process ends.
//!
//! An external process asks to finish with `finish`, and a worker by exiting with 0 after the `finish` of
//! every stream. That may commit without an answer. Others then learn of it from `AlreadyFinished`,
//! so that error has to be as sound as the answer: only the newest incarnation finishes a process.

use tuplelog_protocol::ids::Incarnation;

use crate::{Violation, ensure};

/// What the executions of one process have reported.
#[derive(Default)]
pub(crate) struct FinishHistory {
    newest_opened: Incarnation,
    /// The newest incarnation that has asked to finish, or 0.
    newest_requester: Incarnation,
    is_finished: bool,
}

impl FinishHistory {
    /// Returns whether an execution has been told that the process has finished.
    pub fn is_finished(&self) -> bool {
        self.is_finished
    }

    /// Returns the incarnation that has finished the process.
    pub fn get_last_incarnation(&self) -> Incarnation {
        self.newest_requester
    }

    pub fn is_requested(&self) -> bool {
        self.newest_requester > Incarnation(0)
    }

    pub fn record_open(&mut self, incarnation: Incarnation) -> Result<(), Violation> {
        self.newest_opened = incarnation.max(self.newest_opened);
        self.check_requester_is_newest()
    }

    pub fn record_request(&mut self, incarnation: Incarnation) {
        self.newest_requester = incarnation.max(self.newest_requester);
    }

    pub fn record_acknowledgement(&mut self, incarnation: Incarnation) -> Result<(), Violation> {
        ensure!(
            incarnation >= self.newest_opened,
            "R10: incarnation {incarnation} finished its process, which {} has opened",
            self.newest_opened
        );
        self.is_finished = true;
        Ok(())
    }

    /// `incarnation` is that of the refused execution, or 0 if its open has not committed.
    pub fn record_refusal(&mut self, incarnation: Incarnation) -> Result<(), Violation> {
        ensure!(
            incarnation < self.newest_requester,
            "incarnation {incarnation} got `AlreadyFinished`, and no later one has asked to finish"
        );
        self.is_finished = true;
        self.check_requester_is_newest()
    }

    fn check_requester_is_newest(&self) -> Result<(), Violation> {
        ensure!(
            !self.is_finished || self.newest_requester >= self.newest_opened,
            "R10: a process has finished, and its incarnation {} has not asked to finish",
            self.newest_opened
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a history in which incarnation 1 has called `finish` and got no answer.
    fn call_finish() -> FinishHistory {
        let mut history = FinishHistory::default();
        history.record_open(Incarnation(1)).unwrap();
        history.record_request(Incarnation(1));
        history
    }

    #[test]
    fn open_may_report_an_unanswered_finish_only_if_one_was_called() {
        assert_eq!(call_finish().record_refusal(Incarnation(0)), Ok(()));
        assert!(FinishHistory::default().record_refusal(Incarnation(0)).is_err());
    }

    #[test]
    fn caller_of_finish_must_be_acknowledged_and_not_refused() {
        assert_eq!(call_finish().record_acknowledgement(Incarnation(1)), Ok(()));
        assert!(call_finish().record_refusal(Incarnation(1)).is_err());
    }

    #[test]
    fn finish_of_replaced_incarnation_must_not_commit() {
        let open_successor = || {
            let mut history = call_finish();
            history.record_open(Incarnation(2)).unwrap();
            history
        };
        assert!(open_successor().record_acknowledgement(Incarnation(1)).is_err());
        assert!(open_successor().record_refusal(Incarnation(2)).is_err());
        assert!(open_successor().record_refusal(Incarnation(0)).is_err());
    }

    #[test]
    fn finished_process_must_not_open_again() {
        let mut history = call_finish();
        history.record_refusal(Incarnation(0)).unwrap();
        assert!(history.record_open(Incarnation(2)).is_err());
    }
}
