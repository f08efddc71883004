//! Sends the checkpoints of local workers to their holders, in the order of their deadlines.
//!
//! Consecutive checkpoints go to different holders, so the loss of one holder costs one period. A
//! transfer is never abandoned for a newer checkpoint; the newest follows it.
//!
//! A worker lends its buffer from `Save` to `Held` or `Released`, and no transfer reads it at any other time
//! (R27). So a copy that a holder has lost is sent again only after the worker has saved it again.
//!
//! Only one holder has the newest checkpoint. So when the machine of a process falls silent, the leader
//! names holders for that copy too, and the loss of a second machine does not lengthen the replay.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tuplelog_protocol::ids::{AgentId, CheckpointId, ProcessId};
use tuplelog_protocol::peer::{
    AgentMessage, CheckpointCopy, CheckpointLabel, Holder, ProcessHolders, TransferCost,
};

use super::context::Context;
use super::copies::Origin;
use super::{PushCost, StoreAction, WorkerId};

/// A checkpoint that is not overwritten until it is released.
struct Loan<D> {
    /// `None` for a copy from another agent, which its reference count protects (R28).
    worker: Option<WorkerId>,
    copy: CheckpointCopy<D>,
    lent_at: Instant,
    /// The time from `lent_at` until the start of its last push.
    wait_time: Duration,
    deadline: Instant,
}

impl<D> Loan<D> {
    fn release(self, context: &mut Context<D>) {
        if let Some(worker) = self.worker {
            context.notify_worker(worker, AgentMessage::Released(self.copy.header.label.id));
        }
    }
}

/// The last transfer of a process that succeeded.
struct HeldCopy {
    worker: Option<WorkerId>,
    id: CheckpointId,
    holder: AgentId,
    stored_at: Instant,
}

pub(super) struct Replicator<D> {
    holders: BTreeMap<ProcessId, Vec<Holder>>,
    waiting: BTreeMap<ProcessId, Loan<D>>,
    pushes: BTreeMap<ProcessId, (Holder, Loan<D>)>,
    held_copies: BTreeMap<ProcessId, HeldCopy>,
    /// When each holder that failed may be tried again.
    failed_holders: BTreeMap<AgentId, Instant>,
    /// The moving average of the time from a loan until a holder has the copy.
    mean_duration: Duration,
    /// Why the last push failed, if it did.
    pub last_failure: Option<String>,
}

impl<D: Clone> Replicator<D> {
    pub fn new() -> Self {
        let (holders, waiting, pushes, held_copies, failed_holders, mean_duration) =
            Default::default();
        Self {
            holders,
            waiting,
            pushes,
            held_copies,
            failed_holders,
            mean_duration,
            last_failure: None,
        }
    }

    /// Queues `copy`. It takes over the deadline of a waiting one that it replaces.
    pub fn enqueue_copy(
        &mut self,
        context: &mut Context<D>,
        worker: Option<WorkerId>,
        copy: CheckpointCopy<D>,
        mut deadline: Instant,
    ) {
        let process = copy.header.label.process;
        if let Some(replaced) = self.waiting.remove(&process) {
            deadline = deadline.min(replaced.deadline);
            replaced.release(context);
        }
        self.waiting.insert(
            process,
            Loan { worker, copy, lent_at: context.now, wait_time: Duration::ZERO, deadline },
        );
    }

    /// Adopts the answer to a report that was sent at `reported_at`. A copy that no holder reports has
    /// been lost to a restart or to an eviction; its process may be blocked, and save no other.
    pub fn apply_plan(
        &mut self,
        context: &mut Context<D>,
        reported_at: Instant,
        processes: BTreeMap<ProcessId, ProcessHolders>,
    ) {
        let timeout = context.config.confirmation_timeout + 2 * context.report_delay;
        let unconfirmed = self.held_copies.extract_if(.., |process, held| {
            held.stored_at + timeout <= reported_at
                && !self.waiting.contains_key(process)
                && !self.pushes.contains_key(process)
                && processes.get(process).and_then(|plan| plan.held_id) < Some(held.id)
        });
        for (process, HeldCopy { worker, id, .. }) in unconfirmed {
            if let Some(worker) = worker.filter(|_| context.copies.contains_copy(process, id)) {
                context.notify_worker(worker, AgentMessage::CopyLost(id));
            }
        }
        for (process, plan) in &processes {
            let mut previous_holders = self.holders.get(process).into_iter().flatten();
            if previous_holders.any(|holder| !plan.holders.contains(holder))
                && let Some(worker) = self.held_copies.get(process).and_then(|held| held.worker)
            {
                context.notify_worker(worker, AgentMessage::HolderLost);
            }
        }
        processes.iter().for_each(|(&process, plan)| self.forward_copy(context, process, plan));
        self.holders = processes.into_iter().map(|(id, plan)| (id, plan.holders)).collect();
        self.release_dropped_copies(context);
    }

