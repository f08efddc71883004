//! The releases of the nodes, and the steps of an upgrade of one node at a time.

use std::collections::BTreeMap;

use serde::Serialize;
use tuplelog_protocol::ids::StoreId;
use tuplelog_protocol::inspect::{ClusterStatus, ServerState};
use tuplelog_protocol::message::{Refusal, Response, ServerRequest};
use tuplelog_protocol::version::{OLDEST_WIRE_VERSION, Release, VersionReport};

use crate::{Admin, AdminError};

/// What the servers that answer know.
#[derive(Clone, Debug, Default, Serialize)]
pub struct VersionsReport {
    /// The lowest active version among them.
    pub active_wire_version: Option<u32>,
    /// Every server that is not declared lost, and every agent that is up.
    pub releases: Vec<ReleaseRow>,
}

/// What one node runs.
#[derive(Clone, Debug, Serialize)]
pub struct ReleaseRow {
    /// `server` or `agent`.
    pub role: &'static str,
    /// The name of the node.
    pub name: String,
    /// It is unknown for a server that does not answer, and for an agent unless both it and one of its servers are
    /// newer than release 0.8.0.
    pub release: Option<String>,
    /// The newest wire version of that release.
    pub wire_version: Option<u32>,
}

impl VersionsReport {
    /// Returns the wire version that every node has, if that is not active yet.
    pub fn find_inactive_version(&self) -> Option<u32> {
        let version = self.releases.iter().map(|row| row.wire_version).min().flatten();
        version.filter(|_| version > self.active_wire_version)
    }
}

impl Admin {
    /// Asks each server of `cluster` that is up.
    pub async fn get_versions(&self, cluster: &ClusterStatus) -> VersionsReport {
        self.request_versions(cluster, ServerRequest::GetVersions).await
    }

    /// Like [`Self::get_versions`], but first raises their active versions. The caller has checked that every node
    /// has `version`.
    pub async fn activate_version(&self, cluster: &ClusterStatus, version: u32) -> VersionsReport {
        self.request_versions(cluster, ServerRequest::ActivateVersion(version)).await
    }

    /// Returns whether a server has a replica that waits for its peers before it votes.
    pub async fn has_unverified_replica(&self) -> Result<bool, AdminError> {
        let reports = self.dialer.collect_verification_reports(self.timeout).await;
        let reports = reports.map_err(AdminError::Refused)?;
        Ok(reports.values().any(|report| !report.unverified_replicas.is_empty()))
    }

    async fn request_versions(
        &self,
        cluster: &ClusterStatus,
        request: ServerRequest,
    ) -> VersionsReport {
        let stores = cluster.servers.iter().filter(|server| server.is_up);
        let stores = stores.map(|server| server.descriptor.store);
        let answers = self.dialer.request_servers(stores, request, self.timeout).await;
        let reports = BTreeMap::from_iter(answers.into_iter().filter_map(convert_answer));
        let describe_node = |role, name: &String, release: Option<&Release>| ReleaseRow {
            role,
            name: name.clone(),
            release: release.map(|release| release.name.clone()),
            wire_version: release.map(|release| release.wire_version),
        };
        let servers =
            cluster.servers.iter().filter(|row| row.state != ServerState::Lost).map(|row| {
                let release = reports.get(&row.descriptor.store).map(|report| &report.release);
                describe_node("server", &row.descriptor.name, release)
            });
        let agent_releases =
            BTreeMap::from_iter(reports.values().flat_map(|report| &report.agents));
        let agents = cluster.agents.iter().filter(|row| row.is_up).map(|row| {
            describe_node(
                "agent",
                &row.descriptor.name,
                agent_releases.get(&row.descriptor.id).copied(),
            )
        });
        let mut releases = Vec::from_iter(servers.chain(agents));
        releases.sort_by_cached_key(|row| (row.role == "agent", row.name.len(), row.name.clone()));
        let active_wire_version = reports.values().map(|report| report.active_version).min();
        VersionsReport { active_wire_version, releases }
    }
}

fn convert_answer(
    (store, answer): (StoreId, Result<Response, Refusal>),
) -> Option<(StoreId, VersionReport)> {
    match answer {
        Ok(Response::Versions(report)) => Some((store, *report)),
        Err(Refusal::Unsupported) => {
            let (release, agents) = (Release::get_oldest(), BTreeMap::new());
            Some((store, VersionReport { release, active_version: OLDEST_WIRE_VERSION, agents }))
        }
        _ => None,
    }
}
