//! The logical processes of the job and their workers, with a model of the shim. In a scenario without
//! agents, it also restarts them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use tuplelog_protocol::ids::{Incarnation, ProcessId};
use tuplelog_protocol::job::{Assignment, AssignmentId, ExitCause};

use crate::environment::{Address, Environment, Event, Node};
use crate::execution::{Execution, LastCheckpoint};
use crate::finish::FinishHistory;
use crate::gangs::Gang;
use crate::history::History;
use crate::program::{COMMAND_GROUP_NAME, Program, format_process_name};
use crate::program_change::{InstalledVersion, OriginalCalls};
use crate::program_files::ProgramFiles;
use crate::script::{Script, generate_scripts};
use crate::supervision::SupervisionHistory;
use crate::{Violation, ensure};

pub(crate) const SIGKILL: ExitCause = ExitCause::Signal(9);
pub(crate) const SIGTERM: ExitCause = ExitCause::Signal(15);
/// The time in which a shim notices and records the exit of its worker.
const MEAN_EXIT_DELAY: Duration = Duration::from_millis(5);
/// The time for which the other streams outlive one that has failed. Safety must not depend on it.
const MEAN_STREAM_KILL_DELAY: Duration = Duration::from_millis(700);
/// The time that a program computes after `finish`, and a plain command in all.
const MEAN_EPILOGUE_DURATION: Duration = Duration::from_millis(200);
const EPILOGUE_FAILURE_PROBABILITY: f64 = 0.3;

/// One log: a stream of a worker, or an external process.
#[derive(Default)]
pub(crate) struct LogicalProcess {
    pub script: Script,
    /// Known after its first open.
    pub id: ProcessId,
    /// The state of the program after each number of completed calls, from 0.
    pub states: Vec<Program>,
    pub finish: FinishHistory,
    pub original: OriginalCalls,
    /// The noise in the payloads of its newest execution.
    pub noise: u64,
    /// The number of calls in the newest checkpoint that is known to be committed.
    pub committed_call_count: usize,
    /// The digests of the checkpoints whose execution has synced its earlier output.
    pub synced_checkpoints: BTreeSet<u32>,
}

/// One run of a command. Its id is the index of the execution of stream 0.
pub(crate) struct Worker {
    name: String,
    /// The execution of each stream. A plain command has none.
    pub executions: Range<usize>,
    /// The logical process and the incarnation of each stream whose `finish` has returned.
    finished_streams: Vec<(usize, Incarnation)>,
    /// The executions that have yet to repeat the calls that their processes had completed.
    pub unverified_executions: BTreeSet<usize>,
    /// Whether its command has exited, which the streams on the other machines of a gang outlive.
    has_exited: bool,
}

pub(crate) struct Job {
    pub processes: Vec<LogicalProcess>,
    pub workers: BTreeMap<usize, Worker>,
    pub executions: BTreeMap<usize, Execution>,
    pub execution_count: usize,
    pub gangs: BTreeMap<AssignmentId, Gang>,
    /// The plain commands that have yet to exit with 0.
    unfinished_commands: BTreeSet<String>,
    pub history: History,
    pub supervision: SupervisionHistory,
    /// Whether the job may have been cancelled, or its space deleted.
    pub is_aborted: bool,
    /// Whether the finished job may have been deleted.
    pub is_deleted: bool,
    pub installed_version: InstalledVersion,
    pub program_files: ProgramFiles,
    /// Whether a noisy execution has diverged since the operator last accepted that.
    pub needs_acceptance: bool,
    /// That of the execution whose `finish` has just returned, until it is checked.
    pub finished_checkpoint: Option<LastCheckpoint>,
}

impl Job {
    pub fn new(environment: &mut Environment) -> Self {
        let create_process = |script| LogicalProcess {
            script,
            states: vec![Program::default()],
            ..LogicalProcess::default()
        };
        let processes =
            generate_scripts(&environment.scenario).into_iter().map(create_process).collect();
        let command_ranks = 0..environment.scenario.workload.command_count;
        let mut job = Self {
            processes,
            workers: BTreeMap::new(),
            executions: BTreeMap::new(),
            execution_count: 0,
            gangs: BTreeMap::new(),
            unfinished_commands: command_ranks
                .map(|rank| format!("{COMMAND_GROUP_NAME}-{rank}"))
                .collect(),
            history: History::new(environment),
            supervision: SupervisionHistory::new(environment),
            is_aborted: false,
            is_deleted: false,
            needs_acceptance: false,
            finished_checkpoint: None,
            installed_version: InstalledVersion::Original,
            program_files: ProgramFiles::default(),
        };
        if environment.scenario.agent_count == 0 {
            for index in 0..job.processes.len() {
                job.start_worker(environment, format_process_name(index), None);
            }
        }
        job
    }

