//! A second process of a worker, on which another thread polls. It puts and takes nothing.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::Result;
use tuplelog::{OpenOptions, Value, template};
use tuplelog_checker::HistoryFile;
use tuplelog_checker::history::Event;

use super::describe_error;
use crate::clock::get_time_ns;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The polls end this long after the last call of the worker's own process. That is longer than the
/// lease, and bounded, because they keep a worker in place whose own process has lost a link.
const POLL_DURATION_NS: u64 = 15_000_000_000;

/// What the thread knows of the worker's own process.
#[derive(Default)]
pub struct OwnActivity {
    last_call_ns: AtomicU64,
    has_ended: AtomicBool,
}

impl OwnActivity {
    pub fn record_call(&self) {
        self.last_call_ns.store(get_time_ns(), Ordering::Relaxed);
    }

    fn is_active(&self) -> bool {
        self.has_ended.load(Ordering::Relaxed)
            || get_time_ns() < self.last_call_ns.load(Ordering::Relaxed) + POLL_DURATION_NS
    }
}

pub struct FurtherHandle {
    thread: JoinHandle<Result<()>>,
    activity: Arc<OwnActivity>,
}

impl FurtherHandle {
    /// An error of the handle goes into `history`, and ends the worker.
    pub fn start(
        options: OpenOptions,
        mut history: HistoryFile,
        activity: Arc<OwnActivity>,
    ) -> Self {
        let own_activity = activity.clone();
        let thread = thread::spawn(move || {
            let Err(error) = run_polls(&options, &mut history, &own_activity) else {
                return Ok(());
            };
            if !matches!(error.downcast_ref(), Some(tuplelog::Error::AlreadyFinished { .. })) {
                history.append_event(describe_error(&error))?;
                eprintln!("the further handle failed: {error:#}");
                std::process::exit(1);
            }
            Ok(())
        });
        Self { thread, activity }
    }

    /// Must precede the `finish` of the worker's own process.
    pub fn finish(self) -> Result<()> {
        self.activity.has_ended.store(true, Ordering::Relaxed);
        self.thread.join().expect("the thread of the further handle does not panic")
    }
}

/// The keys vary, so that the handle needs the link to every tuple shard.
fn run_polls(
    options: &OpenOptions,
    history: &mut HistoryFile,
    activity: &OwnActivity,
) -> Result<()> {
    let mut process = options.open()?;
    let restored = process.restored_checkpoint().map(<[u8; 8]>::try_from).transpose()?;
    for call_index in restored.map_or(0, i64::from_le_bytes).. {
        if process.is_checkpoint_due() {
            process.checkpoint(call_index.to_le_bytes().to_vec())?;
        }
        let is_replay = process.is_replaying();
        if !is_replay {
            thread::sleep(POLL_INTERVAL);
            while !activity.is_active() {
                thread::sleep(POLL_INTERVAL);
            }
        }
        if call_index % 2 == 1 {
            process.try_read(&template!["absent", call_index])?;
        } else if process.record(activity.has_ended.load(Ordering::Relaxed))? == Value::Bool(true) {
            break;
        }
        if !is_replay {
            history.append_event(Event::FurtherCall)?;
        }
    }
    Ok(process.finish()?)
}
