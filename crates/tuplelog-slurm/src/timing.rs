//! The durations that no option changes.

use std::time::Duration;

/// Of the passes of the supervisor, the heartbeats, and the retries.
pub const TICK: Duration = Duration::from_secs(2);
/// Between two queries of the Slurm controller, and of the status of the cluster.
pub const QUERY_INTERVAL: Duration = Duration::from_secs(30);
/// Of a ping of the Slurm controller, and of a request to the cluster. Also the interval of the pings.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// A suspension is planned to end this long before the time limit.
pub const SUSPENSION_MARGIN: Duration = Duration::from_secs(60);
/// Slurm does not requeue a job at its time limit, so the supervisor does that this long before.
pub const REQUEUE_MARGIN: Duration = Duration::from_secs(15);
/// Replaces the heartbeat timeout within [`REQUEUE_MARGIN`] of the time limit.
pub const SHORT_HEARTBEAT_TIMEOUT: Duration = TICK.saturating_mul(3);
/// The supervisor continues without the watchers or agents that have not started within this time.
pub const REGISTRATION_TIMEOUT: Duration = Duration::from_secs(30);
/// A superseded server or agent gets SIGKILL this long after SIGTERM.
pub const STOP_TIMEOUT: Duration = Duration::from_secs(20);
/// Slurm refuses all steps of a job beyond `MaxStepCount`. So those of agents and watchers start at most
/// once in this interval.
pub const STEP_INTERVAL: Duration = Duration::from_secs(10);
/// For the same reason, the interval between the starts of a server doubles up to this.
pub const MAX_RESTART_INTERVAL: Duration = Duration::from_secs(120);
/// The first allocation retries a failed file operation for this long, because its cause may be a wrong
/// argument. Later ones retry until their time limit.
pub const FILE_RETRY_TIMEOUT: Duration = Duration::from_secs(60);

const _: () =
    assert!(SHORT_HEARTBEAT_TIMEOUT.as_secs() + TICK.as_secs() < REQUEUE_MARGIN.as_secs());
const _: () = assert!(REQUEUE_MARGIN.as_secs() < SUSPENSION_MARGIN.as_secs());
