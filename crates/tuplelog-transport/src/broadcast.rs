//! One request to every server, which needs no leader.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::join_all;
use tuplelog_protocol::codec;
use tuplelog_protocol::ids::StoreId;
use tuplelog_protocol::message::{
    Channel, ClientMessage, ClientMessageBody, Refusal, RequestId, Response, ServerMessage,
    ServerRequest,
};
use tuplelog_protocol::verification::{VerificationReport, describe_remedy};

use crate::{ConnectError, Dialer, Purpose};

impl Dialer {
    /// Returns what the replicas of each server that answers within `timeout` wait for.
    pub async fn collect_verification_reports(
        &self,
        timeout: Duration,
    ) -> Result<BTreeMap<StoreId, VerificationReport>, ConnectError> {
        let responses = self.request_each_server(ServerRequest::GetVerification, timeout).await?;
        let reports = responses.into_iter().filter_map(|(store, response)| match response {
            Response::Verification(report) => Some((store, *report)),
            _ => None,
        });
        Ok(reports.collect())
    }

    /// Returns [`describe_remedy`] for the cluster, within `timeout`.
    pub async fn find_remedy(&self, timeout: Duration) -> Option<String> {
        let reports = tokio::time::timeout(timeout, self.collect_verification_reports(timeout / 2));
        describe_remedy(&reports.await.ok()?.ok()?)
    }

    /// Returns the responses of the servers that answer `request` within `timeout`.
    pub async fn request_each_server(
        &self,
        request: ServerRequest,
        timeout: Duration,
    ) -> Result<Vec<(StoreId, Response)>, ConnectError> {
        let results = self.request_servers(self.discover_stores().await?, request, timeout).await;
        Ok(results.into_iter().filter_map(|(store, result)| Some((store, result.ok()?))).collect())
    }

    /// Returns the answers of those of `stores` that answer `request` within `timeout`.
    pub async fn request_servers(
        &self,
        stores: impl IntoIterator<Item = StoreId>,
        request: ServerRequest,
        timeout: Duration,
    ) -> Vec<(StoreId, Result<Response, Refusal>)> {
        let id = RequestId(0);
        let message = ClientMessage { id, body: ClientMessageBody::Server(request) };
        let request_server = async |store| {
            let purpose = Purpose::Requests(Channel::Interactive);
            let mut connection = self.connect(store, purpose).await.ok()?;
            if !connection.can_send(&message) {
                return Some((store, Err(Refusal::Unsupported)));
            }
            connection.queue(&message).ok()?;
            connection.flush().await.ok()?;
            loop {
                let frame = connection.receive().await.ok()?;
                if let ServerMessage::Reply { result, .. } = codec::decode(&frame).ok()? {
                    return Some((store, result));
                }
            }
        };
        let requests =
            stores.into_iter().map(|store| tokio::time::timeout(timeout, request_server(store)));
        join_all(requests).await.into_iter().flatten().flatten().collect()
    }
}
