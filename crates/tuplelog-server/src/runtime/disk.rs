//! The threads that run disk jobs.

use std::sync::Arc;
use std::thread::Scope;
use std::time::Instant;

use crossbeam_channel::{Sender, unbounded};
use tuplelog_bulk::Share;
use tuplelog_protocol::ids::ShardKind;
use tuplelog_replication::DiskJob;
use tuplelog_storage::JobQueue;
use tuplelog_storage::fs::RealFileSystem;

use super::mailboxes::{EngineMessage, Mailboxes};
use super::threads::{raise_thread_priority, spawn_thread};
use crate::engine::{EngineId, EngineInput};

const READ_THREAD_COUNT: usize = 8;
/// A busy log runs several passes of the cleaner, and frees nothing while its snapshots wait for them.
const BACKGROUND_THREADS_PER_LOG: usize = 3;

/// A job, and the engine that waits for it.
struct Task {
    job: DiskJob,
    file_system: Arc<RealFileSystem>,
    engine_index: usize,
}

impl Task {
    /// Blocks until the job has ended, and sends its completion to the engine.
    fn run(self, mailboxes: &Mailboxes) {
        let completion = self.job.run(&*self.file_system);
        mailboxes
            .send_to_engine(self.engine_index, EngineMessage::Input(EngineInput::Disk(completion)));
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
    ownership_checker: Sender<Task>,
    file_system: Arc<RealFileSystem>,
    engine_index: usize,
}

impl DiskPools {
    pub fn start<'scope>(scope: &'scope Scope<'scope, '_>, mailboxes: &Arc<Mailboxes>) -> Self {
        let background_count =
            BACKGROUND_THREADS_PER_LOG * (mailboxes.layout.engines().count() - 1);
        Self {
            reads: start_pool(scope, mailboxes, "disk-read", READ_THREAD_COUNT, false),
            background: start_pool(scope, mailboxes, "disk-background", background_count, false),
        }
    }

    /// Starts the threads that write the log of `engine` and check its fence.
    pub fn attach_log<'scope>(
        &self,
        scope: &'scope Scope<'scope, '_>,
        mailboxes: &Arc<Mailboxes>,
        engine: EngineId,
        engine_index: usize,
        file_system: Arc<RealFileSystem>,
    ) -> DiskQueues {
        let is_control = engine.kind == ShardKind::Control;
        DiskQueues {
            pools: self.clone(),
            writer: start_pool(scope, mailboxes, &format!("write-{engine}"), 1, is_control),
            ownership_checker: start_pool(scope, mailboxes, "fence", 1, is_control),
            file_system,
            engine_index,
        }
    }
}

impl DiskQueues {
    pub fn get_bulk_share(&self, now: Instant) -> Share {
        self.file_system.get_bulk_share(now)
    }

    pub fn submit(&self, job: DiskJob) {
        let pool = match job.queue() {
            JobQueue::Writer => &self.writer,
            JobQueue::Read => &self.pools.reads,
            JobQueue::Background => &self.pools.background,
            JobQueue::OwnershipCheck => &self.ownership_checker,
        };
        let file_system = Arc::clone(&self.file_system);
        let _ = pool.send(Task { job, file_system, engine_index: self.engine_index });
    }
}

fn start_pool<'scope>(
    scope: &'scope Scope<'scope, '_>,
    mailboxes: &Arc<Mailboxes>,
    name: &str,
    thread_count: usize,
    is_raised: bool,
) -> Sender<Task> {
    let (sender, receiver) = unbounded();
    for _ in 0..thread_count {
        let (receiver, thread_mailboxes) = (receiver.clone(), Arc::clone(mailboxes));
        spawn_thread(scope, mailboxes, name.to_owned(), move || {
            if is_raised {
                raise_thread_priority();
            }
            receiver.into_iter().for_each(|task: Task| task.run(&thread_mailboxes));
            Ok(())
        });
    }
    sender
}
