//! The `WatchEnsemble` requests that wait for a change of their elastic group.

use std::collections::{BTreeMap, BTreeSet};

use tuplelog_protocol::control::ControlResponse;
use tuplelog_protocol::ensemble::EnsembleVersion;
use tuplelog_protocol::ids::SpaceId;
use tuplelog_protocol::message::Response;

use super::ControlService;
use crate::{ConnectionId, Leader, Origin};

/// A group, and the version of it that the sender has.
type Watch = (SpaceId, String, Option<EnsembleVersion>);

/// A deposed leader may answer, with an old view. That shows only true ends of the members of its
/// `EnsembleVersion::id`, and a client confirms with `GetEnsemble` that this group still has the name.
#[derive(Default)]
pub(super) struct EnsembleWatches(BTreeMap<Watch, BTreeSet<Origin>>);

impl EnsembleWatches {
    pub fn insert_watch(&mut self, origin: Origin, watch: Watch) {
        self.0.entry(watch).or_default().insert(origin);
    }

    /// Runs on the tick instead of after each commit, so the N finishes of a job do not cost N² answers.
    pub fn answer_changed(&mut self, leader: &mut impl Leader<ControlService>) {
        self.0.retain(|(space, group, known_version), origins| {
            let version = leader.state().get_ensemble_version(*space, group);
            if version.is_some() && version <= *known_version {
                return !origins.is_empty();
            }
            let view = leader.state().build_ensemble_view(*space, group);
            let response = Response::from(ControlResponse::Ensemble(view));
            origins.iter().for_each(|&origin| leader.reply(origin, Ok(response.clone())));
            false
        });
    }

    pub fn handle_disconnect(&mut self, connection: ConnectionId) {
        for origins in self.0.values_mut() {
            origins.extract_if(connection.get_origin_range(), |_| true).for_each(drop);
        }
    }
}
