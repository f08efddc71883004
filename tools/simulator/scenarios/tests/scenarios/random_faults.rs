//! A bag of tasks under seeded crashes and leader changes, with messages that are lost, duplicated
//! and reordered.

use std::collections::BTreeMap;
use std::time::Duration;

use tuplelog_protocol::tuple::Tuple;
use tuplelog_protocol::value::FieldType;
use tuplelog_protocol::{template, tuple};
use tuplelog_scenarios::{Client, Cluster, Message};
use tuplelog_session::{Call, CallOutput, Error, Event};

use crate::support::*;

const SEED_COUNT: u64 = 200;
const WORKER_COUNT: usize = 3;
const TASKS_PER_WORKER: usize = 6;
const MAX_STEP_COUNT: usize = 200_000;

/// Puts a task, takes any task and puts its result, several times, and then finishes.
struct Worker {
    rank: usize,
    client: Client,
    /// The number of completed calls, which is also the checkpoint. An empty take does not count.
    call_count: usize,
    /// The task that each take returned, in any incarnation.
    taken_tasks: BTreeMap<usize, Tuple>,
    is_open: bool,
    /// The replaced clients whose open had not returned when `client` started. Only they may fence it.
    overlapping_clients: Vec<Client>,
    is_call_due: bool,
    is_finished: bool,
}

impl Worker {
    fn start_incarnation(cluster: &mut Cluster, rank: usize) -> Client {
        cluster.start_open(&format!("worker-{rank}"))
    }

    /// The old client keeps running, as after a false suspicion.
    fn replace_client(&mut self, cluster: &mut Cluster) {
        // The first event of a client is the result of its open.
        self.overlapping_clients.retain(|client| cluster.poll_event(*client).is_none());
        (self.is_open, self.is_call_due) = (false, false);
        self.client = Self::start_incarnation(cluster, self.rank);
    }

    fn choose_call(&self) -> Call {
        let round = self.call_count / 3;
        let task_id = (self.rank * TASKS_PER_WORKER + round) as i64;
        let template = template!["task", FieldType::Int, FieldType::Bytes];
        let timeouts = [None, Some(Duration::ZERO), Some(Duration::from_millis(20))];
        match self.call_count % 3 {
            _ if round == TASKS_PER_WORKER => Call::Finish,
            0 => {
                make_put(tuple!["task", task_id, vec![0; if round % 2 == 1 { 40_000 } else { 8 }]])
            }
            1 => Call::Take { template, timeout: timeouts[self.rank] },
            _ => make_put(make_item(self.taken_tasks[&(self.call_count - 1)].get_int(1).unwrap())),
        }
    }

    /// Handles every event, and makes calls until one is outstanding.
    fn run_program(&mut self, cluster: &mut Cluster, random: &mut fastrand::Rng) {
        loop {
            while let Some(event) = cluster.poll_event(self.client) {
                self.handle_event(cluster, event);
            }
            if !std::mem::take(&mut self.is_call_due) {
                return;
            }
            if random.u32(..4) == 0 {
                cluster.start_checkpoint(self.client, &self.call_count.to_string());
            }
            cluster.start_call(self.client, self.choose_call());
        }
    }

    fn handle_event(&mut self, cluster: &mut Cluster, event: Event) {
        match event {
            Event::Opened { restored_checkpoint } => {
                self.is_open = true;
                let parse_count = |bytes: &[u8]| str::from_utf8(bytes).unwrap().parse().unwrap();
                self.call_count = restored_checkpoint.as_deref().map_or(0, parse_count);
            }
            Event::CallCompleted(_) | Event::Failed(Error::AlreadyFinished { .. })
                if self.choose_call() == Call::Finish =>
            {
                self.is_finished = true;
                return;
            }
            Event::CheckpointChunk(_) => unreachable!("no checkpoint is streamed"),
            Event::CallCompleted(CallOutput::Tuple(None)) => {}
            Event::CallCompleted(CallOutput::Tuple(Some(task))) => {
                assert!(*self.taken_tasks.entry(self.call_count).or_insert(task.clone()) == task);
                self.call_count += 1;
            }
            Event::CallCompleted(_) => self.call_count += 1,
            Event::Failed(Error::Fenced { .. }) if !self.overlapping_clients.is_empty() => {
                return self.replace_client(cluster);
            }
            Event::Failed(error) => panic!("worker {} failed: {error}", self.rank),
            Event::CheckpointCommitted(_) | Event::Promoted | Event::SyncOutput => return,
        }
        self.is_call_due = true;
    }
}

