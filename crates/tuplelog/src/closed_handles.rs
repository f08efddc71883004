//! The handles of this worker that are not finished, and how each has ended.
//!
//! An exception or a panic ends only its thread. If the worker then finished its own process, it would
//! never be restarted, and nothing would complete the work of that thread. And if the own handle has
//! ended, a thread that waits on a further handle keeps the worker from its exit and its restart.
//! So does one that waits for a tuple of a crashed handle.

mod crash_records;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tuplelog_protocol::ids::{ProcessId, Sequence};
use tuplelog_protocol::job::is_shell_process_name;
use tuplelog_protocol::limits::MAX_PAGE_LENGTH;
use tuplelog_session::{OpenMode, Session, SessionOptions};

use self::crash_records::{Crash, CrashRecords};
use crate::{AsyncProcess, Error, OpenOptions, Result};

/// How long further handles may make calls after the own handle has crashed or suspended. In this time
/// the program may open that again, or let its threads save their checkpoints.
const ORPHAN_TIMEOUT: Duration = Duration::from_secs(20);
/// How long a call may wait once the crash of a further handle is older than `ORPHAN_TIMEOUT`.
const BLOCKED_CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// The minimum interval between two reads of the crash records for one handle.
const CRASH_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// The space and the name of a process.
type Key = (String, String);

#[derive(Default)]
struct Handle {
    /// The seed of the newest session of the process. That fences the older ones, whose ends are ignored.
    seed: u64,
    /// When the open of that session began, by `read_clock`.
    open_time: Duration,
    /// The OS process that has opened it, if it is the process that the worker was assigned.
    own_pid: Option<u32>,
    is_closed: bool,
    /// The id of a further handle that was closed or interrupted, without an exception or a panic.
    closed_id: Option<ProcessId>,
    has_unwound: bool,
    /// Whether the crash of the newest session has been recorded. Another OS process may remove that record.
    is_crash_recorded: bool,
    next_check_time: Duration,
    /// The call in which it last found an expired crash, and when it first did.
    observed_call: Option<(Sequence, Duration)>,
}

#[derive(Default)]
struct Handles {
    records: BTreeMap<Key, Handle>,
    /// Each stays until its handle is opened again or finished. The `suspend` of the own one counts too.
    crashes: CrashRecords,
}

static HANDLES: Mutex<Handles> =
    Mutex::new(Handles { records: BTreeMap::new(), crashes: CrashRecords::EMPTY });
/// No crash reaches `ORPHAN_TIMEOUT` before this time of `read_clock`, which spares calls the records.
static EARLIEST_TIMEOUT_SECONDS: AtomicU64 = AtomicU64::new(0);

fn with_handles<T>(action: impl FnOnce(&mut Handles) -> T) -> T {
    let _guard = crate::defer_fork();
    action(&mut HANDLES.lock().unwrap_or_else(PoisonError::into_inner))
}

/// Unlike an `Instant`, its result can be passed to another OS process.
fn read_clock() -> Duration {
    Duration::try_from(clock_gettime(ClockId::Monotonic)).unwrap_or_default()
}

/// Returns `None` unless the handle belongs to a worker.
fn build_key(options: &SessionOptions) -> Option<Key> {
    (options.worker.is_some() && options.mode == OpenMode::Recover)
        .then(|| (options.space.clone(), options.name.clone()))
}

/// Returns whether `session` has ended with work that only its next incarnation can complete.
fn has_crashed(session: &Session, is_unwinding: bool) -> bool {
    match session.failure() {
        Some(Error::AlreadyFinished { .. }) => false,
        // A handle of a standby is fenced by itself, even after another one has promoted the worker.
        Some(Error::Fenced { .. }) => session.options().standby.is_some(),
        Some(Error::Suspended { .. }) => is_unwinding,
        None | Some(Error::Interrupted) => is_unwinding || is_new_further_handle(session),
        // The next worker would get the same refusal of its open.
        Some(Error::Refused(_) | Error::Configuration(_) | Error::Authentication(_)) => {
            session.incarnation().0 > 0
        }
        Some(_) => true,
    }
}

/// Returns whether `session` is the first incarnation of a further handle.
///
/// The client does not see an error that the program returns, so any close may be a crash. But a program may
/// also close a handle, or interrupt a listener, and complete it after its own `finish`. So such an end
/// restarts the worker only once.
fn is_new_further_handle(session: &Session) -> bool {
    session.options().assignment.is_none() && session.incarnation().0 == 1
}

