//! The replicated side of the control shard: a log of row changes.
//!
//! The leader runs each command on a [`WorkingCopy`], and logs the difference. A replica only checks the
//! version that an entry follows, and writes the rows. So no stored log depends on the policy.
//!
//! The logs of the formats up to 7 hold commands, which `tuplelog-migration` applies. The first entry
//! after those holds the whole converted state, so no stored log depends on the conversion either.

use std::panic::{self, AssertUnwindSafe};
use std::sync::OnceLock;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use tuplelog_migration::LAST_FORMAT;
use tuplelog_migration::control as old;
use tuplelog_protocol::codec::{self, DecodeError, Payload};
use tuplelog_protocol::format::with_format;
use tuplelog_protocol::message::Refusal;
use tuplelog_protocol::version::CONTROL_FORMAT_VERSION;

use super::conversion::convert_state;
use super::table::{ChangeReader, Diff};
use super::{ControlCommand, ControlOutput, ControlState, PROCESS_BYTES};
use crate::versioned::{VersionedSnapshot, decode_any_format};
use crate::{PayloadChange, StateMachine, StateSnapshot};

/// The changes of one command are logged in parts of this length, so no job is too large for the log.
pub(super) const MAX_PART_BYTES: usize = 1 << 20;

/// Identifies a state. Each leader counts from a random value, so that two never share a version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateVersion(pub u64);

/// An element of an entry of the control log.
#[derive(Clone, Debug)]
pub struct ControlEntry(Entry);

#[derive(Clone, Debug)]
enum Entry {
    Old(Box<old::ControlCommand>),
    Part(Part),
}

/// A part of the changes of one command.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Part {
    /// The format of the rows in `bytes`.
    format: u8,
    /// The precondition: the version that the changes follow, or `None` for a state of an old format.
    base: Option<StateVersion>,
    /// The version that the changes create.
    version: StateVersion,
    /// The total length of the earlier parts.
    offset: usize,
    is_last: bool,
    /// The whole state if there is no `base`. Empty for a command without an effect.
    bytes: Payload,
}

/// What applying a [`ControlEntry`] has done.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EntryOutcome {
    /// The state has this version now.
    Applied(StateVersion),
    /// The entry was not the last one of its command.
    Staged,
    /// The entry follows another version, and has had no effect.
    Rejected,
    /// The entry was a command of an old format.
    Old,
}

/// The state machine of the control shard.
#[derive(Default)]
pub struct ControlMachine {
    contents: Contents,
    staged: StagedParts,
}

enum Contents {
    /// No entry of format 8 or later has been applied. The conversion is cached for readers.
    Old(Box<old::ControlState>, OnceLock<ControlState>),
    Current(StateVersion, ControlState),
}

impl Default for Contents {
    fn default() -> Self {
        Self::Old(Box::default(), OnceLock::new())
    }
}

/// The parts of an incomplete command. Another command replaces them, since their leader is gone.
#[derive(Clone, Default, Serialize, Deserialize)]
struct StagedParts {
    version: StateVersion,
    bytes: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
enum SnapshotContents {
    /// A snapshot of format 7, because commands of an old format may follow.
    Old(Payload),
    Current(StateVersion, Box<ControlState>),
}

impl ControlMachine {
    /// Returns the applied state.
    pub fn get_state(&self) -> &ControlState {
        match &self.contents {
            Contents::Old(state, converted) => converted.get_or_init(|| convert_state(state)),
            Contents::Current(_, state) => state,
        }
    }

    /// Returns a copy of the applied state, in constant time.
    pub fn create_working_copy(&self) -> WorkingCopy {
        WorkingCopy { version: self.get_version(), state: self.get_state().clone() }
    }

    fn get_version(&self) -> Option<StateVersion> {
        match self.contents {
            Contents::Old(..) => None,
            Contents::Current(version, _) => Some(version),
        }
    }

