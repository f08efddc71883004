//! Faults of one machine or link that nobody repairs, so that the job must continue while they last.

use std::fs::{self, File};
use std::net::Ipv4Addr;
use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tuplelog_checker::history;
use tuplelog_local::{Node, NodeRole, Signal};

use crate::clock::get_time_ns;
use crate::full_disk::FullDisk;
use crate::impairments::Impairment;
use crate::injector::{Injector, STABLE_DURATION, add_silent_machine};
use crate::network::get_worker_address;
use crate::schedule::{PersistentFault, PersistentRound};
use crate::slow_consumer::run_slow_consumer;
use crate::slow_disk::delay_syncs;
use crate::workload::get_failure_path;

/// With fewer, two bad worker machines are most of them, and the cluster rightly moves nothing.
const MIN_AGENT_COUNT_FOR_PAIR: usize = 5;
const REBOOT_DELAY: Duration = Duration::from_secs(10);
const SLOW_SYNC_DELAY: Duration = Duration::from_millis(300);

impl Injector<'_> {
    /// Injects the fault of `round` into a healthy cluster, heals it, and returns its record. Only
    /// a pair of servers is an outage, so every other delay counts.
    pub fn run_persistent_round(
        &mut self,
        round: &PersistentRound,
        history_directory: &Path,
    ) -> Result<history::Fault> {
        self.check_nodes_running()?;
        self.operator.wait_for_status("healthy", STABLE_DURATION, |_| true)?;
        let mut random = fastrand::Rng::with_seed(round.seed);
        let [servers, agents] =
            [NodeRole::Server, NodeRole::Agent].map(|role| self.list_nodes(role));
        let server = random.choice(&servers).context("no server")?;
        let mut workers = Vec::new();
        for agent in &agents {
            let own_workers = self.cluster.list_workers(&agent.name)?;
            workers.extend(own_workers.into_iter().map(|worker| (agent, worker)));
        }
        let &(agent, ref worker) = random.choice(&workers).context("no worker is running")?;
        let description = format!(
            "{:?} for {:.0?} ({}, {})",
            round.fault, round.duration, server.name, agent.name
        );
        let start_ns = get_time_ns();
        eprintln!("{:.3} {description}", start_ns as f64 / 1e9);
        let mut record =
            history::Fault { start_ns, descriptions: vec![description], ..Default::default() };
        let list_addresses =
            |nodes: &[Node]| nodes.iter().map(|node| node.ip).collect::<Vec<Ipv4Addr>>();
        let end = Instant::now() + round.duration;
        let mut impairments = Vec::new();
        let [first_impairment, second_impairment] = round.impairments;
        match round.fault {
            PersistentFault::CutMachineLink => {
                record.suspected_machines.push(agent.ip.to_string());
                self.partition_nodes(&[agent.ip], &[server.ip])?;
            }
            PersistentFault::CutClientsFromServer => {
                self.partition_nodes(&list_addresses(&agents), &[server.ip])?;
            }
            PersistentFault::CutWorkersButNotAgent => {
                record.suspected_machines.push(agent.ip.to_string());
                self.network.drop_packets_both_ways(&[get_worker_address(agent.ip)], "")?;
            }
            PersistentFault::DropLargePackets => impairments.push((server, Impairment::SmallMtu)),
            PersistentFault::DropDatagrams => self.network.drop_datagrams(agent.ip)?,
            PersistentFault::LosePackets => impairments.push((server, Impairment::Loss(3))),
            PersistentFault::StutterServer => impairments.push((server, Impairment::Stutter)),
            PersistentFault::ImpairServer => impairments.push((server, first_impairment)),
            PersistentFault::ImpairMachine => impairments.push((agent, first_impairment)),
            PersistentFault::ImpairTwo => {
                let first = if random.bool() { server } else { agent };
                let may_add_agent = first == server || agents.len() >= MIN_AGENT_COUNT_FOR_PAIR;
                let others = servers.iter().chain(agents.iter().filter(|_| may_add_agent));
                let others: Vec<_> = others.filter(|node| *node != first).collect();
                let second = random.choice(others).context("no second machine")?;
                record.is_outage = [first, second].iter().all(|node| node.role == NodeRole::Server);
                impairments.extend([(first, first_impairment), (second, second_impairment)]);
            }
            PersistentFault::FillServerDisk => {
                self.cluster.kill_node(&server.name)?;
                let disk = FullDisk::mount(&server.data_dir)?;
                self.cluster.spawn_node(&server.name)?;
                sleep(STABLE_DURATION);
                disk.keep_full_until(end)?;
                self.check_nodes_running()?;
                self.cluster.kill_node(&server.name)?;
                disk.unmount()?;
                self.cluster.spawn_node(&server.name)?;
            }
            PersistentFault::RebootBesideDeadServer => {
                self.cluster.kill_node(&server.name)?;
                sleep(REBOOT_DELAY);
                let others = servers.iter().filter(|node| *node != server);
                let count = if random.bool() { 1 } else { servers.len() };
                let rebooted = random.choose_multiple(others, count);
                rebooted.iter().try_for_each(|node| self.cluster.pause_node(&node.name))?;
                for node in &rebooted {
                    self.cluster.kill_node(&node.name)?;
                    self.cluster.remove_rollback_markers(&node.name)?;
                }
                rebooted.iter().try_for_each(|node| self.cluster.spawn_node(&node.name))?;
                record.descriptions[0] += &format!(", {} rebooted", rebooted.len());
                sleep(round.duration);
                self.cluster.spawn_node(&server.name)?;
            }
            PersistentFault::SlowDisk => delay_syncs(server.pid, SLOW_SYNC_DELAY, end)?,
            PersistentFault::HangDisk => delay_syncs(server.pid, Duration::MAX, end)?,
            PersistentFault::FailCommandOnMachine => {
                let path = get_failure_path(history_directory, agent.ip);
                File::create(&path)?;
                for worker in self.cluster.list_workers(&agent.name)? {
                    worker.handle.send_signal(Signal::KILL);
                    record.killed_processes.push((worker.name, start_ns));
                }
                sleep(round.duration);
                fs::remove_file(path)?;
            }
            PersistentFault::HangWorker => {
                record.killed_processes.push((worker.name.clone(), start_ns));
                worker.handle.send_signal(Signal::STOP);
                sleep(round.duration);
                worker.handle.send_signal(Signal::CONT);
            }
            PersistentFault::SlowConsumer => run_slow_consumer(self.operator, end)?,
        }
        for (node, impairment) in &impairments {
            eprintln!("{} has {impairment:?}", node.name);
            record.descriptions[0] += &format!(", {impairment:?} of {}", node.name);
            match impairment {
                // Every message arrives, and every call completes.
                Impairment::Delay | Impairment::Stutter => {}
                // Calls may stall, but a server hears the agent.
                Impairment::CutLinks | Impairment::SmallMtu => {
                    record.suspected_machines.push(node.ip.to_string())
                }
                Impairment::Loss(_) | Impairment::Throttle => add_silent_machine(&mut record, node),
            }
        }
        self.impair_nodes(&impairments, end)?;
        self.network.heal_links()?;
        eprintln!("{:.3} healed", get_time_ns() as f64 / 1e9);
        Ok(record)
    }
}