impl Handles {
    fn record_open_start(&mut self, options: &SessionOptions) -> bool {
        let Some(key) = build_key(options) else { return false };
        if options.assignment.is_some() {
            self.crashes.remove(&None);
        }
        let handle = self.records.entry(key).or_default();
        (handle.seed, handle.is_crash_recorded) = (options.seed, false);
        handle.open_time = read_clock();
        handle.is_closed
    }

    fn record_open(&mut self, options: &SessionOptions) {
        if let Some(key) = build_key(options) {
            let own_pid = options.assignment.map(|_| std::process::id());
            self.crashes.remove(&own_pid.is_none().then(|| key.clone()));
            let handle = self.records.entry(key).or_default();
            let open_time = handle.open_time;
            *handle = Handle { seed: options.seed, open_time, own_pid, ..Handle::default() };
        }
    }

    fn record_end(&mut self, session: &Session, is_unwinding: bool, now: Duration) {
        let (options, failure) = (session.options(), session.failure());
        let Some(key) = build_key(options) else { return };
        let Some(handle) = self.records.get_mut(&key).filter(|it| it.seed == options.seed) else {
            return;
        };
        let crash_key = options.assignment.is_none().then(|| key.clone());
        if session.is_finished() || matches!(failure, Some(Error::AlreadyFinished { .. })) {
            self.records.remove(&key);
            // After the own `finish`, no later worker would continue the further handles.
            self.crashes.remove(&crash_key);
            return;
        }
        handle.has_unwound |= is_unwinding;
        let is_plain_close =
            !handle.has_unwound && matches!(failure, None | Some(Error::Interrupted));
        handle.closed_id = (is_plain_close && crash_key.is_some() && session.incarnation().0 > 0)
            .then(|| session.process_id());
        let has_crashed = has_crashed(session, is_unwinding);
        handle.is_closed |=
            session.incarnation().0 > 0 && !matches!(failure, Some(Error::Fenced { .. }));
        let is_suspended = matches!(failure, Some(Error::Suspended { .. }));
        let starts_timeout = match crash_key {
            None if has_crashed || is_suspended => true,
            // No successor opens the handle of a shell command.
            Some(_) if has_crashed && !is_shell_process_name(&options.name) => match failure {
                None => is_unwinding,
                Some(error) => !is_suspended && !matches!(error, Error::Interrupted),
            },
            _ => return,
        };
        if !std::mem::replace(&mut handle.is_crash_recorded, true) {
            // A program may handle an exception that each replay repeats, so that costs only one restart.
            let ends_calls = crash_key.is_none()
                || session.incarnation().0 == 1
                || matches!(failure, Some(Error::Unavailable { .. }));
            let time = starts_timeout.then_some(now);
            self.crashes.insert(Crash { ends_calls, ..Crash::new(crash_key, time) });
        }
    }

    /// Returns the worker's own handle, if this OS process has opened it and has not finished it.
    fn find_own_handle(&mut self) -> Option<&mut Handle> {
        self.records.values_mut().find(|handle| handle.own_pid == Some(std::process::id()))
    }

    fn record_program_crash(&mut self, now: Duration) {
        if let Some(handle) = self.find_own_handle()
            && !std::mem::replace(&mut handle.is_crash_recorded, true)
        {
            self.crashes.insert(Crash::new(None, Some(now)));
        }
    }

    fn list_crashed(&self) -> Vec<Key> {
        self.crashes.list_crashes().into_iter().filter_map(|crash| crash.key).collect()
    }

    /// Returns a crashed further handle, other than those whose `closed_id` the control shard checks.
    fn find_unreported_crash(&self) -> Option<Key> {
        let is_reported =
            |key: &Key| self.records.get(key).is_some_and(|it| it.closed_id.is_some());
        (self.crashes.list_crashes().into_iter()).find_map(|Crash { key, time, .. }| {
            key.filter(|key| time.is_some() || !is_reported(key))
        })
    }

