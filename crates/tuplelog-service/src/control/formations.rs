//! The processes that wait to form groups.
//!
//! A group forms once each rank has a request with one digest of the member list. The leader never
//! sees a list. Each request names the next member instead, so if any member gives another list, some
//! request names a process that has.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tuplelog_protocol::control::ControlResponse;
use tuplelog_protocol::group::Formation;
use tuplelog_protocol::ids::{Digest, ProcessId, SpaceId};
use tuplelog_protocol::join::{Join, JoinResult};
use tuplelog_protocol::message::{Refusal, Response};
use tuplelog_protocol::timing::{CALLS, COMMANDS};
use tuplelog_state::control::{ControlCommand, ControlState, GroupLookup};

use super::ControlService;
use super::clock::Uptime;
use crate::{ConnectionId, Leader, Origin};

const MAX_LISTED_RANK_COUNT: usize = 8;

const RETRY: JoinResult = JoinResult::Retry { absence: None };

/// The space, the name and the digest of the members.
type GroupKey = (SpaceId, String, Digest);

struct Candidates {
    /// The waiting processes, by rank.
    processes: BTreeMap<u32, ProcessId>,
    /// Whether the leader has seen a conflict, and has asked for the repetition of the requests. A
    /// request may outlive its process, and only a live one repeats it.
    is_confirming: bool,
    /// When to look for a conflict, if `processes` have changed.
    check_at: Option<Uptime>,
    report_at: Uptime,
    report_interval: Duration,
}

#[derive(Default)]
pub(super) struct Formations {
    /// The last request of each waiting process.
    requests: BTreeMap<ProcessId, (Origin, Join, GroupKey)>,
    /// The keys of `requests`.
    by_connection: BTreeSet<(ConnectionId, ProcessId)>,
    candidates: BTreeMap<GroupKey, Candidates>,
    /// The requests of each unapplied `FormGroup`, in the order of the log.
    proposed: VecDeque<Vec<(Origin, Join)>>,
}

impl Formations {
    pub fn handle_request(
        &mut self,
        leader: &mut impl Leader<ControlService>,
        origin: Origin,
        join: Join,
        now: Uptime,
    ) {
        let space = match answer_if_decided(leader, origin, &join) {
            Some(GroupLookup::Candidate(space)) => space,
            Some(_) => return self.propose_group(leader, vec![(origin, join)]),
            None => return,
        };
        let key = (space, join.group.name.clone(), join.members.digest);
        let holder = self.candidates.get(&key).and_then(|own| own.processes.get(&join.group.rank));
        for process in holder.copied().into_iter().chain([join.process]) {
            if let Some((replaced, _)) = self.remove_request(process)
                && replaced != origin
            {
                leader.reply(replaced, build_response(RETRY));
            }
        }
        let candidates = self.candidates.entry(key.clone()).or_insert_with(|| Candidates {
            processes: BTreeMap::new(),
            is_confirming: false,
            check_at: None,
            report_at: now + COMMANDS.blocked_notice_delay,
            report_interval: COMMANDS.blocked_notice_delay,
        });
        candidates.processes.insert(join.group.rank, join.process);
        candidates.check_at = Some(now + CALLS.conflict_delay);
        let is_complete = candidates.processes.len() == join.group.size as usize;
        self.by_connection.insert((origin.connection, join.process));
        self.requests.insert(join.process, (origin, join, key.clone()));
        if is_complete {
            let requests = self.take_requests(&key);
            self.candidates.remove(&key);
            self.propose_group(leader, requests);
        }
    }

    pub fn handle_tick(&mut self, leader: &mut impl Leader<ControlService>, now: Uptime) {
        let is_due = |own: &Candidates| own.check_at.unwrap_or(own.report_at) <= now;
        let due = self.candidates.iter().filter(|(_, candidates)| is_due(candidates));
        for key in Vec::from_iter(due.map(|(key, _)| key.clone())) {
            match self.get_candidates(&key).check_at.take() {
                Some(_) => self.check_lists(leader, &key),
                None => self.report_absent_ranks(leader, &key, now),
            }
        }
    }

    pub fn handle_disconnect(&mut self, connection: ConnectionId) {
        let range = (connection, ProcessId(0))..=(connection, ProcessId(u64::MAX));
        while let Some(&(_, process)) = self.by_connection.range(range.clone()).next() {
            self.remove_request(process);
        }
    }

    /// Answers the requests of the oldest proposed formation, which has been applied.
    pub fn handle_applied(&mut self, leader: &mut impl Leader<ControlService>) {
        for (origin, join) in self.proposed.pop_front().unwrap_or_default() {
            if answer_if_decided(leader, origin, &join).is_some() {
                leader.reply(origin, build_response(RETRY));
            }
        }
    }

