//! What a process knows of elastic groups.
//!
//! This knowledge is not logged, so it decides only what a timeout may decide: when a wait gives up, and
//! which value a record proposes. The shards log both outcomes, and a replay needs none of it.

use std::collections::BTreeMap;

use tuplelog_protocol::call::Revocation;
use tuplelog_protocol::codec;
use tuplelog_protocol::control::{ControlRequest, ControlResponse};
use tuplelog_protocol::ensemble::{EnsemblePosition, EnsembleVersion, EnsembleView};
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
    senders: Option<Senders>,
    /// The version of their group in a linearizable read that began during that call.
    confirmed_version: Option<EnsembleVersion>,
    /// Whether the outstanding `GetEnsemble` was sent for an earlier call.
    is_request_obsolete: bool,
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

    /// Must be called at the start and at the end of each call.
    pub fn set_senders(&mut self, senders: Option<Senders>) {
        (self.senders, self.confirmed_version, self.is_request_obsolete) = (senders, None, true);
    }

    /// If one of the awaited senders has ended, returns what a shard must apply to refuse its late puts.
    ///
    /// A watched view may be of a deleted job, whose names another job has now. So it counts only if it is at least
    /// as new as `confirmed_version`, or if it is of the job of this process, which outlives the process.
    pub fn poll_ended_sender(&mut self, context: &mut Context) -> Option<Revocation> {
        let Senders { group, ranks } = self.senders.as_ref()?;
        let Some(view) = self.views.get(group) else {
            self.watch_group(context, group.clone(), None);
            return None;
        };
        let view = view.as_ref()?;
        let rank = ranks.iter().find(|rank| view.ended_ranks.contains(rank))?;
        let is_own = self.position.as_ref().is_some_and(|position| position.id == view.version.id);
        if !is_own && self.confirmed_version.is_none_or(|version| view.version < version) {
            if self.confirmed_version.is_none() {
                self.request_view(context, group.clone());
            }
            return None;
        }
        let incarnations = view.stopped_streams.get(rank).cloned().unwrap_or_default();
        Some(Revocation { space: context.space, incarnations })
    }

    /// Does nothing while another request is outstanding.
    fn request_view(&mut self, context: &mut Context, group: String) {
        if !is_request_outstanding(context) {
            let request = ControlRequest::GetEnsemble { space: context.space, group };
            context.send_control(request, Purpose::GetEnsemble);
            self.is_request_obsolete = false;
        }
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
            None => {
                self.views.remove(&group);
                if self.senders.as_ref().is_some_and(|senders| senders.group == group) {
                    self.request_view(context, group);
                }
            }
        }
        Ok(())
    }

    /// Returns the record of the outstanding `Call::ListMembers`, once that is known. Only a call that
    /// `is_new` asks the control shard, because the log answers any other.
    pub fn poll_record(&mut self, context: &mut Context, is_new: bool) -> Option<Tuple> {
        let group = self.listed_group.clone()?;
        if is_request_outstanding(context) {
            return None;
        }
        if is_new && self.active_ranks.is_none() {
            self.request_view(context, group);
            return None;
        }
        self.listed_group = None;
        let ranks = self.active_ranks.take().unwrap_or_default();
        Some(Tuple(vec![Value::Bytes(codec::encode(&ranks))]))
    }

    pub fn handle_list_response(&mut self, response: Response) -> Result<(), Error> {
        let view = expect_view(response)?;
        if self.is_request_obsolete {
            return Ok(());
        }
        if let Some(Senders { group, .. }) = &self.senders {
            self.confirmed_version = Some(view.ok_or_else(|| report_missing_group(group))?.version);
        } else {
            let group = self.listed_group.as_ref().expect("the call waits for this response");
            self.active_ranks = Some(view.ok_or_else(|| report_missing_group(group))?.active_ranks);
        }
        Ok(())
    }
}

fn is_request_outstanding(context: &Context) -> bool {
    context.has_pending(|purpose| matches!(purpose, Purpose::GetEnsemble))
}

fn expect_view(response: Response) -> Result<Option<EnsembleView>, Error> {
    match expect_control(response)? {
        ControlResponse::Ensemble(view) => Ok(view),
        _ => Err(reject_response(ShardId::CONTROL, "the state of an elastic group")),
    }
}

fn report_missing_group(group: &str) -> Error {
    Error::Refused(format!(
        "the space has no elastic group {group:?}; a job declares one with min_count, and \
         `job delete` removes it"
    ))
}
