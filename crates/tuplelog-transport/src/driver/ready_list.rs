//! Remembers which event sources woke the driver, so that it polls only those.

use std::mem;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Wake, Waker};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Source {
    Discovery,
    Timer,
    /// The link with this index.
    Link(usize),
}

#[derive(Debug, Default)]
struct State {
    sources: Vec<Source>,
    task: Option<Waker>,
}

/// Sockets and timers hold the waker of their source and never that of a task, so the driver can
/// move between tasks without polling them again.
#[derive(Clone, Debug, Default)]
pub(super) struct ReadyList(Arc<Mutex<State>>);

impl ReadyList {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics while it holds the state")
    }

    pub fn create_waker(&self, source: Source) -> Waker {
        Arc::new(SourceWaker { list: self.clone(), source }).into()
    }

    /// Exchanges the ready sources for `empty`. No task is woken until one is registered again.
    pub fn take_sources(&self, empty: &mut Vec<Source>) {
        let mut state = self.lock_state();
        state.task = None;
        mem::swap(&mut state.sources, empty);
    }

    /// Wakes `task` as soon as a source is ready, which may be now.
    pub fn register_task(&self, task: &Waker) {
        let mut state = self.lock_state();
        if state.sources.is_empty() {
            state.task = Some(task.clone());
        } else {
            drop(state);
            task.wake_by_ref();
        }
    }
}

struct SourceWaker {
    list: ReadyList,
    source: Source,
}

impl Wake for SourceWaker {
    fn wake(self: Arc<Self>) {
        let mut state = self.list.lock_state();
        state.sources.push(self.source);
        let task = state.task.take();
        drop(state);
        if let Some(task) = task {
            task.wake();
        }
    }
}
