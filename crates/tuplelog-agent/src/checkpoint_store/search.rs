//! Finds the newest copy for a recovering worker: here, or on the holders that the leader names.

use std::collections::BTreeSet;
use std::time::Instant;

use tuplelog_protocol::control::ControlRequest;
use tuplelog_protocol::ids::CheckpointId;
use tuplelog_protocol::peer::{AgentMessage, CheckpointCopy, CopyHeader, CopyQuery, Holder};

use super::context::Context;
use super::copies::Origin;
use super::{SearchId, StoreAction, StorePurpose, WorkerId};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Locating,
    Finding { pending_count: usize },
    Fetching,
    Ended,
}

pub(super) struct Search {
    id: SearchId,
    worker: WorkerId,
    query: CopyQuery,
    phase: Phase,
    phase_started_at: Instant,
    /// The copies on holders that have not been tried.
    candidates: BTreeSet<(CheckpointId, Holder)>,
}

impl Search {
    pub fn start<D>(
        context: &mut Context<D>,
        id: SearchId,
        worker: WorkerId,
        query: CopyQuery,
    ) -> Self {
        // If the last incarnation ran here, no holder can have a newer copy.
        let has_newest = context.copies.find_entry(&query).is_some_and(|entry| {
            let incarnation = entry.get_id().incarnation.next();
            entry.origin != Origin::Peer && query.end_id == CheckpointId { incarnation, counter: 0 }
        });
        let phase = if has_newest {
            Phase::Finding { pending_count: 0 }
        } else {
            let request = ControlRequest::LocateCopies { process: query.process };
            context.send_control(StorePurpose::Locate(id), request);
            Phase::Locating
        };
        Self {
            id,
            worker,
            query,
            phase,
            phase_started_at: context.now,
            candidates: BTreeSet::new(),
        }
    }

    pub fn handle_holders<D>(&mut self, context: &mut Context<D>, mut holders: Vec<Holder>) {
        if self.phase != Phase::Locating {
            return;
        }
        holders.retain(|holder| holder.agent != context.identity.agent);
        self.phase = Phase::Finding { pending_count: holders.len() };
        self.phase_started_at = context.now;
        let (search, query) = (self.id, self.query);
        let finds = holders.into_iter().map(|holder| StoreAction::Find { search, holder, query });
        context.actions.extend(finds);
    }

    pub fn handle_header(&mut self, holder: Holder, header: Option<CopyHeader>) {
        self.candidates.extend(header.map(|header| (header.label.id, holder)));
        if let Phase::Finding { pending_count } = &mut self.phase {
            *pending_count -= 1;
        }
    }

    pub fn handle_copy<D>(&mut self, context: &mut Context<D>, copy: Option<CheckpointCopy<D>>) {
        match copy {
            Some(_) => self.end_search(context, copy),
            None => self.phase = Phase::Finding { pending_count: 0 },
        }
    }

    pub fn poll_timeout<D>(&self, context: &Context<D>) -> Option<Instant> {
        let has_copy =
            !self.candidates.is_empty() || context.copies.find_entry(&self.query).is_some();
        let timeout = match self.phase {
            Phase::Finding { .. } if has_copy => context.config.improvement_timeout,
            Phase::Locating | Phase::Finding { .. } => context.config.search_timeout,
            Phase::Fetching | Phase::Ended => return None,
        };
        Some(self.phase_started_at + timeout)
    }

    /// Takes the best known copy once nothing is left to wait for. Returns whether the search goes on.
    pub fn advance<D: Clone>(&mut self, context: &mut Context<D>) -> bool {
        let has_timed_out = self.poll_timeout(context).is_some_and(|time| time <= context.now);
        if has_timed_out || self.phase == (Phase::Finding { pending_count: 0 }) {
            if self.phase == Phase::Locating {
                context.cancel_control(StorePurpose::Locate(self.id));
            }
            let local = context.copies.find_entry(&self.query).map(|entry| entry.copy.clone());
            let local_id = local.as_ref().map(|copy| copy.header.label.id);
            match self.candidates.pop_last().filter(|(id, _)| Some(*id) > local_id) {
                Some((_, holder)) => {
                    let (search, query) = (self.id, self.query);
                    context.actions.push_back(StoreAction::Fetch { search, holder, query });
                    self.phase = Phase::Fetching;
                }
                None => self.end_search(context, local),
            }
        }
        self.phase != Phase::Ended
    }

    fn end_search<D>(&mut self, context: &mut Context<D>, copy: Option<CheckpointCopy<D>>) {
        let (header, data) = copy.map(|copy| (copy.header, copy.data)).unzip();
        let (worker, message) = (self.worker, AgentMessage::Restored(header));
        context.actions.push_back(StoreAction::Reply { worker, message, data });
        self.phase = Phase::Ended;
    }
}
