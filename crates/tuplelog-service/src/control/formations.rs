//! The processes that wait to form groups.
//!
//! A request may outlive its process. So before the leader forms a group or reports a conflict, it
//! asks all waiting processes to repeat their requests, which only the live ones do.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tuplelog_protocol::control::ControlResponse;
use tuplelog_protocol::group::Formation;
use tuplelog_protocol::ids::ProcessId;
use tuplelog_protocol::join::{Join, JoinResult};
use tuplelog_protocol::message::{Refusal, Response};
use tuplelog_state::control::{ControlCommand, ControlState, GroupLookup, GroupScope};

use super::ControlService;
use super::clock::Uptime;
use crate::{ConnectionId, Leader, Origin};

/// A conflict is reported this long after the last request, so that all members get the error.
const CONFLICT_DELAY: Duration = Duration::from_millis(500);
/// The absent ranks are reported after this time, which then doubles.
const FIRST_REPORT_INTERVAL: Duration = Duration::from_secs(10);
const MAX_LISTED_RANK_COUNT: usize = 8;

const RETRY: JoinResult = JoinResult::Retry { absence: None };

/// The waiting requests, by rank and process.
type Requests = BTreeMap<(u32, ProcessId), (Origin, Join)>;

struct Candidates {
    requests: Requests,
    /// Whether `requests` were sent after the leader had asked for their repetition.
    is_confirming: bool,
    /// When to examine `requests`, if they have changed.
    check_at: Option<Uptime>,
    /// When the leader started to collect `requests`.
    started_at: Uptime,
    report_interval: Duration,
}

#[derive(Default)]
pub(super) struct Formations {
    candidates: BTreeMap<(GroupScope, String), Candidates>,
    /// The requests of each unapplied `FormGroup`, in the order of the log.
    proposed: VecDeque<Requests>,
}

impl Formations {
    pub fn handle_request(
        &mut self,
        leader: &mut impl Leader<ControlService>,
        origin: Origin,
        join: Join,
        now: Uptime,
    ) {
        let Some(scope) = answer_unless_candidate(leader, origin, &join) else { return };
        // Any number of processes may each be alone in a group of one name.
        if join.group.size == 1 {
            let members = vec![(join.process, join.incarnation)];
            leader.propose(
                ControlCommand::FormGroup(Formation { name: join.group.name.clone(), members }),
                None,
            );
            return self.proposed.push_back(Requests::from([((0, join.process), (origin, join))]));
        }
        let (key, size) = ((scope, join.group.name.clone()), join.group.size);
        let candidates = self.candidates.entry(key.clone()).or_insert_with(|| Candidates {
            requests: Requests::new(),
            is_confirming: false,
            check_at: None,
            started_at: now,
            report_interval: FIRST_REPORT_INTERVAL,
        });
        let position = (join.group.rank, join.process);
        if let Some((replaced, _)) = candidates.requests.insert(position, (origin, join))
            && replaced != origin
        {
            leader.reply(replaced, build_response(RETRY));
        }
        candidates.check_at = Some(now + CONFLICT_DELAY);
        if candidates.requests.len() == size as usize && candidates.find_conflict().is_none() {
            self.proposed.extend(candidates.advance(leader, now));
        }
    }

    pub fn handle_tick(&mut self, leader: &mut impl Leader<ControlService>, now: Uptime) {
        self.candidates.retain(|_, candidates| {
            if candidates.check_at.take_if(|check_at| *check_at <= now).is_some() {
                self.proposed.extend(candidates.advance(leader, now));
            }
            now < candidates.started_at + candidates.report_interval
                || candidates.report_absent_ranks(leader, now)
        });
    }

    pub fn handle_disconnect(&mut self, connection: ConnectionId) {
        for candidates in self.candidates.values_mut() {
            candidates.requests.retain(|_, (origin, _)| origin.connection != connection);
        }
    }

    /// Answers the requests of the oldest proposed formation, which has been applied.
    pub fn handle_applied(&mut self, leader: &mut impl Leader<ControlService>) {
        for (origin, join) in self.proposed.pop_front().unwrap_or_default().into_values() {
            if answer_unless_candidate(leader, origin, &join).is_some() {
                leader.reply(origin, build_response(RETRY));
            }
        }
    }
}

