//! Samples the state of the machine that the link reports of its agent include.

use std::collections::HashMap;
use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ::procfs::process::Process;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tracing::warn;
use tuplelog_protocol::health::Load;
use tuplelog_protocol::job::AssignmentId;
use tuplelog_protocol::timing::{POLLING, SUPERVISION};

use crate::directory::DataDirectory;

/// A call on a connection has a request, a reply and their acknowledgements.
const PACKETS_PER_CALL: u64 = 4;

/// Measures whether the processors or the link of the machine are saturated.
pub(super) struct SaturationMeter {
    process: Option<Process>,
    sampled_at: Instant,
    /// The time that the main thread, which measures the links, had spent in a run queue by then.
    run_delay: Duration,
    /// The bytes and the packets of each network interface by then.
    counters: HashMap<String, [u64; 2]>,
}

impl SaturationMeter {
    pub fn new() -> Self {
        let (run_delay, counters) = Default::default();
        Self { process: Process::myself().ok(), sampled_at: Instant::now(), run_delay, counters }
    }

    /// Returns whether the machine was saturated since the last sample, in every other tick.
    pub fn take_due_sample(&mut self, now: Instant) -> Option<bool> {
        let elapsed = Some(now - self.sampled_at)
            .filter(|time| *time > SUPERVISION.heartbeat_interval * 3 / 2)?;
        let process = self.process.as_ref()?;
        let run_delay = Duration::from_nanos(process.schedstat().map_or(0, |row| row.run_delay));
        let mut devices = process.dev_status().unwrap_or_default();
        devices.remove("lo");
        let counters = HashMap::from_iter(devices.into_iter().map(|(name, row)| {
            (name, [row.recv_bytes + row.sent_bytes, row.recv_packets + row.sent_packets])
        }));
        let [bytes_per_second, packets_per_second] = [0, 1].map(|index| {
            // A bond, a VLAN or a tunnel counts the same traffic again.
            let increases = counters.iter().filter_map(|(name, counts)| {
                counts[index].checked_sub(self.counters.get(name)?[index])
            });
            (increases.max().unwrap_or(0) as f64 / elapsed.as_secs_f64()) as u64
        });
        let operations_per_second = packets_per_second / PACKETS_PER_CALL;
        let load = Load { operations_per_second, bytes_per_second };
        let is_starved =
            run_delay.saturating_sub(self.run_delay) >= SUPERVISION.min_slow_link_delay;
        tracing::debug!(?load, is_starved);
        (self.sampled_at, self.run_delay, self.counters) = (now, run_delay, counters);
        Some(is_starved || load.reaches_limit(Load::MIN_BUSY))
    }
}

/// Starts the thread that answers the probes of the lock, restores what has been deleted, and reports each
/// worker that has written its isolation file. The tick does none of that, because a file system can hang.
/// The thread ends with the receiver.
pub(super) fn watch_directory(
    directory: &Arc<DataDirectory>,
) -> std::io::Result<UnboundedReceiver<AssignmentId>> {
    let (directory, (sender, receiver)) = (Arc::downgrade(directory), unbounded_channel());
    let mut was_intact = true;
    let watch = move || loop {
        std::thread::sleep(POLLING.background_interval);
        let Some(directory) = directory.upgrade().filter(|_| !sender.is_closed()) else { return };
        for worker in take_isolation_files(directory.isolation.descriptor_path()) {
            let _ = sender.send(worker);
        }
        directory.answer_lock_probe();
        // Without the parent, a whole local cluster may have been deleted. The next start restores it.
        let has_parent = directory.path().parent().is_some_and(Path::exists);
        let result = if has_parent { directory.restore_files() } else { Ok(()) };
        if let Err(error) = &result
            && was_intact
        {
            warn!(path = ?directory.path(), %error, "cannot use the data directory; no worker can start");
        }
        was_intact = result.is_ok();
    };
    std::thread::Builder::new().name("directory".into()).spawn(watch)?;
    Ok(receiver)
}

fn take_isolation_files(directory: &Path) -> Vec<AssignmentId> {
    let take_file = |entry: fs::DirEntry| {
        fs::remove_file(entry.path()).ok()?;
        entry.file_name().to_str()?.parse().ok()
    };
    fs::read_dir(directory).into_iter().flatten().flatten().filter_map(take_file).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn isolation_file_is_reported_and_removed() {
        let root = tempfile::tempdir().unwrap();
        let directory = Arc::new(DataDirectory::lock(&root.path().join("agent")).unwrap());
        let worker = AssignmentId { process: 1.into(), epoch: 2.into() };
        let path = directory.isolation.path().join(worker.to_string());
        fs::write(&path, "").unwrap();
        assert_eq!(watch_directory(&directory).unwrap().recv().await, Some(worker));
        assert!(!path.exists());
    }
}
