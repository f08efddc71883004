//! Random schedules of faults. `TUPLELOG_SEEDS=100..200` selects other seeds.

use std::ops::Range;

use tuplelog_protocol::ids::ShardId;
use tuplelog_storage::fs::MemoryFileSystem;

use crate::machine::{Command, REMAINING_PANIC_COUNT};
use crate::network::Network;
use crate::simulation::{Simulation, Token};

const HOST_COUNT: usize = 5;
const SHARDS: [&[usize]; 3] = [&[0, 1, 2], &[1, 2, 3, 4, 0], &[4]];
const FAULT_COUNT: usize = 40;

fn get_seeds() -> Range<u64> {
    let Ok(seeds) = std::env::var("TUPLELOG_SEEDS") else { return 0..8 };
    let (start, end) = seeds.split_once("..").expect("TUPLELOG_SEEDS has the form 100..200");
    start.parse().unwrap()..end.parse().unwrap()
}

fn start_cluster(seed: u64, shards: &[&[usize]]) -> Simulation {
    println!("seed {seed}");
    let mut simulation = Simulation::new(seed, HOST_COUNT, shards);
    // It applies from the first restart of a node on.
    simulation.nodes.iter_mut().for_each(|node| {
        (node.config.waits_for_followers, node.config.uncommitted_limit_bytes) =
            if seed.is_multiple_of(2) { (false, 64 << 20) } else { (true, 16 << 10) };
    });
    simulation.network.loss_percent = simulation.rng.u32(..8);
    simulation.network.disorder_percent = simulation.rng.u32(..8);
    simulation.max_disk_delay_ms = simulation.rng.u64(1..40);
    simulation.load_percent = simulation.rng.u32(1..8);
    simulation.run_until(30_000, |this| this.controller.is_converged());
    simulation
}

/// Injects or ends one fault that loses no synced data.
fn inject_fault(simulation: &mut Simulation) {
    let (node, other) = (simulation.rng.usize(..HOST_COUNT), simulation.rng.usize(..HOST_COUNT));
    match simulation.rng.u32(..21) {
        0 => simulation.kill_node(node),
        1 => simulation.cut_power(node),
        2 => {
            (0..HOST_COUNT).for_each(|index| simulation.cut_power(index));
            (0..HOST_COUNT).for_each(|index| simulation.start_node(index));
        }
        3 => simulation.network.isolate_node(node, HOST_COUNT),
        4 => drop(simulation.network.blocked_links.insert((node, other))),
        5 => {
            let store = simulation.nodes[other].store;
            simulation.nodes[node]
                .host
                .iter_mut()
                .for_each(|host| host.handle_peer_unreachable(store));
        }
        6 => simulation.nodes[node].is_disk_stalled = true,
        7..9 => resume_disks(simulation),
        9..12 => simulation.network.blocked_links.clear(),
        13 | 14 => simulation.load_percent = [0, 0, 0, 2, 7][other],
        12 => simulation.token_store.set_failing(other == 0),
        _ => (0..HOST_COUNT).for_each(|index| simulation.start_node(index)),
    }
}

fn resume_disks(simulation: &mut Simulation) {
    simulation.nodes.iter_mut().for_each(|node| node.is_disk_stalled = false);
}

fn move_random_shard(simulation: &mut Simulation) {
    let mut nodes: Vec<_> = (0..HOST_COUNT).collect();
    simulation.rng.shuffle(&mut nodes);
    nodes.truncate(simulation.rng.usize(1..=HOST_COUNT));
    let shard = simulation.rng.usize(..SHARDS.len());
    simulation.move_shard(shard, &nodes);
}

fn heal_cluster(simulation: &mut Simulation) {
    simulation.network = Network::default();
    simulation.token_store.set_failing(false);
    resume_disks(simulation);
    (0..HOST_COUNT).for_each(|index| simulation.start_node(index));
}

fn run_faults_and_moves(seed: u64) -> Simulation {
    let mut simulation = start_cluster(seed, &SHARDS);
    for _ in 0..FAULT_COUNT {
        inject_fault(&mut simulation);
        if simulation.rng.u32(..3) == 0 {
            move_random_shard(&mut simulation);
        }
        let duration_ms = simulation.rng.u64(..2_000);
        simulation.run_for(duration_ms);
    }
    heal_cluster(&mut simulation);
    simulation.verify_convergence();
    simulation
}

#[test]
fn faults_and_moves_lose_nothing_and_retire_no_store() {
    for seed in get_seeds() {
        let simulation = run_faults_and_moves(seed);
        for node in &simulation.nodes {
            assert!(node.failure.is_none(), "{:?}", node.failure);
            assert!(node.failed_shards.is_empty(), "{:?}", node.failed_shards);
        }
        assert!(simulation.confirmation_count > 0);
    }
}

#[test]
fn seed_reproduces_its_run() {
    assert_eq!(run_faults_and_moves(1).histories, run_faults_and_moves(1).histories);
}

