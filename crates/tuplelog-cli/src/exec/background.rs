//! The OS processes that a script has left running when it exits with 0. The end of the worker kills them.

use std::time::Instant;

use anyhow::bail;
use tuplelog_agent::count_processes_with_variable;
use tuplelog_protocol::job::environment;
use tuplelog_protocol::timing::{POLLING, SUPERVISION};

use super::connection::Listener;

/// Waits until they have ended or are idle, for `cleanup_timeout` at most, because a monitor may never end. Fails if
/// one starts a `tuplelog` command, whose call would otherwise be lost without an error.
pub(super) async fn wait_for_background_processes(listener: &Listener) -> anyhow::Result<()> {
    let wait_until_idle = async {
        let (start_time, mut runnable_at) = (Instant::now(), Instant::now());
        while let (1.., runnable_count) =
            count_processes_with_variable(environment::EXEC_SOCKET, &listener.name)
            && start_time.elapsed() < SUPERVISION.cleanup_timeout
        {
            if runnable_count > 0 {
                runnable_at = Instant::now();
            } else if runnable_at.elapsed() >= SUPERVISION.exit_timeout {
                break;
            }
            // A scan reads every process of the machine.
            let interval = start_time.elapsed() / 10;
            tokio::time::sleep(interval.clamp(POLLING.local_interval, POLLING.retry_interval))
                .await;
        }
    };
    tokio::select! {
        biased;
        _ = listener.accept_caller() => bail!(
            "the command exited before a `tuplelog` command that it had started in the background; wait for that"
        ),
        () = wait_until_idle => Ok(()),
    }
}