    /// Queues the copy of `process` that another agent has sent here, if no other holder has it.
    fn forward_copy(
        &mut self,
        context: &mut Context<D>,
        process: ProcessId,
        plan: &ProcessHolders,
    ) {
        let sent_id = plan.held_id.max(self.held_copies.get(&process).map(|held| held.id));
        // Of two parts, only the older may belong to a complete checkpoint.
        let oldest = context.copies.iterate_entries(process).next();
        if let Some(entry) = oldest
            && entry.origin == Origin::Peer
            && sent_id < Some(entry.get_id())
            && !self.waiting.contains_key(&process)
            && !self.pushes.contains_key(&process)
        {
            let (copy, now) = (entry.copy.clone(), context.now);
            self.enqueue_copy(context, None, copy, now);
        }
    }

    /// Sends none of the waiting checkpoints that the store has dropped.
    pub fn release_dropped_copies(&mut self, context: &mut Context<D>) {
        let dropped = self.waiting.extract_if(.., |process, loan| {
            !context.copies.contains_copy(*process, loan.copy.header.label.id)
        });
        dropped.collect::<Vec<_>>().into_iter().for_each(|(_, loan)| loan.release(context));
    }

    pub fn list_holders(&self) -> Vec<(ProcessId, Vec<AgentId>)> {
        let list_agents = |holders: &[Holder]| holders.iter().map(|holder| holder.agent).collect();
        self.holders.iter().map(|(process, holders)| (*process, list_agents(holders))).collect()
    }

    pub fn list_failed_holders(&self) -> Vec<AgentId> {
        self.failed_holders.keys().copied().collect()
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.failed_holders.values().copied().min()
    }

    pub fn handle_result(
        &mut self,
        context: &mut Context<D>,
        CheckpointLabel { process, id, .. }: CheckpointLabel,
        result: Result<PushCost, String>,
    ) {
        let (holder, loan) = self.pushes.remove(&process).expect("a push has one result");
        assert_eq!(loan.copy.header.label.id, id, "a process has one push at a time");
        self.last_failure = result.clone().err();
        if let Ok(PushCost { cpu_time, queue_delay }) = result {
            let weight =
                context.config.mean_duration_round_count * self.holders.len().max(1) as u32;
            self.mean_duration =
                (self.mean_duration * (weight - 1) + (context.now - loan.lent_at)) / weight;
            let (wait_time, mean_duration) = (loan.wait_time, self.mean_duration);
            let cost = TransferCost { cpu_time, wait_time, mean_duration, queue_delay };
            let (worker, holder, stored_at) = (loan.worker, holder.agent, context.now);
            self.held_copies.insert(process, HeldCopy { worker, id, holder, stored_at });
            if let Some(worker) = worker {
                context.notify_worker(worker, AgentMessage::Held { id, cost });
            }
            return;
        }
        self.failed_holders.insert(holder.agent, context.now + context.config.failed_holder_delay);
        if let Some(newer) = self.waiting.get_mut(&process) {
            newer.deadline = newer.deadline.min(loan.deadline);
            loan.release(context);
        } else {
            self.waiting.insert(process, loan);
        }
    }

    pub fn start_pushes(&mut self, context: &mut Context<D>) {
        self.failed_holders.retain(|_, retry_at| context.now < *retry_at);
        while self.pushes.len() < context.config.max_push_count
            && let Some((deadline, process, holder)) = (self.waiting.iter())
                .filter_map(|(&process, loan)| {
                    Some((loan.deadline, process, self.choose_holder(context, process)?))
                })
                .min()
        {
            let mut loan = self.waiting.remove(&process).expect("the process has just been found");
            loan.wait_time = context.now - loan.lent_at;
            context.actions.push_back(StoreAction::Push {
                holder,
                copy: loan.copy.clone(),
                deadline,
            });
            self.pushes.insert(process, (holder, loan));
        }
    }

    /// Returns the holder whose turn it is, if a transfer to it can start now.
    fn choose_holder(&self, context: &Context<D>, process: ProcessId) -> Option<Holder> {
        let last_holder = self.held_copies.get(&process).map(|held| held.holder);
        let holder = (self.holders.get(&process)?.iter())
            .filter(|holder| !self.failed_holders.contains_key(&holder.agent))
            .min_by_key(|holder| last_holder == Some(holder.agent))?;
        let push_count = self.pushes.values().filter(|(other, _)| other == holder).count();
        let is_busy = push_count >= context.config.max_push_count_per_holder;
        (!is_busy && !self.pushes.contains_key(&process)).then_some(*holder)
    }
}