    /// Returns the keys of the crashes that are older than `ORPHAN_TIMEOUT` and affect a handle with
    /// `open_time`, the own one first.
    fn list_expired_crashes(&self, open_time: Duration, now: Duration) -> Vec<Option<Key>> {
        let mut crashes = self.crashes.list_crashes();
        crashes.retain(|crash| crash.ends_calls);
        let oldest_time = crashes.iter().filter_map(|crash| crash.time).fold(now, Duration::min);
        EARLIEST_TIMEOUT_SECONDS.store((oldest_time + ORPHAN_TIMEOUT).as_secs(), Ordering::Relaxed);
        crashes.retain(|crash| crash.time.is_some_and(|time| now >= time + ORPHAN_TIMEOUT));
        crashes.retain(|crash| crash.affects_handle(open_time));
        crashes.sort_by_key(|crash| crash.key.is_some());
        crashes.into_iter().map(|crash| crash.key).collect()
    }

    /// Describes the crash for which the current call of `session` must fail, if there is one.
    fn find_fatal_crash(&mut self, session: &Session, now: Duration) -> Option<String> {
        let key = build_key(session.options()).filter(|(_, name)| !is_shell_process_name(name))?;
        let handle = self.records.get(&key).filter(|handle| now >= handle.next_check_time)?;
        let crash_key = self.list_expired_crashes(handle.open_time, now).into_iter().next();
        let can_restart = self.find_own_handle().is_some();
        let handle = self.records.get_mut(&key)?;
        handle.next_check_time = now + CRASH_CHECK_INTERVAL;
        handle.observed_call.take_if(|call| call.0 != session.sequence() || crash_key.is_none());
        let Some((_, name)) = crash_key? else {
            let is_further_handle = session.options().assignment.is_none();
            return is_further_handle
                .then(|| "the worker's own process crashed or was suspended".into());
        };
        let (_, start_time) = *handle.observed_call.get_or_insert((session.sequence(), now));
        (can_restart && now >= start_time + BLOCKED_CALL_TIMEOUT)
            .then(|| format!("the handle {name:?} of this worker crashed"))
    }
}

/// Records that an open with `options` starts, and returns whether this worker has closed that process.
pub(crate) fn record_open_start(options: &SessionOptions) -> bool {
    with_handles(|handles| handles.record_open_start(options))
}

/// Records that the open of `session` has completed.
pub(crate) fn record_open(session: &Session) {
    with_handles(|handles| handles.record_open(session.options()));
    // The failure may have been recorded before this.
    if session.failure().is_some() {
        record_end(session, false);
    }
}

/// Records the failure or the close of `session`. `is_unwinding` means that an exception or a panic
/// causes it.
pub(crate) fn record_end(session: &Session, is_unwinding: bool) {
    with_handles(|handles| handles.record_end(session, is_unwinding, read_clock()));
}

/// Records that an exception has ended the main thread, while the runtime waits for the other threads.
/// That is a crash of the worker's own handle, unless it has finished.
pub fn record_program_crash() {
    with_handles(|handles| handles.record_program_crash(read_clock()));
}

/// Records that `session` has finished.
pub(crate) fn record_finish(session: &Session) {
    if session.options().assignment.is_some() {
        record_end(session, false);
    }
}

/// Fences a call that has no request, once this OS process has opened its handle again.
pub(crate) fn fence_replaced_call(session: &mut Session) {
    if session.is_waiting_past_finish()
        && let Some(key) = build_key(session.options())
        && with_handles(|it| it.records.get(&key).map(|it| it.seed)) != Some(session.options().seed)
    {
        session.fail(Error::Fenced { process: key.1, current: session.incarnation().next() });
    }
}

/// Fails a call that keeps its worker from the restart that a crashed handle needs.
pub(crate) fn fail_orphaned_call(session: &mut Session) {
    let options = session.options();
    if !session.is_in_call() || options.worker.is_none() || options.mode != OpenMode::Recover {
        return;
    }
    let now = read_clock();
    if now.as_secs() < EARLIEST_TIMEOUT_SECONDS.load(Ordering::Relaxed) {
        return;
    }
    if let Some(cause) = with_handles(|handles| handles.find_fatal_crash(session, now)) {
        session.fail(Error::Refused(format!(
            "{cause} over {ORPHAN_TIMEOUT:?} ago, and has not been opened again; exit, and the next \
             worker recovers every handle"
        )));
    }
}

