//! The handles of this worker that are not finished, and how each has ended.
//!
//! An exception or a panic ends only its thread. If the worker then finished its own process, it would
//! never be restarted, and nothing would complete the work of that thread. And if the own handle has
//! ended, a thread that waits on a further handle keeps the worker from its exit and its restart.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use tuplelog_session::{OpenMode, Session, SessionOptions};

use crate::{AsyncProcess, Error, OpenOptions, Result};

/// How long further handles may make calls after the own handle has crashed or suspended. In this time
/// the program may open that again, or let its threads save their checkpoints.
const ORPHAN_TIMEOUT: Duration = Duration::from_secs(20);

/// The space and the name of a process.
type Key = (String, String);

#[derive(Default)]
struct Handle {
    /// The seed of the newest session of the process. That fences the older ones, whose ends are ignored.
    seed: u64,
    /// Whether it is the process that the worker was assigned.
    is_own: bool,
    is_closed: bool,
    has_crashed: bool,
}

#[derive(Default)]
struct Handles {
    records: BTreeMap<Key, Handle>,
    /// When the own handle crashed or suspended, unless it has been opened since. The process id
    /// excludes a forked child, which would not learn of that open.
    orphaned_at: Option<(u32, Instant)>,
}

static HANDLES: Mutex<Handles> =
    Mutex::new(Handles { records: BTreeMap::new(), orphaned_at: None });
/// Whether `HANDLES` has an `orphaned_at`, which spares each call the lock.
static IS_ORPHANED: AtomicBool = AtomicBool::new(false);

fn with_handles<T>(action: impl FnOnce(&mut Handles) -> T) -> T {
    let _guard = crate::defer_fork();
    let mut handles = HANDLES.lock().unwrap_or_else(PoisonError::into_inner);
    let result = action(&mut handles);
    IS_ORPHANED.store(handles.orphaned_at.is_some(), Ordering::Relaxed);
    result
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
        self.orphaned_at.take_if(|_| options.assignment.is_some());
        let handle = self.records.entry(key).or_default();
        handle.seed = options.seed;
        handle.is_closed
    }

    fn record_open(&mut self, options: &SessionOptions) {
        if let Some(key) = build_key(options) {
            let is_own = options.assignment.is_some();
            self.records.insert(key, Handle { seed: options.seed, is_own, ..Handle::default() });
        }
    }

    fn record_end(&mut self, session: &Session, is_unwinding: bool, now: Instant) {
        let (options, failure) = (session.options(), session.failure());
        let Some(key) = build_key(options) else { return };
        let Some(handle) = self.records.get_mut(&key).filter(|it| it.seed == options.seed) else {
            return;
        };
        if session.is_finished() || matches!(failure, Some(Error::AlreadyFinished { .. })) {
            self.records.remove(&key);
            // No later worker would continue the further handles.
            self.orphaned_at.take_if(|_| options.assignment.is_some());
            return;
        }
        let has_crashed = has_crashed(session, is_unwinding);
        handle.is_closed |=
            session.incarnation().0 > 0 && !matches!(failure, Some(Error::Fenced { .. }));
        if options.assignment.is_none() {
            handle.has_crashed |= has_crashed;
        } else if has_crashed || matches!(failure, Some(Error::Suspended { .. })) {
            self.orphaned_at.get_or_insert((std::process::id(), now));
        }
    }

    fn record_program_crash(&mut self, now: Instant) {
        if self.records.values().any(|handle| handle.is_own) {
            self.orphaned_at.get_or_insert((std::process::id(), now));
        }
    }

    fn list_crashed(&self) -> Vec<Key> {
        let crashed = self.records.iter().filter(|(_, handle)| handle.has_crashed);
        crashed.map(|(key, _)| key.clone()).collect()
    }

    fn is_orphan_timeout_over(&self, now: Instant) -> bool {
        self.orphaned_at
            .is_some_and(|(pid, time)| pid == std::process::id() && now >= time + ORPHAN_TIMEOUT)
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
    with_handles(|handles| handles.record_end(session, is_unwinding, Instant::now()));
}

/// Records that an exception has ended the main thread, while the runtime waits for the other threads.
/// That is a crash of the worker's own handle, unless it has finished.
pub fn record_program_crash() {
    with_handles(|handles| handles.record_program_crash(Instant::now()));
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

/// Fails the call of a further handle whose worker should have exited.
pub(crate) fn fail_orphaned_call(session: &mut Session) {
    if IS_ORPHANED.load(Ordering::Relaxed)
        && session.is_in_call()
        && session.options().assignment.is_none()
        && build_key(session.options()).is_some()
        && with_handles(|handles| handles.is_orphan_timeout_over(Instant::now()))
    {
        session.fail(Error::Refused(format!(
            "the worker's own process crashed or was suspended over {ORPHAN_TIMEOUT:?} ago, and has \
             not been opened again; exit, and the next worker recovers every handle"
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
        with_handles(|handles| handles.records.remove(&(space, name)));
    }
}

/// Refuses the `finish` of the worker's own process after the crash of a further handle.
pub(crate) fn check_finish(session: &Session) -> Result<()> {
    if session.options().assignment.is_none() || session.is_finished() {
        return Ok(());
    }
    with_handles(|handles| handles.list_crashed()).first().map_or(Ok(()), |(_, name)| {
        Err(Error::Refused(format!(
            "cannot finish: an error has closed the handle {name:?} of this worker before its \
             `finish`; exit, and the next worker recovers both"
        )))
    })
}

#[cfg(test)]
mod tests {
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
        handles.record_end(&session, false, Instant::now());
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

        handles.record_end(&failed, false, Instant::now());

        assert_eq!(handles.list_crashed(), []);
    }

    #[test]
    fn further_handles_are_orphaned_until_the_own_one_is_opened_again() {
        let options = SessionOptions { assignment: WORKER, ..build_options(1) };
        let start_time = Instant::now();
        let (mut handles, _) = fail_open(options.clone(), Error::Suspended { process: "".into() });
        let end_time = Instant::now() + ORPHAN_TIMEOUT;
        assert!(!handles.is_orphan_timeout_over(start_time));
        assert!(handles.is_orphan_timeout_over(end_time));
        let orphaned_at = handles.orphaned_at.map(|(pid, time)| (pid + 1, time));
        let forked_child = Handles { orphaned_at, ..Handles::default() };
        assert!(!forked_child.is_orphan_timeout_over(end_time));

        handles.record_open_start(&options);

        assert!(!handles.is_orphan_timeout_over(end_time));
    }
}
