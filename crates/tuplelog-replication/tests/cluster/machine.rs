//! A state machine that records its history and keeps a queue of payloads.

use std::cell::Cell;
use std::collections::VecDeque;
use std::io;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tuplelog_protocol::codec::{self, DecodeError, Payload};
use tuplelog_protocol::ids::PayloadId;
use tuplelog_state::{PayloadChange, StateMachine, StateSnapshot};

thread_local! {
    /// The number of payloads that a state retains.
    pub static QUEUE_LENGTH: Cell<usize> = const { Cell::new(100) };
    /// The upper limit of the length of a payload.
    pub static MAX_PAYLOAD_BYTES: Cell<usize> = const { Cell::new(400) };
    /// How many more applications of [`Command::Panic`] do panic. Each test has its own thread.
    pub static REMAINING_PANIC_COUNT: Cell<u32> = const { Cell::new(0) };
    /// How many more restorations of a snapshot panic.
    pub static REMAINING_RESTORE_PANIC_COUNT: Cell<u32> = const { Cell::new(0) };
    /// Returns the memory of a state with the given number of commands.
    pub static MEMORY_ESTIMATOR: Cell<fn(u64) -> u64> = const { Cell::new(|count| count) };
}

#[derive(Serialize, Deserialize)]
pub enum Command {
    Put {
        command_id: u64,
        payload: Payload,
    },
    /// A put of command 0, which panics halfway if [`REMAINING_PANIC_COUNT`] allows.
    Panic {
        payload: Payload,
    },
}

impl Command {
    pub fn panic() -> Self {
        Self::Panic { payload: Payload(build_payload(0)) }
    }

    pub fn put(command_id: u64) -> Self {
        Self::Put { command_id, payload: Payload(build_payload(command_id)) }
    }
}

pub fn build_payload(command_id: u64) -> Bytes {
    let mut rng = fastrand::Rng::with_seed(command_id);
    let mut bytes = vec![0; rng.usize(1..MAX_PAYLOAD_BYTES.get())];
    rng.fill(&mut bytes);
    bytes.into()
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Recorder {
    /// The id of every command so far.
    pub history: Vec<u64>,
    /// The retained payloads, and the ids of their commands.
    pub payloads: VecDeque<(PayloadId, u64)>,
}

impl StateMachine for Recorder {
    type Command = Command;
    /// The index of the command in the history.
    type Output = usize;

    fn apply(&mut self, command: Command, payload_changes: &mut Vec<PayloadChange>) -> usize {
        let (command_id, payload) = match command {
            Command::Put { command_id, payload } => (command_id, payload),
            Command::Panic { payload } => (0, payload),
        };
        self.history.push(command_id);
        if command_id == 0 && REMAINING_PANIC_COUNT.get() > 0 {
            REMAINING_PANIC_COUNT.set(REMAINING_PANIC_COUNT.get() - 1);
            panic!("as the test asked");
        }
        let payload_id = PayloadId(self.history.len() as u64);
        self.payloads.push_back((payload_id, command_id));
        payload_changes.push(PayloadChange::Retain(payload_id, payload.0));
        if self.payloads.len() > QUEUE_LENGTH.get() {
            // Not always the oldest, so that some payloads outlive many snapshots.
            let (released, _) =
                self.payloads.remove(command_id as usize % QUEUE_LENGTH.get()).unwrap();
            payload_changes.push(PayloadChange::Release(released));
        }
        self.history.len() - 1
    }

    fn capture_snapshot(&self) -> Box<dyn StateSnapshot> {
        Box::new(self.clone())
    }

    fn restore_snapshot(snapshot: &Bytes) -> Result<Self, DecodeError> {
        let panic_count = REMAINING_RESTORE_PANIC_COUNT.get();
        REMAINING_RESTORE_PANIC_COUNT.set(panic_count.saturating_sub(1));
        assert_eq!(panic_count, 0, "as the test asked");
        codec::decode(snapshot)
    }

    fn estimate_memory_bytes(&self) -> u64 {
        MEMORY_ESTIMATOR.get()(self.history.len() as u64)
    }
}

impl StateSnapshot for Recorder {
    fn write_to(&self, writer: &mut dyn io::Write) -> io::Result<()> {
        writer.write_all(&codec::encode(self))
    }
}