/// One disk is replaced by an earlier copy, with the current rollback marker or without any.
#[test]
fn old_disk_among_other_faults_loses_nothing() {
    for seed in get_seeds() {
        let mut simulation = start_cluster(seed, &SHARDS[..2]);
        let victim = simulation.rng.usize(..HOST_COUNT);
        let copy_step = simulation.rng.usize(..FAULT_COUNT / 2);
        let restore_step = copy_step + simulation.rng.usize(1..4);
        let mut copy = MemoryFileSystem::new(0);
        for step in 0..FAULT_COUNT {
            if step == copy_step {
                copy = simulation.nodes[victim].disk.deep_copy();
            } else if step == restore_step {
                simulation.kill_node(victim);
                simulation.nodes[victim].disk.restore_files(&copy);
                if simulation.rng.u32(..4) > 0 {
                    simulation.nodes[victim].disk.remove_rollback_marker();
                }
            }
            inject_fault(&mut simulation);
            let duration_ms = simulation.rng.u64(..2_000);
            simulation.run_for(duration_ms);
        }
        heal_cluster(&mut simulation);
        simulation.run_for(3_000);
        if simulation.nodes[victim].failure.is_some() {
            simulation.apply_recovery_action(victim);
        }
        simulation.verify_convergence();
        assert!(simulation.nodes.iter().all(|node| node.failure.is_none()));
    }
}

/// Three voters are silent in turn, for long enough to be excluded. The disk of one is copied and
/// restored meanwhile, and each commit must survive whether or not the shard then continues.
#[test]
fn old_disk_among_exclusions_loses_nothing() {
    for seed in get_seeds() {
        let mut simulation = start_cluster(seed, &SHARDS[..1]);
        let (victim, mut copy) = (simulation.rng.usize(..3), None);
        let restore_step = simulation.rng.usize(4..10);
        for step in 0..14 {
            let node = simulation.rng.usize(..3);
            if step < restore_step && (copy.is_none() || simulation.rng.u32(..3) == 0) {
                copy = Some(simulation.nodes[victim].disk.deep_copy());
            } else if step == restore_step {
                simulation.cut_power(victim);
                simulation.nodes[victim].disk.restore_files(copy.as_ref().unwrap());
            }
            simulation.network.blocked_links.clear();
            let is_failing = simulation.rng.u32(..6) == 0;
            simulation.token_store.set_failing(is_failing);
            if simulation.rng.u32(..4) == 0 {
                simulation.cut_power((node + 1) % 3);
            }
            (0..3).for_each(|index| simulation.start_node(index));
            match simulation.rng.u32(..4) {
                0 => simulation.kill_node(node),
                1 | 2 => simulation.network.isolate_node(node, HOST_COUNT),
                _ => {}
            }
            let duration_ms = simulation.rng.u64(..6_000);
            simulation.run_for(duration_ms);
        }
        heal_cluster(&mut simulation);
        simulation.verify_convergence();
    }
}

/// Each panic interrupts the application of one command, on up to three replicas.
#[test]
fn panics_among_other_faults_lose_nothing() {
    for seed in get_seeds() {
        let mut simulation = start_cluster(seed, &SHARDS[..2]);
        for step in 0..FAULT_COUNT {
            let shard = simulation.rng.u32(..2);
            if let Some(leader) = simulation.find_leader(shard).filter(|_| step % 14 == 0) {
                REMAINING_PANIC_COUNT.set(simulation.rng.u32(1..=3));
                let token = Token::Put { command_id: 0 };
                simulation.get_host(leader).propose(
                    ShardId::tuple(shard),
                    &Command::panic(),
                    token,
                );
            }
            inject_fault(&mut simulation);
            let duration_ms = simulation.rng.u64(..2_000);
            simulation.run_for(duration_ms);
        }
        REMAINING_PANIC_COUNT.set(0);
        heal_cluster(&mut simulation);
        simulation.verify_convergence();
    }
}

/// As `old_disk_among_exclusions_loses_nothing`, but the silent voters have hung disks, and tokens vanish.
#[test]
fn old_disk_among_hung_disks_and_lost_tokens_loses_nothing() {
    for seed in get_seeds() {
        let mut simulation = start_cluster(seed, &SHARDS[..1]);
        let (victim, mut copy) = (simulation.rng.usize(..3), None);
        let restore_step = simulation.rng.usize(3..8);
        for step in 0..10 {
            let node = simulation.rng.usize(..3);
            if step < restore_step && (copy.is_none() || simulation.rng.u32(..3) == 0) {
                copy = Some(simulation.nodes[victim].disk.deep_copy());
            } else if step == restore_step {
                simulation.cut_power(victim);
                simulation.nodes[victim].disk.restore_files(copy.as_ref().unwrap());
            }
            // Beside an old disk, an exclusion without a token needs an operator.
            if step + 1 < restore_step && simulation.rng.u32(..3) == 0 {
                simulation.token_store.invalidate_tokens();
            }
            if simulation.rng.u32(..3) == 0 {
                simulation.cut_power((node + 1) % 3);
            }
            heal_cluster(&mut simulation);
            if step + 1 == restore_step {
                simulation.verify_convergence();
            }
            simulation.nodes[node].is_disk_stalled = true;
            let duration_ms = simulation.rng.u64(..12_000);
            simulation.run_for(duration_ms);
        }
        heal_cluster(&mut simulation);
        simulation.verify_convergence();
    }
}