    fn apply_part(&mut self, part: Part) -> EntryOutcome {
        let Part { format, base, version, offset, is_last, bytes: Payload(mut bytes) } = part;
        let is_continuation = (version, offset) == (self.staged.version, self.staged.bytes.len());
        if base != self.get_version() || (offset > 0 && !is_continuation) {
            return EntryOutcome::Rejected;
        }
        let mut staged = std::mem::take(&mut self.staged).bytes;
        if offset > 0 || !is_last {
            staged.truncate(offset);
            staged.extend_from_slice(&bytes);
            if !is_last {
                self.staged = StagedParts { version, bytes: staged };
                return EntryOutcome::Staged;
            }
            bytes = staged.into();
        }
        with_format(format, || self.write_rows(version, bytes))
            .expect("the leader has computed the changes from this version");
        EntryOutcome::Applied(version)
    }

    fn write_rows(&mut self, new_version: StateVersion, bytes: Bytes) -> Result<(), DecodeError> {
        match &mut self.contents {
            Contents::Old(..) => {
                self.contents = Contents::Current(new_version, codec::decode(&bytes)?);
            }
            Contents::Current(version, state) => {
                *version = new_version;
                if !bytes.is_empty() {
                    state.apply_changes(&mut ChangeReader(bytes))?;
                }
            }
        }
        Ok(())
    }
}

impl StateMachine for ControlMachine {
    type Command = ControlEntry;
    type Output = EntryOutcome;

    fn apply(&mut self, entry: ControlEntry, _: &mut Vec<PayloadChange>) -> EntryOutcome {
        match (entry.0, &mut self.contents) {
            (Entry::Part(part), _) => self.apply_part(part),
            (Entry::Old(command), Contents::Old(state, converted)) => {
                converted.take();
                state.apply(*command);
                EntryOutcome::Old
            }
            (Entry::Old(_), Contents::Current(..)) => {
                unreachable!("a release that logs commands cannot have applied the row changes")
            }
        }
    }

    fn capture_snapshot(&self) -> Box<dyn StateSnapshot> {
        let contents = match &self.contents {
            Contents::Old(state, _) => SnapshotContents::Old(Payload(state.encode_snapshot())),
            Contents::Current(version, state) => {
                SnapshotContents::Current(*version, Box::new(state.clone()))
            }
        };
        let contents = (self.staged.clone(), contents);
        Box::new(VersionedSnapshot { version: CONTROL_FORMAT_VERSION, contents })
    }

    fn restore_snapshot(snapshot: &Bytes) -> Result<Self, DecodeError> {
        let (staged, contents) = match snapshot.first() {
            Some(1..=LAST_FORMAT) => {
                (StagedParts::default(), SnapshotContents::Old(Payload(snapshot.clone())))
            }
            _ => decode_any_format(snapshot, CONTROL_FORMAT_VERSION)?,
        };
        let contents = match contents {
            SnapshotContents::Old(Payload(snapshot)) => {
                let state = old::ControlState::restore_snapshot(&snapshot)?;
                Contents::Old(Box::new(state), OnceLock::new())
            }
            SnapshotContents::Current(version, state) => Contents::Current(version, *state),
        };
        Ok(Self { contents, staged })
    }

    fn assert_invariants(&self) {
        self.get_state().assert_invariants();
    }

    fn estimate_memory_bytes(&self) -> u64 {
        let state_bytes = match &self.contents {
            Contents::Old(state, _) => (state.count_processes() * PROCESS_BYTES) as u64,
            Contents::Current(_, state) => state.estimate_memory_bytes(),
        };
        state_bytes + self.staged.bytes.len() as u64
    }
}

/// The state that the control shard will have once the proposed entries have been applied.
pub struct WorkingCopy {
    version: Option<StateVersion>,
    state: ControlState,
}

impl WorkingCopy {
    /// Estimates the memory of the state with the jobs that `commands` submit. The time of a command is
    /// at most proportional to that.
    pub fn estimate_bytes_after<'a>(
        &self,
        commands: impl Iterator<Item = &'a ControlCommand>,
    ) -> u64 {
        let groups = commands.flat_map(|command| match command {
            ControlCommand::SubmitJob { spec, .. } => &spec.groups[..],
            _ => &[],
        });
        let process_count: u64 = groups.map(|group| u64::from(group.count)).sum();
        self.state.estimate_memory_bytes() + process_count * PROCESS_BYTES as u64
    }

