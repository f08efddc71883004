//! Starts the shim of one machine of a gang, and tells it of the phases of that.

use std::sync::Arc;

use tokio::sync::mpsc::UnboundedSender;
use tokio::task::spawn_blocking;
use tuplelog_protocol::gang::GangPhase;
use tuplelog_protocol::job::AssignmentId;
use tuplelog_transport::Dialer;

use crate::directory::{DataDirectory, WorkerMetadata};
use crate::gang::{GangFiles, bind_endpoint};
use crate::shim::{ShimHandle, ShimSignal, spawn_shim};
use crate::watchdog::Watchdog;

/// Returns the shim, and what has been recorded.
pub(super) async fn start_gang_machine(
    directory: Arc<DataDirectory>,
    watchdog: Arc<Watchdog>,
    dialer: Dialer,
    mut metadata: WorkerMetadata,
) -> Result<(ShimHandle, WorkerMetadata), String> {
    let ip = dialer.find_local_ip().await;
    let (listener, endpoint) = bind_endpoint(ip)
        .map_err(|error| format!("cannot listen on {ip} for the machines of a gang: {error}"))?;
    metadata.gang.as_mut().expect("the worker is a gang").endpoint = Some(endpoint);
    let start =
        move || Ok((spawn_shim(&directory, &metadata, &watchdog, Some(&listener))?, metadata));
    spawn_blocking(start).await.expect("`spawn_shim` does not panic")
}

pub(super) fn advance_gang(
    directory: Arc<DataDirectory>,
    worker: AssignmentId,
    phase: GangPhase,
    signals: UnboundedSender<ShimSignal>,
) {
    match phase {
        GangPhase::Forming => {}
        GangPhase::Running(endpoints) => drop(spawn_blocking(move || {
            let files = GangFiles::new(directory.fifos.descriptor_path(), worker);
            // The shim then misses the file, and reports a fault of the machine.
            if let Err(error) = files.write_endpoints(endpoints) {
                tracing::warn!(%worker, %error, "cannot write the endpoints of a gang");
            }
            if signals.send(ShimSignal::StartGang).is_err() {
                files.remove_files();
            }
        })),
        GangPhase::Finishing => _ = signals.send(ShimSignal::FinishGang),
        GangPhase::Failing => _ = signals.send(ShimSignal::FailGang),
    }
}
