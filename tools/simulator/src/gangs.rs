//! The machines of the gangs of the job. Stream `i` runs on the machine with the index `i` modulo their number.
//!
//! No launcher is trusted: the streams of a machine run until its own shim ends, whatever happens to the others.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tuplelog_protocol::gang::GangEndpoint;
use tuplelog_protocol::job::{Assignment, AssignmentId, ExitCause};

use crate::environment::{Environment, Event, Node};
use crate::worker::Job;
use crate::{Violation, ensure};

/// The time in which a launcher notices the loss of a machine, if it does.
const MEAN_LAUNCHER_EXIT_DELAY: Duration = Duration::from_millis(300);

/// One assignment of a gang.
#[derive(Default)]
pub(crate) struct Gang {
    /// The indexes of the simulated machines whose shim has ended.
    ended_machines: BTreeSet<usize>,
    /// The machines that have started a shim, and whether each has lost its data directory since.
    is_wiped_by_machine: BTreeMap<usize, bool>,
    /// Present once its command has started.
    worker_id: Option<usize>,
}

/// Returns an endpoint whose token is the index of the simulated machine.
pub(crate) fn build_endpoint(machine_index: usize) -> GangEndpoint {
    let (host, address) = (format!("machine-{machine_index}"), ([127, 0, 0, 1], 1).into());
    GangEndpoint { host, address, token: machine_index as u64 }
}

impl Job {
    /// Distributes the executions of the new `worker_id` over `endpoints`.
    pub fn launch_gang(
        &mut self,
        environment: &mut Environment,
        assignment: &Assignment,
        worker_id: usize,
        endpoints: &[GangEndpoint],
    ) -> Result<(), Violation> {
        environment.increment_count("gang launched");
        let (id, executions) = (assignment.get_id(), self.workers[&worker_id].executions.clone());
        let machines = Vec::from_iter(endpoints.iter().map(|endpoint| endpoint.token as usize));
        for (&other, gang) in self.gangs.iter().filter(|(other, _)| other.process == id.process) {
            let worker = gang.worker_id.and_then(|worker_id| self.workers.get(&worker_id));
            let mut orphans = worker.into_iter().flat_map(|worker| worker.executions.clone());
            let is_orphan = |index: &usize| {
                self.executions.contains_key(index)
                    && machines.contains(&environment.worker_machines[index])
                    && !gang.ended_machines.contains(&environment.worker_machines[index])
            };
            ensure!(
                other > id || orphans.find(is_orphan).is_none(),
                "R40: gang {id} started beside a stream of {other}"
            );
        }
        for (offset, &machine) in machines.iter().enumerate() {
            let own = Vec::from_iter(executions.clone().skip(offset).step_by(machines.len()));
            environment.worker_machines.extend(own.iter().map(|&index| (index, machine)));
            environment.schedule(
                environment.now,
                Node::Agent(machine),
                Event::GangLaunched(id, own),
            );
        }
        let gang = self.gangs.entry(id).or_default();
        self.supervision.record_gang(worker_id, &machines, &gang.is_wiped_by_machine);
        gang.worker_id = Some(worker_id);
        for machine in gang.ended_machines.clone() {
            self.end_gang_machine(environment, id, machine);
        }
        Ok(())
    }

    /// A machine that has lost power before it reported its endpoint starts its shim again.
    pub fn record_gang_shim(&mut self, id: AssignmentId, machine: usize) {
        let gang = self.gangs.entry(id).or_default();
        gang.ended_machines.remove(&machine);
        gang.is_wiped_by_machine.insert(machine, false);
    }

    /// The command of a gang may start after one of its machines has been replaced.
    pub fn record_wipe(&mut self, machine: usize) {
        self.supervision.record_wipe(machine);
        for gang in self.gangs.values_mut() {
            gang.is_wiped_by_machine.entry(machine).and_modify(|is_wiped| *is_wiped = true);
        }
    }

    /// Returns whether a machine of the gang `id` has ended.
    pub fn has_gang_lost_machine(&self, id: AssignmentId) -> bool {
        self.gangs.get(&id).is_some_and(|gang| !gang.ended_machines.is_empty())
    }

    /// Ends the streams of the gang `id` on a machine that does not run its command.
    pub fn end_gang_machine(
        &mut self,
        environment: &mut Environment,
        id: AssignmentId,
        machine: usize,
    ) {
        let gang = self.gangs.entry(id).or_default();
        gang.ended_machines.insert(machine);
        let Some(worker_id) = gang.worker_id else { return };
        if environment.random.bool() {
            let time = environment.now + environment.draw_duration(MEAN_LAUNCHER_EXIT_DELAY);
            environment.schedule(
                time,
                Node::Worker(worker_id),
                Event::EndWorker(ExitCause::Code(255)),
            );
        }
        self.close_executions_on(environment, worker_id, machine);
    }
}