    fn propose_group(
        &mut self,
        leader: &mut impl Leader<ControlService>,
        requests: Vec<(Origin, Join)>,
    ) {
        let (_, Join { group, members, .. }) = &requests[0];
        let formation = Formation {
            name: group.name.clone(),
            members_digest: members.digest,
            members: requests.iter().map(|(_, join)| (join.process, join.incarnation)).collect(),
        };
        leader.propose(ControlCommand::FormGroup(formation), None);
        self.proposed.push_back(requests);
    }

    /// Refuses the requests of `key` if one names a process that gives another list.
    fn check_lists(&mut self, leader: &mut impl Leader<ControlService>, key: &GroupKey) {
        for process in Vec::from_iter(self.candidates[key].processes.values().copied()) {
            let (origin, join, _) = &self.requests[&process];
            if answer_if_decided(leader, *origin, join).is_none() {
                self.remove_request(process);
            }
        }
        let Some((conflict, other_key)) = self.find_conflict(leader.state(), key) else {
            return self.get_candidates(key).is_confirming = false;
        };
        let is_certain = other_key.is_none() || self.candidates[key].is_confirming;
        let result = if is_certain { JoinResult::Conflict(conflict) } else { RETRY };
        for key in other_key.iter().chain([key]) {
            self.get_candidates(key).is_confirming = !is_certain;
            for (origin, _) in self.take_requests(key) {
                leader.reply(origin, build_response(result.clone()));
            }
        }
    }

    /// Returns a description, and the key of the other list unless its group has formed.
    fn find_conflict(
        &self,
        state: &ControlState,
        key: &GroupKey,
    ) -> Option<(String, Option<GroupKey>)> {
        self.candidates[key].processes.values().find_map(|process| {
            let (_, join, _) = &self.requests[process];
            let next = state.find_next_member(join)?;
            let other_key = self.requests.get(&next).map(|(.., other_key)| other_key);
            let other_key = other_key.filter(|other| other.1 == key.1 && other.2 != key.2);
            (other_key.is_some() || state.has_other_members(next, join))
                .then(|| (state.describe_conflict(join), other_key.cloned()))
        })
    }

    /// The processes that are alive repeat their requests.
    fn report_absent_ranks(
        &mut self,
        leader: &mut impl Leader<ControlService>,
        key: &GroupKey,
        now: Uptime,
    ) {
        let processes = &self.candidates[key].processes;
        let Some(process) = processes.values().next() else {
            return drop(self.candidates.remove(key));
        };
        let size = self.requests[process].1.group.size;
        let ranks = (0..size).filter(|rank| !processes.contains_key(rank));
        let ranks = Vec::from_iter(ranks.take(MAX_LISTED_RANK_COUNT));
        let mut absence = Some(format!("of its {size} ranks, the first absent ones are {ranks:?}"));
        for (origin, _) in self.take_requests(key) {
            leader.reply(origin, build_response(JoinResult::Retry { absence: absence.take() }));
        }
        let candidates = self.get_candidates(key);
        candidates.report_interval = candidates.report_interval.saturating_mul(2);
        candidates.report_at = now + candidates.report_interval;
    }

    fn get_candidates(&mut self, key: &GroupKey) -> &mut Candidates {
        self.candidates.get_mut(key).expect("the key of a request has candidates")
    }

    fn remove_request(&mut self, process: ProcessId) -> Option<(Origin, Join)> {
        let (origin, join, key) = self.requests.remove(&process)?;
        self.by_connection.remove(&(origin.connection, process));
        self.get_candidates(&key).processes.remove(&join.group.rank);
        Some((origin, join))
    }

    /// Returns the requests of `key` in rank order.
    fn take_requests(&mut self, key: &GroupKey) -> Vec<(Origin, Join)> {
        let processes = std::mem::take(&mut self.get_candidates(key).processes);
        processes.into_values().filter_map(|process| self.remove_request(process)).collect()
    }
}

/// Answers `join` if `leader.state()` decides it, and otherwise returns its lookup.
fn answer_if_decided(
    leader: &mut impl Leader<ControlService>,
    origin: Origin,
    join: &Join,
) -> Option<GroupLookup> {
    let result = match leader.state().find_group(join) {
        Ok(GroupLookup::Decided(result)) => build_response(result),
        Ok(lookup) => return Some(lookup),
        Err(refusal) => Err(refusal),
    };
    leader.reply(origin, result);
    None
}

#[allow(clippy::unnecessary_wraps, reason = "it is the argument of `Leader::reply`")]
fn build_response(result: JoinResult) -> Result<Response, Refusal> {
    Ok(ControlResponse::Join(result).into())
}
