//! The times of the hold that verifies a job (R26): when a running job needs one, and when one stalls.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tuplelog_protocol::cluster::WorkerActivity;
use tuplelog_protocol::control::Open;
use tuplelog_protocol::ids::{AssignmentEpoch, Incarnation, JobId, ProcessId};
use tuplelog_protocol::job::JobState;
use tuplelog_protocol::message::Response;
use tuplelog_state::control::{ControlCommand, ControlState, Process, SilenceCause};

use super::ControlService;
use super::clock::Uptime;
use super::health::HealthTable;
use super::leases::get_lease;
use super::progress::ProgressMonitor;
use crate::{Leader, Origin};

/// A hold stalls after this time without a worker that is starting or replaying. It is longer than the
/// replay of a child in a second thread under the default budget.
const MIN_STALL_TIMEOUT: Duration = Duration::from_secs(30);
/// Nor does it stall before the leases of the agents of an earlier allocation have expired.
const STALL_LEASE_COUNT: u32 = 3;
/// A job has no worker left after this time without an open or a renewal, which each sends every 2 s.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
/// The hold after a crash ends this long after the last renewal, so that no process misses the 60 s
/// of its recovery because of the others (P6).
const CRASH_HOLD_TIMEOUT: Duration = Duration::from_secs(55);
/// A job that a leader has never heard may have crashed with its predecessor, this long before its term.
const MAX_FAILOVER_TIME: Duration = Duration::from_secs(10);
/// An agent that has missed its heartbeats for this long vouches for none of its workers.
const AGENT_SILENCE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Hold {
    /// The revision of the job at the last request.
    revision: Option<u64>,
    waiters: BTreeMap<Origin, (ProcessId, Incarnation)>,
    stalled_since: Option<Uptime>,
}

#[derive(Default)]
pub(super) struct Verifications {
    holds: BTreeMap<JobId, Hold>,
    /// When a worker of each active job was last heard.
    heard_at: BTreeMap<JobId, Uptime>,
    /// When any agent last started.
    agent_started_at: Option<Uptime>,
    /// The workers that have outlived the start of a hold, until the next tick.
    survivors: BTreeMap<ProcessId, Incarnation>,
}

impl Verifications {
    /// Holds the job of `member` if its other workers may all be gone. This must precede the proposal
    /// of an open by the worker of `member`, or of the promotion of its standby. `epoch` is that of the sender.
    pub fn handle_open(
        &mut self,
        leader: &mut impl Leader<ControlService>,
        health: &HealthTable,
        member: ProcessId,
        epoch: Option<AssignmentEpoch>,
        now: Uptime,
    ) {
        let state = leader.state();
        let Some((_, job)) = state.get_member(member) else { return };
        let silence = self.heard_at.insert(job, now).map(|heard_at| now - heard_at);
        let is_silent = silence.is_none_or(|silence| silence >= SILENCE_TIMEOUT);
        let Some(opener) = state.get_process(member) else { return };
        // A worker that returns from a pause may have a standby, and is no restart.
        let standby =
            opener.get_standby().filter(|&(_, standby_epoch)| Some(standby_epoch) == epoch);
        let standby_agent = standby.map(|(agent, _)| agent);
        // An agent reports each exit at once. One that died with the last that started says nothing.
        let max_silence =
            AGENT_SILENCE_TIMEOUT.min(now - self.agent_started_at.unwrap_or_default());
        // The exit of a worker that has a standby is not logged.
        let is_running = |process: &Process| {
            process.is_open()
                && process.get_standby().is_none()
                && process.agent().is_some_and(|agent| {
                    Some(agent) == standby_agent.or(opener.agent())
                        || health
                            .evidence
                            .agents
                            .get_silence(agent, now)
                            .is_some_and(|it| it <= max_silence)
                })
        };
        // A standby that a further handle has promoted runs, although it has not taken over `member` yet.
        let is_restart = standby_agent.is_some()
            || (!opener.is_open()
                && !opener.has_promoted_worker()
                && opener.incarnation() > Incarnation(0));
        if is_silent || (is_restart && !state.iter_members(job).any(is_running)) {
            let elapsed = silence.unwrap_or(now + MAX_FAILOVER_TIME);
            let cause = match CRASH_HOLD_TIMEOUT.checked_sub(elapsed) {
                _ if silence.is_none() && self.agent_started_at.is_some() => {
                    SilenceCause::ClusterRestart
                }
                Some(timeout) => SilenceCause::Crash { deadline: leader.get_unix_time() + timeout },
                None => SilenceCause::Outage,
            };
            leader.propose(ControlCommand::HoldSilentJob(job, cause), None);
        }
    }

    /// Counts `open` as a renewal of the own process of its worker, which has opened that before and may have
    /// closed it since.
    pub fn record_later_open(&mut self, state: &ControlState, open: &Open, now: Uptime) {
        if let Some(member) = open.worker
            && let Some(process) = state.get_process(member)
            && (process.is_open() || process.is_finished())
            && Some(process.epoch()) == open.worker_epoch
        {
            self.record_renewal(state, member, process.incarnation(), now);
        }
    }

    pub fn record_agent_start(&mut self, now: Uptime) {
        self.agent_started_at = Some(now);
    }

