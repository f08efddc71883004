//! Reads the commands and snapshots of every format of the control shard.
//!
//! After an upgrade, one replica may restore an old snapshot while another applies the entries that
//! the snapshot covers, and both must reach the same state. Old commands run the current apply code,
//! which also fills fields that their format lacks. Those fields are reset before the first command
//! of a newer format, and in every snapshot until then. So apply code needs no format check, provided
//! that an old command has its released effect on the fields that its format has. A command whose
//! effect on those has changed compares `ControlState::format`. `tuplelog-state` tests that.

mod format1;
mod format3;

use crate::LAST_FORMAT;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tuplelog_protocol::codec::{self, Payload};
use tuplelog_protocol::format::with_format;

use self::format1::Format1Command;
use super::{ControlCommand, ControlState, Tables};

/// The variant index of [`Format1Command::Format7`].
const CURRENT_FORMAT_TAG: u32 = 22;

/// A command that an earlier release logged. Only decoding creates one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OldCommand(Box<Format1Command>);

/// Encodes a command in `FORMAT`, without the tag of that format.
struct InFormat<const FORMAT: u8>;

// `remote = "Self"` makes the derived encoding of `ControlCommand` a pair of inherent functions, which
// take precedence over the trait implementations below.
impl<const FORMAT: u8> InFormat<FORMAT> {
    fn serialize<S: Serializer>(
        command: &ControlCommand,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        with_format(FORMAT, || ControlCommand::serialize(command, serializer))
    }

    fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<ControlCommand, D::Error> {
        with_format(FORMAT, || ControlCommand::deserialize(deserializer))
    }
}

impl Serialize for ControlCommand {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        #[derive(Serialize)]
        struct Body<'a>(#[serde(with = "InFormat::<LAST_FORMAT>")] &'a ControlCommand);

        match self {
            Self::Old(command) => with_format(1, || command.serialize(serializer)),
            _ => serializer.serialize_newtype_variant("", CURRENT_FORMAT_TAG, "", &Body(self)),
        }
    }
}

/// An element of a log entry of any format.
#[derive(Clone, Debug)]
pub enum LogEntry {
    Command(Box<ControlCommand>),
    /// The encoding of an element of a format after [`LAST_FORMAT`].
    Later(Payload),
}

impl Serialize for LogEntry {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Command(command) => Serialize::serialize(command, serializer),
            Self::Later(bytes) => Format1Command::Later(bytes.clone()).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for LogEntry {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let command = match with_format(1, || Format1Command::deserialize(deserializer))? {
            Format1Command::Later(bytes) => return Ok(Self::Later(bytes)),
            Format1Command::Format7(command) => command,
            command => ControlCommand::Old(OldCommand(Box::new(command))),
        };
        Ok(Self::Command(Box::new(command)))
    }
}

impl ControlState {
    /// Drops the result, because the leader that would have replied with it is gone.
    pub(super) fn apply_old_command(&mut self, OldCommand(command): OldCommand) {
        match *command {
            Format1Command::Format2(command)
            | Format1Command::Format3(command)
            | Format1Command::Format4(command)
            | Format1Command::Format5(command)
            | Format1Command::Format6(command) => {
                _ = self.execute_command(command);
            }
            command => self.apply_format_1(command),
        }
    }

    /// Completes the migration of the tables if `command` is the first one of a newer format.
    pub(super) fn enter_format_of(&mut self, command: &ControlCommand) {
        let format = match command {
            ControlCommand::Old(OldCommand(command)) => match **command {
                Format1Command::Format6(_) => 6,
                Format1Command::Format5(_) => 5,
                Format1Command::Format4(_) => 4,
                Format1Command::Format3(_) => 3,
                Format1Command::Format2(_) => 2,
                _ => 1,
            },
            _ => LAST_FORMAT,
        };
        if self.format != LAST_FORMAT && self.format != format {
            self.tables = self.copy_migrated_tables();
        }
        self.format = format;
        // A replica that has restored a snapshot does not know the format of the last command.
        if self.format >= 4 && !std::mem::replace(&mut self.tables.has_entered_format_4, true) {
            self.migrate_format_3_holds();
        }
    }

    /// Returns the tables as they would be restored from a snapshot in the format of the last command.
    pub fn copy_migrated_tables(&self) -> Tables {
        if self.format == LAST_FORMAT {
            return self.tables.clone();
        }
        with_format(self.format, || codec::decode(&codec::encode(&self.tables)))
            .expect("tables decode in the format that encoded them")
    }
}
