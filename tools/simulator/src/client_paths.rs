//! The clients' ends of datagram paths.
//!
//! Simulated connections lose, duplicate and reorder messages, which is more than a path meets on TCP.

use std::collections::BTreeMap;
use std::time::Instant;

use tuplelog_datagram::{ClientOutput, ClientPath, PeakDelay};
use tuplelog_protocol::codec;
use tuplelog_protocol::datagram::PathId;
use tuplelog_protocol::ids::StoreId;
use tuplelog_protocol::message::{Channel, ClientMessageBody, Request};
use tuplelog_router::{Endpoint, Transmit};

use crate::environment::{Address, EndpointEvent, Environment, Event, Node, ServerEvent};

/// The path of each interactive connection of one endpoint.
#[derive(Default)]
pub(crate) struct ClientPaths {
    paths: BTreeMap<StoreId, ClientPath>,
    peak_delay: PeakDelay,
}

impl ClientPaths {
    /// Like [`EndpointEvent::deliver`], through the paths.
    pub fn deliver_event(
        &mut self,
        now: Instant,
        event: EndpointEvent,
        endpoint: &mut impl Endpoint,
    ) {
        match event {
            EndpointEvent::Datagram(store, mut datagram) => {
                if let Some(path) = self.paths.get_mut(&store)
                    && let Some(reply) = path.handle_datagram(now, &mut datagram)
                {
                    if let Some(sample) = reply.sample {
                        self.peak_delay.record_delay(now, sample.network_delay);
                        endpoint.handle_path_sample(now, store, sample);
                    }
                    endpoint.handle_message(now, store, reply.message);
                }
            }
            EndpointEvent::Message(store, frame) if let Some(path) = self.paths.get_mut(&store) => {
                let message = codec::decode(&frame).expect("servers send valid frames");
                if let Some(message) = path.handle_message(now, message) {
                    endpoint.handle_message(now, store, message);
                }
            }
            EndpointEvent::Disconnect(store, Channel::Interactive) => {
                self.paths.remove(&store);
                event.deliver(now, endpoint);
            }
            event => event.deliver(now, endpoint),
        }
    }

    /// Like [`Environment::flush_endpoint`], through the paths. It shows each request to `inspect_request`.
    pub fn flush_endpoint(
        &mut self,
        environment: &mut Environment,
        from: Address,
        endpoint: &mut impl Endpoint,
        mut inspect_request: impl FnMut(&Request),
    ) {
        let (now, config) = (environment.now, environment.scenario.path);
        while let Some(transmit) = endpoint.poll_transmit() {
            match &transmit.message.body {
                ClientMessageBody::Shard(_, request) => inspect_request(request),
                ClientMessageBody::Forward(forwarded) => {
                    inspect_request(&forwarded.request.clone().into())
                }
                ClientMessageBody::Server(_) | ClientMessageBody::Path(_) => {}
            }
            match transmit.channel {
                _ if environment.is_heartbeat_lost(from.node, &transmit.message) => {}
                Channel::Interactive => (self.paths.entry(transmit.store))
                    .or_insert_with(|| ClientPath::new(now, PathId(0), config))
                    .send_message(now, transmit.message),
                Channel::Bulk => environment.send_request(from, transmit),
            }
        }
        for (&store, path) in &mut self.paths {
            path.handle_timeout(now, &self.peak_delay);
            while let Some(output) = path.poll_output() {
                send_output(environment, from, store, output);
            }
        }
        let timeouts = self.paths.values().filter_map(ClientPath::poll_timeout);
        if let Some(timeout) = timeouts.chain(endpoint.poll_timeout()).min() {
            environment.set_timer(from.node, timeout);
        }
    }
}

fn send_output(environment: &mut Environment, from: Address, store: StoreId, output: ClientOutput) {
    match output {
        ClientOutput::Message(message) => {
            environment
                .send_request(from, Transmit { store, channel: Channel::Interactive, message });
        }
        ClientOutput::Datagram(datagram) => {
            environment.transmit_datagram(
                from.node,
                Node::Server(environment.stores[&store]),
                || Event::Server(ServerEvent::Datagram { from, datagram: datagram.clone() }),
            );
        }
    }
}