impl Candidates {
    /// Takes the next step, if the requests are complete or in conflict. Returns them if it has
    /// proposed their group.
    fn advance(
        &mut self,
        leader: &mut impl Leader<ControlService>,
        now: Uptime,
    ) -> Option<Requests> {
        self.requests
            .retain(|_, (origin, join)| answer_unless_candidate(leader, *origin, join).is_some());
        let group = self.iter_joins().next()?.group.clone();
        let conflict = self.describe_conflict(leader.state());
        if conflict.is_none() && self.requests.len() < group.size as usize {
            return None;
        }
        let was_confirming = self.is_confirming;
        let requests = self.take_requests(!was_confirming, now);
        let result = match conflict {
            _ if !was_confirming => RETRY,
            Some(conflict) => JoinResult::Conflict(conflict),
            None => {
                let members = requests.values().map(|(_, join)| (join.process, join.incarnation));
                let formation = Formation { name: group.name, members: members.collect() };
                leader.propose(ControlCommand::FormGroup(formation), None);
                return Some(requests);
            }
        };
        for (origin, _) in requests.into_values() {
            leader.reply(origin, build_response(result.clone()));
        }
        None
    }

    /// Returns whether any process was waiting. Those that are alive repeat their requests.
    fn report_absent_ranks(
        &mut self,
        leader: &mut impl Leader<ControlService>,
        now: Uptime,
    ) -> bool {
        let Some(size) = self.iter_joins().map(|join| join.group.size).max() else { return false };
        let is_absent = |&rank: &u32| {
            self.requests.range((rank, ProcessId(0))..(rank + 1, ProcessId(0))).next().is_none()
        };
        let ranks = Vec::from_iter((0..size).filter(is_absent).take(MAX_LISTED_RANK_COUNT));
        let mut absence = Some(format!("of its {size} ranks, the first absent ones are {ranks:?}"));
        for (origin, _) in self.take_requests(false, now).into_values() {
            leader.reply(origin, build_response(JoinResult::Retry { absence: absence.take() }));
        }
        self.report_interval = self.report_interval.saturating_mul(2);
        true
    }

    fn take_requests(&mut self, is_confirming: bool, now: Uptime) -> Requests {
        (self.is_confirming, self.started_at) = (is_confirming, now);
        std::mem::take(&mut self.requests)
    }

    fn iter_joins(&self) -> impl Iterator<Item = &Join> {
        self.requests.values().map(|(_, join)| join)
    }

    fn find_conflict(&self) -> Option<(&Join, &Join)> {
        self.iter_joins().zip(self.iter_joins().skip(1)).find(|(left, right)| {
            left.group.size != right.group.size || left.group.rank == right.group.rank
        })
    }

    fn describe_conflict(&self, state: &ControlState) -> Option<String> {
        let describe_join = |Join { process, group, .. }: &Join| {
            let name = state.get_process_name(*process).unwrap_or_default();
            format!("process {name:?} gives rank {} and size {}", group.rank, group.size)
        };
        let (left, right) = self.find_conflict()?;
        Some(format!("{}, but {}", describe_join(left), describe_join(right)))
    }
}

/// Answers `join` if `leader.state()` decides it, and otherwise returns its scope.
fn answer_unless_candidate(
    leader: &mut impl Leader<ControlService>,
    origin: Origin,
    join: &Join,
) -> Option<GroupScope> {
    let result = match leader.state().find_group(join.process, join.incarnation, &join.group.name) {
        Ok(GroupLookup::Candidate(scope)) => return Some(scope),
        Ok(GroupLookup::Member(membership)) => build_response(JoinResult::Joined(membership)),
        Err(refusal) => Err(refusal),
    };
    leader.reply(origin, result);
    None
}

#[allow(clippy::unnecessary_wraps, reason = "it is the argument of `Leader::reply`")]
fn build_response(result: JoinResult) -> Result<Response, Refusal> {
    Ok(ControlResponse::Join(result).into())
}
