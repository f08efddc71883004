//! The heartbeats of the batch host. Under `--no-kill` an allocation outlives that host, so others watch it.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rustix::fs::{Timespec, Timestamps, UTIME_NOW, futimens};
use tokio::sync::watch;
use tokio::time::sleep;
use tuplelog_protocol::timing::NETWORK;

use crate::record::{read_record, write_record};
use crate::scheduler::{Allocation, SlurmJob, is_controller_reachable};
use crate::timing::ALLOCATION;

const DISCONNECTED: &str = "disconnected";

/// Writes heartbeats, which say whether this node reaches the Slurm controller.
#[derive(Clone)]
pub struct HeartbeatWriter {
    is_connected: watch::Receiver<bool>,
}

impl HeartbeatWriter {
    pub fn start() -> Self {
        let (sender, is_connected) = watch::channel(true);
        tokio::spawn(async move {
            while sender.send(is_controller_reachable().await).is_ok() {
                let interval =
                    if *sender.borrow() { NETWORK.request_timeout } else { ALLOCATION.tick };
                sleep(interval).await;
            }
        });
        Self { is_connected }
    }

    /// Writes heartbeats to `path` while `should_continue` holds.
    pub async fn write_while(self, path: PathBuf, should_continue: impl Fn() -> bool) {
        while should_continue() {
            let time = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs().to_string();
            let record = if *self.is_connected.borrow() { &time } else { DISCONNECTED };
            // Without free space, only the time of the file changes.
            if write_record(&path, record).is_err()
                && let Ok(file) = File::open(&path)
            {
                let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
                let _ = futimens(file, &Timestamps { last_access: now, last_modification: now });
            }
            sleep(ALLOCATION.tick).await;
        }
    }
}

/// Measures a silence by counting reads. So it compares no clocks, and a stall of the file system counts once.
#[derive(Default)]
pub struct SilenceCounter {
    heartbeat: Option<(String, Option<SystemTime>)>,
    silence: Duration,
}

impl SilenceCounter {
    /// Must be called once in each tick. Returns `None` if `path` is unreadable. A writer that cannot reach the
    /// controller is silent too, unless this node cannot reach it either.
    pub async fn measure_silence(&mut self, path: &Path) -> Option<Duration> {
        let record = read_record(path).ok()?;
        let is_disconnected = record == DISCONNECTED;
        let modified = fs::metadata(path).and_then(|metadata| metadata.modified()).ok();
        let heartbeat = Some((record, modified.filter(|_| !is_disconnected)));
        self.silence = if heartbeat == self.heartbeat {
            self.silence + ALLOCATION.tick
        } else {
            Duration::ZERO
        };
        self.heartbeat = heartbeat;
        if is_disconnected
            && is_multiple(self.silence, ALLOCATION.short_heartbeat_timeout)
            && !is_controller_reachable().await
        {
            self.silence = Duration::ZERO;
        }
        Some(self.silence)
    }
}

fn is_multiple(silence: Duration, period: Duration) -> bool {
    !silence.is_zero() && silence.as_secs().is_multiple_of(period.as_secs())
}

/// Requeues `job` whenever `path` has been silent for `timeout`, or for less just before the time limit.
pub async fn watch_batch_host(job: &SlurmJob, path: &Path, timeout: Duration) -> ! {
    let (mut counter, mut allocation) = (SilenceCounter::default(), Allocation::default());
    loop {
        sleep(ALLOCATION.tick).await;
        let silence = counter.measure_silence(path).await.unwrap_or_default();
        if silence < ALLOCATION.short_heartbeat_timeout {
            continue;
        }
        if silence == ALLOCATION.short_heartbeat_timeout
            || is_multiple(silence, ALLOCATION.query_interval)
        {
            allocation = job.query_allocation().await.unwrap_or(allocation);
        }
        if silence >= timeout || allocation.get_remaining_time() <= ALLOCATION.requeue_margin {
            job.requeue().await;
            sleep(ALLOCATION.query_interval).await;
        }
    }
}