/// Forgets the crashed handles that another OS process has finished, if `process` is the worker's own.
pub(crate) async fn forget_finished_handles(process: &mut AsyncProcess) {
    let get_deadline = |session: &Session| {
        (session.options().assignment.is_some()).then_some(session.options().deadline)
    };
    let Some(deadline) = process.inspect_session(get_deadline) else { return };
    for (space, name) in with_handles(|handles| handles.list_crashed()) {
        let mut options = OpenOptions::new().space(&space).name(&name);
        if let Some(deadline) = deadline {
            options = options.deadline(deadline);
        }
        let result = Box::pin(options.mode(OpenMode::ReadOnlyReplay).open_async()).await;
        let is_finished = match result {
            Ok(replay) => replay.inspect_session(Session::is_replaying_finished_handle),
            Err(error) => matches!(error, Error::AlreadyFinished { .. }),
        };
        if !is_finished {
            return;
        }
        let key = (space, name);
        with_handles(|handles| {
            handles.records.remove(&key);
            handles.crashes.remove(&Some(key));
        });
    }
}

/// Tells `session`, whose `finish` starts, of the closed handles, if it is the worker's own.
pub(crate) fn prepare_finish(session: &mut Session) {
    if session.options().assignment.is_some() {
        session.set_closed_handles(with_handles(|handles| {
            handles.records.values().filter_map(|it| it.closed_id).take(MAX_PAGE_LENGTH).collect()
        }));
    }
}

/// Refuses the `finish` of the worker's own process after the crash of a further handle.
pub(crate) fn check_finish(session: &Session) -> Result<()> {
    if session.options().assignment.is_none() || session.is_finished() {
        return Ok(());
    }
    with_handles(|handles| handles.find_unreported_crash()).map_or(Ok(()), |(_, name)| {
        Err(Error::Refused(format!(
            "cannot finish: an error has closed the handle {name:?} of this worker before its \
             `finish`; exit, and the next worker recovers both"
        )))
    })
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use tuplelog_protocol::ids::{AssignmentEpoch, Incarnation, ProcessId, ShardId};
    use tuplelog_protocol::job::AssignmentId;

    use super::*;

    const WORKER: Option<AssignmentId> =
        Some(AssignmentId { process: ProcessId(1), epoch: AssignmentEpoch(1) });

    fn build_options(seed: u64) -> SessionOptions {
        SessionOptions { worker: WORKER, ..SessionOptions::new("test", "tile", seed) }
    }

    fn fail_open(options: SessionOptions, error: Error) -> (Handles, Session) {
        let mut handles = Handles::default();
        handles.record_open_start(&options);
        let mut session = Session::new(options, Instant::now()).unwrap();
        session.fail(error);
        handles.record_end(&session, false, Duration::ZERO);
        (handles, session)
    }

    fn build_outage() -> Error {
        Error::Unavailable { shard: ShardId::CONTROL, duration: Duration::ZERO, cause: "".into() }
    }

    #[test]
    fn failure_is_a_crash_if_the_next_worker_can_recover_from_it() {
        let fenced = Error::Fenced { process: "tile".into(), current: Incarnation(1) };
        for (standby, error, expected_count) in [
            (None, build_outage(), 1),
            (WORKER, fenced.clone(), 1),
            (None, fenced, 0),
            (None, Error::AlreadyFinished { process: "tile".into() }, 0),
            (None, Error::Refused("the space is reserved".into()), 0),
        ] {
            let (handles, _) = fail_open(SessionOptions { standby, ..build_options(1) }, error);
            assert_eq!(handles.list_crashed().len(), expected_count);
        }
    }

    #[test]
    fn close_of_a_failed_handle_is_ignored_after_it_was_opened_again() {
        let (mut handles, failed) = fail_open(build_options(1), build_outage());
        handles.record_open_start(&build_options(2));
        assert_eq!(handles.list_crashed().len(), 1);
        handles.record_open(&build_options(2));

        handles.record_end(&failed, false, Duration::ZERO);

        assert_eq!(handles.list_crashed(), []);
    }

    #[test]
    fn further_handles_are_orphaned_until_the_own_one_is_opened_again() {
        let options = SessionOptions { assignment: WORKER, ..build_options(1) };
        let (mut handles, _) = fail_open(options.clone(), Error::Suspended { process: "".into() });
        assert_eq!(handles.list_expired_crashes(Duration::ZERO, ORPHAN_TIMEOUT / 2), []);
        assert_eq!(handles.list_expired_crashes(Duration::ZERO, ORPHAN_TIMEOUT), [None]);

        handles.record_open_start(&options);

        assert_eq!(handles.list_expired_crashes(Duration::ZERO, ORPHAN_TIMEOUT), []);
    }
}