fn run_bag_of_tasks(mut cluster: Cluster, seed: u64) {
    let mut random = fastrand::Rng::with_seed(seed);
    cluster.hold_messages(|_| true);
    let mut workers: Vec<_> = (0..WORKER_COUNT)
        .map(|rank| Worker {
            rank,
            client: Worker::start_incarnation(&mut cluster, rank),
            call_count: 0,
            taken_tasks: BTreeMap::new(),
            is_open: false,
            overlapping_clients: Vec::new(),
            is_call_due: false,
            is_finished: false,
        })
        .collect();
    let (mut in_flight, mut delivered) = (Vec::<Message>::new(), Vec::new());
    for step in 0.. {
        assert!(step < MAX_STEP_COUNT, "seed {seed} does not finish");
        let Some(worker) = random
            .choice(workers.iter_mut().filter(|worker| !worker.is_finished).collect::<Vec<_>>())
        else {
            break;
        };
        worker.run_program(&mut cluster, &mut random);
        in_flight.extend(cluster.take_held_messages());
        match random.u32(..200) {
            0..2 if worker.choose_call() != Call::Finish => {
                if !worker.is_open {
                    worker.overlapping_clients.push(worker.client);
                }
                worker.replace_client(&mut cluster);
            }
            2..4 => cluster.change_leader(random.choice(cluster.list_shards()).unwrap()),
            4..8 => cluster.deliver_feed(),
            8..12 => cluster.deliver_releases(),
            12..32 if !delivered.is_empty() => in_flight.extend(random.choice(&delivered).cloned()),
            _ if in_flight.is_empty() => cluster.advance_time(Duration::from_millis(500)),
            32..35 => drop(in_flight.swap_remove(random.usize(..in_flight.len()))),
            _ => {
                let message = in_flight.swap_remove(random.usize(..in_flight.len()));
                cluster.deliver_message(&message);
                delivered.push(message);
            }
        }
    }
    cluster.hold_messages(|_| false);
    cluster.deliver_messages(&delivered);
    workers.iter().for_each(|worker| force_finish(&mut cluster, worker.client));
    verify_results(&mut cluster, seed);
}

fn verify_results(cluster: &mut Cluster, seed: u64) {
    let verifier = cluster.open_process("verifier");
    let take_all = Call::TakeMany { template: item_template(), max_count: 1000 };
    let Ok(CallOutput::Tuples(results)) = cluster.run_call(verifier, take_all) else { panic!() };
    let mut task_ids: Vec<_> = results.iter().map(|result| result.get_int(1).unwrap()).collect();
    task_ids.sort_unstable();
    assert_eq!(
        task_ids,
        Vec::from_iter(0..(WORKER_COUNT * TASKS_PER_WORKER) as i64),
        "seed {seed}"
    );
    assert_eq!(cluster.run_call(verifier, Call::Finish), Ok(CallOutput::Done));
    cluster.deliver_feed();
    cluster.deliver_releases();
    assert_eq!(cluster.count_payloads(), 0, "seed {seed}");
    assert_eq!(cluster.sum_statistic(|statistics| statistics.session_count), 0, "seed {seed}");
}

#[test]
fn every_task_is_done_once_and_nothing_leaks() {
    (0..SEED_COUNT).for_each(|seed| run_bag_of_tasks(Cluster::default(), seed));
}

#[test]
fn every_task_is_done_once_and_nothing_leaks_with_parked_attempts() {
    for seed in 0..SEED_COUNT {
        let mut cluster = Cluster::default();
        cluster.set_min_idle_takers_per_shard(0);
        run_bag_of_tasks(cluster, seed);
    }
}
