//! Samples the state of the machine that the link reports of its agent include.

use std::collections::HashMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Instant;

use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use tuplelog_protocol::health::{Load, REPORT_INTERVAL};
use tuplelog_protocol::job::AssignmentId;
use tuplelog_transport::StarvationMeter;

use crate::procfs::read_network_counters;

/// A call on a connection has a request, a reply and their acknowledgements.
const PACKETS_PER_CALL: u64 = 4;

pub(super) struct MachineSample {
    /// The workers that have written their isolation file since the last sample.
    pub isolated_workers: Vec<AssignmentId>,
    pub is_saturated: bool,
}

/// Sends a sample in each report interval, and removes the files in `isolation_path`.
pub(super) async fn watch_machine(isolation_path: PathBuf, sender: mpsc::Sender<MachineSample>) {
    let mut meter = StarvationMeter::default();
    send_samples(isolation_path, sender, move || meter.check_starvation()).await;
}

async fn send_samples(
    isolation_path: PathBuf,
    sender: mpsc::Sender<MachineSample>,
    mut check_starvation: impl FnMut() -> bool,
) {
    let (mut last_counters, mut last_time) = (HashMap::<_, [u64; 2]>::new(), Instant::now());
    loop {
        tokio::time::sleep(REPORT_INTERVAL).await;
        let path = isolation_path.clone();
        let task = spawn_blocking(move || (take_isolation_files(&path), read_network_counters()));
        let Ok((isolated_workers, counters)) = task.await else { return };
        let (counters, time) = (counters.unwrap_or_default(), Instant::now());
        let [bytes_per_second, packets_per_second] = [0, 1].map(|index| {
            // A bond, a VLAN or a tunnel counts the same traffic again.
            let increases = counters.iter().filter_map(|(name, counts)| {
                counts[index].checked_sub(last_counters.get(name)?[index])
            });
            let increase = increases.max().unwrap_or(0);
            (increase as f64 / (time - last_time).as_secs_f64()) as u64
        });
        (last_counters, last_time) = (counters, time);
        let operations_per_second = packets_per_second / PACKETS_PER_CALL;
        let (load, is_starved) =
            (Load { operations_per_second, bytes_per_second }, check_starvation());
        tracing::debug!(?load, is_starved);
        let _ = sender.try_send(MachineSample {
            isolated_workers,
            is_saturated: is_starved || load.reaches_limit(Load::MIN_BUSY),
        });
    }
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
    async fn sample_of_a_starved_agent_has_its_isolated_workers() {
        let directory = tempfile::tempdir().unwrap();
        let worker = AssignmentId { process: 1.into(), epoch: 2.into() };
        fs::write(directory.path().join(worker.to_string()), "").unwrap();
        let (sender, mut samples) = mpsc::channel(1);
        tokio::spawn(send_samples(directory.path().to_owned(), sender, || true));
        let sample = samples.recv().await.unwrap();
        assert_eq!((sample.is_saturated, sample.isolated_workers), (true, vec![worker]));
    }
}
