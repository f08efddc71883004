//! Which worker machines are silent, by the reports of their home servers.
//!
//! Only a report shows a silence. A machine whose homes have both failed is neither heard nor silent, until
//! it has found others. So the failure of any number of servers makes no machine suspected.

use std::time::Duration;

use rustc_hash::FxHashMap;
use tuplelog_protocol::ids::AgentId;
use tuplelog_protocol::timing::SUPERVISION;
use tuplelog_state::control::ControlState;

use super::silence::is_widespread;
use crate::control::clock::Uptime;

#[derive(Clone, Copy)]
struct Observation {
    /// The last report of a home.
    time: Uptime,
    /// The least silence that any server had measured by then.
    silence: Duration,
}

#[derive(Default)]
pub(super) struct MachineTable {
    observations: FxHashMap<AgentId, Observation>,
    /// The last request of each machine to this leader, which may precede the reports of its heartbeats.
    requests: FxHashMap<AgentId, Uptime>,
    /// The last census at which silence was widespread.
    mass_silence_at: Option<Uptime>,
}

impl MachineTable {
    /// Records that a server has heard the machine of `agent` `age` before `now`. One that has missed a
    /// whole timeout of heartbeats that others have got is no longer its home, and shows nothing.
    pub fn record_report(&mut self, agent: AgentId, age: Duration, now: Uptime) {
        let row = self.observations.entry(agent).or_insert(Observation { time: now, silence: age });
        let silence = row.silence + (now - row.time);
        if age <= silence + SUPERVISION.heartbeat_timeout {
            *row = Observation { time: now, silence: silence.min(age) };
        }
    }

    pub fn record_request(&mut self, agent: AgentId, now: Uptime) {
        self.requests.insert(agent, now);
    }

    /// See [`HealthTable::is_machine_heard`](super::HealthTable::is_machine_heard).
    pub fn is_heard(&self, agent: AgentId, timeout: Duration, now: Uptime) -> Option<bool> {
        let row =
            self.get_observation(agent).filter(|_| now >= SUPERVISION.min_suspicion_uptime)?;
        if row.silence < timeout {
            return (now - row.time < SUPERVISION.heartbeat_timeout).then_some(true);
        }
        let is_own_silence =
            |time| row.silence.min(SUPERVISION.max_return_delay + timeout) + time < row.time;
        self.mass_silence_at.is_none_or(is_own_silence).then_some(false)
    }

    fn get_observation(&self, agent: AgentId) -> Option<Observation> {
        let request =
            self.requests.get(&agent).map(|&time| Observation { time, silence: Duration::ZERO });
        let (Some(row), Some(request)) = (self.observations.get(&agent), request) else {
            return self.observations.get(&agent).copied().or(request);
        };
        let silence = row.silence.min(row.time.saturating_sub(request.time));
        Some(Observation { time: row.time.max(request.time), silence })
    }

    /// Notes whether most of the reported machines are silent, and forgets those that are not registered.
    pub fn take_census(&mut self, state: &ControlState, now: Uptime) {
        let is_known = |agent: &AgentId, time| {
            now - time < SUPERVISION.heartbeat_timeout || state.agents().contains_key(agent)
        };
        self.observations.retain(|agent, row| is_known(agent, row.time));
        self.requests.retain(|agent, time| is_known(agent, *time));
        let (mut total_count, mut silent_count) = (0, 0);
        for (&id, agent) in
            state.agents().iter().filter(|_| now >= SUPERVISION.min_suspicion_uptime)
        {
            match self.get_observation(id) {
                Some(row) if !agent.is_lost => {
                    total_count += 1;
                    silent_count += usize::from(row.silence >= SUPERVISION.heartbeat_timeout);
                }
                // An earlier leader has found it silent, and its homes no longer list it.
                None if agent.is_lost && now >= SUPERVISION.heartbeat_timeout => {
                    self.record_report(id, SUPERVISION.heartbeat_timeout, now);
                }
                _ => {}
            }
        }
        if is_widespread(silent_count, total_count) {
            self.mass_silence_at = Some(now);
        }
    }
}
