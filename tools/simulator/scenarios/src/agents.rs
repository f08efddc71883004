//! A model of all agents together, which keeps every peer checkpoint until the scenario changes it.

use tuplelog_protocol::peer::{CheckpointCopy, CopyHeader};
use tuplelog_session::{AgentEvent, AgentRequest};

use crate::cluster::Cluster;

impl Cluster {
    /// Creates a cluster whose sessions have an agent, and a holder that takes each checkpoint at once.
    pub fn with_peer_checkpoints() -> Self {
        let mut cluster = Self::default();
        cluster.peer_copies = Some(Vec::new());
        cluster
    }

    /// The peer checkpoints, oldest first.
    pub fn peer_copies_mut(&mut self) -> &mut Vec<CheckpointCopy> {
        self.peer_copies.as_mut().expect("the cluster has peer checkpoints")
    }

    pub(crate) fn answer_agent_requests(&mut self) {
        let Some(copies) = &mut self.peer_copies else { return };
        for session in self.sessions.values_mut() {
            while let Some(request) = session.poll_agent_request() {
                match request {
                    AgentRequest::Save { label, data, .. } => {
                        let copy =
                            CheckpointCopy { header: CopyHeader::compute(label, &data), data };
                        copies.push(copy.clone());
                        session.handle_agent_event(self.now, AgentEvent::Saved(copy));
                        let held = AgentEvent::Held { id: label.id, cost: Default::default() };
                        session.handle_agent_event(self.now, held);
                    }
                    AgentRequest::Discard(process, id) => {
                        let is_discarded = |copy: &CheckpointCopy| {
                            (copy.header.label.process, copy.header.label.id) == (process, id)
                        };
                        copies.iter().rposition(is_discarded).map(|index| copies.remove(index));
                    }
                    AgentRequest::Restore(query) => {
                        let matches =
                            copies.iter().filter(|copy| query.matches(&copy.header.label));
                        let copy = matches.max_by_key(|copy| copy.header.label.id).cloned();
                        session.handle_agent_event(self.now, AgentEvent::Restored(copy));
                    }
                }
            }
        }
    }
}
