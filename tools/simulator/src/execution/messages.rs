//! The unlogged messages between the streams of a worker, as MPI ranks send them.
//!
//! Each message is a hash of all results that its sender has seen, and feeds the later calls of its
//! receiver. So logs or checkpoints that are not those of one execution end in a divergence.

use std::collections::VecDeque;

use tuplelog_session::Durability;

use super::calls::describe_refusal;
use crate::Violation;
use crate::environment::{Environment, Node};
use crate::script::LocalStep;
use crate::worker::Job;

#[derive(Default)]
pub(super) struct Mailbox {
    /// From the previous stream.
    hashes: VecDeque<u64>,
    /// From stream 0: the checkpoint to save at each boundary, if any.
    decisions: VecDeque<Option<Durability>>,
    is_awaited: bool,
}

impl Job {
    /// Runs `step`, unless it must wait for a message.
    pub(super) fn run_local_step(
        &mut self,
        environment: &mut Environment,
        index: usize,
        step: LocalStep,
    ) -> Result<(), Violation> {
        let now = environment.now;
        let execution = self.executions.get_mut(&index).expect("the execution runs");
        let siblings = self.workers[&execution.worker_id].executions.clone();
        let (program, mailbox) = (&mut execution.program, &mut execution.mailbox);
        let mut durability = None;
        match step {
            LocalStep::Send => self.send_hash(environment, index),
            LocalStep::Receive if let Some(hash) = mailbox.hashes.pop_front() => {
                program.absorb_message(hash)
            }
            LocalStep::CheckpointBoundary if index == siblings.start => {
                durability = if program.must_suspend {
                    Some(Durability::Final)
                } else {
                    let is_due =
                        execution.session.is_checkpoint_due(now).map_err(describe_refusal)?;
                    is_due.then_some(Durability::Eventual)
                };
                for receiver in siblings.skip(1) {
                    self.deliver_message(environment, receiver, |own| {
                        own.decisions.push_back(durability)
                    });
                }
            }
            LocalStep::CheckpointBoundary if let Some(decision) = mailbox.decisions.pop_front() => {
                durability = decision
            }
            LocalStep::Receive | LocalStep::CheckpointBoundary => {
                mailbox.is_awaited = true;
                return Ok(());
            }
        }
        let execution = self.executions.get_mut(&index).expect("the execution runs");
        execution.program.complete_local_step();
        execution.program.must_suspend = durability == Some(Durability::Final);
        execution.next_call_at = (!execution.program.must_suspend).then_some(now);
        let Some(durability) = durability else { return Ok(()) };
        environment.increment_count("part of a checkpoint saved");
        self.save_checkpoint(environment, index, durability)
    }

    /// Sends a message from the execution `index` to the next stream.
    pub(super) fn send_hash(&mut self, environment: &mut Environment, index: usize) {
        let execution = &self.executions[&index];
        let (hash, siblings) =
            (execution.program.result_hash, &self.workers[&execution.worker_id].executions);
        let receiver = if index + 1 == siblings.end { siblings.start } else { index + 1 };
        self.deliver_message(environment, receiver, |own| own.hashes.push_back(hash));
    }

    fn deliver_message(
        &mut self,
        environment: &mut Environment,
        receiver: usize,
        add_message: impl FnOnce(&mut Mailbox),
    ) {
        let Some(execution) = self.executions.get_mut(&receiver) else { return };
        add_message(&mut execution.mailbox);
        if std::mem::take(&mut execution.mailbox.is_awaited) {
            execution.next_call_at = Some(environment.now);
            environment.set_timer(Node::Worker(receiver), environment.now);
        }
    }
}
