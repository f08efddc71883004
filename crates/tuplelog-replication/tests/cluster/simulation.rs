//! Runs hosts in steps of one millisecond, and checks every event against one history per shard.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tuplelog_protocol::cluster::Member;
use tuplelog_protocol::codec;
use tuplelog_protocol::ids::{ShardId, StoreId, Term};
use tuplelog_replication::{
    DiskJob, Event, HostConfig, MemoryTokenStore, RecoveryAction, ReplicaHost, StoreFailure,
};
use tuplelog_storage::JobQueue;
use tuplelog_storage::fs::MemoryFileSystem;

use crate::controller::Controller;
use crate::machine::{Command, Recorder, build_payload};
use crate::network::Network;

const HEARTBEAT_INTERVAL_MS: u64 = 200;

pub enum Token {
    Put {
        command_id: u64,
    },
    /// The length of the history that had been applied anywhere before the request.
    Confirm {
        history_length: usize,
    },
    Read {
        command_id: u64,
    },
}

pub struct Node {
    pub store: StoreId,
    pub disk: MemoryFileSystem,
    pub config: HostConfig,
    pub host: Option<ReplicaHost<Recorder, Token>>,
    pub led_shards: BTreeSet<ShardId>,
    pub failure: Option<StoreFailure>,
    /// The shards of which the node has ever reported a failed replica.
    pub failed_shards: BTreeSet<u32>,
    pub is_disk_stalled: bool,
    /// The additional duration of a write.
    pub write_delay_ms: u64,
    /// The additional duration of a read.
    pub read_delay_ms: u64,
    /// The additional duration of a background job, such as the serialization of a state.
    pub background_delay_ms: u64,
    /// The rate at which the disk writes frames.
    pub write_bytes_per_ms: u64,
    /// The length of the catch-up messages that the node has sent.
    pub sent_bulk_bytes: u64,
    /// The length of the frames whose writes have been scheduled.
    written_bytes: u64,
    /// The jobs, each with the time at which it runs.
    jobs: Vec<(u64, DiskJob)>,
}

pub struct Simulation {
    pub rng: fastrand::Rng,
    pub nodes: Vec<Node>,
    pub network: Network,
    pub controller: Controller,
    pub token_store: Arc<MemoryTokenStore>,
    /// The chance that a leader gets requests in one step.
    pub load_percent: u32,
    pub min_disk_delay_ms: u64,
    pub max_disk_delay_ms: u64,
    pub delivers_maps: bool,
    pub time_ms: u64,
    /// The longest history that any replica of each shard has applied.
    pub histories: Vec<Vec<u64>>,
    pub confirmation_count: u64,
    pub message_count: u64,
    read_payload_count: usize,
    leaders: BTreeMap<(ShardId, Term), usize>,
    /// The receiving node, its store, the sender and the encoding of the messages that arrive at each time.
    messages: BTreeMap<u64, Vec<(usize, StoreId, StoreId, Bytes)>>,
    last_command_id: u64,
    start_time: Instant,
}

impl Simulation {
    /// Starts `node_count` nodes, and bootstraps one shard on each list of nodes.
    pub fn new(seed: u64, node_count: usize, shards: &[&[usize]]) -> Self {
        let mut simulation = Self {
            rng: fastrand::Rng::with_seed(seed),
            nodes: Vec::new(),
            network: Network::default(),
            controller: Controller::default(),
            token_store: Arc::default(),
            load_percent: 10,
            min_disk_delay_ms: 1,
            max_disk_delay_ms: 3,
            delivers_maps: true,
            time_ms: 0,
            histories: vec![Vec::new(); shards.len()],
            confirmation_count: 0,
            message_count: 0,
            read_payload_count: 0,
            leaders: BTreeMap::new(),
            messages: BTreeMap::new(),
            last_command_id: 0,
            start_time: Instant::now(),
        };
        for index in 0..node_count {
            let node = simulation.format_node();
            simulation.nodes.push(node);
            simulation.start_node(index);
        }
        for nodes in shards {
            let stores = simulation.list_stores(nodes);
            simulation.controller.create_shard(&stores);
        }
        simulation
    }

    fn format_node(&mut self) -> Node {
        Node {
            store: StoreId(self.rng.u64(..)),
            disk: MemoryFileSystem::new(self.rng.u64(..)),
            config: HostConfig {
                token_store: Some(self.token_store.clone()),
                ..HostConfig::tiny()
            },
            host: None,
            led_shards: BTreeSet::new(),
            failure: None,
            failed_shards: BTreeSet::new(),
            is_disk_stalled: false,
            write_delay_ms: 0,
            read_delay_ms: 0,
            background_delay_ms: 0,
            write_bytes_per_ms: u64::MAX,
            sent_bulk_bytes: 0,
            written_bytes: 0,
            jobs: Vec::new(),
        }
    }

