//! A second process that a worker opens, and on which another thread polls.
//!
//! The thread alternates between `record` of whether the program has ended, and a read without a match.
//! Its keys vary, so that it needs the link to every tuple shard.

use std::time::{Duration, Instant};

use bytes::Bytes;
use tuplelog_protocol::template;
use tuplelog_protocol::value::Value;
use tuplelog_session::{Call, CallOutput, Durability, Error, Event, Session, SessionOptions};

use crate::client_paths::ClientPaths;
use crate::environment::{Address, EndpointEvent, Environment, Node};
use crate::{Violation, ensure};

const MEAN_POLL_INTERVAL: Duration = Duration::from_millis(400);
/// The polls end this long after the last call of the worker's own process. That is longer than the
/// lease, and bounded, because they keep a worker in place whose own process has lost a link.
const POLL_DURATION: Duration = Duration::from_secs(15);

pub(crate) enum FurtherEvent {
    NewCall,
    Finished,
    Fenced,
}

pub(crate) struct FurtherHandle {
    /// It has the node of its worker, and so the same faults, but its own connections.
    pub address: Address,
    options: SessionOptions,
    /// `None` before the first call of the worker's own process, and once `is_finished`.
    session: Option<Session>,
    paths: ClientPaths,
    known_store_count: usize,
    call_count: i64,
    next_call_at: Option<Instant>,
    polls_end_at: Option<Instant>,
    is_call_replayed: bool,
    pub is_finish_requested: bool,
    /// Whether a `record` has returned that the program has ended.
    is_finish_recorded: bool,
    pub is_finished: bool,
}

impl FurtherHandle {
    /// `own_options` are those of the worker's own process.
    pub fn new(execution: usize, own_options: &SessionOptions) -> Self {
        let options = SessionOptions {
            name: format!("{}.further", own_options.name),
            assignment: None,
            has_agent: false,
            peer_checkpoints: None,
            seed: !own_options.seed,
            ..own_options.clone()
        };
        Self {
            address: Address { node: Node::Worker(execution), boot_count: 1 },
            options,
            session: None,
            paths: ClientPaths::default(),
            known_store_count: 0,
            call_count: 0,
            next_call_at: None,
            polls_end_at: None,
            is_call_replayed: false,
            is_finish_requested: false,
            is_finish_recorded: false,
            is_finished: false,
        }
    }

    /// The worker's own process is about to make a call. Its last one must wait for `is_finished`.
    pub fn handle_own_call(&mut self, environment: &mut Environment, is_last_call: bool) {
        let now = environment.now;
        if self.polls_end_at.replace(now + POLL_DURATION).is_none() {
            self.session =
                Some(Session::new(self.options.clone(), now).expect("the name is valid"));
        }
        self.is_finish_requested = is_last_call;
        environment.set_timer(self.address.node, now);
    }

    pub fn deliver_event(&mut self, now: Instant, event: EndpointEvent) {
        if let Some(session) = &mut self.session {
            self.paths.deliver_event(now, event, session);
        }
    }

    pub fn is_standby(&self) -> bool {
        self.session.as_ref().is_some_and(Session::is_standby)
    }

    pub fn poll_isolation(&mut self) -> bool {
        self.session.as_mut().is_some_and(Session::poll_isolation)
    }

    /// Runs the session and the thread, and returns the last of their events.
    pub fn advance(
        &mut self,
        environment: &mut Environment,
    ) -> Result<Option<FurtherEvent>, Violation> {
        let Some(mut session) = self.session.take() else { return Ok(None) };
        environment.discover_stores(&mut session, &mut self.known_store_count);
        environment.advance_endpoint(&mut session);
        // A session that has failed reports its error as an event.
        if let Err(error) = self.start_call_if_due(environment.now, &mut session) {
            ensure!(session.failure().is_some(), "a call of a further handle was refused: {error}");
        }
        let mut last_event = None;
        while let Some(event) = session.poll_event() {
            last_event = self.handle_session_event(environment, event)?.or(last_event);
        }
        self.paths.flush_endpoint(environment, self.address, &mut session);
        if self.is_finished {
            environment.close_connections(self.address);
            return Ok(last_event);
        }
        if let Some(time) = self.next_call_at {
            environment.set_timer(self.address.node, time);
        }
        self.session = Some(session);
        Ok(last_event)
    }

    fn start_call_if_due(&mut self, now: Instant, session: &mut Session) -> Result<(), Error> {
        if self.next_call_at.take_if(|time| *time <= now).is_none() {
            return Ok(());
        }
        self.is_call_replayed = session.is_replaying();
        if !self.is_finish_recorded && session.is_checkpoint_due(now) {
            let bytes = Bytes::copy_from_slice(&self.call_count.to_le_bytes());
            session.start_checkpoint(now, bytes, Durability::Eventual)?;
        }
        let is_idle = !self.is_finish_requested && self.polls_end_at < Some(now);
        let call = if self.is_finish_recorded {
            Call::Finish
        } else if is_idle && !self.is_call_replayed {
            self.next_call_at = Some(now + MEAN_POLL_INTERVAL);
            return Ok(());
        } else if self.call_count % 2 == 0 {
            Call::Record(Value::Bool(self.is_finish_requested))
        } else {
            let template = template!["absent", self.call_count];
            Call::Read { template, timeout: Some(Duration::ZERO) }
        };
        session.start_call(now, call)
    }

    fn handle_session_event(
        &mut self,
        environment: &mut Environment,
        event: Event,
    ) -> Result<Option<FurtherEvent>, Violation> {
        Ok(match event {
            Event::Opened { restored_checkpoint } => {
                self.call_count = restored_checkpoint.map_or(0, |bytes| {
                    i64::from_le_bytes(bytes[..].try_into().expect("a checkpoint has 8 bytes"))
                });
                self.next_call_at = Some(environment.now);
                None
            }
            Event::Promoted | Event::CheckpointCommitted(_) => None,
            Event::CallCompleted(CallOutput::Done)
            | Event::Failed(Error::AlreadyFinished { .. }) => {
                self.is_finished = true;
                Some(FurtherEvent::Finished)
            }
            Event::CallCompleted(output) => {
                self.call_count += 1;
                self.is_finish_recorded = matches!(output, CallOutput::Value(Value::Bool(true)));
                let is_hurried = self.is_call_replayed || self.is_finish_requested;
                let interval = if is_hurried { Duration::ZERO } else { MEAN_POLL_INTERVAL };
                self.next_call_at = Some(environment.now + environment.draw_duration(interval));
                (!self.is_call_replayed).then_some(FurtherEvent::NewCall)
            }
            Event::Failed(Error::Fenced { .. }) => Some(FurtherEvent::Fenced),
            Event::Failed(error) => {
                return Err(Violation(format!("{} failed: {error}", self.options.name)));
            }
        })
    }
}
