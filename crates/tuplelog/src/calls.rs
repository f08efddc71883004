//! The calls and accessors of a process, written once for both kinds of handle.

use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;
use tuplelog_protocol::call::Access;
use tuplelog_protocol::gang::WorkerShape;
use tuplelog_protocol::ids::{Incarnation, ProcessId, Sequence};
use tuplelog_protocol::tuple::{Template, Tuple};
use tuplelog_protocol::value::Value;
use tuplelog_session::{Call, CallOutput, CheckpointData, Durability, RecoveryStatistics, Session};

use crate::transfers::match_reader::MatchWait;
use crate::{
    AsyncProcess, CheckpointBuilder, Error, Group, Process, Reduction, Result, Selection, Variables,
};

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

    /// Starts a [`put_and_take_each`](Self::put_and_take_each) that continues while the program
    /// computes. Until [`wait_exchange`](Self::wait_exchange), calls and checkpoints are refused.
    fn start_exchange(tuples: Vec<Tuple>, templates: &[Template]) -> () {
        process.start_overlapped_call(Call::PutAndTakeEach(tuples, templates.to_vec()))
    }

    /// Waits until the tuples of [`start_exchange`](Self::start_exchange) are durable, and returns
    /// one match for each of its templates.
    fn wait_exchange() -> Vec<Tuple> {
        async {
            let output = process.wait_for_overlapped_call().await?;
            Ok(expect_tuples(output).expect("the output of an exchange is `Tuples`"))
        }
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

    /// Puts the tuple of `fields` and one more: the bytes of the file `path`, which may have any length.
    /// The file must be closed, and a replay must find the same contents.
    fn put_file(fields: Tuple, path: impl Into<PathBuf>) -> () {
        process.run_put_file(fields, path.into())
    }

    /// Takes a tuple whose fields match `template`, and are followed by bytes. Replaces the file `path` with
    /// those, atomically and durably, and returns the other fields, or `None` after `timeout`. A replay
    /// writes the file again.
    fn take_file(template: &Template, path: impl Into<PathBuf>, timeout: Option<Duration>) -> Option<Tuple> {
        process.download_file(template, Access::Take, path.into(), MatchWait::Timeout(timeout))
    }

    /// Like [`take_file`](Self::take_file), but the tuple stays in the space.
    fn read_file(template: &Template, path: impl Into<PathBuf>, timeout: Option<Duration>) -> Option<Tuple> {
        process.download_file(template, Access::Read, path.into(), MatchWait::Timeout(timeout))
    }

    /// Reads a match of `template`, or returns `None` after `timeout`. Each field whose pattern is
    /// [`FieldType::Array`](crate::FieldType::Array) is reduced to `selections`, one for each of its first
    /// dimensions. Only the chunks that the result needs are downloaded.
    fn read_slice(template: &Template, selections: &[Selection], timeout: Option<Duration>) -> Option<Tuple> {
        process.run_read_slice(template, selections, timeout)
    }

    /// Logs `value`, and returns the value of the first execution of this call. Pass clocks, seeds
    /// and file contents through it, so that a replay sees the same ones.
    fn record(value: impl Into<Value>) -> Value {
        process.run_call(Call::Record(value.into()), expect_value)
    }

    /// Adds the process `name`, which runs `command` without a shell, to the job of this process.
    /// A replay does not start it again.
    fn spawn(name: &str, command: impl IntoIterator<Item = impl AsRef<str>>) -> () {
        process.spawn_with_streams(name, command, 1)
    }

    /// Like [`spawn`](Self::spawn), for a command that opens `stream_count` streams, or with 0 never opens.
    fn spawn_with_streams(
        name: &str,
        command: impl IntoIterator<Item = impl AsRef<str>>,
        stream_count: u32
    ) -> () {
        process.spawn_with_shape(name, command, stream_count, WorkerShape::default())
    }

    /// Like [`spawn_with_streams`](Self::spawn_with_streams), for a worker with the machines and resources of `shape`.
    fn spawn_with_shape(
        name: &str,
        command: impl IntoIterator<Item = impl AsRef<str>>,
        stream_count: u32,
        shape: WorkerShape
    ) -> () {
        let command = command.into_iter().map(|argument| argument.as_ref().to_owned()).collect();
        process.run_call(Call::Spawn { name: name.to_owned(), command, stream_count, shape }, expect_done)
    }

    /// Declares that the program has accepted its restored checkpoint, or needs none. Each of several
    /// streams must call it before anything else, and no stream has an effect until all have. With one
    /// stream, any call implies it.
    fn complete_restore() -> () {
        process.run_complete_restore()
    }

    /// Starts to store `data` as the state after the last call, and returns without waiting for the
    /// upload. A replay flushes none until it ends.
    fn checkpoint(data: impl Into<Bytes>) -> () {
        process.run_checkpoint(CheckpointData::Memory(data.into()), Durability::Eventual)
    }

    /// Like [`checkpoint`](Self::checkpoint), but returns once the checkpoint is committed.
    fn checkpoint_and_wait(data: impl Into<Bytes>) -> () {
        process.run_checkpoint(CheckpointData::Memory(data.into()), Durability::Immediate)
    }

    /// Like [`checkpoint`](Self::checkpoint), with the contents of the file `path`. It is refused if
    /// the file is open for writing, changes meanwhile, or is in use by another handle.
    fn checkpoint_file(path: impl Into<PathBuf>) -> () {
        async {
            let data = process.read_restart_file(path.into()).await?;
            process.checkpoint(data).await
        }
    }

    /// Like [`checkpoint_file`](Self::checkpoint_file), but returns once it is committed.
    fn checkpoint_file_and_wait(path: impl Into<PathBuf>) -> () {
        async {
            let data = process.read_restart_file(path.into()).await?;
            process.checkpoint_and_wait(data).await
        }
    }

    /// Like [`checkpoint`](Self::checkpoint), with the tree below the directory `path`, which may have any
    /// size. It is refused if a file is open for writing, if anything changes meanwhile, or if another handle
    /// uses `path`. A tree above 64 MiB is copied to a temporary file beside `path`, and uploaded from there.
    fn checkpoint_directory(path: impl Into<PathBuf>) -> () {
        process.run_directory_checkpoint(path.into(), Durability::Eventual)
    }

    /// Like [`checkpoint_directory`](Self::checkpoint_directory), but returns once it is committed. It needs
    /// no temporary file, so a change of a large tree during the upload fails the handle.
    fn checkpoint_directory_and_wait(path: impl Into<PathBuf>) -> () {
        process.run_directory_checkpoint(path.into(), Durability::Immediate)
    }

    /// Replaces the directory `path` with the tree of the restored checkpoint, and returns whether there is
    /// one. Files that the tree lacks are moved to `PATH.displaced-N`. It must precede the first checkpoint,
    /// and treats `path` as [`restore_file`](Self::restore_file) does.
    fn restore_directory(path: impl AsRef<Path>) -> bool {
        process.run_directory_restore(path.as_ref())
    }

    /// Returns the path at which to write the file that [`publish`](Self::publish) then renames to
    /// `path`. It has the same file name, in a hidden directory beside `path` that no other handle
    /// uses. Calls must not depend on it.
    fn create_staging_path(path: impl AsRef<Path>) -> PathBuf {
        std::future::ready(process.stage_file(path.as_ref()))
    }

    /// Renames the closed file at the [staging path](Self::create_staging_path) of `path` to `path`, and
    /// returns once that is durable. The call is logged: a replay only recreates a missing file, and a
    /// fenced incarnation replaces no newer one.
    fn publish(path: impl AsRef<Path>) -> () {
        process.publish_staged_file(path.as_ref())
    }

    /// Replaces the file `path` with the restored checkpoint, and returns whether there is one. It waits
    /// while an earlier incarnation still has `path`, and is refused while any other handle uses it. Neither
    /// can happen to [`restart_path`](Self::restart_path). Without a checkpoint, `path` gets what it had at
    /// the first start.
    fn restore_file(path: impl AsRef<Path>) -> bool {
        process.run_file_restore(path.as_ref())
    }

    /// Returns whether the job is being suspended. The answer is logged, so the program may branch on
    /// it. A suspension waits until a process that has called this calls [`suspend`](Self::suspend).
    fn is_suspend_requested() -> bool {
        process.run_call(Call::IsSuspendRequested, |output| Some(expect_value(output)? == Value::Bool(true)))
    }

    /// Commits `data` as a durable checkpoint after which there is nothing to replay, so any program
    /// that can read it may continue the process. The worker must then exit: later calls fail with
    /// [`Error::Suspended`](crate::Error::Suspended). In a running job, it is started again.
    fn suspend(data: impl Into<Bytes>) -> () {
        async {
            process.run_checkpoint(CheckpointData::Memory(data.into()), Durability::Final).await?;
            process.confirm_restores()
        }
    }

    /// Like [`suspend`](Self::suspend), with the contents of the file `path`.
    fn suspend_file(path: impl Into<PathBuf>) -> () {
        async {
            let data = process.read_restart_file(path.into()).await?;
            process.suspend(data).await
        }
    }

    /// Like [`suspend`](Self::suspend), with the tree below the directory `path`.
    fn suspend_directory(path: impl Into<PathBuf>) -> () {
        async {
            process.run_directory_checkpoint(path.into(), Durability::Final).await?;
            process.confirm_restores()
        }
    }

    /// Declares the work of this stream complete. A worker is finished once all its streams are, and it
    /// exits with 0; any other end restarts it. An external process finishes at once, which frees its
    /// log. The name of a finished process cannot be opened again. A `finish` during a panic fails.
    fn finish() -> () {
        process.run_finish()
    }
}