    pub fn is_finished(&self) -> bool {
        self.processes.iter().all(|process| process.finish.is_finished())
    }

    /// Checks the report of the cluster that the job has finished.
    pub fn check_reported_finish(&mut self) -> Result<(), Violation> {
        ensure!(
            self.unfinished_commands.is_empty(),
            "the job has finished, and {:?} never exited with 0",
            self.unfinished_commands
        );
        let mut histories = self.processes.iter_mut().map(|process| &mut process.finish);
        histories.try_for_each(|history| history.record_refusal(Incarnation(0)))
    }

    pub fn count_completed_calls(&self) -> usize {
        self.processes.iter().map(|process| process.states.len() - 1).sum()
    }

    pub fn count_slowest_calls(&self) -> usize {
        self.processes.iter().map(|process| process.states.len() - 1).min().unwrap_or(0)
    }

    pub fn has_put_ballast(&self) -> bool {
        self.count_slowest_calls() > self.processes[0].script.coupled_rounds.start
    }

    /// Removes from the scripts the rounds of a coupled job that no process has begun.
    pub fn end_coupled_rounds(&mut self) {
        let invoked_counts = self.processes.iter().map(|process| process.original.invoked_count);
        let end_index = invoked_counts.max().unwrap_or(0);
        for LogicalProcess { script, .. } in &mut self.processes {
            script.steps.drain(end_index.min(script.coupled_rounds.end)..script.coupled_rounds.end);
        }
    }

    pub fn has_started_process_without_execution(&self) -> bool {
        self.processes.iter().enumerate().any(|(index, process)| {
            process.original.invoked_count > 0
                && !process.finish.is_finished()
                && self.executions.values().all(|execution| execution.process_index != index)
        })
    }

    pub fn list_executions(&self) -> Vec<usize> {
        self.executions.keys().copied().collect()
    }

    /// Says what each execution waits for.
    pub fn describe_executions(&self) -> String {
        let describe = |Execution { process_index, program, session, .. }: &Execution| {
            let step = program.get_step(&self.processes[*process_index].script);
            format!(
                "\n  process {process_index}, incarnation {}, call {}: {step:?}",
                session.incarnation(),
                program.call_count
            )
        };
        self.executions.values().map(describe).collect()
    }

    /// Starts an execution for each stream of the process `name`, and returns the id of the worker.
    pub fn start_worker(
        &mut self,
        environment: &mut Environment,
        name: String,
        assignment: Option<&Assignment>,
    ) -> usize {
        let first_index = (0..self.processes.len()).find(|&own| format_process_name(own) == name);
        let process_indexes = first_index
            .map(|index| self.processes[index].script.streams.clone())
            .unwrap_or_default();
        let id = self.execution_count + 1;
        let executions = id..id + process_indexes.len();
        self.execution_count += executions.len().max(1);
        if executions.is_empty() {
            self.schedule_exit(environment, id);
        }
        let version = self.draw_version(environment, &process_indexes);
        for (index, process_index) in executions.clone().zip(process_indexes) {
            self.start_execution(environment, index, process_index, assignment, version);
        }
        let unverified_executions = executions.clone().collect();
        let worker = Worker {
            name,
            executions,
            finished_streams: Vec::new(),
            unverified_executions,
            has_exited: false,
        };
        self.workers.insert(id, worker);
        id
    }

    /// Starts a second execution of a process that is still running, as a false suspicion does.
    pub fn duplicate_execution(&mut self, environment: &mut Environment, index: usize) {
        let name = format_process_name(self.executions[&index].process_index);
        self.start_worker(environment, name, None);
    }

    /// Ends a stream before its `finish`. The shim then ends its worker.
    pub fn end_execution(&mut self, environment: &mut Environment, index: usize, cause: ExitCause) {
        let Some(&Execution { worker_id, .. }) = self.executions.get(&index) else { return };
        if self.workers[&worker_id].executions.len() == 1 {
            return self.end_worker(environment, worker_id, cause);
        }
        environment.increment_count("one of several streams ended");
        self.close_execution(environment, index);
        let (stream_index, reason) = ((index - worker_id) as u32, format!("{cause:?}"));
        let event = Event::EndWorker(ExitCause::StreamFailed { stream_index, reason });
        let time = environment.now + environment.draw_duration(MEAN_STREAM_KILL_DELAY);
        environment.schedule(time, Node::Worker(worker_id), event);
    }

