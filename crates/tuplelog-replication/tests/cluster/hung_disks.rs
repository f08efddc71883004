//! A leader whose disk hangs loses its leadership, even if the hang also blocks the commit index.

use tuplelog_protocol::health::EvictionCause;
use tuplelog_protocol::ids::ShardId;

use crate::machine::Command;
use crate::simulation::{Simulation, Token};

const SHARD: ShardId = ShardId::tuple(0);
const FAILOVER_TIMEOUT_MS: u64 = 8_000;

/// Returns an idle shard on nodes 0, 1 and 2 of four. Node 0 leads, and has no cache.
fn start_shard_without_leader_cache() -> Simulation {
    let mut simulation = Simulation::new(1, 4, &[&[0, 1, 2]]);
    simulation.kill_node(0);
    simulation.nodes[0].config.storage.cache_bytes = 0;
    simulation.start_node(0);
    simulation.verify_convergence();
    simulation.run_until(10_000, |this| this.find_leader(0) == Some(0));
    simulation.load_percent = 0;
    simulation.run_for(2_000);
    simulation
}

/// Stalls the disk of node 0 after it has synced an entry that `lagging_nodes` did not receive.
fn stall_leader_disk(simulation: &mut Simulation, lagging_nodes: &[usize]) {
    simulation.network.blocked_links.extend(lagging_nodes.iter().map(|node| (0, *node)));
    let command_id = 1_000_000;
    simulation.get_host(0).propose(SHARD, &Command::put(command_id), Token::Put { command_id });
    simulation.run_for(50);
    simulation.nodes[0].is_disk_stalled = true;
    simulation.network.blocked_links.clear();
}

/// Checks that another node leads and commits under load, and that node 0 recovers with its disk.
#[track_caller]
fn verify_failover(mut simulation: Simulation) {
    simulation.load_percent = 10;
    simulation.run_until(FAILOVER_TIMEOUT_MS, |this| {
        this.find_leader(0).is_some_and(|leader| leader != 0)
    });
    let history_length = simulation.histories[0].len();
    simulation.run_until(1_000, |this| this.histories[0].len() > history_length + 10);
    simulation.nodes[0].is_disk_stalled = false;
    simulation.get_host(0).set_eviction(None);
    simulation.verify_convergence();
}

#[test]
fn leader_steps_down_if_one_follower_needs_an_entry_from_its_hung_disk() {
    let mut simulation = start_shard_without_leader_cache();
    stall_leader_disk(&mut simulation, &[2]);
    verify_failover(simulation);
}

#[test]
fn leader_steps_down_if_both_followers_need_an_entry_from_its_hung_disk() {
    let mut simulation = start_shard_without_leader_cache();
    stall_leader_disk(&mut simulation, &[1, 2]);
    verify_failover(simulation);
}

#[test]
fn evicted_leader_with_a_hung_disk_steps_down_with_an_unapplied_membership() {
    let mut simulation = start_shard_without_leader_cache();
    stall_leader_disk(&mut simulation, &[2]);
    simulation.move_shard(0, &[1, 2, 3]);
    simulation.run_for(1_000);
    simulation.get_host(0).set_eviction(Some(EvictionCause::SlowDisk));
    verify_failover(simulation);
}

#[test]
fn leader_steps_down_if_only_the_read_of_a_committed_entry_hangs() {
    let mut simulation = start_shard_without_leader_cache();
    simulation.nodes[0].read_delay_ms = 20_000;
    simulation.load_percent = 10;
    simulation.run_for(500);
    simulation.nodes[0].read_delay_ms = 0;
    verify_failover(simulation);
}

#[test]
fn leader_keeps_its_term_while_no_other_quorum_could_commit() {
    let faults: [fn(&mut Simulation); 2] = [
        |simulation| (1..3).for_each(|index| simulation.nodes[index].is_disk_stalled = true),
        |simulation| simulation.kill_node(2),
    ];
    for inject_fault in faults {
        let mut simulation = start_shard_without_leader_cache();
        let term = simulation.get_host(0).get_route(SHARD).unwrap().term;
        stall_leader_disk(&mut simulation, &[]);
        inject_fault(&mut simulation);
        simulation.load_percent = 10;
        simulation.run_for(2 * FAILOVER_TIMEOUT_MS);
        assert_eq!(simulation.find_leader(0), Some(0));
        assert_eq!(simulation.get_host(0).get_route(SHARD).unwrap().term, term);
    }
}
