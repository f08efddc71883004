//! Runs the proposed commands on the working copy, in order, and keeps their outputs until they apply.

use std::collections::VecDeque;
use std::sync::mpsc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use tuplelog_state::control::{
    ControlCommand, ControlEntry, ControlMachine, ControlOutput, EntryOutcome, StateVersion,
    WorkingCopy,
};

use crate::Origin;

/// A command may visit every process, which takes about 4 µs for each. The leader sends no Raft heartbeat
/// meanwhile, and each leader would be deposed before its entry had left. So above this size of the state,
/// that of 35,000 processes, commands run on another thread.
const MAX_INLINE_STATE_BYTES: u64 = 32 << 20;

pub(super) struct Proposal {
    pub command: ControlCommand,
    pub unix_time: Duration,
    pub origin: Option<Origin>,
}

struct Decision {
    version: StateVersion,
    entries: Vec<ControlEntry>,
    output: ControlOutput,
    origin: Option<Origin>,
}

type DecisionThread = JoinHandle<(WorkingCopy, Vec<Decision>)>;
type Work = (WorkingCopy, Vec<(StateVersion, Proposal)>);

pub(super) struct Decisions {
    /// The applied state and all unapplied changes. It is `None` if there are none, or `thread` has it.
    working_copy: Option<WorkingCopy>,
    thread: Option<DecisionThread>,
    /// The proposals that have not been run, each with the version that it creates.
    queue: Vec<(StateVersion, Proposal)>,
    last_version: StateVersion,
    /// The outputs of the unapplied decisions, oldest first.
    outputs: VecDeque<(StateVersion, ControlOutput)>,
}

impl Decisions {
    pub fn new(seed: u64) -> Self {
        let (last_version, queue, outputs) = (StateVersion(seed), Vec::new(), VecDeque::new());
        Self { working_copy: None, thread: None, queue, last_version, outputs }
    }

    pub fn push_proposal(&mut self, proposal: Proposal) {
        self.last_version = StateVersion(self.last_version.0.wrapping_add(1));
        self.queue.push((self.last_version, proposal));
    }

    /// Returns whether [`Self::poll_entries`] must be called again without a new proposal.
    pub fn is_running(&self) -> bool {
        self.thread.is_some()
    }

    /// Runs the queued proposals, and returns the entries that are ready for the log.
    pub fn poll_entries(
        &mut self,
        machine: &ControlMachine,
    ) -> Vec<(ControlEntry, Option<Origin>)> {
        let mut decisions = Vec::new();
        if let Some(thread) = self.thread.take_if(|thread| thread.is_finished()) {
            let result = thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
            (self.working_copy, decisions) = (Some(result.0), result.1);
        }
        if self.thread.is_none() && !self.queue.is_empty() {
            let mut copy =
                self.working_copy.take().unwrap_or_else(|| machine.create_working_copy());
            let queue = std::mem::take(&mut self.queue);
            let commands = queue.iter().map(|(_, proposal)| &proposal.command);
            let is_large = copy.estimate_bytes_after(commands) > MAX_INLINE_STATE_BYTES;
            // A machine without a free process id still decides, although its heartbeats are then late.
            if let Some(Ok((sender, thread))) = is_large.then(start_thread) {
                sender.send((copy, queue)).expect("the thread waits for its work");
                self.thread = Some(thread);
            } else {
                decisions.extend(run_proposals(&mut copy, queue));
                self.working_copy = Some(copy);
            }
        }
        let mut ready_entries = Vec::new();
        for Decision { version, entries, output, origin } in decisions {
            self.outputs.push_back((version, output));
            ready_entries.extend(entries.into_iter().map(|entry| (entry, origin)));
        }
        ready_entries
    }

    /// Returns the output of the command whose entry has had `outcome`, if that was its last one.
    pub fn take_output(&mut self, outcome: EntryOutcome) -> Option<ControlOutput> {
        if outcome == EntryOutcome::Staged {
            return None;
        }
        let (version, output) = self.outputs.pop_front().expect("each entry has an output");
        // The entries of one term apply in order. Otherwise this panic ends the leadership, and with it the
        // working copy and every output that depends on the entry.
        assert_eq!(outcome, EntryOutcome::Applied(version), "the working copy has diverged");
        if self.outputs.is_empty() {
            self.working_copy = None;
        }
        Some(output)
    }
}

/// The work is sent afterwards, because a failed spawn drops its closure.
fn start_thread() -> std::io::Result<(mpsc::Sender<Work>, DecisionThread)> {
    let (sender, receiver) = mpsc::channel::<Work>();
    let thread = thread::Builder::new().spawn(move || {
        let (mut copy, queue) = receiver.recv().expect("the caller sends the work");
        let decisions = run_proposals(&mut copy, queue);
        (copy, decisions)
    })?;
    Ok((sender, thread))
}

/// A client would send its command to each successor. A command of the leader itself may come from its
/// memory, so that panic ends the leadership.
fn run_proposals(copy: &mut WorkingCopy, queue: Vec<(StateVersion, Proposal)>) -> Vec<Decision> {
    let run_proposal = |(version, Proposal { command, unix_time, origin }): (_, Proposal)| {
        let (entries, output) = match origin {
            Some(_) => copy.execute_or_refuse(command, unix_time, version),
            None => copy.execute(command, unix_time, version),
        };
        Decision { version, entries, output, origin }
    };
    queue.into_iter().map(run_proposal).collect()
}
