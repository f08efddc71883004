//! The server processes of one peer, and their temporary data.

use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use tempfile::TempDir;

const START_TIMEOUT: Duration = Duration::from_secs(60);
const PROBE_INTERVAL: Duration = Duration::from_millis(50);
const LOG_FILE: &str = "output.log";

/// Running servers. Dropping this kills them and removes their data.
pub struct Servers {
    children: Vec<Child>,
    directory: TempDir,
}

impl Servers {
    /// Creates a directory for servers under `parent_directory`.
    pub fn new(parent_directory: &Path) -> Result<Self> {
        let directory = TempDir::with_prefix_in("tuplelog-peers-", parent_directory)
            .with_context(|| format!("cannot create a directory in {parent_directory:?}"))?;
        Ok(Self { children: Vec::new(), directory })
    }

    /// Starts `command` in a new working directory.
    pub fn spawn_server(&mut self, command: &mut Command) -> Result<()> {
        let directory = self.directory.path().join(self.children.len().to_string());
        fs::create_dir(&directory)?;
        let log = File::create(directory.join(LOG_FILE))?;
        command.current_dir(directory).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let child = command.spawn().with_context(|| {
            format!("cannot run {:?}; install it and add it to PATH", command.get_program())
        })?;
        self.children.push(child);
        Ok(())
    }

    /// Repeats `probe` until it succeeds. Fails with the output of any server that exits.
    pub async fn wait_until_ready<T>(&mut self, probe: impl AsyncFn() -> Result<T>) -> Result<T> {
        let deadline = Instant::now() + START_TIMEOUT;
        loop {
            tokio::time::sleep(PROBE_INTERVAL).await;
            for (index, child) in self.children.iter_mut().enumerate() {
                if let Some(status) = child.try_wait()? {
                    let log_path = self.directory.path().join(index.to_string()).join(LOG_FILE);
                    bail!("a server ended with {status}:\n{}", fs::read_to_string(log_path)?);
                }
            }
            let result = tokio::time::timeout_at(deadline.into(), probe()).await;
            let result = result.unwrap_or_else(|elapsed| Err(elapsed.into()));
            if result.is_ok() || Instant::now() >= deadline {
                return result.with_context(|| format!("not ready after {START_TIMEOUT:?}"));
            }
        }
    }
}

impl Drop for Servers {
    fn drop(&mut self) {
        self.children.iter_mut().for_each(|child| drop(child.kill()));
        self.children.iter_mut().for_each(|child| drop(child.wait()));
    }
}

/// Returns `count` distinct free ports on a loopback address that no other run uses. Outgoing
/// connections have another source address, so they cannot take a port before its server does.
pub fn allocate_addresses(count: usize) -> Result<Vec<SocketAddr>> {
    let [_, high, middle, low] = std::process::id().to_be_bytes();
    let ip = Ipv4Addr::new(127, 128 | high, middle, low);
    let listeners =
        (0..count).map(|_| TcpListener::bind((ip, 0))).collect::<Result<Vec<_>, _>>()?;
    Ok(listeners.iter().map(TcpListener::local_addr).collect::<Result<_, _>>()?)
}
