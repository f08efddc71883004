//! The heartbeats that shims send while their agent is dead or paused. They have the links of the agent.

use std::collections::BTreeMap;
use std::time::Instant;

use tuplelog_protocol::cluster::LeaseHolder;
use tuplelog_protocol::heartbeat::HEARTBEAT_INTERVAL;
use tuplelog_protocol::job::AssignmentId;
use tuplelog_router::Router;

use crate::client_paths::ClientPaths;
use crate::environment::{Address, Environment, Event, Node};

/// The shims of one machine.
pub(crate) struct Shims {
    node: Node,
    /// When the watchdog expires, and from then on when the next heartbeat is due.
    heartbeat_at: Instant,
    /// Each is present from its first heartbeat until the agent has returned. The key is in its address.
    clients: BTreeMap<u32, (AssignmentId, Router, ClientPaths)>,
    last_key: u32,
}

impl Shims {
    pub fn new(now: Instant, machine_index: usize) -> Self {
        Self {
            node: Node::Shim(machine_index),
            heartbeat_at: now,
            clients: BTreeMap::new(),
            last_key: 0,
        }
    }

    pub fn restart_watchdog(&mut self, environment: &mut Environment) {
        for boot_count in std::mem::take(&mut self.clients).into_keys() {
            environment.close_connections(Address { node: self.node, boot_count });
        }
        self.heartbeat_at = environment.now + 2 * HEARTBEAT_INTERVAL;
        environment.set_timer(self.node, self.heartbeat_at);
    }

    /// `workers` are those that run and are not paused.
    pub fn handle_event(
        &mut self,
        environment: &mut Environment,
        event: Event,
        workers: &[AssignmentId],
    ) {
        let now = environment.now;
        if let Event::Endpoint { boot_count, event } = event
            && let Some((_, router, paths)) = self.clients.get_mut(&boot_count)
        {
            paths.deliver_event(now, event, router);
        }
        if self.heartbeat_at <= now {
            self.heartbeat_at = now + HEARTBEAT_INTERVAL;
            workers.iter().for_each(|&worker| self.send_heartbeat(environment, worker));
        }
        for (&boot_count, (_, router, paths)) in &mut self.clients {
            environment.advance_endpoint(router);
            paths.flush_endpoint(
                environment,
                Address { node: self.node, boot_count },
                router,
                |_| {},
            );
        }
        environment.set_timer(self.node, self.heartbeat_at);
    }

    fn send_heartbeat(&mut self, environment: &mut Environment, worker: AssignmentId) {
        let key = self.clients.iter().find(|(_, client)| client.0 == worker).map(|(key, _)| *key);
        self.last_key += u32::from(key.is_none());
        let (_, router, _) =
            (self.clients.entry(key.unwrap_or(self.last_key))).or_insert_with(|| {
                (worker, Router::new(environment.random.u64(..)), ClientPaths::default())
            });
        environment.discover_stores(router, &mut 0);
        let sender = LeaseHolder::Shim(worker.process, worker.epoch);
        router.send_heartbeat(environment.now, environment.now, sender, None);
    }
}
