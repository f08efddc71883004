//! The threads that run disk jobs, and the choice of the thread that writes a log frame.

use std::sync::Arc;
use std::thread::Scope;
use std::time::{Duration, Instant};

use crossbeam_channel::{Sender, unbounded};
use tuplelog_bulk::Share;
use tuplelog_protocol::ids::ShardKind;
use tuplelog_replication::{DiskCompletion, DiskJob};
use tuplelog_storage::JobQueue;
use tuplelog_storage::fs::RealFileSystem;

use super::event_loop::Wait;
use super::mail::{EngineMessage, Mailboxes};
use super::options::ServerConfig;
use super::scheduling::request_slice;
use super::threads::spawn_thread;
use crate::engine::EngineId;

const READ_THREAD_COUNT: usize = 8;
const BACKGROUND_THREAD_COUNT: usize = 4;

/// A job that has run.
pub(super) struct FinishedJob {
    completion: DiskCompletion,
    queue: JobQueue,
    duration: Duration,
}

/// A job, and the engine that waits for it.
pub(super) struct Task {
    job: DiskJob,
    file_system: Arc<RealFileSystem>,
    engine_index: usize,
}

impl Task {
    /// Blocks until the job has ended, and sends its completion to the engine.
    pub fn run(self, mailboxes: &Mailboxes) {
        let (queue, started_at) = (self.job.queue(), Instant::now());
        let completion = self.job.run(&*self.file_system);
        let job = FinishedJob { completion, queue, duration: started_at.elapsed() };
        mailboxes.send_to_engine(self.engine_index, EngineMessage::Disk(job));
    }
}

/// The pools that all logs share. Their threads end when every sender is dropped.
#[derive(Clone)]
pub(super) struct DiskPools {
    reads: Sender<Task>,
    background: Sender<Task>,
}

/// Where one engine sends its jobs.
pub(super) struct DiskQueues {
    pools: DiskPools,
    writer: Sender<Task>,
    file_system: Arc<RealFileSystem>,
    engine_index: usize,
    /// The write of this pass, until [`Self::start_write`].
    pending_write: Option<Task>,
    /// After a write that took this long, the next one goes to the writer thread.
    max_inline_write_duration: Duration,
    last_write_duration: Duration,
    /// Whether a write has completed in this pass. If so, the records of `pending_write` arrived
    /// during that write, and more are likely to arrive during the next.
    has_completed_write: bool,
    is_writing_inline: bool,
}

impl DiskPools {
    pub fn start<'scope>(scope: &'scope Scope<'scope, '_>, mailboxes: &Arc<Mailboxes>) -> Self {
        Self {
            reads: start_pool(scope, mailboxes, "disk-read", READ_THREAD_COUNT, Duration::ZERO),
            background: start_pool(
                scope,
                mailboxes,
                "disk-background",
                BACKGROUND_THREAD_COUNT,
                Duration::ZERO,
            ),
        }
    }

    /// Starts the writer of the log of `engine`.
    pub fn attach_log<'scope>(
        &self,
        scope: &'scope Scope<'scope, '_>,
        mailboxes: &Arc<Mailboxes>,
        config: &ServerConfig,
        engine: EngineId,
        engine_index: usize,
        file_system: Arc<RealFileSystem>,
    ) -> DiskQueues {
        let (slice, max_inline_write_duration) = match engine.kind {
            ShardKind::Tuple => (config.time_slice, config.max_inline_write_duration),
            ShardKind::Control | ShardKind::Chunk => (Duration::ZERO, Duration::ZERO),
        };
        DiskQueues {
            pools: self.clone(),
            writer: start_pool(scope, mailboxes, &format!("write-{engine}"), 1, slice),
            file_system,
            engine_index,
            pending_write: None,
            max_inline_write_duration,
            last_write_duration: Duration::MAX,
            has_completed_write: false,
            is_writing_inline: false,
        }
    }
}

impl DiskQueues {
    pub fn get_bulk_share(&self, now: Instant) -> Share {
        self.file_system.get_bulk_share(now)
    }

    pub fn may_write_inline(&self) -> bool {
        !self.max_inline_write_duration.is_zero()
    }

    /// Returns whether a write from [`Self::start_write`] has yet to complete.
    pub fn is_writing_inline(&self) -> bool {
        self.is_writing_inline
    }

    /// Starts `job`, or keeps it for [`Self::start_write`]. A log has one write at a time.
    pub fn submit(&mut self, job: DiskJob) {
        let (queue, file_system) = (job.queue(), Arc::clone(&self.file_system));
        let task = Task { job, file_system, engine_index: self.engine_index };
        let pool = match queue {
            JobQueue::Writer if self.last_write_duration < self.max_inline_write_duration => {
                let previous = self.pending_write.replace(task);
                return assert!(previous.is_none(), "a log has one write at a time");
            }
            JobQueue::Writer => &self.writer,
            JobQueue::Read => &self.pools.reads,
            JobQueue::Background => &self.pools.background,
        };
        let _ = pool.send(task);
    }

    /// Ends a pass, whose messages must have been sent so that followers write in parallel.
    /// Returns the write if the calling thread should run it instead of `wait`.
    pub fn start_write(&mut self, wait: Wait) -> Option<Task> {
        let has_completed_write = std::mem::take(&mut self.has_completed_write);
        let task = self.pending_write.take()?;
        let has_spare_time = match wait {
            Wait::Input => !has_completed_write,
            Wait::Sleep(duration) => duration >= self.last_write_duration,
        };
        if has_spare_time {
            self.is_writing_inline = true;
            return Some(task);
        }
        let _ = self.writer.send(task);
        None
    }

    /// Records the duration of `job` if it was a write, and returns its result.
    pub fn record_completion(&mut self, job: FinishedJob) -> DiskCompletion {
        if job.queue == JobQueue::Writer {
            (self.has_completed_write, self.last_write_duration) = (true, job.duration);
            self.is_writing_inline = false;
        }
        job.completion
    }
}

fn start_pool<'scope>(
    scope: &'scope Scope<'scope, '_>,
    mailboxes: &Arc<Mailboxes>,
    name: &str,
    thread_count: usize,
    slice: Duration,
) -> Sender<Task> {
    let (sender, receiver) = unbounded();
    for _ in 0..thread_count {
        let (receiver, thread_mailboxes) = (receiver.clone(), Arc::clone(mailboxes));
        spawn_thread(scope, mailboxes, name.to_owned(), move || {
            request_slice(slice);
            receiver.into_iter().for_each(|task: Task| task.run(&thread_mailboxes));
            Ok(())
        });
    }
    sender
}
