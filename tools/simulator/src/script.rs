//! The job: a script for each worker. In every round all workers follow one pattern, and each round
//! takes every tuple that it puts, so the job cannot deadlock and must leave the space empty.

use std::ops::Range;
use std::time::Duration;

use fastrand::Rng;
use tuplelog_checker::history::{Collective, Operation};
use tuplelog_protocol::template;
use tuplelog_protocol::tuple::{ANY, Pattern, Template};
use tuplelog_protocol::value::{FieldType, Value};

use crate::scenario::{Scenario, choose};

/// An array of this length is too large to be copied for each recipient of a collective.
const SHARED_ELEMENT_COUNT: u32 = 4100;
/// What a message of a collective retains besides its array, at most.
const COLLECTIVE_MESSAGE_OVERHEAD_BYTES: u64 = 500;

/// The tag of the tuples that fill the disks throughout a coupled job.
pub(crate) const BALLAST_TAG: &str = "ballast";
pub(crate) const BALLAST_BYTES: usize = 8 << 10;
const BALLAST_BATCH_LENGTH: usize = 8;

/// The tag of the small tuples that stay in one shard throughout a job.
pub(crate) const RESIDENT_TAG: &str = "resident";
/// No template with a wildcard tag has this key.
const RESIDENT_KEY: i64 = -1;
const RESIDENT_COUNT: i64 = 1500;

