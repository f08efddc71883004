//! The calls and accessors of a process, written once for both kinds of handle.

use std::time::{Duration, Instant};

use bytes::Bytes;
use tuplelog_protocol::ids::{Incarnation, ProcessId, Sequence};
use tuplelog_protocol::tuple::{Template, Tuple};
use tuplelog_protocol::value::Value;
use tuplelog_session::{Call, CallOutput, Durability, RecoveryStatistics, Session};

use crate::{AsyncProcess, Process, Result};

/// Defines each call on `AsyncProcess`, where `$this` is the handle and `$body` a future, and a
/// blocking call of the same name on `Process`.
macro_rules! define_calls {
    ($this:ident; $(
        $(#[$documentation:meta])*
        fn $name:ident($($argument:ident: $type:ty),*) -> $output:ty $body:block
    )*) => {
        impl AsyncProcess {$(
            $(#[$documentation])*
            pub async fn $name(&mut self, $($argument: $type),*) -> Result<$output> {
                let $this = self;
                $body.await
            }
        )*}

        impl Process {$(
            $(#[$documentation])*
            pub fn $name(&mut self, $($argument: $type),*) -> Result<$output> {
                self.block_on(async |process| process.$name($($argument),*).await)
            }
        )*}
    };
}

define_calls! {
    process;

    /// Adds `tuple` to the space, and returns once it is durable.
    fn put(tuple: Tuple) -> () {
        process.put_many(vec![tuple])
    }

    /// Adds `tuples` in one round trip. They may become visible in any order.
    fn put_many(tuples: Vec<Tuple>) -> () {
        process.run_call(Call::Put(tuples), expect_done)
    }

    /// Waits for a match of `template`, and removes it.
    fn take(template: &Template) -> Tuple {
        process.run_call(create_take(template, None), |output| expect_tuple(output).flatten())
    }

    /// Like [`take`](Self::take), but returns `None` after `timeout`. The outcome is logged, so a
    /// replay repeats it without waiting.
    fn take_timeout(template: &Template, timeout: Duration) -> Option<Tuple> {
        process.run_call(create_take(template, Some(timeout)), expect_tuple)
    }

    /// Removes a match of `template`, or returns `None` if the space has none.
    fn try_take(template: &Template) -> Option<Tuple> {
        process.take_timeout(template, Duration::ZERO)
    }

    /// Waits for a match of `template`, and returns it without removing it.
    fn read(template: &Template) -> Tuple {
        process.run_call(create_read(template, None), |output| expect_tuple(output).flatten())
    }

    /// Like [`read`](Self::read), but returns `None` after `timeout`.
    fn read_timeout(template: &Template, timeout: Duration) -> Option<Tuple> {
        process.run_call(create_read(template, Some(timeout)), expect_tuple)
    }

    /// Returns a match of `template` without removing it, or `None` if the space has none.
    fn try_read(template: &Template) -> Option<Tuple> {
        process.read_timeout(template, Duration::ZERO)
    }

    /// Takes one match per template, in the order of `templates`. Templates that bind their routing
    /// key share one round trip.
    fn take_each(templates: &[Template]) -> Vec<Tuple> {
        process.run_call(Call::TakeEach(templates.to_vec()), expect_tuples)
    }

    /// Does [`put_many`](Self::put_many) and [`take_each`](Self::take_each) in one round trip, as a
    /// halo exchange needs. A template may match before `tuples` are visible, but they are durable
    /// when the call returns.
    fn put_and_take_each(tuples: Vec<Tuple>, templates: &[Template]) -> Vec<Tuple> {
        process.run_call(Call::PutAndTakeEach(tuples, templates.to_vec()), expect_tuples)
    }

    /// Waits for a match of `template`, and removes up to `max_count` matches. It may return fewer
    /// than the space has.
    fn take_many(template: &Template, max_count: usize) -> Vec<Tuple> {
        let call = Call::TakeMany { template: template.clone(), max_count: max_count as u64 };
        process.run_call(call, expect_tuples)
    }

    /// Returns each match of `template` once, or `max_count` of them, without waiting for any. It is
    /// atomic per shard, not across shards.
    fn read_all(template: &Template, max_count: Option<usize>) -> Vec<Tuple> {
        let max_count = max_count.map(|count| count as u64);
        process.run_call(Call::ReadAll { template: template.clone(), max_count }, expect_tuples)
    }

    /// Logs `value`, and returns the value of the first execution of this call. Pass clocks, seeds
    /// and file contents through it, so that a replay sees the same ones.
    fn record(value: impl Into<Value>) -> Value {
        process.run_call(Call::Record(value.into()), expect_value)
    }

    /// Adds the process `name`, which runs `command` without a shell, to the job of this process.
    /// A replay does not start it again.
    fn spawn(name: &str, command: impl IntoIterator<Item = impl AsRef<str>>) -> () {
        let command = command.into_iter().map(|argument| argument.as_ref().to_owned()).collect();
        process.run_call(Call::Spawn { name: name.to_owned(), command }, expect_done)
    }

    /// Starts to store `data` as the state after the last call, and returns without waiting for the
    /// upload. During replay it does nothing.
    fn checkpoint(data: impl Into<Bytes>) -> () {
        process.run_checkpoint(data.into(), Durability::Eventual)
    }

    /// Like [`checkpoint`](Self::checkpoint), but returns once the checkpoint is committed.
    fn checkpoint_and_wait(data: impl Into<Bytes>) -> () {
        process.run_checkpoint(data.into(), Durability::Immediate)
    }

    /// Ends the logical process, and frees its log and checkpoints. Its name cannot be opened again.
    fn finish() -> () {
        process.run_call(Call::Finish, expect_done)
    }
}

macro_rules! define_accessors {
    ($($handle:ty),*) => {$(
        impl $handle {
            /// The newest surviving checkpoint of an earlier incarnation. The program resumes from it.
            pub fn restored_checkpoint(&self) -> Option<&[u8]> {
                self.as_async().identity.restored_checkpoint.as_deref()
            }

            /// Returns whether to call [`checkpoint`](Self::checkpoint) now. The answer is not
            /// logged, so it must decide nothing else.
            pub fn is_checkpoint_due(&self) -> bool {
                self.as_async().inspect_session(|session| session.is_checkpoint_due(Instant::now()))
            }

            /// Returns whether the handle belongs to a standby, and has yet to be promoted. The
            /// original worker may then still run. The answer is not logged, so it must decide no call.
            pub fn is_standby(&self) -> bool {
                self.as_async().inspect_session(|session| session.is_standby())
            }

            /// The name of the space.
            pub fn space(&self) -> &str {
                &self.as_async().identity.space
            }

            /// The name of the process.
            pub fn name(&self) -> &str {
                &self.as_async().identity.name
            }

            /// The id of the process.
            pub fn process_id(&self) -> ProcessId {
                self.as_async().identity.id
            }

            /// The index of the process in its group, if `TUPLELOG_RANK` gives it.
            pub fn rank(&self) -> Option<u32> {
                self.as_async().identity.group_position.map(|position| position.rank)
            }

            /// The number of processes in the group, if `TUPLELOG_SIZE` gives it.
            pub fn size(&self) -> Option<u32> {
                self.as_async().identity.group_position.map(|position| position.size)
            }

            /// Counts the opens of the process, from 1. Calls must not depend on it.
            pub fn incarnation(&self) -> Incarnation {
                self.as_async().identity.incarnation
            }

            /// The sequence number of the last completed call.
            pub fn sequence(&self) -> Sequence {
                self.as_async().inspect_session(Session::sequence)
            }

            /// Returns whether calls still repeat the log. Calls must not depend on it.
            pub fn is_replaying(&self) -> bool {
                self.as_async().inspect_session(Session::is_replaying)
            }

            /// What the recovery of this incarnation has cost so far.
            pub fn recovery_statistics(&self) -> RecoveryStatistics {
                self.as_async().inspect_session(Session::recovery_statistics)
            }
        }
    )*};
}

define_accessors!(AsyncProcess, Process);

fn create_take(template: &Template, timeout: Option<Duration>) -> Call {
    Call::Take { template: template.clone(), timeout }
}

fn create_read(template: &Template, timeout: Option<Duration>) -> Call {
    Call::Read { template: template.clone(), timeout }
}

fn expect_done(output: CallOutput) -> Option<()> {
    matches!(output, CallOutput::Done).then_some(())
}

fn expect_tuple(output: CallOutput) -> Option<Option<Tuple>> {
    if let CallOutput::Tuple(tuple) = output { Some(tuple) } else { None }
}

fn expect_tuples(output: CallOutput) -> Option<Vec<Tuple>> {
    if let CallOutput::Tuples(tuples) = output { Some(tuples) } else { None }
}

fn expect_value(output: CallOutput) -> Option<Value> {
    if let CallOutput::Value(value) = output { Some(value) } else { None }
}