    fn get_time(&self) -> Instant {
        self.start_time + Duration::from_millis(self.time_ms)
    }

    pub fn list_stores(&self, nodes: &[usize]) -> Vec<StoreId> {
        nodes.iter().map(|index| self.nodes[*index].store).collect()
    }

    pub fn move_shard(&mut self, shard: usize, nodes: &[usize]) {
        let stores = self.list_stores(nodes);
        self.controller.move_shard(shard, &stores);
    }

    pub fn start_node(&mut self, index: usize) {
        let (seed, now) = (self.rng.u64(..), self.get_time());
        let node = &mut self.nodes[index];
        if node.host.is_none() && node.failure.is_none() {
            match ReplicaHost::open(&node.disk, node.store, node.config.clone(), seed, now) {
                Ok(host) => node.host = Some(host),
                Err(failure) => node.failure = Some(failure),
            }
        }
    }

    /// Starts a node on `disk` with the store id of node `original`, and returns its index. Each
    /// message to that store goes to both.
    pub fn add_twin(&mut self, original: usize, disk: MemoryFileSystem) -> usize {
        let twin = Node { store: self.nodes[original].store, disk, ..self.format_node() };
        self.nodes.push(twin);
        self.start_node(self.nodes.len() - 1);
        self.nodes.len() - 1
    }

    pub fn request_confirmation(&mut self, index: usize, shard: ShardId) {
        let history_length = self.histories[shard.number as usize].len();
        self.get_host(index).confirm_leadership(shard, Token::Confirm { history_length });
    }

    /// Proposes a put at the leader of `shard`, and returns its id.
    pub fn propose_put(&mut self, shard: u32, is_urgent: bool) -> u64 {
        self.last_command_id += 1;
        let (command_id, leader) = (self.last_command_id, self.find_leader(shard).unwrap());
        let propose = if is_urgent { ReplicaHost::propose_urgent } else { ReplicaHost::propose };
        let (command, token) = (Command::put(command_id), Token::Put { command_id });
        propose(self.get_host(leader), ShardId::tuple(shard), &command, token);
        command_id
    }

    pub fn count_elections(&self) -> usize {
        self.leaders.len()
    }

    /// Ends the process. Its unsynced writes survive.
    pub fn kill_node(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        node.host = None;
        node.jobs.clear();
        node.led_shards.clear();
    }

    /// Allows a second leader in each past term, as after a restore of every node.
    pub fn forget_elections(&mut self) {
        self.leaders.clear();
    }

    pub fn cut_power(&mut self, index: usize) {
        self.kill_node(index);
        self.nodes[index].disk.crash();
        self.nodes[index].disk.remove_rollback_marker();
    }

    /// Restarts a node whose store has failed, as a server does.
    pub fn apply_recovery_action(&mut self, index: usize) {
        match self.nodes[index].failure.take().expect("the store has failed").get_recovery_action()
        {
            RecoveryAction::Stop => panic!("node {index} has stopped"),
            RecoveryAction::DiscardRollbackMarkers => {
                self.nodes[index].disk.remove_rollback_marker()
            }
            RecoveryAction::RetireStore => {
                let new = self.format_node();
                let old = std::mem::replace(&mut self.nodes[index], new);
                self.controller.replace_store(old.store, self.nodes[index].store);
            }
        }
        self.start_node(index);
    }

    pub fn get_host(&mut self, index: usize) -> &mut ReplicaHost<Recorder, Token> {
        self.nodes[index].host.as_mut().expect("the node is running")
    }

    pub fn get_state(&self, index: usize, shard: u32) -> Option<&Recorder> {
        self.nodes[index].host.as_ref()?.get_state(ShardId::tuple(shard))
    }

    pub fn find_leader(&self, shard: u32) -> Option<usize> {
        self.nodes.iter().position(|node| node.led_shards.contains(&ShardId::tuple(shard)))
    }

    pub fn sum_bulk_bytes(&self) -> u64 {
        self.nodes.iter().map(|node| node.sent_bulk_bytes).sum()
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        (0..duration_ms).for_each(|_| self.run_step());
    }

    #[track_caller]
    pub fn run_until(&mut self, timeout_ms: u64, condition: impl Fn(&Self) -> bool) {
        let deadline_ms = self.time_ms + timeout_ms;
        while !condition(self) {
            assert!(self.time_ms < deadline_ms, "timed out:\n{}", self.describe_nodes());
            self.run_step();
        }
    }

