//! A process that is paused between two operations on a [`MemoryFileSystem`].

use std::cell::RefCell;
use std::io;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::JoinHandle;

use super::MemoryFileSystem;

/// What the thread of a [`PausedTask`] knows of its process.
struct TaskContext {
    pauses: Sender<()>,
    permits: Receiver<u64>,
    /// The number of operations until the next pause.
    permitted_count: u64,
    /// The rollback marker that the process has mapped.
    marker_inode: u64,
}

impl TaskContext {
    /// Returns `None` if the task has been dropped.
    fn take_permit(&mut self) -> Option<()> {
        while self.permitted_count == 0 {
            self.pauses.send(()).ok()?;
            self.permitted_count = self.permits.recv().ok()?;
        }
        self.permitted_count -= 1;
        Some(())
    }
}

thread_local! {
    static CONTEXT: RefCell<Option<TaskContext>> = const { RefCell::new(None) };
}

/// Blocking code that pauses before each file system operation. It has a thread, which runs only
/// while the caller waits for it, so the execution is deterministic. After a drop, its remaining
/// operations fail without effect.
pub struct PausedTask<T> {
    pauses: Receiver<()>,
    permits: Sender<u64>,
    thread: JoinHandle<T>,
}

impl<T: Send + 'static> PausedTask<T> {
    /// Runs `work` up to its first operation, with the current rollback marker of `file_system`.
    pub fn spawn(
        file_system: &MemoryFileSystem,
        work: impl FnOnce(MemoryFileSystem) -> T + Send + 'static,
    ) -> Self {
        let ((pause_sender, pauses), (permits, permit_receiver)) = (channel(), channel());
        let marker_inode = file_system.get_marker_inode();
        let context = TaskContext {
            pauses: pause_sender,
            permits: permit_receiver,
            permitted_count: 0,
            marker_inode,
        };
        let file_system = file_system.clone();
        let thread = std::thread::spawn(move || {
            CONTEXT.set(Some(context));
            work(file_system)
        });
        // This fails if `work` has no operation.
        let _ = pauses.recv();
        Self { pauses, permits, thread }
    }

    /// Runs up to `operation_count` operations. Returns false if that completes the task.
    pub fn run_operations(&self, operation_count: u64) -> bool {
        self.permits.send(operation_count).is_ok() && self.pauses.recv().is_ok()
    }

    /// Runs the remaining operations and returns the result.
    pub fn run_to_completion(self) -> T {
        self.run_operations(u64::MAX);
        self.thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }
}

/// Blocks the thread of a task until it may run an operation. Other threads continue at once.
pub(super) fn wait_for_permit() -> io::Result<()> {
    let is_permitted = CONTEXT.with_borrow_mut(|context| {
        context.as_mut().is_none_or(|task| task.take_permit().is_some())
    });
    if is_permitted { Ok(()) } else { Err(io::Error::other("the paused task was dropped")) }
}

/// Records that the calling process has mapped the rollback marker `inode`.
pub(super) fn map_marker(inode: u64) {
    CONTEXT
        .with_borrow_mut(|context| context.iter_mut().for_each(|task| task.marker_inode = inode));
}

/// Returns false in a task that has mapped another rollback marker than `inode`.
pub(super) fn is_marker_mapped(inode: u64) -> bool {
    CONTEXT.with_borrow(|context| context.as_ref().is_none_or(|task| task.marker_inode == inode))
}
