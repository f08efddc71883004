//! Sends the checkpoints of local workers to their holders, in turn.
//!
//! Consecutive checkpoints go to different holders, so the loss of one holder costs one period. A
//! transfer is never abandoned for a newer checkpoint; the newest follows it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Instant;

use tuplelog_protocol::ids::{AgentId, ProcessId};
use tuplelog_protocol::peer::{AgentMessage, CheckpointLabel, Holder};

use super::StoreAction;
use super::context::Context;

#[derive(Default)]
pub(super) struct Replicator {
    /// The holders of each assigned process.
    holders: BTreeMap<ProcessId, Vec<Holder>>,
    /// The holder that last stored a copy of each.
    last_holders: BTreeMap<ProcessId, Holder>,
    /// The processes whose newest copy has yet to be sent, oldest first.
    queue: VecDeque<ProcessId>,
    pushes: BTreeMap<ProcessId, Holder>,
    /// When each holder that failed may be tried again.
    failed_holders: BTreeMap<AgentId, Instant>,
}

impl Replicator {
    pub fn enqueue_process(&mut self, process: ProcessId) {
        if !self.queue.contains(&process) {
            self.queue.push_back(process);
        }
    }

    /// Adopts a plan. A copy is sent again if its holder has left the plan or has a new address,
    /// because the process may be blocked and save no other.
    pub fn set_holders(&mut self, holders: Vec<(ProcessId, Vec<Holder>)>) {
        self.holders = holders.into_iter().collect();
        let lost = self.last_holders.extract_if(.., |process, holder| {
            self.holders.get(process).is_none_or(|holders| !holders.contains(holder))
        });
        for (process, _) in lost.collect::<Vec<_>>() {
            self.enqueue_process(process);
        }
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

    pub fn handle_result<D>(
        &mut self,
        context: &mut Context<D>,
        holder: Holder,
        CheckpointLabel { process, id, .. }: CheckpointLabel,
        is_stored: bool,
    ) {
        assert_eq!(self.pushes.remove(&process), Some(holder), "a push has one result");
        if !is_stored {
            self.failed_holders
                .insert(holder.agent, context.now + context.config.failed_holder_delay);
            return self.enqueue_process(process);
        }
        self.last_holders.insert(process, holder);
        if let Some(entry) = context.copies.get_entry(process)
            && entry.get_id().incarnation == id.incarnation
            && let Some(worker) = entry.worker
        {
            context.reply(worker, AgentMessage::Held(id), None);
        }
    }

    pub fn start_pushes<D: Clone>(&mut self, context: &mut Context<D>) {
        self.failed_holders.retain(|_, retry_at| context.now < *retry_at);
        let mut index = 0;
        while self.pushes.len() < context.config.max_push_count
            && let Some(&process) = self.queue.get(index)
        {
            let entry = context.copies.get_entry(process).filter(|entry| entry.worker.is_some());
            if let Some(entry) = entry {
                let Some(holder) = self.choose_holder(context, process) else {
                    index += 1;
                    continue;
                };
                self.pushes.insert(process, holder);
                context.actions.push_back(StoreAction::Push { holder, copy: entry.copy.clone() });
            }
            self.queue.remove(index);
        }
    }

    /// Returns the holder whose turn it is, if a transfer to it can start now.
    fn choose_holder<D>(&self, context: &Context<D>, process: ProcessId) -> Option<Holder> {
        let holder = (self.holders.get(&process)?.iter())
            .filter(|holder| !self.failed_holders.contains_key(&holder.agent))
            .min_by_key(|holder| self.last_holders.get(&process) == Some(holder))?;
        let push_count = self.pushes.values().filter(|other| *other == holder).count();
        let is_busy = push_count >= context.config.max_push_count_per_holder;
        (!is_busy && !self.pushes.contains_key(&process)).then_some(*holder)
    }
}