/// Runs a method of `Member`, and lets the members of an elastic group agree on its outcome.
macro_rules! run_collective {
    ($process:ident, $group:ident, $($call:tt)*) => {
        async {
            let result = $process.create_member($group)?.$($call)*.await;
            $process.conclude_collective(result).await
        }
    };
}

define_calls! {
    process;

    /// Waits until every member of the elastic group of this worker has called it or has ended, and returns
    /// the ranks of the members from now on, in order. All callers get the same list. A worker that
    /// `job scale` has added waits in its first call until the members make their next one. A worker whose
    /// rank is not in the list should [`finish`](Self::finish).
    fn update_members() -> Vec<u32> {
        process.agree_on_members()
    }

    /// Returns the ranks of the elastic group `group` that have not ended, and that `job scale` has not
    /// removed. It waits for no member, so callers may get different lists. The answer is logged.
    fn list_members(group: &str) -> Vec<u32> {
        process.record_active_ranks(group)
    }

    /// Like [`take`](Self::take), but returns `None` once the member `sender` of an elastic group has been
    /// retired or has finished, and the space has no match. `template` must bind its routing key.
    fn take_from(sender: &str, template: &Template) -> Option<Tuple> {
        process.match_from(sender, template, Access::Take)
    }

    /// Like [`take_from`](Self::take_from), but the tuple stays in the space.
    fn read_from(sender: &str, template: &Template) -> Option<Tuple> {
        process.match_from(sender, template, Access::Read)
    }

    /// Returns once every member of `group` has called it.
    ///
    /// In every collective, `None` is the group of the process in its job. All members must call the
    /// same collectives in the same order, and none returns before all have; see [`Error::Collective`](crate::Error::Collective).
    fn barrier(group: Option<&Group>) -> () {
        run_collective!(process, group, barrier())
    }

    /// Returns the `value` of rank `root`. That of another member is ignored.
    fn broadcast(value: Option<Value>, root: u32, group: Option<&Group>) -> Value {
        run_collective!(process, group, broadcast(value, root))
    }

    /// Returns the reduction of the values of all members, after promotion to a common type. The
    /// order of the operations depends only on the size of the group, so the bits are reproducible.
    fn allreduce(value: impl Into<Value>, operation: Reduction, group: Option<&Group>) -> Value {
        run_collective!(process, group, allreduce(value.into(), operation))
    }

    /// Like [`allreduce`](Self::allreduce), but members other than rank `root` get `None`.
    fn reduce(
        value: impl Into<Value>,
        operation: Reduction,
        root: u32,
        group: Option<&Group>
    ) -> Option<Value> {
        run_collective!(process, group, reduce(value.into(), operation, root))
    }

    /// Returns the least value of all members, and the lowest rank that has it. For arrays, both are
    /// arrays, element by element.
    fn minloc(value: impl Into<Value>, group: Option<&Group>) -> (Value, Value) {
        run_collective!(process, group, locate_extremum(value.into(), Reduction::Min))
    }

    /// Like [`minloc`](Self::minloc), for the greatest value.
    fn maxloc(value: impl Into<Value>, group: Option<&Group>) -> (Value, Value) {
        run_collective!(process, group, locate_extremum(value.into(), Reduction::Max))
    }

    /// Sends `values[rank]` to each rank, and returns what each rank has sent to this member.
    fn alltoall(values: Vec<Value>, group: Option<&Group>) -> Vec<Value> {
        run_collective!(process, group, alltoall(values))
    }

    /// Returns the values of all members in rank order to rank `root`, and `None` to the others.
    fn gather(value: impl Into<Value>, root: u32, group: Option<&Group>) -> Option<Vec<Value>> {
        run_collective!(process, group, gather(value.into(), root))
    }

    /// Returns the values of all members in rank order.
    fn allgather(value: impl Into<Value>, group: Option<&Group>) -> Vec<Value> {
        run_collective!(process, group, allgather(value.into()))
    }

    /// Returns `values[rank]` of rank `root`. The `values` of another member are ignored.
    fn scatter(values: Vec<Value>, root: u32, group: Option<&Group>) -> Value {
        run_collective!(process, group, scatter(values, root))
    }
}

