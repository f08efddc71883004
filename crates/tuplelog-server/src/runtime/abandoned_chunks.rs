//! Frees the chunks of the puts that retirements have interrupted, as `job cancel` does for its processes.
//!
//! The server of the control leader does it. A repetition is harmless, so a new leader starts over.

use tokio::sync::watch::Receiver;
use tuplelog_admin::Admin;
use tuplelog_protocol::timing::POLLING;
use tuplelog_transport::Dialer;

/// The name of each space with retired members, and their number.
pub(super) type Retirements = Vec<(String, u32)>;

pub(super) async fn free_chunks_of_retired_members(
    dialer: Dialer,
    mut receiver: Receiver<Retirements>,
) {
    let (mut admin, mut handled) = (None, Retirements::new());
    while receiver.changed().await.is_ok() {
        let retirements = receiver.borrow_and_update().clone();
        handled.retain(|entry| retirements.contains(entry));
        for entry in retirements {
            if handled.contains(&entry) {
                continue;
            }
            let admin = admin.get_or_insert_with(|| Admin::new(dialer.clone()));
            let release = async {
                admin.wait_for_feed(|_| {}).await?;
                admin.free_abandoned_chunks(&entry.0, |_| {}).await
            };
            match release.await {
                Ok(()) => handled.push(entry),
                Err(cause) => {
                    tracing::debug!(%cause, space = entry.0, "cannot free abandoned chunks");
                    tokio::time::sleep(POLLING.max_backoff).await;
                    receiver.mark_changed();
                }
            }
        }
    }
}
