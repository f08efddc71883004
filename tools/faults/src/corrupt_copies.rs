//! Corrupts peer checkpoints.
//!
//! A copy is sealed memory, which nothing can change. So this takes each copy from its agent, as a
//! worker does, and saves it again with the same header and one inverted byte. The agent then sends
//! that to a holder.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use tokio::time::timeout;
use tuplelog_admin::Admin;
use tuplelog_local::{Node, Worker};
use tuplelog_protocol::ids::CheckpointId;
use tuplelog_protocol::peer::{AgentMessage, CopyQuery, WorkerMessage};
use tuplelog_transport::{LocalSocket, SealedMemory};

/// The socket for workers, in the data directory of an agent.
const SOCKET_PATH: &str = "fifos/checkpoints";
/// A process may have no holder.
const COPY_TIMEOUT: Duration = Duration::from_secs(1);

/// Corrupts the newest checkpoint of each of `workers`, which are stopped and belong to `agent`.
/// Returns the number of corrupt copies that holders have stored.
pub fn corrupt_copies(
    cluster_file: &Path,
    agent: &Node,
    workers: &[Worker],
    random: &mut fastrand::Rng,
) -> Result<usize> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let admin = Admin::connect(cluster_file)?;
        let mut held_count = 0;
        for worker in workers {
            let opened = admin.describe_process(&worker.space, &worker.name).await;
            // A spawned process may have finished.
            let Ok(opened) = opened else { continue };
            let query = CopyQuery {
                space: opened.space.id,
                process: opened.process,
                min_id: opened.min_peer_checkpoint,
                end_id: CheckpointId { incarnation: opened.incarnation.next(), counter: 0 },
            };
            let socket = LocalSocket::connect(&agent.data_dir.join(SOCKET_PATH))?;
            let is_held = timeout(COPY_TIMEOUT, corrupt_copy(&socket, query, random)).await;
            held_count += usize::from(is_held.unwrap_or(Ok(false))?);
        }
        Ok(held_count)
    })
}

/// Returns true once a holder has the corrupt copy, or false if there is no copy to corrupt.
async fn corrupt_copy(
    socket: &LocalSocket,
    query: CopyQuery,
    random: &mut fastrand::Rng,
) -> Result<bool> {
    socket.send(&WorkerMessage::Restore(query), None).await?;
    let (AgentMessage::Restored(Some(header)), Some(memory)) = socket.receive().await? else {
        return Ok(false);
    };
    let mut data = memory.map()?.to_vec();
    let offset = random.usize(..data.len());
    data[offset] = !data[offset];
    socket.send(&WorkerMessage::Save(header), Some(&SealedMemory::copy_from(&data)?)).await?;
    Ok(matches!(socket.receive().await?, (AgentMessage::Saved, _))
        && matches!(socket.receive().await?, (AgentMessage::Held(_), _)))
}
