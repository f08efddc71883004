//! What a process knows of elastic groups.
//!
//! This knowledge is not logged, so it decides only what a timeout may decide: when a wait gives up, and
//! which value a record proposes. The shards log both outcomes, and a replay needs none of it.

use std::collections::BTreeMap;

use tuplelog_protocol::call::Revocation;
use tuplelog_protocol::codec;
use tuplelog_protocol::control::{ControlRequest, ControlResponse};
use tuplelog_protocol::ensemble::{EnsemblePosition, EnsembleView};
use tuplelog_protocol::ids::ShardId;
use tuplelog_protocol::message::Response;
use tuplelog_protocol::tuple::Tuple;
use tuplelog_protocol::value::Value;

use crate::call::Senders;
use crate::context::{Context, Purpose, expect_control, reject_response};
use crate::error::Error;

#[derive(Default)]
pub(crate) struct Ensembles {
    /// As in `Opened::ensemble`.
    pub position: Option<EnsemblePosition>,
    /// Those of the outstanding `Call::MatchFrom`.
    pub senders: Option<Senders>,
    /// The group of the outstanding `Call::ListMembers`, until its record is planned.
    pub listed_group: Option<String>,
    /// The answer of the control shard to that call.
    active_ranks: Option<Vec<u32>>,
    /// Each group here has one outstanding watch, so a wait costs the control shard nothing.
    views: BTreeMap<String, Option<EnsembleView>>,
}

impl Ensembles {
    pub fn new(position: Option<EnsemblePosition>) -> Self {
        Self { position, ..Self::default() }
    }

    /// If one of the awaited senders has ended, returns what a shard must apply to refuse its late puts.
    pub fn poll_ended_sender(&mut self, context: &mut Context) -> Option<Revocation> {
        let Senders { group, ranks } = self.senders.as_ref()?;
        let Some(view) = self.views.get(group) else {
            self.watch_group(context, group.clone(), None);
            return None;
        };
        let view = view.as_ref()?;
        let rank = ranks.iter().find(|rank| view.ended_ranks.contains(rank))?;
        let incarnations = view.stopped_streams.get(rank).cloned().unwrap_or_default();
        Some(Revocation { space: context.space, incarnations })
    }

    fn watch_group(&mut self, context: &mut Context, group: String, view: Option<EnsembleView>) {
        let (space, known_version) = (context.space, view.as_ref().map(|view| view.version));
        let request = ControlRequest::WatchEnsemble { space, group: group.clone(), known_version };
        context.send_control(request, Purpose::WatchEnsemble(group.clone()));
        self.views.insert(group, view);
    }

    pub fn handle_watch_response(
        &mut self,
        context: &mut Context,
        group: String,
        response: Response,
    ) -> Result<(), Error> {
        match expect_view(response)? {
            Some(view) => self.watch_group(context, group, Some(view)),
            None if self.senders.as_ref().is_some_and(|senders| senders.group == group) => {
                return Err(report_missing_group(&group));
            }
            None => drop(self.views.remove(&group)),
        }
        Ok(())
    }

    /// Returns the record of the outstanding `Call::ListMembers`, once that is known. Only a call that
    /// `is_new` asks the control shard, because the log answers any other.
    pub fn poll_record(&mut self, context: &mut Context, is_new: bool) -> Option<Tuple> {
        let group = self.listed_group.clone()?;
        if context.has_pending(|purpose| matches!(purpose, Purpose::GetEnsemble)) {
            return None;
        }
        if is_new && self.active_ranks.is_none() {
            let request = ControlRequest::GetEnsemble { space: context.space, group };
            context.send_control(request, Purpose::GetEnsemble);
            return None;
        }
        self.listed_group = None;
        let ranks = self.active_ranks.take().unwrap_or_default();
        Some(Tuple(vec![Value::Bytes(codec::encode(&ranks))]))
    }

    pub fn handle_list_response(&mut self, response: Response) -> Result<(), Error> {
        let group = self.listed_group.as_ref().expect("the call waits for this response");
        let view = expect_view(response)?.ok_or_else(|| report_missing_group(group))?;
        self.active_ranks = Some(view.active_ranks);
        Ok(())
    }
}

fn expect_view(response: Response) -> Result<Option<EnsembleView>, Error> {
    match expect_control(response)? {
        ControlResponse::Ensemble(view) => Ok(view),
        _ => Err(reject_response(ShardId::CONTROL, "the state of an elastic group")),
    }
}

fn report_missing_group(group: &str) -> Error {
    Error::Refused(format!(
        "the space has no elastic group {group:?}; a job declares one with min_count"
    ))
}
