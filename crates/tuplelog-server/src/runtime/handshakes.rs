//! Authenticates accepted connections, and passes each to the thread that serves it.

use std::sync::Arc;

use tuplelog_transport::{Accepted, Incoming, Purpose};

use super::mailboxes::{EngineMessage, Mailboxes};
use super::peers::decode_lane;

/// Runs on a bulk thread, because a handshake costs as much processor time as dozens of calls.
pub(super) async fn admit_connection(incoming: Incoming, mailboxes: Arc<Mailboxes>) {
    let address = incoming.peer_address();
    let Accepted { connection, role, purpose } = match incoming.handshake().await {
        Ok(Some(accepted)) => accepted,
        Ok(None) => return,
        Err(cause) if cause.is_permanent() => {
            return tracing::warn!(%address, %cause, "refused a connection");
        }
        Err(cause) => return tracing::debug!(%address, %cause, "a handshake failed"),
    };
    match purpose {
        Purpose::Requests(channel) => mailboxes.assign_client(connection, role, channel),
        Purpose::Replication { from, lane } => {
            let engine_index = mailboxes.layout.get_index(decode_lane(lane));
            mailboxes.send_to_engine(engine_index, EngineMessage::Peer { from, lane, connection });
        }
        Purpose::PeerCheckpoints | Purpose::Launch => {
            unreachable!("the listener of a store refuses this purpose")
        }
    }
}