    fn describe_nodes(&self) -> String {
        let describe_node = |node: &Node| {
            let statuses = node.host.as_ref().map(|host| host.get_replica_statuses());
            format!("{:?} {:?} {statuses:?}\n", node.store, node.failure)
        };
        let nodes: String = self.nodes.iter().map(describe_node).collect();
        format!("{nodes}{:?}", self.controller.placements)
    }

    /// Waits until every shard has converged and commits under load. Then checks that exactly its
    /// members have a replica, each with the whole history and every payload.
    #[track_caller]
    pub fn verify_convergence(&mut self) {
        let lengths: Vec<_> = self.histories.iter().map(Vec::len).collect();
        self.load_percent = self.load_percent.max(10);
        self.run_until(60_000, |this| {
            let has_grown = |(history, length): (&Vec<u64>, &usize)| history.len() > *length;
            this.controller.is_converged() && this.histories.iter().zip(&lengths).all(has_grown)
        });
        let load_percent = std::mem::take(&mut self.load_percent);
        self.run_for(500);
        self.run_until(60_000, Self::are_replicas_current);
        self.read_all_payloads();
        self.load_percent = load_percent;
    }

    fn are_replicas_current(&self) -> bool {
        self.histories.iter().enumerate().all(|(shard, history)| {
            let stores = self.controller.list_stores(shard);
            (0..self.nodes.len()).filter(|index| self.nodes[*index].host.is_some()).all(|index| {
                let expected = stores.contains(&self.nodes[index].store).then_some(history);
                self.get_state(index, shard as u32).map(|state| &state.history) == expected
            })
        })
    }

    fn read_all_payloads(&mut self) {
        let expected_count = self.read_payload_count + self.request_all_payloads();
        self.run_until(5_000, |this| this.read_payload_count == expected_count);
    }

    /// Returns the number of reads.
    pub fn request_all_payloads(&mut self) -> usize {
        let mut read_count = 0;
        for host in self.nodes.iter_mut().filter_map(|node| node.host.as_mut()) {
            for shard in (0..self.histories.len() as u32).map(ShardId::tuple) {
                let payloads = host.get_state(shard).map(|state| state.payloads.clone());
                for (payload, command_id) in payloads.unwrap_or_default() {
                    host.read_payload(shard, payload, Token::Read { command_id });
                    read_count += 1;
                }
            }
        }
        read_count
    }

    fn run_step(&mut self) {
        self.time_ms += 1;
        for (&receiver, link) in &mut self.network.capped_links {
            for (sender, message) in link.take_arrivals() {
                let (to, from) = (self.nodes[receiver].store, self.nodes[sender].store);
                self.messages.entry(self.time_ms).or_default().push((receiver, to, from, message));
            }
        }
        for (receiver, to, from, message) in self.messages.remove(&self.time_ms).unwrap_or_default()
        {
            if let Some(node) = self.nodes.get_mut(receiver).filter(|node| node.store == to)
                && let Some(host) = &mut node.host
            {
                host.handle_peer_message(from, codec::decode(&message).unwrap());
            }
        }
        for index in 0..self.nodes.len() {
            if self.nodes[index].host.is_some() {
                self.pass_inputs(index);
                self.take_outputs(index);
            }
        }
    }

    fn pass_inputs(&mut self, index: usize) {
        let now = self.get_time();
        let node = &mut self.nodes[index];
        let host = node.host.as_mut().unwrap();
        let is_due =
            |(time_ms, _): &mut (u64, _)| *time_ms <= self.time_ms && !node.is_disk_stalled;
        for (_, job) in node.jobs.extract_if(.., is_due) {
            host.handle_disk_completion(job.run(&node.disk));
        }
        let failed_replicas = host.list_failed_replicas();
        node.failed_shards.extend(failed_replicas.iter().map(|(shard, _)| shard.number));
        if self.delivers_maps
            && (self.time_ms + 37 * index as u64).is_multiple_of(HEARTBEAT_INTERVAL_MS)
        {
            host.get_replica_statuses()
                .iter()
                .for_each(|status| self.controller.handle_status(status));
            for (shard, replica) in failed_replicas {
                self.controller.replace_replica(shard, Member { replica, store: node.store });
            }
            if self.rng.u32(..100) >= 5 * self.network.loss_percent {
                host.handle_cluster_map(&self.controller.placements, &self.controller.lost_stores);
            }
        }
        for &shard in &node.led_shards {
            if self.rng.u32(..100) < self.load_percent && !host.is_saturated() {
                for _ in 0..self.rng.u32(1..4) {
                    self.last_command_id += 1;
                    let command_id = self.last_command_id;
                    host.propose(shard, &Command::put(command_id), Token::Put { command_id });
                }
                let history_length = self.histories[shard.number as usize].len();
                host.confirm_leadership(shard, Token::Confirm { history_length });
            }
        }
        host.handle_timeout(now);
        if host.has_work() {
            host.process();
        }
    }

