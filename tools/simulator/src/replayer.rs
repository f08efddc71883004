//! A read-only replay, as `process replay` runs it beside the live process. It must return the
//! results that the process got, reach every call that had completed, and change nothing.

use std::time::Duration;

use tuplelog_session::{Call, Error, Event as SessionEvent, OpenMode, Session, SessionOptions};

use crate::environment::{Address, Environment, Event, Node};
use crate::program::{Program, SPACE_NAME, format_process_name};
use crate::worker::Job;
use crate::{Violation, ensure};

struct Replay {
    process_index: usize,
    session: Session,
    known_store_count: usize,
    program: Program,
    /// The number of calls that the process had completed when the replay started.
    min_call_count: usize,
}

/// Runs one replay at a time.
#[derive(Default)]
pub(crate) struct Replayer {
    replay: Option<Replay>,
    boot_count: u32,
}

impl Replayer {
    /// Returns `None` if a replay is in progress.
    pub fn start_replay(&mut self, environment: &mut Environment, job: &Job) -> Option<()> {
        self.replay.is_none().then_some(())?;
        let process_index = environment.random.usize(..environment.scenario.worker_count as usize);
        let (name, seed) = (format_process_name(process_index), environment.random.u64(..));
        let mut options = SessionOptions::new(SPACE_NAME, name, seed);
        options.mode = OpenMode::ReadOnlyReplay;
        self.boot_count += 1;
        self.replay = Some(Replay {
            process_index,
            session: Session::new(options, environment.now).expect("the names are valid"),
            known_store_count: 0,
            program: Program::default(),
            min_call_count: job.processes[process_index].states.len() - 1,
        });
        environment.set_timer(Node::Replayer, environment.now);
        Some(())
    }

    pub fn handle_event(
        &mut self,
        environment: &mut Environment,
        job: &Job,
        event: Event,
    ) -> Result<(), Violation> {
        let Some(replay) = &mut self.replay else { return Ok(()) };
        let address = Address { node: Node::Replayer, boot_count: self.boot_count };
        environment.discover_stores(&mut replay.session, &mut replay.known_store_count);
        if let Event::Endpoint { boot_count, event } = event
            && boot_count == self.boot_count
        {
            event.deliver(environment.now, &mut replay.session);
        }
        environment.advance_endpoint(&mut replay.session);
        while let Some(event) = replay.session.poll_event() {
            if let Some(outcome) = replay.handle_session_event(environment, job, event)? {
                environment.increment_count(outcome);
                environment.close_connections(address);
                self.replay = None;
                return Ok(());
            }
        }
        environment.flush_endpoint(address, &mut replay.session);
        // Discovery has no timer of its own.
        environment.set_timer(address.node, environment.now + Duration::from_secs(1));
        Ok(())
    }
}

impl Replay {
    /// Starts the next call, or returns how the replay has ended.
    fn handle_session_event(
        &mut self,
        environment: &mut Environment,
        job: &Job,
        event: SessionEvent,
    ) -> Result<Option<&'static str>, Violation> {
        let (index, process) = (self.process_index, &job.processes[self.process_index]);
        let describe =
            |problem| Violation(format!("read-only replay of process {index}: {problem}"));
        match event {
            SessionEvent::Opened { restored_checkpoint: None } => {}
            SessionEvent::Opened { restored_checkpoint: Some(checkpoint) } => {
                let program = Program::decode_checkpoint(&checkpoint, &environment.scenario);
                self.program = program.ok_or_else(|| describe("invalid checkpoint".to_owned()))?;
            }
            SessionEvent::CallCompleted(output) => {
                self.program.handle_output(&process.script, &output)?;
            }
            SessionEvent::Failed(Error::ReplayComplete { .. })
                if self.program.call_count >= self.min_call_count =>
            {
                return Ok(Some("read-only replay complete"));
            }
            SessionEvent::Failed(Error::LogTrimmed { .. } | Error::AlreadyFinished { .. }) => {
                return Ok(Some("read-only replay lost its log"));
            }
            SessionEvent::Failed(Error::Refused(_))
                if self.min_call_count == 0 || job.is_aborted || job.is_deleted =>
            {
                return Ok(Some("read-only replay found no process"));
            }
            event => {
                return Err(describe(format!("{event:?} at call {}", self.program.call_count)));
            }
        }
        let expected = process.states.get(self.program.call_count);
        ensure!(
            expected.is_none_or(|expected| self.program.has_state_of(expected)),
            "P2: a read-only replay of process {index} got another result than the process"
        );
        let call = self.program.create_call(
            &process.script,
            &environment.scenario,
            environment.random.i64(..),
        );
        if call == Call::Finish {
            return Ok(Some("read-only replay complete"));
        }
        let started = self.session.start_call(environment.now, call);
        started.map(|()| None).map_err(|error| describe(error.to_string()))
    }
}
