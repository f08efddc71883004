//! The processes that this worker has closed without finishing them, and has not opened again.
//!
//! An exception or a panic ends only its thread. If the worker then finished its own process, it would
//! never be restarted, and nothing would complete the work of that thread.

use std::collections::BTreeMap;
use std::sync::{Mutex, PoisonError};

use tuplelog_session::{OpenMode, Session, SessionOptions};

use crate::{AsyncProcess, Error, OpenOptions, Result};

/// Whether each has crashed, by space and name.
type ClosedHandles = BTreeMap<(String, String), bool>;

static CLOSED_HANDLES: Mutex<ClosedHandles> = Mutex::new(BTreeMap::new());

fn with_closed_handles<T>(action: impl FnOnce(&mut ClosedHandles) -> T) -> T {
    let _guard = crate::defer_fork();
    action(&mut CLOSED_HANDLES.lock().unwrap_or_else(PoisonError::into_inner))
}

/// Returns `None` unless the handle belongs to a worker.
fn build_key(options: &SessionOptions) -> Option<(String, String)> {
    (options.worker.is_some() && options.mode == OpenMode::Recover)
        .then(|| (options.space.clone(), options.name.clone()))
}

/// Returns whether this worker has closed the process of `options` before.
pub(crate) fn is_closed(options: &SessionOptions) -> bool {
    build_key(options).is_some_and(|key| with_closed_handles(|it| it.contains_key(&key)))
}

/// Records that the open of `session` has completed.
pub(crate) fn record_open(session: &Session) {
    if let Some(key) = build_key(session.options()) {
        with_closed_handles(|handles| handles.remove(&key));
    }
}

/// Records the close of `session`. `is_unwinding` means that an exception or a panic causes it.
pub(crate) fn record_close(session: &Session, is_unwinding: bool) {
    let has_crashed = match session.failure() {
        Some(Error::AlreadyFinished { .. } | Error::Fenced { .. }) => return,
        None if session.is_finished() => return,
        // A program may end a listener by interrupting its call.
        None | Some(Error::Interrupted | Error::Suspended { .. }) => is_unwinding,
        Some(_) => true,
    };
    if let Some(key) = build_key(session.options()) {
        let has_crashed = has_crashed && session.options().assignment.is_none();
        with_closed_handles(|handles| *handles.entry(key).or_default() |= has_crashed);
    }
}

/// Forgets the crashed handles that another OS process has finished, if `process` is the worker's own.
pub(crate) async fn forget_finished_handles(process: &mut AsyncProcess) {
    let get_deadline = |session: &Session| {
        (session.options().assignment.is_some()).then_some(session.options().deadline)
    };
    let Some(deadline) = process.inspect_session(get_deadline) else { return };
    for (space, name) in list_crashed_handles() {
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
        with_closed_handles(|handles| handles.remove(&(space, name)));
    }
}

fn list_crashed_handles() -> Vec<(String, String)> {
    with_closed_handles(|handles| {
        handles
            .iter()
            .filter(|(_, has_crashed)| **has_crashed)
            .map(|(key, _)| key.clone())
            .collect()
    })
}

/// Refuses the `finish` of the worker's own process after the crash of a further handle.
pub(crate) fn check_finish(session: &Session) -> Result<()> {
    if session.options().assignment.is_none() || session.is_finished() {
        return Ok(());
    }
    list_crashed_handles().first().map_or(Ok(()), |(_, name)| {
        Err(Error::Refused(format!(
            "cannot finish: an error has closed the handle {name:?} of this worker before its \
             `finish`; exit, and the next worker recovers both"
        )))
    })
}