    fn take_outputs(&mut self, index: usize) {
        while let Some(event) = self.nodes[index].host.as_mut().and_then(ReplicaHost::poll_event) {
            self.check_event(index, event);
        }
        if self.nodes[index].host.is_none() {
            return;
        }
        if self.time_ms.is_multiple_of(50) {
            (0..self.histories.len() as u32).for_each(|shard| self.check_agreement(index, shard));
        }
        while let Some((to, message)) = self.get_host(index).poll_transmit() {
            self.message_count += 1;
            for receiver in 0..self.nodes.len() {
                if self.nodes[receiver].store != to
                    || self.network.blocked_lanes.contains(&(index, message.get_lane()))
                {
                    continue;
                }
                if let Some(link) = self.network.capped_links.get_mut(&receiver)
                    && !self.network.uncapped_senders.contains(&index)
                {
                    link.queue_message(index, message.get_lane(), codec::encode(&message));
                    continue;
                }
                let mut sent_time_ms = self.time_ms;
                if message.is_bulk() {
                    let length = codec::encode(&message).len() as u64;
                    self.nodes[index].sent_bulk_bytes += length;
                    sent_time_ms += self.network.queue_bulk_message(self.time_ms, length);
                }
                for delay_ms in self.network.draw_delays_ms(&mut self.rng, index, receiver) {
                    let message = codec::encode(&message);
                    let arrivals = self.messages.entry(sent_time_ms + delay_ms.max(1)).or_default();
                    arrivals.push((receiver, to, self.nodes[index].store, message));
                }
            }
        }
        while let Some(job) = self.get_host(index).poll_disk_job() {
            let time_ms =
                self.time_ms + self.rng.u64(self.min_disk_delay_ms..=self.max_disk_delay_ms);
            let written_bytes = self.get_host(index).get_disk_usage().written_bytes;
            let node = &mut self.nodes[index];
            let delay_ms = match job.queue() {
                JobQueue::Read => node.read_delay_ms,
                JobQueue::Writer => {
                    let earlier_bytes = std::mem::replace(&mut node.written_bytes, written_bytes);
                    node.write_delay_ms
                        + written_bytes.saturating_sub(earlier_bytes) / node.write_bytes_per_ms
                }
                JobQueue::Background => node.background_delay_ms,
                JobQueue::OwnershipCheck => 0,
            };
            node.jobs.push((time_ms + delay_ms, job));
        }
    }

    /// Checks that the history of a replica is a prefix of the longest one, or extends it.
    fn check_agreement(&mut self, index: usize, shard: u32) {
        let host = self.nodes[index].host.as_ref().unwrap();
        let Some(state) = host.get_state(ShardId::tuple(shard)) else { return };
        let history = &mut self.histories[shard as usize];
        let length = history.len().min(state.history.len());
        assert!(history[..length] == state.history[..length], "node {index} diverged in {shard}");
        history.extend(&state.history[length..]);
    }

    fn check_event(&mut self, index: usize, event: Event<usize, Token>) {
        match event {
            Event::LeadershipStarted { shard, term } => {
                assert_eq!(
                    self.leaders.insert((shard, term), index),
                    None,
                    "two leaders in {term}"
                );
                assert!(self.nodes[index].led_shards.insert(shard));
            }
            Event::LeadershipEnded { shard } => {
                assert!(self.nodes[index].led_shards.remove(&shard))
            }
            Event::Applied { shard, token: Token::Put { command_id }, output, .. } => {
                assert!(self.nodes[index].led_shards.contains(&shard));
                if output >= self.histories[shard.number as usize].len() {
                    self.check_agreement(index, shard.number);
                }
                assert_eq!(self.histories[shard.number as usize][output], command_id);
            }
            Event::Confirmed { shard, token: Token::Confirm { history_length } } => {
                let state = self.get_state(index, shard.number).unwrap();
                assert!(state.history.len() >= history_length, "a confirmed state is stale");
                self.confirmation_count += 1;
            }
            Event::PayloadRead { token: Token::Read { command_id }, payload, .. } => {
                if let Some(payload) = payload {
                    assert_eq!(payload, build_payload(command_id));
                    self.read_payload_count += 1;
                }
            }
            Event::RouteChanged(_) => {}
            Event::StoreFailed(failure) => {
                self.kill_node(index);
                self.nodes[index].failure = Some(failure);
            }
            _ => panic!("an event has the token of another kind of request"),
        }
    }
}