    /// Runs `command`, and returns the entries that create `version`, at least one. The output holds only
    /// once those have been applied, even if it is a refusal: it may depend on earlier entries.
    pub fn execute(
        &mut self,
        command: ControlCommand,
        unix_time: Duration,
        version: StateVersion,
    ) -> (Vec<ControlEntry>, ControlOutput) {
        self.log_changes(version, |state| state.execute(command, unix_time))
    }

    /// Like [`Self::execute`], but a `command` that panics is refused, and has no effect.
    pub fn execute_or_refuse(
        &mut self,
        command: ControlCommand,
        unix_time: Duration,
        version: StateVersion,
    ) -> (Vec<ControlEntry>, ControlOutput) {
        self.log_changes(version, |state| {
            let (old_state, event) = (state.clone(), command.describe_event());
            let execute = AssertUnwindSafe(|| state.execute(command, unix_time));
            panic::catch_unwind(execute).unwrap_or_else(|_| {
                *state = old_state;
                let result = Err(Refusal::Invalid(
                    "the control shard panics on this request, which has had no effect; this is a bug \
                     in tuplelog, and the log of its leader has the cause"
                        .into(),
                ));
                ControlOutput { result, event, changed_agents: Vec::new(), needs_scheduling: false }
            })
        })
    }

    fn log_changes(
        &mut self,
        version: StateVersion,
        change_state: impl FnOnce(&mut ControlState) -> ControlOutput,
    ) -> (Vec<ControlEntry>, ControlOutput) {
        let old_state = self.state.clone();
        let output = change_state(&mut self.state);
        let (base, mut bytes) = (self.version.replace(version), Vec::new());
        match base {
            Some(_) => _ = self.state.write_changes(&old_state, &mut bytes),
            None => codec::encode_into(&self.state, &mut bytes),
        }
        let bytes = Bytes::from(bytes);
        debug_assert!(
            base.is_none() || self.is_result_of(old_state, &bytes),
            "a change is missing"
        );
        let entries = (0..bytes.len().max(1)).step_by(MAX_PART_BYTES).map(|offset| {
            let end = bytes.len().min(offset + MAX_PART_BYTES);
            let (is_last, bytes) = (end == bytes.len(), Payload(bytes.slice(offset..end)));
            let format = CONTROL_FORMAT_VERSION;
            ControlEntry(Entry::Part(Part { format, base, version, offset, is_last, bytes }))
        });
        (entries.collect(), output)
    }

    /// All replicas would agree on an incomplete difference, so only the leader can notice one. This
    /// visits the whole state, and therefore passes a large one.
    fn is_result_of(&self, mut old_state: ControlState, changes: &Bytes) -> bool {
        const MAX_CHECKED_BYTES: u64 = 32 << 10;
        self.state.estimate_memory_bytes() > MAX_CHECKED_BYTES
            || ((changes.is_empty()
                || old_state.apply_changes(&mut ChangeReader(changes.clone())).is_ok())
                && codec::encode(&old_state) == codec::encode(&self.state))
    }
}

impl Serialize for ControlEntry {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match &self.0 {
            Entry::Old(command) => old::LogEntry::Command(command.clone()),
            Entry::Part(part) => old::LogEntry::Later(Payload(codec::encode(part))),
        }
        .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for ControlEntry {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self(match old::LogEntry::deserialize(deserializer)? {
            old::LogEntry::Command(command) => Entry::Old(command),
            old::LogEntry::Later(Payload(bytes)) => match bytes.first() {
                Some(&format) if format > CONTROL_FORMAT_VERSION => {
                    return Err(de::Error::custom(format_args!(
                        "the entry has format {format}; this build reads up to {CONTROL_FORMAT_VERSION}"
                    )));
                }
                _ => Entry::Part(codec::decode(&bytes).map_err(de::Error::custom)?),
            },
        }))
    }
}
