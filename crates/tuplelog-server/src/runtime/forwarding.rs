//! The thread that forwards the calls of clients to slow leaders, and returns their replies.

use std::future::poll_fn;
use std::mem;
use std::sync::Arc;
use std::task::Poll;
use std::time::Instant;

use tokio::sync::mpsc::UnboundedReceiver;
use tuplelog_protocol::ids::StoreId;
use tuplelog_protocol::message::{ForwardableRequest, ServerMessage};
use tuplelog_router::{ForwardedReply, Forwarder};
use tuplelog_transport::{Dialer, Driver};

use super::error::ServerError;
use super::mailboxes::{ForwardOrigin, ForwarderMessage, Mailboxes, NetworkMessage};

pub(super) async fn forward_calls(
    mut inbox: UnboundedReceiver<ForwarderMessage>,
    store: StoreId,
    dialer: Dialer,
    mailboxes: Arc<Mailboxes>,
) -> Result<(), ServerError> {
    // A reply returns on the connection of its request, so no earlier forwarder's can arrive.
    let mut driver = Driver::new(dialer.clone(), Forwarder::new(Instant::now(), 0));
    poll_fn(|context| {
        while let Poll::Ready(Some(message)) = inbox.poll_recv(context) {
            let forwarder = driver.endpoint_mut();
            match message {
                // The driver keeps a link for each store, so a client may not invent one.
                ForwarderMessage::Call(call, _) if dialer.get_address(call.leader).is_none() => {}
                ForwarderMessage::Call(call, sender) => {
                    // Every worker sends such a request at its start, long before a recovery.
                    if matches!(call.request, ForwardableRequest::Control(_)) {
                        forwarder
                            .connect_group(Instant::now(), store, || dialer.list_known_stores());
                    }
                    forwarder.forward_request(Instant::now(), call, sender)
                }
                ForwarderMessage::Disconnected(connection) => {
                    forwarder.withdraw_calls(|(origin, _)| origin.connection == connection)
                }
            }
        }
        if let Err(cause) = driver.poll(context) {
            tracing::debug!(%cause, "cannot forward calls");
        }
        send_replies(driver.endpoint_mut(), &mailboxes);
        Poll::Pending
    })
    .await
}

fn send_replies(forwarder: &mut Forwarder<ForwardOrigin>, mailboxes: &Mailboxes) {
    let mut batches = vec![Vec::new(); mailboxes.count_network_threads()];
    while let Some(ForwardedReply { token: (origin, _), result }) = forwarder.poll_reply() {
        let message =
            ServerMessage::Reply { id: origin.request, reservation: Default::default(), result };
        batches[mailboxes.get_network_index(origin.connection)].push((origin.connection, message));
    }
    for (index, batch) in batches.iter_mut().enumerate().filter(|(_, batch)| !batch.is_empty()) {
        mailboxes.send_to_network(index, NetworkMessage::Replies(mem::take(batch)));
    }
}
