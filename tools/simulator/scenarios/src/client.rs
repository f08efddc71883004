//! The calls of the programs in a scenario.

use bytes::Bytes;
use tuplelog_protocol::ids::CheckpointId;
use tuplelog_protocol::tuple::{Template, Tuple};
use tuplelog_service::ConnectionId;
use tuplelog_session::{
    Call, CallOutput, Durability, Endpoint, Error, Event, PeerCheckpointConfig, Session,
    SessionOptions,
};

use crate::cluster::{Cluster, SPACE_NAME};
use crate::shard::STORE;

/// One incarnation of a process, with a connection of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Client(pub(crate) u64);

impl Cluster {
    /// Sets [`SessionOptions::min_idle_takers_per_shard`] for the sessions that open from now on.
    pub fn set_min_idle_takers_per_shard(&mut self, count: u32) {
        self.min_idle_takers_per_shard = Some(count);
    }

    /// Starts to open a new incarnation of the process `name`.
    pub fn start_open(&mut self, name: &str) -> Client {
        self.start_open_with(name, |_| {})
    }

    /// Like [`Self::start_open`], with the options that `configure` sets.
    pub fn start_open_with(
        &mut self,
        name: &str,
        configure: impl FnOnce(&mut SessionOptions),
    ) -> Client {
        self.client_count += 1;
        let client = Client(self.client_count);
        let mut options = SessionOptions::new(SPACE_NAME, name, client.0);
        if let Some(count) = self.min_idle_takers_per_shard {
            options.min_idle_takers_per_shard = count;
        }
        options.has_agent = self.peer_copies.is_some();
        options.peer_checkpoints =
            self.peer_copies.as_ref().map(|_| PeerCheckpointConfig::new(Default::default()));
        configure(&mut options);
        let mut session = Session::new(options, self.now).expect("the name is valid");
        session.handle_servers(self.now, vec![STORE]);
        self.sessions.insert(client, session);
        self.run_until_idle();
        client
    }

    /// Opens a new incarnation of the process `name`, and returns it with its checkpoint.
    pub fn recover_process(&mut self, name: &str) -> (Client, Option<Bytes>) {
        let client = self.start_open(name);
        match self.poll_event(client) {
            Some(Event::Opened { restored_checkpoint }) => (client, restored_checkpoint),
            event => panic!("opening {name:?} ended with {event:?}"),
        }
    }

    /// Opens a new incarnation of the process `name`.
    pub fn open_process(&mut self, name: &str) -> Client {
        self.recover_process(name).0
    }

    /// Ends `client` and its connection. Its held messages can still be delivered.
    pub fn crash_client(&mut self, client: Client) {
        self.sessions.remove(&client);
        self.report_disconnect(client);
    }

    /// Makes the program of `client` stop waiting for its call. Its connection stays open.
    pub fn interrupt_call(&mut self, client: Client) {
        self.get_session(client).fail(Error::Interrupted);
        self.run_until_idle();
    }

    /// Tells the leaders, but not `client`, that its connection has closed.
    pub fn report_disconnect(&mut self, client: Client) {
        self.shards.values_mut().for_each(|shard| shard.handle_disconnect(ConnectionId(client.0)));
    }

    /// Returns the next event of `client`.
    pub fn poll_event(&mut self, client: Client) -> Option<Event> {
        self.get_session(client).poll_event()
    }

    /// Starts `call`, and runs it as far as it gets without the passing of time.
    pub fn start_call(&mut self, client: Client, call: Call) {
        let now = self.now;
        self.get_session(client).start_call(now, call).expect("the session accepts a call");
        self.run_until_idle();
    }

    /// Returns the result of the outstanding call of `client`, if it has completed.
    pub fn poll_output(&mut self, client: Client) -> Option<Result<CallOutput, Error>> {
        std::iter::from_fn(|| self.poll_event(client)).find_map(|event| match event {
            Event::CallCompleted(output) => Some(Ok(output)),
            Event::Failed(error) => Some(Err(error)),
            _ => None,
        })
    }

    /// Runs a call that must complete or fail without the passing of time.
    pub fn run_call(&mut self, client: Client, call: Call) -> Result<CallOutput, Error> {
        self.start_call(client, call);
        self.poll_output(client).expect("the call does not block")
    }

    /// Runs a put that must succeed.
    pub fn put_tuple(&mut self, client: Client, tuple: &Tuple) {
        assert_eq!(self.run_call(client, Call::Put(vec![tuple.clone()])), Ok(CallOutput::Done));
    }

    /// Runs a take that must find a match.
    pub fn take_tuple(&mut self, client: Client, template: &Template) -> Tuple {
        match self.run_call(client, Call::Take { template: template.clone(), timeout: None }) {
            Ok(CallOutput::Tuple(Some(tuple))) => tuple,
            result => panic!("taking {template} ended with {result:?}"),
        }
    }

    /// Returns whether the program of `client` should save a checkpoint now.
    pub fn is_checkpoint_due(&mut self, client: Client) -> bool {
        let now = self.now;
        self.get_session(client).is_checkpoint_due(now).expect("stream 0 may ask")
    }

    /// Starts a checkpoint, and returns its id unless the session skips it.
    pub fn start_checkpoint(&mut self, client: Client, data: &str) -> Option<CheckpointId> {
        self.start_checkpoint_with(client, data, Durability::Eventual)
    }

    /// Like [`Self::start_checkpoint`], with `durability`.
    pub fn start_checkpoint_with(
        &mut self,
        client: Client,
        data: &str,
        durability: Durability,
    ) -> Option<CheckpointId> {
        self.try_checkpoint(client, data, durability).expect("the session accepts a checkpoint")
    }

    /// Like [`Self::start_checkpoint_with`], for a checkpoint that the session may refuse.
    pub fn try_checkpoint(
        &mut self,
        client: Client,
        data: &str,
        durability: Durability,
    ) -> Result<Option<CheckpointId>, Error> {
        let (now, data) = (self.now, Bytes::from(data.to_owned()));
        let result = self.get_session(client).start_checkpoint(now, data, durability);
        self.run_until_idle();
        result
    }

    /// Runs the promotion that precedes a waiting checkpoint of a standby.
    pub fn run_promotion(&mut self, client: Client) -> Result<CallOutput, Error> {
        let now = self.now;
        self.get_session(client).start_promotion(now)?;
        self.run_until_idle();
        self.poll_output(client).expect("the promotion does not block")
    }

    /// Runs a checkpoint that must commit.
    pub fn commit_checkpoint(&mut self, client: Client, data: &str) {
        let id = self
            .start_checkpoint_with(client, data, Durability::Immediate)
            .expect("the process is live");
        assert_eq!(self.poll_event(client), Some(Event::CheckpointCommitted(id)));
    }

    /// Returns the session of `client`.
    pub fn get_session(&mut self, client: Client) -> &mut Session {
        self.sessions.get_mut(&client).expect("the client has not crashed")
    }
}