    /// Ends a stream whose `finish` has returned. The worker exits some time after the last one.
    pub fn finish_execution(
        &mut self,
        environment: &mut Environment,
        index: usize,
    ) -> Result<(), Violation> {
        let Execution { worker_id, process_index, ref session, .. } = self.executions[&index];
        let incarnation = session.incarnation();
        if environment.scenario.agent_count == 0 {
            self.processes[process_index].finish.record_acknowledgement(incarnation)?;
            self.end_worker(environment, worker_id, ExitCause::Code(0));
            return Ok(());
        }
        self.close_execution(environment, index);
        let worker = self.workers.get_mut(&worker_id).expect("an execution has a worker");
        worker.finished_streams.push((process_index, incarnation));
        if worker.finished_streams.len() == worker.executions.len() {
            self.schedule_exit(environment, worker_id);
        }
        Ok(())
    }

    fn schedule_exit(&mut self, environment: &mut Environment, id: usize) {
        let cause = if environment.draw_fault(EPILOGUE_FAILURE_PROBABILITY) {
            environment.increment_count("fault: worker failed after its last call");
            if environment.random.bool() { SIGKILL } else { ExitCause::Code(1) }
        } else {
            ExitCause::Code(0)
        };
        let time = environment.now + environment.draw_duration(MEAN_EPILOGUE_DURATION);
        environment.schedule(time, Node::Worker(id), Event::EndWorker(cause));
    }

    fn close_execution(&mut self, environment: &mut Environment, index: usize) {
        if self.executions.remove(&index).is_none() {
            return;
        }
        environment.close_connections(Address { node: Node::Worker(index), boot_count: 0 });
        self.supervision.record_close(index);
        if let Some(&machine_index) = environment.worker_machines.get(&index) {
            let time = environment.draw_completion_time(MEAN_EXIT_DELAY);
            environment.schedule(time, Node::Agent(machine_index), Event::StreamClosed(index));
        }
    }

    /// Ends the streams of the worker `id` on one machine, and forgets an exited worker that has no others.
    pub fn close_executions_on(
        &mut self,
        environment: &mut Environment,
        id: usize,
        machine: usize,
    ) {
        let Some(worker) = self.workers.get(&id) else { return };
        let (executions, has_exited) = (worker.executions.clone(), worker.has_exited);
        for index in executions.clone() {
            if environment.worker_machines[&index] == machine {
                self.close_execution(environment, index);
            }
        }
        if has_exited && self.executions.range(executions).next().is_none() {
            self.workers.remove(&id);
        }
    }

    /// Ends a worker with the streams on the machine of its command, and tells its agent. Without one, it starts another if needed.
    pub fn end_worker(&mut self, environment: &mut Environment, id: usize, cause: ExitCause) {
        let Some(worker) = self.workers.get_mut(&id).filter(|worker| !worker.has_exited) else {
            return;
        };
        worker.has_exited = true;
        let (name, finished_streams) = (worker.name.clone(), worker.finished_streams.clone());
        let process_index = self.executions.get(&id).map(|execution| execution.process_index);
        if environment.scenario.agent_count == 0 {
            self.workers.remove(&id);
            self.close_execution(environment, id);
            let process_index = process_index.expect("an external process has one stream");
            let has_execution =
                self.executions.values().any(|other| other.process_index == process_index);
            if !has_execution && !self.processes[process_index].finish.is_finished() {
                self.start_worker(environment, name, None);
            }
            return;
        }
        self.close_executions_on(environment, id, environment.worker_machines[&id]);
        match cause {
            ExitCause::Code(0) => {
                self.unfinished_commands.remove(&name);
                for (process_index, incarnation) in finished_streams {
                    self.processes[process_index].finish.record_request(incarnation);
                }
                self.supervision.record_successful_exit(id);
            }
            ExitCause::StreamFailed { .. } => self.supervision.record_program_failure(id),
            ExitCause::Code(_) if !finished_streams.is_empty() || process_index.is_none() => {
                self.supervision.record_program_failure(id)
            }
            _ => {}
        }
        self.supervision.record_exit(id);
        let time = environment.draw_completion_time(MEAN_EXIT_DELAY);
        let machine = Node::Agent(environment.worker_machines[&id]);
        environment.schedule(time, machine, Event::WorkerExit { worker_id: id, cause });
    }
}
