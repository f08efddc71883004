//! The path from a proposal to its output.

use tuplelog_protocol::ids::PlacementVersion;
use tuplelog_state::StateMachine;
use tuplelog_state::control::{ControlEntry, ControlMachine, PlacementChange};

use super::super::decisions::{Decisions, Proposal};
use super::*;

struct Replica {
    machine: ControlMachine,
    decisions: Decisions,
    log: Vec<ControlEntry>,
}

impl Replica {
    fn start() -> Self {
        let (machine, decisions) = (ControlMachine::default(), Decisions::new(0));
        let mut replica = Self { machine, decisions, log: Vec::new() };
        let (shard, store, base_version) = (ShardId::tuple(0), StoreId(1), PlacementVersion(0));
        let stores = vec![store];
        for command in [
            ClusterCommand::Bootstrap(ClusterSettings::new(1), store),
            ClusterCommand::Place(vec![PlacementChange {
                shard,
                base_version,
                stores,
                preferred_leader: None,
            }]),
            ClusterCommand::Converge(vec![(shard, PlacementVersion(1))]),
        ] {
            replica.propose(ControlCommand::Cluster(command));
        }
        assert_eq!(replica.commit_log(), [true; 3]);
        replica
    }

    fn propose(&mut self, command: ControlCommand) {
        self.decisions.push_proposal(Proposal { command, unix_time: Duration::ZERO, origin: None });
        self.poll_entries();
    }

    fn submit_job(&mut self, token: u64, count: u32) {
        self.propose(ControlCommand::SubmitJob { token, spec: build_job(count) });
    }

    fn poll_entries(&mut self) {
        let entries = self.decisions.poll_entries(&self.machine);
        self.log.extend(entries.into_iter().map(|(entry, _)| entry));
    }

    /// Returns whether each command has succeeded.
    fn commit_log(&mut self) -> Vec<bool> {
        let outcomes = self.log.drain(..).map(|entry| self.machine.apply(entry, &mut Vec::new()));
        let outputs = outcomes.filter_map(|outcome| self.decisions.take_output(outcome));
        outputs.map(|output| output.result.is_ok()).collect()
    }
}

#[test]
fn refusal_that_depends_on_an_unapplied_entry_is_logged_and_ends_with_the_leadership() {
    let mut replica = Replica::start();
    replica.submit_job(1, 1);
    replica.submit_job(2, 1);
    assert_eq!((replica.log.len(), replica.machine.get_state().list_jobs().len()), (2, 0));

    (replica.decisions, replica.log) = (Decisions::new(1 << 32), Vec::new());
    replica.submit_job(2, 1);
    replica.submit_job(1, 1);

    assert_eq!(replica.commit_log(), [true, false]);
}

#[test]
fn large_job_is_decided_on_another_thread_and_before_later_commands() {
    let mut replica = Replica::start();
    replica.submit_job(1, 50_000);
    assert!(replica.decisions.is_running() && replica.log.is_empty());
    replica.submit_job(2, 1);
    replica.propose(ControlCommand::DeleteSpace { space: SpaceId(1) });
    replica.submit_job(3, 2);

    let mut results = replica.commit_log();
    while replica.decisions.is_running() {
        std::thread::yield_now();
        replica.poll_entries();
        results.extend(replica.commit_log());
    }

    assert_eq!(results, [true, false, true, true]);
    assert_eq!(replica.machine.get_state().list_jobs()[0].process_count, 2);
    replica.machine.assert_invariants();
}

#[test]
fn command_of_a_client_that_panics_is_refused_without_an_effect() {
    let mut replica = Replica::start();
    // Validation refuses two groups of one name. The second panics after the rows of the first are written.
    let mut spec = build_job(1);
    spec.groups.push(spec.groups[0].clone());
    let command = ControlCommand::SubmitJob { token: 1, spec };
    let origin = Some(Origin { connection: ConnectionId(0), request: Default::default() });
    replica.decisions.push_proposal(Proposal { command, unix_time: Duration::ZERO, origin });
    replica.submit_job(2, 1);

    assert_eq!(replica.commit_log(), [false, true]);
    assert_eq!(replica.machine.get_state().list_jobs().len(), 1);
    replica.machine.assert_invariants();
}
