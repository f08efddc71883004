//! False suspicions, in which a standby runs beside an original that still makes calls.

use std::time::Duration;

use tuplelog_protocol::message::{ClientMessage, ClientMessageBody, ServerRequest};

use crate::environment::{Environment, Node};
use crate::world::World;

impl Environment {
    pub fn get_muted_machine(&self) -> Option<usize> {
        self.muted_machine.filter(|(_, end_time)| self.now < *end_time).map(|(index, _)| index)
    }

    pub fn is_heartbeat_lost(&self, from: Node, message: &ClientMessage) -> bool {
        matches!(
            message.body,
            ClientMessageBody::Server(
                ServerRequest::Heartbeat(_)
                    | ServerRequest::RenewLease(..)
                    | ServerRequest::ReportLinks(..)
            )
        ) && self.get_muted_machine().is_some_and(|muted| match from {
            Node::Worker(execution) => self.worker_machines.get(&execution) == Some(&muted),
            Node::Shim(index, _) => index == muted,
            _ => from == Node::Agent(muted),
        })
    }
}

impl World {
    /// Drops the heartbeats, renewals and reports of one machine for a few seconds. Half of the time, its workers also lose
    /// one server, which leaves their calls partly applied.
    pub fn mute_machine(&mut self) {
        let environment = &mut self.environment;
        environment.increment_count("fault: heartbeats of a machine lost");
        let index = environment.random.usize(..self.machines.len());
        let end_time = environment.now + Duration::from_millis(environment.random.u64(900..4000));
        environment.muted_machine = Some((index, end_time));
        if environment.random.bool() {
            let server = Node::Server(environment.random.usize(..self.servers.len()));
            let workers =
                self.machines[index].list_nodes().filter(|node| matches!(node, Node::Worker(_)));
            environment.cut_links.extend(workers.map(|worker| (worker, server)));
            self.faults.network_heals_at = Some(end_time);
        }
    }
}
