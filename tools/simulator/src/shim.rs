//! The heartbeats that shims send while the watchdog of their agent is expired. Each has the links of its worker.

use std::collections::BTreeMap;
use std::time::Instant;

use tuplelog_agent::core::Tick;
use tuplelog_protocol::cluster::LeaseHolder;
use tuplelog_protocol::timing::SUPERVISION;
use tuplelog_router::Router;

use crate::client_paths::ClientPaths;
use crate::environment::{Address, Environment, Event, Node};

/// The shims of one machine.
pub(crate) struct Shims {
    machine_index: usize,
    /// When the watchdog expires, and from then on when the next heartbeat is due.
    heartbeat_at: Instant,
    /// Each is present from its first heartbeat until the agent has returned.
    clients: BTreeMap<Address, (Router, ClientPaths)>,
    last_boot_count: u32,
}

impl Shims {
    pub fn new(now: Instant, machine_index: usize) -> Self {
        Self { machine_index, heartbeat_at: now, clients: BTreeMap::new(), last_boot_count: 0 }
    }

    pub fn handle_tick(&mut self, environment: &mut Environment, tick: Tick) {
        if !tick.needs_shim_heartbeats {
            std::mem::take(&mut self.clients)
                .into_keys()
                .for_each(|address| environment.close_connections(address));
            self.heartbeat_at = environment.now + 2 * SUPERVISION.heartbeat_interval;
        } else if self.clients.is_empty() {
            self.heartbeat_at = environment.now;
        }
        environment.set_timer(Node::Shim(self.machine_index, None), self.heartbeat_at);
    }

    /// `workers` are those that run and are not paused, each with its id.
    pub fn handle_event(
        &mut self,
        environment: &mut Environment,
        event: Event,
        workers: &[(usize, LeaseHolder)],
    ) {
        let now = environment.now;
        if let Event::Endpoint { boot_count, event } = event
            && let Some((_, (router, paths))) =
                self.clients.iter_mut().find(|(address, _)| address.boot_count == boot_count)
        {
            paths.deliver_event(now, event, router);
        }
        if self.heartbeat_at <= now {
            self.heartbeat_at = now + SUPERVISION.heartbeat_interval;
            workers.iter().for_each(|&(id, worker)| self.send_heartbeat(environment, id, worker));
        }
        for (&address, (router, paths)) in &mut self.clients {
            environment.advance_endpoint(router);
            paths.flush_endpoint(environment, address, router, |_| {});
        }
        environment.set_timer(Node::Shim(self.machine_index, None), self.heartbeat_at);
    }

    fn send_heartbeat(
        &mut self,
        environment: &mut Environment,
        worker_id: usize,
        sender: LeaseHolder,
    ) {
        let node = Node::Shim(self.machine_index, Some(worker_id));
        let address = self.clients.keys().copied().find(|address| address.node == node);
        self.last_boot_count += u32::from(address.is_none());
        let (router, _) = (self
            .clients
            .entry(address.unwrap_or(Address { node, boot_count: self.last_boot_count })))
        .or_insert_with(|| (Router::new(environment.random.u64(..)), ClientPaths::default()));
        environment.discover_stores(router, &mut 0);
        router.send_heartbeat(environment.now, environment.now, sender, None);
    }
}
