//! The faults of links and processors that servers and worker machines have in common.

use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::Result;
use tuplelog_local::{Node, NodeRole, Signal};

use crate::delay::delay_packets;
use crate::injector::Injector;
use crate::network::get_worker_address;

const DELAY: Duration = Duration::from_millis(100);
const STUTTER_PAUSE: Duration = Duration::from_millis(450);
const STUTTER_RUN: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Impairment {
    /// The percentage of the packets from and to the machine that are lost.
    Loss(u32),
    /// Packets of more than 1,500 bytes are dropped.
    SmallMtu,
    /// Each direction carries 2 Mbit/s.
    Throttle,
    /// Each packet from and to the machine takes 100 ms longer.
    Delay,
    /// The programs are stopped for 450 ms of every 500.
    Stutter,
    /// The links to more than half of the servers drop everything.
    CutLinks,
}

impl Impairment {
    pub const ALL: [Self; 8] = {
        use Impairment::*;
        [Loss(3), Loss(25), Loss(60), SmallMtu, Throttle, Delay, Stutter, CutLinks]
    };
}

impl Injector<'_> {
    /// Applies each impairment to its node, and returns at `end`. The caller heals the links.
    pub fn impair_nodes(&self, impairments: &[(&Node, Impairment)], end: Instant) -> Result<()> {
        let (mut delayed_addresses, mut stuttering_nodes) = (Vec::new(), Vec::new());
        for &(node, impairment) in impairments {
            let worker_address =
                (node.role == NodeRole::Agent).then(|| get_worker_address(node.ip));
            let addresses = Vec::from_iter([node.ip].into_iter().chain(worker_address));
            let drop_packets =
                |expression: &str| self.network.drop_packets_both_ways(&addresses, expression);
            match impairment {
                Impairment::Loss(percentage) => {
                    drop_packets(&format!("numgen random mod 100 < {percentage}"))?
                }
                Impairment::SmallMtu => drop_packets("meta length > 1500")?,
                // A packet on the loopback device has up to 64 KiB.
                Impairment::Throttle => {
                    drop_packets("limit rate over 250 kbytes/second burst 128 kbytes")?
                }
                Impairment::Delay => delayed_addresses.extend(addresses),
                Impairment::Stutter => stuttering_nodes.push(node),
                Impairment::CutLinks => {
                    let servers = self.list_nodes(NodeRole::Server);
                    let others = servers.iter().map(|server| server.ip).filter(|ip| *ip != node.ip);
                    let cut_addresses: Vec<_> = others.take(servers.len() / 2 + 1).collect();
                    self.partition_nodes(&[node.ip], &cut_addresses)?;
                }
            }
        }
        let network = self.network;
        thread::scope(|scope| {
            let delay_thread = (!delayed_addresses.is_empty())
                .then(|| scope.spawn(|| delay_packets(network, &delayed_addresses, DELAY, end)));
            self.stutter_nodes(&stuttering_nodes, end)?;
            delay_thread.map_or(Ok(()), |own| own.join().expect("delay_packets does not panic"))
        })
    }

    fn stutter_nodes(&self, nodes: &[&Node], end: Instant) -> Result<()> {
        while Instant::now() < end {
            let mut workers = Vec::new();
            for node in nodes {
                self.cluster.pause_node(&node.name)?;
                if node.role == NodeRole::Agent {
                    workers.extend(self.cluster.list_workers(&node.name)?);
                }
            }
            workers.iter().for_each(|worker| worker.handle.send_signal(Signal::STOP));
            sleep(STUTTER_PAUSE);
            workers.iter().for_each(|worker| worker.handle.send_signal(Signal::CONT));
            nodes.iter().try_for_each(|node| self.cluster.resume_node(&node.name))?;
            sleep(STUTTER_RUN);
        }
        Ok(())
    }
}
