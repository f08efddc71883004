//! The threads that run disk jobs, and the choice of the thread that writes a log frame.

use std::sync::Arc;
use std::thread::Scope;
use std::time::{Duration, Instant};

use crossbeam_channel::{Sender, unbounded};
use tuplelog_protocol::ids::ShardKind;
use tuplelog_replication::{DiskCompletion, DiskJob};
use tuplelog_storage::JobQueue;
use tuplelog_storage::fs::RealFileSystem;

use super::engine_thread::Progress;
use super::mail::{EngineMessage, Mailboxes};
use super::scheduling::{Slice, request_slice};
use super::spawn_thread;
use crate::engine::EngineId;

const READ_THREAD_COUNT: usize = 8;
const BACKGROUND_THREAD_COUNT: usize = 4;
/// After a slower write, the next one goes to the writer thread, so a slow disk blocks its engine
/// for one write only.
const MAX_INLINE_WRITE_DURATION: Duration = Duration::from_millis(1);

/// A job that has run.
pub(super) struct FinishedJob {
    completion: DiskCompletion,
    queue: JobQueue,
    duration: Duration,
}

fn run_job(job: DiskJob, file_system: &RealFileSystem) -> FinishedJob {
    let (queue, started_at) = (job.queue(), Instant::now());
    let completion = job.run(file_system);
    FinishedJob { completion, queue, duration: started_at.elapsed() }
}

struct Task {
    job: DiskJob,
    file_system: Arc<RealFileSystem>,
    engine_index: usize,
}

/// The pools that all logs share. Their threads end when every sender is dropped.
#[derive(Clone)]
pub(super) struct DiskPools {
    reads: Sender<Task>,
    background: Sender<Task>,
}

/// Where one engine sends its jobs.
///
/// An idle tuple engine writes its log itself, which saves two wakeups in each commit. To its peers,
/// an engine that is blocked in such a write looks like a paused server.
pub(super) struct DiskQueues {
    pools: DiskPools,
    writer: Sender<Task>,
    file_system: Arc<RealFileSystem>,
    engine_index: usize,
    kind: ShardKind,
    /// The write of this iteration, until [`Self::start_write`].
    pending_write: Option<DiskJob>,
    last_write_duration: Duration,
    /// Whether a write has completed in this iteration. If so, the records of `pending_write`
    /// arrived during that write, and more are likely to arrive during the next.
    has_completed_write: bool,
}

impl DiskPools {
    pub fn start<'scope>(scope: &'scope Scope<'scope, '_>, mailboxes: &Arc<Mailboxes>) -> Self {
        Self {
            reads: start_pool(scope, mailboxes, "disk-read", READ_THREAD_COUNT, Slice::Default),
            background: start_pool(
                scope,
                mailboxes,
                "disk-background",
                BACKGROUND_THREAD_COUNT,
                Slice::Default,
            ),
        }
    }

    /// Starts the writer of the log of `engine`.
    pub fn attach_log<'scope>(
        &self,
        scope: &'scope Scope<'scope, '_>,
        mailboxes: &Arc<Mailboxes>,
        engine: EngineId,
        engine_index: usize,
        file_system: Arc<RealFileSystem>,
    ) -> DiskQueues {
        let writer =
            start_pool(scope, mailboxes, &format!("write-{engine}"), 1, engine.kind.into());
        DiskQueues {
            pools: self.clone(),
            writer,
            file_system,
            engine_index,
            kind: engine.kind,
            pending_write: None,
            last_write_duration: Duration::MAX,
            has_completed_write: false,
        }
    }
}

impl DiskQueues {
    /// Starts `job`, or keeps it for [`Self::start_write`]. A log has one write at a time.
    pub fn submit(&mut self, job: DiskJob) {
        let is_inline = job.queue() == JobQueue::Writer
            && self.kind == ShardKind::Tuple
            && !self.has_completed_write
            && self.last_write_duration <= MAX_INLINE_WRITE_DURATION;
        if is_inline {
            self.pending_write = Some(job);
        } else {
            self.send_to_pool(job);
        }
    }

    /// Ends an iteration, whose messages must have been sent so that followers write in parallel.
    /// Returns the write if the calling thread has run it.
    pub fn start_write(&mut self, progress: Progress) -> Option<FinishedJob> {
        self.has_completed_write = false;
        let job = self.pending_write.take()?;
        if progress == Progress::Idle {
            return Some(run_job(job, &self.file_system));
        }
        self.send_to_pool(job);
        None
    }

    /// Records the duration of `job` if it was a write, and returns its result.
    pub fn record_completion(&mut self, job: FinishedJob) -> DiskCompletion {
        if job.queue == JobQueue::Writer {
            (self.has_completed_write, self.last_write_duration) = (true, job.duration);
        }
        job.completion
    }

    fn send_to_pool(&self, job: DiskJob) {
        let queue = match job.queue() {
            JobQueue::Writer => &self.writer,
            JobQueue::Read => &self.pools.reads,
            JobQueue::Background => &self.pools.background,
        };
        let _ = queue.send(Task {
            job,
            file_system: Arc::clone(&self.file_system),
            engine_index: self.engine_index,
        });
    }
}

fn start_pool<'scope>(
    scope: &'scope Scope<'scope, '_>,
    mailboxes: &Arc<Mailboxes>,
    name: &str,
    thread_count: usize,
    slice: Slice,
) -> Sender<Task> {
    let (sender, receiver) = unbounded();
    for _ in 0..thread_count {
        let (receiver, thread_mailboxes) = (receiver.clone(), Arc::clone(mailboxes));
        spawn_thread(scope, mailboxes, name.to_owned(), move || {
            request_slice(slice);
            for Task { job, file_system, engine_index } in receiver {
                let job = run_job(job, &file_system);
                thread_mailboxes.send_to_engine(engine_index, EngineMessage::Disk(job));
            }
            Ok(())
        });
    }
    sender
}
