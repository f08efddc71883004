//! Remembers which event sources woke a task, so that it polls only those.

use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Wake, Waker};

use smallvec::SmallVec;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Source {
    Discovery,
    Timer,
    Datagrams,
    /// An input that the owner of the driver delivers.
    External,
    /// The link with this index.
    Link(usize),
}

#[derive(Debug)]
struct State<S> {
    /// Inline, because a buffer would be one more cache miss in each wakeup.
    sources: SmallVec<[S; 2]>,
    task: Option<Waker>,
}

/// The event sources, each named by an `S`, that have woken since they were last taken.
///
/// Sockets and timers hold the waker of their source and never that of a task, so their owner can
/// move between tasks without polling them again.
#[derive(Clone, Debug)]
pub struct ReadyList<S>(Arc<Mutex<State<S>>>);

impl<S> Default for ReadyList<S> {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(State { sources: SmallVec::new(), task: None })))
    }
}

impl<S: Copy + Send + Sync + 'static> ReadyList<S> {
    fn lock_state(&self) -> MutexGuard<'_, State<S>> {
        self.0.lock().expect("nothing panics while it holds the state")
    }

    pub(super) fn prefetch_state(&self) {
        tuplelog_collections::prefetch_value(&*self.0);
    }

    /// Returns a waker that adds `source` to the list.
    pub fn create_waker(&self, source: S) -> Waker {
        Arc::new(SourceWaker { list: self.clone(), source }).into()
    }

    /// Moves the ready sources to `output`. No task is woken until one is registered again.
    pub fn take_sources(&self, output: &mut impl Extend<S>) {
        let mut state = self.lock_state();
        state.task = None;
        output.extend(state.sources.drain(..));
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

struct SourceWaker<S> {
    list: ReadyList<S>,
    source: S,
}

impl<S: Copy + Send + Sync + 'static> Wake for SourceWaker<S> {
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
