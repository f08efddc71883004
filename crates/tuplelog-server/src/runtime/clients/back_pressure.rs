//! Tells a client that its connection is unread for lack of capacity. It would otherwise take the
//! closed TCP window for a broken link.

use std::pin::Pin;
use std::task::Context;

use futures_util::FutureExt;
use tokio::time::{Sleep, sleep};
use tuplelog_protocol::timing::NETWORK;
use tuplelog_transport::Connection;

/// The wire version that has added `PathNotice::BackPressure`.
const NOTICE_WIRE_VERSION: u32 = 13;

/// Present while a connection is unread.
#[derive(Default)]
pub(super) struct BackPressureTimer(Option<Pin<Box<Sleep>>>);

impl BackPressureTimer {
    /// Returns whether to send the notice on `connection` now.
    pub fn poll_notice(
        &mut self,
        context: &mut Context<'_>,
        connection: &Connection,
        is_unread: bool,
    ) -> bool {
        if !is_unread || connection.get_peer_wire_version() < NOTICE_WIRE_VERSION {
            self.0 = None;
            return false;
        }
        let timer = self.0.get_or_insert_with(|| Box::pin(sleep(NETWORK.back_pressure_interval)));
        let is_due = timer.poll_unpin(context).is_ready();
        if is_due {
            self.0 = None;
            context.waker().wake_by_ref();
        }
        is_due
    }
}
