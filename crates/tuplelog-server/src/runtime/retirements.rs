//! Fences the retired members on the tuple shards, which keep their logs and so do not learn of their finish.
//!
//! The server of the control leader does it. A repetition is harmless, so a new leader starts over.

use tokio::sync::watch::Receiver;
use tuplelog_admin::Admin;
use tuplelog_protocol::inspect::ProcessFilter;
use tuplelog_protocol::timing::POLLING;
use tuplelog_transport::Dialer;

/// The name of each space with retired members, and their number.
pub(super) type Retirements = Vec<(String, u32)>;

pub(super) async fn revoke_retired_members(dialer: Dialer, mut receiver: Receiver<Retirements>) {
    let (mut admin, mut handled) = (None, Retirements::new());
    while receiver.changed().await.is_ok() {
        let retirements = receiver.borrow_and_update().clone();
        handled.retain(|entry| retirements.contains(entry));
        for entry in retirements {
            if handled.contains(&entry) {
                continue;
            }
            let admin = admin.get_or_insert_with(|| Admin::new(dialer.clone()));
            let revocation = async {
                let processes = admin.list_processes(ProcessFilter::Space(entry.0.clone())).await?;
                let retired = processes
                    .iter()
                    .filter(|process| process.is_retired && process.incarnation.0 > 0);
                let incarnations =
                    Vec::from_iter(retired.map(|process| (process.id, process.incarnation)));
                admin.revoke_incarnations(&entry.0, &incarnations, |_| {}).await
            };
            match revocation.await {
                Ok(()) => handled.push(entry),
                Err(cause) => {
                    tracing::debug!(%cause, space = entry.0, "cannot revoke retired members");
                    tokio::time::sleep(POLLING.max_backoff).await;
                    receiver.mark_changed();
                }
            }
        }
    }
}
