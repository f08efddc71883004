//! A server process that loses its lock while it is paused within a disk job, and later resumes
//! beside its successor: on the same disk, and with copies of the messages from its peers.

use std::time::Duration;

use tuplelog_protocol::codec;
use tuplelog_replication::{DiskCompletion, DiskJob, PeerMessage};
use tuplelog_server::engine::{EngineInput, EngineOutput};
use tuplelog_storage::fs::{MemoryFileSystem, PausedTask};

use super::{Process, Server};
use crate::environment::{Environment, Event, Node, ServerEvent};
use crate::scenario::choose;
use crate::{Violation, ensure};

/// More than the operations of a commit that starts a segment.
const MAX_STEP_OPERATION_COUNT: u64 = 9;
const MEAN_STEP_INTERVAL: Duration = Duration::from_millis(5);
/// A process must exit within this many steps beside a running successor.
const MAX_STEP_COUNT: u32 = 2000;

pub(super) struct SupersededProcess {
    boot_count: u32,
    process: Process,
    /// The unfinished disk jobs, each with the index of its engine.
    jobs: Vec<(usize, PausedTask<DiskCompletion>)>,
    /// The inputs for the next step, each with the index of its engine.
    inputs: Vec<(usize, EngineInput)>,
    step_count: u32,
}

impl SupersededProcess {
    fn add_job(&mut self, logs: &[MemoryFileSystem], engine_index: usize, job: DiskJob) {
        let task = PausedTask::spawn(&logs[engine_index], |log| job.run(&log));
        self.jobs.push((engine_index, task));
    }

    /// Runs a few operations of a random job.
    fn advance_job(&mut self, random: &mut fastrand::Rng) {
        let Some(index) = random.choice(0..self.jobs.len()) else { return };
        let max_operation_count = random.u64(1..=MAX_STEP_OPERATION_COUNT);
        if !self.jobs[index].1.run_operations(random.u64(..=max_operation_count)) {
            let (engine_index, task) = self.jobs.swap_remove(index);
            self.inputs.push((engine_index, EngineInput::Disk(task.run_to_completion())));
        }
    }
}

impl Server {
    /// Handles the events of superseded processes. Returns `event` if it is for the current one.
    pub(super) fn route_to_superseded(
        &mut self,
        environment: &mut Environment,
        event: ServerEvent,
    ) -> Result<Option<ServerEvent>, Violation> {
        let boot_count = match &event {
            ServerEvent::RunJob { boot_count, .. }
            | ServerEvent::JobDone { boot_count, .. }
            | ServerEvent::StepSuperseded { boot_count } => *boot_count,
            ServerEvent::Peer { from, to, frame } if *to == self.disk.store => {
                for superseded in &mut self.superseded {
                    let message: PeerMessage =
                        codec::decode(frame).expect("peers send valid frames");
                    let engine_index = self.layout.get_index(message.get_shard());
                    superseded
                        .inputs
                        .push((engine_index, EngineInput::Peer(*from, Box::new(message))));
                }
                return Ok(Some(event));
            }
            _ => return Ok(Some(event)),
        };
        let position = self.superseded.iter().position(|own| own.boot_count == boot_count);
        let is_due =
            self.loses_lock_in_next_job && self.is_running() && boot_count == self.boot_count;
        match (position, event) {
            (None, ServerEvent::RunJob { engine_index, job, .. }) if is_due => {
                self.supersede_process(environment, engine_index, job)
            }
            (None, event) => return Ok(Some(event)),
            (Some(position), ServerEvent::RunJob { engine_index, job, .. }) => {
                self.superseded[position].add_job(&self.disk.logs, engine_index, job)
            }
            (Some(position), ServerEvent::JobDone { engine_index, completion, .. }) => {
                self.superseded[position].inputs.push((engine_index, EngineInput::Disk(completion)))
            }
            (Some(position), _) => self.step_superseded(environment, position)?,
        }
        Ok(None)
    }

    /// Pauses the process within `job`, and starts another.
    fn supersede_process(
        &mut self,
        environment: &mut Environment,
        engine_index: usize,
        job: DiskJob,
    ) {
        self.loses_lock_in_next_job = false;
        let process = self.process.take().expect("a process runs the job");
        let mut superseded = SupersededProcess {
            boot_count: self.boot_count,
            process,
            jobs: Vec::new(),
            inputs: Vec::new(),
            step_count: 0,
        };
        superseded.add_job(&self.disk.logs, engine_index, job);
        superseded.advance_job(&mut environment.random);
        self.schedule_start(environment, Duration::from_millis(20));
        let mean_pause = Duration::from_millis(choose(&mut environment.random, [30, 1000, 4000]));
        self.schedule_step(environment, superseded, mean_pause);
    }

    fn schedule_step(
        &mut self,
        environment: &mut Environment,
        superseded: SupersededProcess,
        mean_delay: Duration,
    ) {
        let time = environment.now + environment.draw_duration(mean_delay);
        let event = ServerEvent::StepSuperseded { boot_count: superseded.boot_count };
        environment.schedule(time, Node::Server(self.index), Event::Server(event));
        self.superseded.push(superseded);
    }

    fn step_superseded(
        &mut self,
        environment: &mut Environment,
        position: usize,
    ) -> Result<(), Violation> {
        let (mut superseded, now) = (self.superseded.remove(position), environment.now);
        superseded.step_count += u32::from(self.is_running());
        ensure!(
            superseded.step_count < MAX_STEP_COUNT,
            "a superseded process of server {} did not exit",
            self.index
        );
        superseded.advance_job(&mut environment.random);
        for (engine_index, input) in superseded.inputs.drain(..) {
            superseded.process.engines[engine_index].engine.handle_input(now, input);
        }
        let mut outputs = Vec::new();
        for engine_index in 0..self.disk.logs.len() {
            superseded.process.engines[engine_index].engine.process(now, &mut outputs);
            for output in outputs.drain(..) {
                match output {
                    EngineOutput::Reply(connection, message) => self.send_from_process(
                        environment,
                        &superseded.process,
                        connection,
                        message,
                    ),
                    EngineOutput::Peer(to, message) => self.send_to_peer(environment, to, &message),
                    EngineOutput::Disk(job) => {
                        superseded.add_job(&self.disk.logs, engine_index, job)
                    }
                    EngineOutput::Report(_) => {}
                    EngineOutput::Failed(_) => {
                        environment.increment_count("superseded server exited");
                        return Ok(());
                    }
                }
            }
        }
        self.schedule_step(environment, superseded, MEAN_STEP_INTERVAL);
        Ok(())
    }
}
