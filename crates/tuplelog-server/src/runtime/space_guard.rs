//! Confines a connection to the one space of its credential.
//!
//! Only the control shard knows the space of a process or a job. So the first request that names an id is
//! refused as transient while the server asks, and the client repeats it. An id never changes its space, so
//! the answer lasts as long as the connection. The name gets another id if its space is deleted and created again.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::task::JoinHandle;
use tuplelog_protocol::authorization::{Requirement, ScopedId, Target};
use tuplelog_protocol::control::{ControlRequest, ControlResponse};
use tuplelog_protocol::ids::SpaceId;
use tuplelog_protocol::limits::MAX_PAGE_LENGTH;
use tuplelog_protocol::message::{BusyCause, ClientMessageBody, Refusal, Response, ServerMessage};
use tuplelog_transport::ClusterClient;

/// A connection that has named this many ids starts again.
const MAX_CACHED_ID_COUNT: usize = 4 * MAX_PAGE_LENGTH;

#[derive(Default)]
struct Answers {
    /// The last answer. It is 0, which no space has, if the space did not exist.
    space: Option<SpaceId>,
    is_inside: BTreeMap<ScopedId, bool>,
}

pub(super) struct SpaceGuard {
    space: String,
    control: ClusterClient,
    answers: Arc<Mutex<Answers>>,
    /// A connection has one question outstanding.
    lookup: Option<JoinHandle<()>>,
}

impl SpaceGuard {
    pub fn new(space: String, control: ClusterClient) -> Self {
        Self { space, control, answers: Arc::default(), lookup: None }
    }

    /// Refuses `body` unless it stays within the space, and narrows a listing or a fetch to that.
    pub fn check_message(&mut self, body: &mut ClientMessageBody) -> Result<(), Refusal> {
        let space_id = self.answers.lock().space;
        let was_unscoped = body.get_requirement() == Requirement::Read(Target::Cluster);
        if !body.restrict_to_space(&self.space, space_id) {
            return Err(self.start_lookup(Vec::new()));
        }
        let is_inside = match body.get_requirement() {
            // `restrict_to_space` has supplied this target.
            Requirement::Read(target) if was_unscoped => target != Target::Cluster,
            Requirement::Read(target) | Requirement::Write(target) => self.check_target(&target)?,
            // The role of such a credential meets neither, and its refusal says that.
            Requirement::Unrestricted | Requirement::Only(_) => true,
        };
        if is_inside { Ok(()) } else { Err(Refusal::OutsideSpace(self.space.clone())) }
    }

    /// Asks for the id of the space again if `message` lacks a payload, which its client will request again.
    pub fn handle_reply(&mut self, message: &ServerMessage) {
        if let ServerMessage::Reply { result: Ok(Response::Payloads(payloads)), .. } = message
            && payloads.contains(&None)
        {
            self.start_lookup(Vec::new());
        }
    }

    fn check_target(&mut self, target: &Target<'_>) -> Result<bool, Refusal> {
        let ids = match target {
            Target::Public => return Ok(true),
            Target::Cluster => return Ok(false),
            Target::Name(name) => return Ok(*name == self.space),
            Target::Ids(ids) if ids.len() > MAX_CACHED_ID_COUNT / 2 => {
                return Err(Refusal::Invalid(format!("the request names {} ids", ids.len())));
            }
            Target::Ids(ids) => ids,
        };
        let answers = self.answers.lock();
        let results = ids.iter().map(|id| answers.is_inside.get(id));
        let is_inside = results.collect::<Option<Vec<_>>>().map(|all| !all.contains(&&false));
        drop(answers);
        is_inside.ok_or_else(|| self.start_lookup(ids.to_vec()))
    }

    /// Returns the refusal that makes the client repeat its request.
    fn start_lookup(&mut self, ids: Vec<ScopedId>) -> Refusal {
        if self.lookup.as_ref().is_none_or(JoinHandle::is_finished) {
            let request =
                ControlRequest::CheckScope { space: self.space.clone(), ids: ids.clone() };
            let (control, answers) = (self.control.clone(), Arc::clone(&self.answers));
            self.lookup = Some(tokio::spawn(async move {
                let response = control.request_control(request).await;
                let Ok(Some(ControlResponse::Scope(space, results))) = response else { return };
                let mut answers = answers.lock();
                if answers.is_inside.len() + ids.len() > MAX_CACHED_ID_COUNT {
                    answers.is_inside.clear();
                }
                answers.space = Some(space.unwrap_or_default());
                answers.is_inside.extend(ids.into_iter().zip(results));
            }));
        }
        Refusal::Busy(BusyCause::CheckingCredential)
    }
}

impl Drop for SpaceGuard {
    fn drop(&mut self) {
        self.lookup.iter().for_each(JoinHandle::abort);
    }
}