    pub fn record_renewal(
        &mut self,
        state: &ControlState,
        id: ProcessId,
        incarnation: Incarnation,
        now: Uptime,
    ) {
        let Some((_, job)) = state.get_member(id) else { return };
        self.heard_at.insert(job, now);
        if state.is_survivor(id, incarnation) {
            self.survivors.insert(id, incarnation);
        }
    }

    /// Restarts the stall timeout at the last replayed call of process `id`, which was not blocked then.
    pub fn record_activity(
        &mut self,
        state: &ControlState,
        id: ProcessId,
        activity: &WorkerActivity,
        now: Uptime,
    ) {
        if let Some(process) = state.get_process(id).filter(|it| it.is_open() && !it.is_live())
            && let Some(hold) = process.job().and_then(|job| self.holds.get_mut(&job))
        {
            let called_at = now.saturating_sub(activity.time_since_call);
            hold.stalled_since = hold.stalled_since.map(|since| since.max(called_at));
        }
        if state.is_required_child(id)
            && let Some(hold) = state.get_member(id).and_then(|(_, job)| self.holds.get_mut(&job))
        {
            let called_at = now.saturating_sub(activity.time_in_call.max(activity.time_since_call));
            hold.stalled_since = hold.stalled_since.map(|since| since.max(called_at));
        }
    }

    pub fn handle_request(
        &mut self,
        leader: &mut impl Leader<ControlService>,
        origin: Origin,
        id: ProcessId,
        incarnation: Incarnation,
    ) {
        match leader.state().get_holding_job(id, incarnation) {
            Ok(Some(job)) => {
                let hold = self.holds.entry(job).or_default();
                hold.revision = leader.state().get_held_revision(job);
                hold.waiters.insert(origin, (id, incarnation));
            }
            result => leader.reply(origin, result.map(|_| Response::Done)),
        }
    }

    /// Answers the waiters of each job whose hold has ended, or that an operator has changed.
    pub fn answer_ended(&mut self, leader: &mut impl Leader<ControlService>) {
        let is_changed =
            |job: &JobId, hold: &mut Hold| leader.state().get_held_revision(*job) != hold.revision;
        for (_, hold) in Vec::from_iter(self.holds.extract_if(.., is_changed)) {
            for (origin, (id, incarnation)) in hold.waiters {
                self.handle_request(leader, origin, id, incarnation);
            }
        }
    }

    pub fn handle_tick(
        &mut self,
        leader: &mut impl Leader<ControlService>,
        workers: &ProgressMonitor,
        now: Uptime,
    ) {
        self.heard_at.retain(|&job, _| {
            let state = leader.state().get_job_state(job);
            matches!(state, Some(JobState::Running | JobState::Suspending))
        });
        for (id, incarnation) in std::mem::take(&mut self.survivors) {
            leader.propose(ControlCommand::ReportSurvivor(id, incarnation), None);
        }
        self.holds.iter_mut().for_each(|(&job, hold)| hold.check_stall(leader, workers, job, now));
    }
}

impl Hold {
    /// A member makes no progress while its thread waits in a child. Those children are released
    /// first, or fail their job, and the others stay held.
    fn check_stall(
        &mut self,
        leader: &mut impl Leader<ControlService>,
        workers: &ProgressMonitor,
        job: JobId,
        now: Uptime,
    ) {
        let state = leader.state();
        if state.get_hold_deadline(job).is_some_and(|deadline| deadline <= leader.get_unix_time()) {
            return leader.propose(ControlCommand::EndHoldAtDeadline(job), None);
        }
        let timeout =
            MIN_STALL_TIMEOUT.max(STALL_LEASE_COUNT * get_lease(state).unwrap_or_default());
        let get_parent = |id| Some(state.get_member(id)?.0).filter(|&member| member != id);
        let parents = BTreeSet::from_iter(self.waiters.values().filter_map(|it| get_parent(it.0)));
        // A member whose child waits in another thread goes on with its replay.
        let last_calls = parents.iter().filter(|&&id| state.is_replaying_member(id));
        let last_call = last_calls.filter_map(|&id| workers.get_last_call_time(state, id)).max();
        self.stalled_since = self.stalled_since.map(|since| since.max(last_call.unwrap_or(since)));
        if state.iter_replaying_members(job).any(|member| !parents.contains(&member))
            || state.has_replaying_child(job)
        {
            self.stalled_since = None;
        } else if now - *self.stalled_since.get_or_insert(now) >= timeout {
            self.stalled_since = None;
            let mut waiters = self.waiters.values().map(|&(id, _)| id);
            if let Some(child) =
                waiters.find(|&id| state.may_block_replay(id) && !state.may_bypass_hold(id))
            {
                return leader.propose(ControlCommand::FailBlockedReplay(child), None);
            }
            let blocked = BTreeSet::from_iter(state.iter_replaying_members(job));
            let blocks_parent = |_: &Origin, &mut (id, _): &mut (ProcessId, Incarnation)| {
                get_parent(id).is_some_and(|parent| blocked.contains(&parent))
                    && state.may_bypass_hold(id)
            };
            for (origin, _) in Vec::from_iter(self.waiters.extract_if(.., blocks_parent)) {
                leader.reply(origin, Ok(Response::Done));
            }
            if blocked.is_empty() {
                leader.propose(ControlCommand::ExpireVerification(job), None);
            }
        }
    }
}
