//! Samples the state of the machine that the link reports of its agent include.

use std::path::PathBuf;
use std::time::Instant;

use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use tuplelog_protocol::health::REPORT_INTERVAL;

use crate::procfs::read_network_bytes;

/// The mean network rate spans several checkpoint periods. Within one, a machine that loses packets is
/// still sending when the others have finished, and would look busier than they do.
const SAMPLE_WEIGHT: f64 = 1.0 / 8.0;

pub(super) struct MachineSample {
    /// Whether a worker has created the isolation file since the last sample.
    pub has_isolated_worker: bool,
    pub network_bytes_per_second: u64,
}

/// Sends a sample in each report interval, and removes the file at `isolation_path`.
pub(super) async fn watch_machine(isolation_path: PathBuf, sender: mpsc::Sender<MachineSample>) {
    let (mut last_bytes, mut last_time) = (u64::MAX, Instant::now());
    let mut mean_rate = 0.0;
    loop {
        tokio::time::sleep(REPORT_INTERVAL).await;
        let path = isolation_path.clone();
        let task = spawn_blocking(|| (std::fs::remove_file(path).is_ok(), read_network_bytes()));
        let Ok((has_isolated_worker, bytes)) = task.await else { return };
        let (bytes, time) = (bytes.unwrap_or(0), Instant::now());
        let rate = bytes.saturating_sub(last_bytes) as f64 / (time - last_time).as_secs_f64();
        (last_bytes, last_time) = (bytes, time);
        mean_rate += SAMPLE_WEIGHT * (rate - mean_rate);
        let sample =
            MachineSample { has_isolated_worker, network_bytes_per_second: mean_rate as u64 };
        let _ = sender.try_send(sample);
    }
}
