//! Logs: what the control shard knows of each stream of a worker, and of each external process.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tuplelog_protocol::call::LastCall;
use tuplelog_protocol::chunk::CheckpointManifest;
use tuplelog_protocol::control::RecoveryProgress;
use tuplelog_protocol::format::AddedIn;
use tuplelog_protocol::ids::{
    CheckpointId, Digest, Incarnation, JobId, ProcessId, Sequence, SpaceId,
};
use tuplelog_protocol::lineage::Lineage;
use tuplelog_protocol::message::Refusal;

use super::ControlState;
use super::feed::get_id_range;
use super::groups::Groups;
use super::table::Diff;

/// One unfinished call history.
#[derive(Clone, Debug, Serialize, Deserialize, Diff)]
pub(super) struct Log {
    pub space: SpaceId,
    /// All streams of a worker have its name.
    pub name: Arc<str>,
    /// `None` for an external process.
    pub worker: Option<ProcessId>,
    pub stream_index: u32,
    /// An external process has a job only if it has spawned workers.
    pub job: Option<JobId>,
    pub state: LogState,
    pub incarnation: Incarnation,
    /// The token of the request that opened this log in `incarnation`, if any has.
    pub open_token: Option<u64>,
    pub checkpoint: Option<CheckpointManifest>,
    /// The newest checkpoint that an incarnation has restored.
    pub restored: Option<(CheckpointId, Digest)>,
    /// The last incarnation before the job last stopped. Another program may resume the job, so the
    /// peer checkpoints up to this incarnation are void (R19).
    pub stopped_incarnation: Incarnation,
    pub lineage: Lineage,
    /// The incarnation at which an operator accepted a divergence, until that log is trimmed (R25).
    pub accepted_incarnation: Option<Incarnation>,
    /// The same for an acceptance since the last resume. The next resume discards it if the replay
    /// barrier has not opened, because no log can need it then.
    pub provisionally_accepted_incarnation: Option<Incarnation>,
    /// See `Opened::last_format_2_call`.
    pub last_format_2_call: Option<Sequence>,
    /// See `Opened::last_format_7_call`.
    pub last_format_7_call: Option<Sequence>,
    pub last_call: LastCall,
    /// The `Replaying` report of `incarnation`.
    pub replay: Option<RecoveryProgress>,
    pub groups: Groups,
    /// Whether it has ever called `suspend`.
    pub has_ever_suspended: bool,
    /// The last incarnation that has asked `is_suspend_requested`.
    pub asking_incarnation: Incarnation,
    /// See `ProcessSummary::checkpoint_time`.
    #[serde(with = "AddedIn::<10>")]
    pub checkpoint_time: Option<Duration>,
}

/// What the opener of a log is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum LogState {
    /// It has no opener, or the assignment of its opener has ended.
    Closed,
    /// It has not reached the frontier call.
    Recovering,
    Live,
    /// It has called `suspend`.
    Suspended,
    /// It has called `finish`. Only a stream stays in this state, until its assignment ends.
    Marked,
}

impl Log {
    pub fn new(space: SpaceId, name: Arc<str>, stream_index: u32, groups: Groups) -> Self {
        Self {
            space,
            name,
            worker: None,
            stream_index,
            job: None,
            state: LogState::Closed,
            incarnation: Incarnation(0),
            open_token: None,
            checkpoint: None,
            restored: None,
            stopped_incarnation: Incarnation(0),
            lineage: Lineage::default(),
            accepted_incarnation: None,
            provisionally_accepted_incarnation: None,
            last_format_2_call: Some(Sequence(0)),
            last_format_7_call: Some(Sequence(0)),
            last_call: LastCall::default(),
            replay: None,
            groups,
            has_ever_suspended: false,
            asking_incarnation: Incarnation(0),
            checkpoint_time: None,
        }
    }

    /// Returns whether the program that runs now has asked `is_suspend_requested`, in any incarnation.
    pub fn has_asked_for_suspension(&self) -> bool {
        self.asking_incarnation > self.stopped_incarnation
    }

    /// Returns the lowest id of a peer checkpoint that a recovery may use (R19). A copy of the
    /// durable checkpoint qualifies, and saves its download.
    pub fn get_min_peer_checkpoint(&self) -> CheckpointId {
        let first_id = CheckpointId { incarnation: self.stopped_incarnation.next(), counter: 0 };
        self.checkpoint.map_or(first_id, |manifest| manifest.mark.id.max(first_id))
    }

    pub fn mark_live(&mut self) {
        if self.state == LogState::Recovering {
            self.state = LogState::Live;
        }
    }

    pub fn raise_incarnation(&mut self, incarnation: Incarnation) {
        assert!(incarnation > self.incarnation, "incarnation {incarnation} was used before");
        (self.incarnation, self.state) = (incarnation, LogState::Closed);
        (self.open_token, self.replay) = (None, None);
    }

    /// Gives the current incarnation to the request with `token`.
    pub fn open(&mut self, token: u64) {
        assert!(self.open_token.replace(token).is_none(), "an incarnation has one opener");
        self.lineage.add_incarnation(token);
        let is_first = self.incarnation == Incarnation(1);
        self.state = if is_first { LogState::Live } else { LogState::Recovering };
    }

    pub fn build_fenced_refusal(&self) -> Refusal {
        Refusal::Fenced { current: self.incarnation }
    }
}

impl ControlState {
    /// Adds the log of an external process, which a job may then adopt.
    pub(super) fn create_log(
        &mut self,
        space: SpaceId,
        name: &str,
        stream_index: u32,
        groups: Groups,
    ) -> ProcessId {
        assert!(self.find_log(space, name, stream_index).is_none(), "{name:?} exists");
        let (id, name) = (self.tables.last_process.next(), Arc::<str>::from(name));
        self.tables.last_process = id;
        let record = self.tables.spaces.get_mut(space).expect("the space of a new log exists");
        record.process_ids.insert(get_id_range(id));
        record.names.insert(&name, stream_index, id);
        self.tables.logs.insert(id, Log::new(space, name, stream_index, groups));
        id
    }

    pub(super) fn get_log_mut(&mut self, id: ProcessId) -> &mut Log {
        self.tables.logs.get_mut(&id).expect("an unfinished process has a log")
    }

    /// Returns an unfinished log if `incarnation` is its current one, and has opened it.
    pub(super) fn check_incarnation(
        &self,
        id: ProcessId,
        incarnation: Incarnation,
    ) -> Result<&Log, Refusal> {
        let log = self.tables.logs.get(&id).ok_or(Refusal::Finished)?;
        if log.incarnation != incarnation || log.open_token.is_none() {
            return Err(log.build_fenced_refusal());
        }
        Ok(log)
    }

    /// Like [`Self::check_incarnation`], and refuses a worker whose assignment has ended (R10).
    pub(super) fn check_opener(
        &self,
        id: ProcessId,
        incarnation: Incarnation,
    ) -> Result<&Log, Refusal> {
        let log = self.check_incarnation(id, incarnation)?;
        if log.state == LogState::Closed { Err(log.build_fenced_refusal()) } else { Ok(log) }
    }
}