/// The fields `(tag, key, qualifier)` of a tuple. Its fourth field is a payload.
pub(crate) type Label = (&'static str, i64, i64);

#[derive(Clone, Debug)]
pub(crate) enum Step {
    /// Puts one tuple for each label, in one call.
    Put(Vec<Label>),
    /// Takes `count` matches, with any of the calls that can.
    Take {
        template: Template,
        count: u64,
    },
    TakeEach(Vec<Template>),
    PutAndTakeEach(Vec<Label>, Vec<Template>),
    /// Reads until there is a match.
    Read(Template),
    /// Makes one read whose result may be "no match".
    Poll(Template, Duration),
    ReadAll(Template),
    /// Puts the counter, one higher than the last that this worker took.
    PutCounter,
    Record,
    /// Asks whether the job is suspending. If so, the program saves a final checkpoint and exits.
    PollSuspension,
    /// Spawns the worker whose stream 0 has `process_index`.
    Spawn {
        process_index: usize,
        stream_count: u32,
    },
    Local(LocalStep),
    /// The program replaces the operand with one that depends on its state.
    Collective {
        collective: Collective,
        /// Whether its first attempt fails on every member.
        has_mismatch: bool,
    },
    Finish,
}

/// What one of several streams does besides its calls.
#[derive(Clone, Copy, Debug)]
pub(crate) enum LocalStep {
    /// Sends a message to the next stream of the worker, in a ring.
    Send,
    /// Waits for the message of the previous stream.
    Receive,
    /// Saves a part if stream 0 says so. No message crosses it.
    CheckpointBoundary,
}

/// The script of one logical process.
#[derive(Clone, Debug, Default)]
pub(crate) struct Script {
    pub steps: Vec<Step>,
    /// In a coupled job, the indexes of the exchanges. Each is one call.
    pub coupled_rounds: Range<usize>,
    /// The index of the process of each stream of its worker.
    pub streams: Vec<usize>,
    pub stream_index: usize,
}

impl Script {
    pub fn has_siblings(&self) -> bool {
        self.streams.len() > 1
    }
}

fn select((tag, key, qualifier): Label) -> Template {
    template![tag, key, qualifier, FieldType::Bytes]
}

fn take_one(template: Template) -> Step {
    Step::Take { template, count: 1 }
}

struct Generator {
    random: Rng,
    /// The patterns treat each stream as a worker. Those with stream index 0 come first.
    worker_count: usize,
    stream_count: usize,
    /// Whether a halo exchange puts and takes in one call.
    has_combined_calls: bool,
    /// The initial workers, and then the spawned ones.
    scripts: Vec<Script>,
    increment_count: i64,
}

/// Returns the scripts of the streams of the initial workers, followed by those of spawned ones.
pub(crate) fn generate_scripts(scenario: &Scenario) -> Vec<Script> {
    let (job_size, stream_count) = (scenario.worker_count as usize, scenario.stream_count as usize);
    let worker_count = job_size * stream_count;
    let create_script = |index: usize| Script {
        streams: (index % job_size..worker_count).step_by(job_size).collect(),
        stream_index: index / job_size,
        ..Script::default()
    };
    if let Some(plan) = &scenario.stability {
        let generate = |worker| generate_coupled_script(scenario, plan.ballast_count, worker);
        return (0..i64::from(scenario.worker_count)).map(generate).collect();
    }
    let mut generator = Generator {
        random: Rng::with_seed(!scenario.seed),
        worker_count,
        stream_count,
        scripts: (0..worker_count).map(create_script).collect(),
        increment_count: 0,
        has_combined_calls: !scenario.seed.is_multiple_of(2),
    };
    generator.add(0, Step::PutCounter);
    if scenario.workload.has_deep_shard {
        let labels = (0..RESIDENT_COUNT).map(|index| (RESIDENT_TAG, RESIDENT_KEY, index));
        generator.add(0, Step::Put(labels.collect()));
    }
    for round in 0..i64::from(scenario.round_count) {
        let add_round = choose(
            &mut generator.random,
            [
                Generator::add_halo_exchange as fn(&mut _, _),
                Generator::add_bag_of_tasks,
                Generator::add_bag_of_tasks,
                Generator::add_counter_increments,
                Generator::add_broadcast,
                Generator::add_moving_tuple,
                // Only an agent can start a spawned worker.
                if scenario.agent_count > 0 {
                    Generator::add_spawn
                } else {
                    Generator::add_halo_exchange
                },
            ],
        );
        let first_indexes = Vec::from_iter(generator.scripts.iter().map(|own| own.steps.len()));
        add_round(&mut generator, round);
        if stream_count > 1 {
            generator.add_messages(&first_indexes[..worker_count]);
        }
        if scenario.workload.has_cooperative_stops {
            (0..job_size).for_each(|worker| generator.add(worker, Step::PollSuspension));
        }
        generator.add_checkpoint_boundary();
        while scenario.workload.has_collectives && generator.random.bool() {
            let quota_bytes = scenario.quota_bytes_per_log.unwrap_or(u64::MAX);
            let limit_bytes = scenario.workload.limits.retention_limit_bytes.min(quota_bytes);
            let has_mismatch = scenario.workload.has_mismatched_collectives && round % 4 == 0;
            generator.add_collective(limit_bytes, has_mismatch);
            generator.add_checkpoint_boundary();
        }
    }
    generator.add(0, take_one(template!["counter", generator.increment_count]));
    if scenario.workload.has_deep_shard {
        let template = template![RESIDENT_TAG, RESIDENT_KEY, ANY, ANY];
        generator.add(0, Step::Take { template, count: RESIDENT_COUNT as u64 });
    }
    // The last stream sends a message after its `finish`, which is not logged. A logged call depends on it.
    for script in &mut generator.scripts {
        if script.has_siblings() && script.stream_index == 0 && generator.random.bool() {
            script.steps.extend([Step::Local(LocalStep::Receive), Step::Record]);
        }
    }
    generator.scripts.iter_mut().for_each(|script| script.steps.push(Step::Finish));
    generator.scripts
}

/// The worker puts its ballast, exchanges halos in a ring, and takes the ballast back.
fn generate_coupled_script(scenario: &Scenario, ballast_count: u32, worker: i64) -> Script {
    let ballast: Vec<_> =
        (0..ballast_count).map(|index| (BALLAST_TAG, worker, index.into())).collect();
    let batches = || ballast.chunks(BALLAST_BATCH_LENGTH);
    let mut steps: Vec<_> = batches().map(|batch| Step::Put(batch.to_vec())).collect();
    let coupled_rounds = steps.len()..steps.len() + scenario.round_count as usize;
    let get_neighbor = |offset: i64| (worker + offset).rem_euclid(scenario.worker_count.into());
    steps.extend((0..i64::from(scenario.round_count)).map(|round| {
        Step::PutAndTakeEach(
            vec![("east", get_neighbor(1), round), ("west", get_neighbor(-1), round)],
            vec![select(("east", worker, round)), select(("west", worker, round))],
        )
    }));
    steps
        .extend(batches().map(|batch| Step::TakeEach(batch.iter().copied().map(select).collect())));
    steps.push(Step::Finish);
    Script { steps, coupled_rounds, streams: vec![worker as usize], stream_index: 0 }
}

impl Generator {
    fn add(&mut self, worker: usize, step: Step) {
        self.scripts[worker].steps.push(step);
    }

    /// Adds a message from each stream to the next, to the round that begins at `first_indexes`. Either all
    /// are sent at its start or all are received at its end, so that it cannot deadlock.
    fn add_messages(&mut self, first_indexes: &[usize]) {
        let is_sent_first = self.random.bool();
        for (Script { steps, .. }, &first_index) in self.scripts.iter_mut().zip(first_indexes) {
            let mut index = self.random.usize(first_index..=steps.len());
            // The sender may still need the counter for the previous round.
            while matches!(steps.get(index), Some(Step::Record | Step::PutCounter)) {
                index += 1;
            }
            let (send_index, receive_index) =
                if is_sent_first { (first_index, index) } else { (index, steps.len()) };
            steps.insert(receive_index, Step::Local(LocalStep::Receive));
            steps.insert(send_index, Step::Local(LocalStep::Send));
        }
    }

    fn add_checkpoint_boundary(&mut self) {
        for script in self.scripts[..self.worker_count].iter_mut().filter(|own| own.has_siblings())
        {
            script.steps.push(Step::Local(LocalStep::CheckpointBoundary));
        }
    }

    /// Returns a template for every key of `tag` in `round`, which is a scatter.
    fn select_any_key(&mut self, tag: &str, round: i64) -> Template {
        let key = choose(&mut self.random, [ANY, FieldType::Int.into()]);
        Template(vec![Pattern::Equal(Value::from(tag)), key, round.into(), ANY])
    }

    fn add_halo_exchange(&mut self, round: i64) {
        let worker_count = self.worker_count;
        for worker in 0..worker_count {
            let (next, previous) =
                ((worker + 1) % worker_count, (worker + worker_count - 1) % worker_count);
            let labels = vec![("east", next as i64, round), ("west", previous as i64, round)];
            let mut west = select(("west", worker as i64, round));
            let east = select(("east", worker as i64, round));
            if self.random.u8(..4) == 0 {
                // A wildcard tag scatters over every shard. Only this tuple is left to match it.
                west.0[0] = FieldType::Str.into();
                self.add(worker, Step::Put(labels));
                self.add(worker, take_one(east));
                self.add(worker, Step::TakeEach(vec![west]));
            } else if self.has_combined_calls {
                self.add(worker, Step::PutAndTakeEach(labels, vec![east, west]));
            } else {
                self.add(worker, Step::Put(labels));
                self.add(worker, Step::TakeEach(vec![east, west]));
            }
        }
    }

    fn add_bag_of_tasks(&mut self, round: i64) {
        let mut take_counts = vec![0; self.worker_count];
        for worker in 0..self.worker_count {
            // Keys from 100 on keep these tuples apart from the wildcard tag of a halo exchange.
            let labels: Vec<_> = (0..self.random.i64(0..5))
                .map(|index| ("task", 100 + 10 * worker as i64 + index, round))
                .collect();
            labels.iter().for_each(|_| take_counts[self.random.usize(..self.worker_count)] += 1);
            for batch in labels.chunks(self.random.usize(1..4)) {
                self.add(worker, Step::Put(batch.to_vec()));
            }
        }
        for (worker, count) in take_counts.into_iter().enumerate().filter(|(_, count)| *count > 0) {
            let template = self.select_any_key("task", round);
            self.add(worker, Step::Take { template, count });
        }
    }

    fn add_counter_increments(&mut self, _round: i64) {
        for worker in 0..self.worker_count {
            self.add(worker, take_one(template!["counter", FieldType::Int]));
            self.add(worker, Step::Record);
            self.add(worker, Step::PutCounter);
            self.increment_count += 1;
        }
    }

    /// The root takes its tuple back after all have read it, so a replayed read can need a tuple that
    /// is long gone.
    fn add_broadcast(&mut self, round: i64) {
        let (root, label) = (self.random.usize(..self.worker_count), ("broadcast", 0, round));
        self.add(root, Step::Put(vec![label]));
        for worker in 0..self.worker_count {
            let template = if self.random.bool() {
                select(label)
            } else {
                self.select_any_key("broadcast", round)
            };
            self.add(worker, Step::Read(template));
            self.add(worker, Step::Put(vec![("receipt", worker as i64, round)]));
        }
        let receipts = self.select_any_key("receipt", round);
        self.add(root, Step::ReadAll(receipts.clone()));
        self.add(root, Step::Take { template: receipts, count: self.worker_count as u64 });
        self.add(root, take_one(select(label)));
    }

    /// One worker moves a tuple between shards, putting the next before it takes the last. The others
    /// poll for it, and must not see "no match" while it moves.
    fn add_moving_tuple(&mut self, round: i64) {
        let mover = self.random.usize(..self.worker_count);
        for key in 0..4 {
            self.add(mover, Step::Put(vec![("moving", key, round)]));
            if key > 0 {
                self.add(mover, take_one(select(("moving", key - 1, round))));
            }
        }
        self.add(mover, take_one(select(("moving", 3, round))));
        for worker in (0..self.worker_count).filter(|worker| *worker != mover) {
            for _ in 0..4 {
                let timeout = Duration::from_millis(choose(&mut self.random, [0, 0, 0, 30]));
                let template = self.select_any_key("moving", round);
                self.add(worker, Step::Poll(template, timeout));
            }
        }
    }

    /// A program cannot checkpoint within a collective, so all that one retains must fit into the
    /// half of `limit_bytes` that the schedule leaves.
    fn add_collective(&mut self, limit_bytes: u64, has_mismatch: bool) {
        let attempt_count = 1 + u64::from(has_mismatch);
        let random = &mut self.random;
        // The groups differ in size, and overlap.
        let job_size = self.worker_count / self.stream_count;
        let size = random.u32(2..=job_size as u32);
        let is_affordable = |element_count: &u32| {
            let message_bytes = u64::from(*element_count) * 8 + COLLECTIVE_MESSAGE_OVERHEAD_BYTES;
            attempt_count * 2 * u64::from(size + 1) * message_bytes <= limit_bytes / 2
        };
        let element_counts = [1, 1, 1, 100, 100, SHARED_ELEMENT_COUNT];
        let Some(element_count) = Some(choose(random, element_counts)).filter(is_affordable) else {
            return;
        };
        let (operation, root) = (choose(random, Operation::ALL), random.u32(..size));
        let stream_index = random.usize(..self.stream_count);
        for rank in 0..size {
            let group = format!("first-{size}-of-stream-{stream_index}");
            let collective =
                Collective { group, rank, size, operation, root, operand: 0, element_count };
            self.add(
                stream_index * job_size + rank as usize,
                Step::Collective { collective, has_mismatch },
            );
        }
    }

    fn add_spawn(&mut self, round: i64) {
        let (parent, process_index) = (self.random.usize(..self.worker_count), self.scripts.len());
        let stream_count = self.random.usize(1..=self.stream_count.min(2));
        self.add(parent, Step::Spawn { process_index, stream_count: stream_count as u32 });
        for stream_index in 0..stream_count {
            let label = ("child", stream_index as i64, round);
            self.scripts.push(Script {
                steps: vec![Step::Record, Step::Put(vec![label])],
                streams: (process_index..process_index + stream_count).collect(),
                stream_index,
                ..Script::default()
            });
            self.add(parent, take_one(select(label)));
        }
    }
}
