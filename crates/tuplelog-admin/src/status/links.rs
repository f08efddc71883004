//! Describes broken links, and the machines that are blamed for them.

use tuplelog_protocol::health::{BrokenLink, EvictionCause};
use tuplelog_protocol::inspect::{AgentSummary, ClusterStatus, ServerSummary};

const MAX_LISTED_SOURCE_COUNT: usize = 8;

pub(super) fn list_link_problems(cluster: &ClusterStatus) -> impl Iterator<Item = String> {
    let groups = cluster.broken_links.chunk_by(|left, right| left.target == right.target);
    (groups.filter_map(|links| describe_links(cluster, links)))
        .chain(cluster.servers.iter().filter_map(describe_eviction))
        .chain(cluster.agents.iter().filter_map(describe_blame))
}

fn describe_blame(agent: &AgentSummary) -> Option<String> {
    let reason = agent.quarantine_reason.as_ref().filter(|_| agent.is_blamed)?;
    Some(format!(
        "{} is blamed: {reason}; its workers stay while their calls complete, so if it slows a job, \
         move them with `tuplelog node drain`",
        agent.descriptor.name
    ))
}

/// `links` is not empty, and has one target.
fn describe_links(cluster: &ClusterStatus, links: &[BrokenLink]) -> Option<String> {
    let (listed, omitted) = links.split_at(links.len().min(MAX_LISTED_SOURCE_COUNT));
    let mut sources = Vec::from_iter(listed.iter().map(|link| link.source.as_str())).join(", ");
    if !omitted.is_empty() {
        sources += &format!(" and {} more", omitted.len());
    }
    let mut servers = cluster.servers.iter().map(|server| &server.descriptor);
    let target = match links[0].target {
        Some(store) => &servers.find(|server| server.store == store)?.name,
        None => "any server",
    };
    Some(format!("{sources} cannot reach {target}"))
}

fn describe_eviction(server: &ServerSummary) -> Option<String> {
    let explanation = match server.eviction? {
        EvictionCause::Full => {
            "it ran out of disk or memory, and its shards continue without it; free space on it"
        }
        EvictionCause::Unreachable => {
            "connections to it failed or timed out; check whether its link is saturated, and then \
             routes, firewalls and the MTU"
        }
        // The message for `disk_fault` explains it.
        EvictionCause::SlowDisk => return None,
        EvictionCause::Slow => {
            "it answered much later than the others; check its network and its CPU"
        }
    };
    Some(format!("{} is evicted as a leader: {explanation}", server.descriptor.name))
}
