//! The `AwaitReplayBarrier` requests that wait for their barrier to open (R26).

use std::collections::BTreeMap;

use tuplelog_protocol::ids::{Incarnation, JobId, ProcessId};
use tuplelog_protocol::message::Response;

use super::ControlService;
use crate::{ConnectionId, Leader, Origin};

/// The barrier that was closed when a request last arrived or was checked.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum BarrierId {
    Job(JobId),
    Worker(ProcessId),
}

/// The waiters are grouped by barrier, so a commit costs one check for each barrier.
#[derive(Default)]
pub(super) struct BarrierWaiters(BTreeMap<BarrierId, BTreeMap<Origin, (ProcessId, Incarnation)>>);

impl BarrierWaiters {
    pub fn handle_request(
        &mut self,
        leader: &mut impl Leader<ControlService>,
        origin: Origin,
        id: ProcessId,
        incarnation: Incarnation,
    ) {
        let state = leader.state();
        let result = state.must_await_barrier(id, incarnation);
        let Some(process) = state.get_process(id).filter(|_| result == Ok(true)) else {
            return leader.reply(origin, result.map(|_| Response::Done));
        };
        let job = process.job().filter(|&job| state.is_job_barrier_closed(job));
        let barrier = job.map_or(BarrierId::Worker(process.get_stream().worker), BarrierId::Job);
        self.0.entry(barrier).or_default().insert(origin, (id, incarnation));
    }

    /// Checks the waiters of each barrier that has opened or ended.
    pub fn answer_released(&mut self, leader: &mut impl Leader<ControlService>) {
        let state = leader.state();
        let released = self.0.extract_if(.., |barrier, _| match *barrier {
            BarrierId::Job(job) => !state.is_job_barrier_closed(job),
            BarrierId::Worker(worker) => !state.is_barrier_closed(worker),
        });
        for (origin, (id, incarnation)) in Vec::from_iter(released.flat_map(|(_, waiters)| waiters))
        {
            self.handle_request(leader, origin, id, incarnation);
        }
    }

    /// Answers the waiters whose assignment or incarnation has ended behind a barrier that stays closed.
    pub fn answer_fenced(&mut self, leader: &mut impl Leader<ControlService>) {
        for waiters in self.0.values_mut() {
            waiters.retain(|&origin, &mut (id, incarnation)| {
                let result = leader.state().must_await_barrier(id, incarnation);
                result.map_err(|refusal| leader.reply(origin, Err(refusal))).is_ok()
            });
        }
    }

    pub fn handle_disconnect(&mut self, connection: ConnectionId) {
        for waiters in self.0.values_mut() {
            waiters.extract_if(connection.get_origin_range(), |_, _| true).for_each(drop);
        }
    }
}
