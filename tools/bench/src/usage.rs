//! What the servers of a local cluster use, as the operating system sees it.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context, Result};
use serde::Serialize;
use tuplelog_local::{LocalCluster, NodeRole};

/// Sums over the servers. A server that is not running counts only toward `disk_bytes`.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Usage {
    /// Resident anonymous memory.
    pub memory_bytes: u64,
    /// The highest resident memory of each running process since it started.
    pub peak_memory_bytes: u64,
    pub descriptor_count: u64,
    /// The allocated blocks of the data directories.
    pub disk_bytes: u64,
    /// What the running processes have sent to the disk since they started.
    pub written_bytes: u64,
    /// The processor time of the running processes since they started.
    pub cpu_seconds: f64,
}

/// Measures the servers of `cluster`.
pub fn measure_servers(cluster: &LocalCluster) -> Result<Usage> {
    let mut usage = Usage::default();
    for node in cluster.nodes().iter().filter(|node| node.role == NodeRole::Server) {
        usage.disk_bytes += measure_directory(&node.data_dir)?;
        if cluster.is_node_running(&node.name)? {
            let directory = Path::new("/proc").join(node.pid.to_string());
            usage.memory_bytes += 1024 * read_field(&directory.join("status"), "RssAnon:")?;
            usage.peak_memory_bytes += 1024 * read_field(&directory.join("status"), "VmHWM:")?;
            usage.written_bytes += read_field(&directory.join("io"), "write_bytes:")?;
            usage.cpu_seconds += read_cpu_seconds(node.pid)?;
            usage.descriptor_count += fs::read_dir(directory.join("fd"))?.count() as u64;
        }
    }
    Ok(usage)
}

/// Returns the user and system time of all threads of the process `pid`.
pub fn read_cpu_seconds(pid: u32) -> Result<f64> {
    /// `USER_HZ`, which is part of the Linux ABI.
    const TICKS_PER_SECOND: f64 = 100.0;
    let text = fs::read_to_string(format!("/proc/{pid}/stat"))?;
    // `utime` and `stime` are the 12th and 13th fields after the parenthesized command name.
    let fields = text.rsplit(')').next().unwrap_or_default().split_whitespace();
    let ticks: Result<u64, _> = fields.skip(11).take(2).map(str::parse::<u64>).sum();
    Ok(ticks? as f64 / TICKS_PER_SECOND)
}

fn read_field(path: &Path, label: &str) -> Result<u64> {
    let text = fs::read_to_string(path).with_context(|| format!("cannot read {path:?}"))?;
    let value = text.lines().find_map(|line| line.strip_prefix(label)?.split_whitespace().next());
    Ok(value.with_context(|| format!("{path:?} has no field {label:?}"))?.parse()?)
}

fn measure_directory(path: &Path) -> io::Result<u64> {
    let sizes = fs::read_dir(path)?.map(|entry| {
        let entry = entry?;
        match entry.metadata() {
            Ok(metadata) if metadata.is_dir() => measure_directory(&entry.path()),
            Ok(metadata) => Ok(512 * metadata.blocks()),
            // The server has just removed or renamed the file.
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(0),
            Err(error) => Err(error),
        }
    });
    sizes.sum()
}