macro_rules! define_accessors {
    ($($handle:ty),*) => {$(
        impl $handle {
            /// The newest surviving checkpoint of an earlier incarnation. The program resumes from it.
            pub fn restored_checkpoint(&self) -> Option<&[u8]> {
                self.as_async().identity.restored_checkpoint.as_deref()
            }

            /// Returns the restored checkpoint as a buffer that may outlive the handle.
            pub fn share_restored_checkpoint(&self) -> Option<Bytes> {
                self.as_async().identity.restored_checkpoint.clone()
            }

            /// Returns the variables of the restored checkpoint, if there is one. It must come from a
            /// [`CheckpointBuilder`](crate::CheckpointBuilder).
            pub fn restore_variables(&self) -> Result<Option<Variables>> {
                self.share_restored_checkpoint().as_ref().map(Variables::decode).transpose()
            }

            /// Returns a path for a restart file or directory that no other handle uses. Its parent is in
            /// `TMPDIR`, and is deleted with the handle. Calls must not depend on the path.
            pub fn restart_path(&self) -> Result<PathBuf> {
                self.as_async().lock_restart_files()?.create_private_path()
            }

            /// Returns a checkpoint without variables, in the memory of
            /// [`create_checkpoint_buffer`](Self::create_checkpoint_buffer).
            pub fn create_checkpoint_builder(&self) -> CheckpointBuilder {
                CheckpointBuilder::with_buffer(self.create_checkpoint_buffer())
            }

            /// Returns an empty buffer for the next [`checkpoint`](Self::checkpoint). It may overwrite
            /// the previous one, which makes a checkpoint due until this one has been saved.
            pub fn create_checkpoint_buffer(&self) -> crate::CheckpointBuffer {
                self.as_async().reuse_checkpoint_buffer()
            }

            /// Returns whether to call [`checkpoint`](Self::checkpoint) now. The answer is not
            /// logged, so it must decide nothing else.
            ///
            /// Only stream 0 may ask, and any other fails its handle. After true, every stream saves
            /// its part of the checkpoint.
            pub fn is_checkpoint_due(&self) -> bool {
                // A program that went on would never complete a checkpoint.
                let fail = |error: Error| self.as_async().fail_session(Error::Configuration(error.to_string()));
                self.query_checkpoint_due().map_err(fail).unwrap_or(false)
            }

            /// Like `is_checkpoint_due`, for a binding that can report a misuse at once.
            #[doc(hidden)]
            pub fn query_checkpoint_due(&self) -> Result<bool> {
                self.as_async().check_checkpoint_due()
            }

            /// Returns whether the handle belongs to a standby, and has yet to be promoted. The
            /// original worker may then still run. The answer is not logged, so it must decide no call.
            pub fn is_standby(&self) -> bool {
                self.as_async().inspect_session(|session| session.is_standby())
            }

            /// Tells `status` that the model is at `model_time`, and ends at `end_time`, both in `unit`. It
            /// is no call: it does not wait, nothing is logged, and a replay may omit it.
            pub fn report_progress(&self, model_time: f64, end_time: f64, unit: &str) -> Result<()> {
                self.as_async().record_progress(model_time, end_time, unit)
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

            /// The index of this stream among those of its worker.
            pub fn stream_index(&self) -> u32 {
                self.as_async().identity.stream_index
            }

            /// The number of streams of the worker, or 1 for an external process.
            pub fn stream_count(&self) -> u32 {
                self.as_async().identity.stream_count
            }

            /// The group of a collective that names none: that of the process in its job.
            pub fn default_group(&self) -> Result<Group> {
                Group::from_job(&self.as_async().identity)
            }

            /// Returns the index of this process in `group`. It makes no call.
            pub fn get_group_rank(&self, group: &Group) -> Result<u32> {
                Ok(self.as_async().bind_group(Some(group))?.rank())
            }

            /// Counts the opens of the process, from 1. Calls must not depend on it.
            pub fn incarnation(&self) -> Incarnation {
                self.as_async().identity.incarnation
            }

            /// The sequence number of the last completed call. An exchange completes in
            /// [`wait_exchange`](Self::wait_exchange), so a replay gets the same numbers.
            pub fn sequence(&self) -> Sequence {
                let process = self.as_async();
                process.exchange_start.unwrap_or_else(|| process.inspect_session(Session::sequence))
            }

            /// Returns whether calls still repeat the log. Calls must not depend on it.
            pub fn is_replaying(&self) -> bool {
                self.as_async().inspect_session(Session::is_replaying)
            }

            /// What the recovery of this incarnation has cost so far. Calls must not depend on it.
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

pub(crate) fn expect_done(output: CallOutput) -> Option<()> {
    matches!(output, CallOutput::Done).then_some(())
}

pub(crate) fn expect_tuple(output: CallOutput) -> Option<Option<Tuple>> {
    if let CallOutput::Tuple(tuple) = output { Some(tuple) } else { None }
}

pub(crate) fn expect_tuples(output: CallOutput) -> Option<Vec<Tuple>> {
    if let CallOutput::Tuples(tuples) = output { Some(tuples) } else { None }
}

fn expect_value(output: CallOutput) -> Option<Value> {
    if let CallOutput::Value(value) = output { Some(value) } else { None }
}
