//! The placement of holders, and what the leader concludes from the reports of copies.

use tuplelog_protocol::control::JobChange;
use tuplelog_protocol::ids::{CheckpointId, JobId, ProcessId};
use tuplelog_protocol::job::{ExitCause, ExitReport};
use tuplelog_protocol::peer::{CheckpointLabel, CopyHeader, CopyReport, Holder, HolderPlan};

use super::*;

/// The holders of each process, with its agent.
type Plans = BTreeMap<ProcessId, (u64, Vec<AgentId>)>;

const AGENT_COUNT: u64 = 100;

pub(super) fn build_report(agent: u64) -> CopyReport {
    let sender = Holder { agent: AgentId(agent), address: ([127, 0, 0, 1], 1).into() };
    let (copies, local_processes, holders, failed_holders, problem, push_failure) =
        Default::default();
    let quota_bytes = 1 << 30;
    CopyReport {
        sender,
        quota_bytes,
        copies,
        local_processes,
        holders,
        failed_holders,
        problem,
        push_failure,
        idle_duration: Duration::ZERO,
    }
}

pub(super) fn build_header(process: ProcessId, counter: u64) -> CopyHeader {
    let id = CheckpointId { incarnation: Incarnation(1), counter };
    let (last_call, part_counts, untrimmed_log) = Default::default();
    CopyHeader::compute(
        CheckpointLabel {
            space: SpaceId(1),
            process,
            id,
            last_call,
            part_counts,
            open_token: 1,
            untrimmed_log,
            is_unchecked: false,
            previous_id: None,
            forecast: None,
        },
        &[],
    )
}

impl Harness {
    /// Starts agents in 20 racks, and a job that fills their ordinary slots.
    fn start_full_job() -> (Self, Plans) {
        let mut harness = Self::start(3);
        for agent in 0..AGENT_COUNT {
            harness.start_agent(agent);
            harness.send_report(build_report(agent));
        }
        let spec = build_job(8 * AGENT_COUNT as u32);
        harness.call_control(ControlRequest::SubmitJob { token: 1, spec });
        let plans = harness.exchange_plans(&Plans::new(), 0..AGENT_COUNT);
        for assignment in
            (0..AGENT_COUNT).flat_map(|agent| harness.list_assignments(agent)).collect::<Vec<_>>()
        {
            harness.open_process(&assignment.name, Some(assignment.epoch));
        }
        (harness, plans)
    }

    pub(super) fn send_report(&mut self, report: CopyReport) -> Option<HolderPlan> {
        let Ok(Response::Control(response)) = self.call(ControlRequest::ReportCopies(report))
        else {
            return None;
        };
        let ControlResponse::HolderPlan(plan) = *response else { panic!("{response:?}") };
        Some(plan)
    }

    /// Reports that `agents` follow `plans`, and that each first holder has the newer copy.
    fn exchange_plans(&mut self, plans: &Plans, agents: impl Iterator<Item = u64>) -> Plans {
        let mut new_plans = plans.clone();
        for agent in agents {
            let mut report = build_report(agent);
            for (&process, (owner, holders)) in plans {
                report.holders.extend((*owner == agent).then(|| (process, holders.clone())));
                let index = holders.iter().position(|holder| holder.0 == agent);
                report.copies.extend(index.map(|index| build_header(process, 2 - index as u64)));
            }
            for (process, plan) in self.send_report(report).unwrap_or_default().processes {
                if self.leader.state.get_process(process).unwrap().agent() != Some(AgentId(agent)) {
                    continue;
                }
                new_plans.insert(
                    process,
                    (agent, plan.holders.iter().map(|holder| holder.agent).collect()),
                );
            }
        }
        new_plans
    }
}

#[test]
fn each_process_has_holders_in_two_other_racks_that_outlast_the_leader() {
    let (mut harness, plans) = Harness::start_full_job();
    assert_eq!(plans.len(), 800);
    for (owner, holders) in plans.values() {
        let racks: BTreeSet<_> = holders.iter().map(|id| id.0 % 20).chain([owner % 20]).collect();
        assert_eq!(racks.len(), 3);
    }
    for agent in (0..AGENT_COUNT).map(AgentId) {
        let load = plans.values().filter(|(_, holders)| holders.contains(&agent)).count();
        assert!((14..=18).contains(&load), "agent {agent} holds {load} processes");
    }
    harness.change_leader();
    for _ in 0..2 {
        assert_eq!(harness.exchange_plans(&plans, 0..AGENT_COUNT), plans);
    }
}

#[test]
fn processes_of_a_lost_rack_start_on_their_holders() {
    let (mut harness, plans) = Harness::start_full_job();
    let survivors = (0..AGENT_COUNT).filter(|agent| agent % 20 != 0);
    harness.live_holders = survivors.clone().map(|id| LeaseHolder::Agent(AgentId(id))).collect();
    for _ in 0..6 {
        harness.exchange_plans(&plans, survivors.clone());
        harness.run_for_seconds(2.0);
    }
    for (process, (_, holders)) in plans.iter().filter(|(_, (owner, _))| owner % 20 == 0) {
        let agent = harness.leader.state.get_process(*process).unwrap().agent();
        assert_eq!(agent, Some(holders[0]), "process {process}");
    }
}

#[test]
fn holder_learns_the_other_holder_once_the_machine_of_the_process_is_silent() {
    let (mut harness, plans) = Harness::start_full_job();
    let (&process, (owner, holders)) = plans.first_key_value().unwrap();
    let report =
        CopyReport { copies: vec![build_header(process, 2)], ..build_report(holders[0].0) };
    let [before, after] = [(); 2].map(|()| {
        harness.run_for_seconds(2.5);
        harness.exchange_plans(&plans, (0..AGENT_COUNT).filter(|agent| agent != owner));
        let processes = harness.send_report(report.clone()).unwrap().processes;
        BTreeMap::from_iter(processes).remove(&process)
    });
    assert_eq!(before, None);
    let plan = after.unwrap();
    assert_eq!(Vec::from_iter(plan.holders.iter().map(|holder| holder.agent)), [holders[1]]);
    assert_eq!(plan.held_id, Some(build_header(process, 1).label.id));
}

#[test]
fn r8_checkpoints_of_a_replay_replace_the_checked_copy_of_no_holder() {
    let (mut harness, plans) = Harness::start_full_job();
    let (&process, (owner, holders)) = plans.first_key_value().unwrap();
    let assignment = harness
        .list_assignments(*owner)
        .into_iter()
        .find(|assignment| assignment.process == process);
    let assignment = assignment.unwrap();
    let report = ExitReport {
        process,
        epoch: assignment.epoch,
        cause: ExitCause::Signal(9),
        output_tail: String::new(),
    };
    harness.report_exit(report);

    harness.exchange_plans(&plans, holders.iter().map(|holder| holder.0));
    let new_holders = harness.exchange_plans(&plans, [*owner].into_iter())[&process].1.clone();

    assert!(new_holders.len() == 2 && !new_holders.contains(&holders[0]), "{new_holders:?}");
    let mut header = build_header(process, 3);
    header.label.is_unchecked = true;
    harness.send_report(CopyReport { copies: vec![header], ..build_report(new_holders[0].0) });
    let copies = vec![build_header(process, 2)];
    let plan = harness.send_report(CopyReport { copies, ..build_report(holders[0].0) }).unwrap();
    assert_eq!(plan.obsolete_copies, []);
}

#[test]
fn idle_holder_is_used_until_its_agent_is_silent_or_its_next_report_is_overdue() {
    let (mut harness, _) = Harness::start_full_job();
    for agent in [0, 1] {
        harness.send_report(CopyReport {
            idle_duration: Duration::from_secs(30),
            ..build_report(agent)
        });
    }
    harness.live_holders.remove(&LeaseHolder::Agent(AgentId(1)));
    for (seconds, expected) in [(30.0, [false, true]), (4.0, [true, true])] {
        harness.run_for_seconds(seconds);
        let ControlService { health, clock, .. } = &harness.service;
        assert_eq!(
            [0, 1].map(|agent| health.is_holder_faulty(AgentId(agent), clock.now())),
            expected
        );
    }
}

#[test]
fn holder_that_fails_or_stops_reporting_is_replaced() {
    let (mut harness, plans) = Harness::start_full_job();
    let (&process, (owner, holders)) = plans.first_key_value().unwrap();
    let report = CopyReport {
        holders: vec![(process, holders.clone())],
        failed_holders: vec![holders[0]],
        ..build_report(*owner)
    };
    let planned = harness.send_report(report).unwrap().processes.remove(0).1.holders;
    assert!(planned[0].agent == holders[1] && !holders.contains(&planned[1].agent));

    let mut plans = plans.clone();
    for _ in 0..3 {
        harness.run_for_seconds(2.0);
        plans = harness.exchange_plans(&plans, 1..AGENT_COUNT);
    }
    assert!(
        plans.values().all(|(_, holders)| holders.len() == 2 && !holders.contains(&AgentId(0)))
    );
}

#[test]
fn r19_copy_from_before_the_job_stopped_is_obsolete() {
    let (mut harness, _) = Harness::start_full_job();
    let header = build_header(ProcessId(1), 1);
    let report = CopyReport { copies: vec![header], ..build_report(5) };
    assert_eq!(harness.send_report(report.clone()).unwrap().obsolete_copies, []);

    for (revision, change) in (0..).zip([
        JobChange::Suspend {
            timeout: Duration::ZERO,
            requester: tuplelog_protocol::control::SuspensionRequester::Operator,
        },
        JobChange::Resume,
    ]) {
        harness.call_control(ControlRequest::ChangeJob { job: JobId(1), revision, change });
        harness.run_for_seconds(1.0);
    }

    assert_eq!(
        harness.send_report(report).unwrap().obsolete_copies,
        [(ProcessId(1), header.label.id)]
    );
    let opened = harness.leader.state.describe_process(SPACE, "worker-0", 0).unwrap();
    assert!(opened.min_peer_checkpoint > header.label.id);
}

/// Returns the holders of the processes of three agents with capacity for `copy_count` copies each.
fn plan_with_quota(harness: &mut Harness, mut plans: Plans, copy_count: u64) -> Plans {
    const LENGTH: u64 = 1000;
    for agent in (0..3).cycle().take(12) {
        let mut report = CopyReport { quota_bytes: copy_count * LENGTH, ..build_report(agent) };
        for (&process, (_, holders)) in plans.iter().filter(|(_, (owner, _))| *owner == agent) {
            report.holders.push((process, holders.clone()));
            report.copies.push(CopyHeader { length: LENGTH, ..build_header(process, 1) });
        }
        for (process, plan) in harness.send_report(report).unwrap_or_default().processes {
            plans
                .insert(process, (agent, plan.holders.iter().map(|holder| holder.agent).collect()));
        }
        harness.run_for_seconds(0.5);
    }
    plans
}

#[test]
fn r29_second_holders_give_way_until_every_process_has_one() {
    let mut harness = Harness::start(3);
    (0..3).for_each(|agent| harness.start_agent(agent));
    harness.call_control(ControlRequest::SubmitJob { token: 1, spec: build_job(24) });
    for assignment in Vec::from_iter((0..3).flat_map(|agent| harness.list_assignments(agent))) {
        harness.open_process(&assignment.name, Some(assignment.epoch));
    }
    let mut plans = Plans::new();
    // The third quota is too small for any, and the last shows that second holders return.
    for (copy_count, holder_count) in [(18, 2), (9, 1), (0, 0), (18, 2)] {
        plans = plan_with_quota(&mut harness, plans, copy_count);
        let counts = BTreeSet::from_iter(plans.values().map(|(_, holders)| holders.len()));
        assert_eq!((plans.len(), counts), (24, [holder_count].into()), "capacity for {copy_count}");
        let now = harness.service.clock.now();
        let warnings = harness.service.holders.list_warnings(&harness.leader.state, now);
        assert_eq!(warnings.len(), if copy_count == 0 { 3 } else { 0 }, "{warnings:?}");
    }
}

#[test]
fn copy_on_a_former_holder_is_obsolete_once_a_holder_has_one_as_new() {
    let (mut harness, plans) = Harness::start_full_job();
    let (&process, (owner, holders)) = plans.first_key_value().unwrap();
    let former = (0..).find(|agent| agent != owner && !holders.contains(&AgentId(*agent))).unwrap();
    let header = build_header(process, 2);
    let report = CopyReport { copies: vec![header], ..build_report(former) };
    assert_eq!(harness.send_report(report.clone()).unwrap().obsolete_copies, []);
    harness.exchange_plans(&plans, [holders[0].0].into_iter());
    assert_eq!(harness.send_report(report).unwrap().obsolete_copies, [(process, header.label.id)]);
}

#[test]
fn holder_of_every_newest_copy_gets_only_its_share_of_the_displaced_processes() {
    let mut harness = Harness::start(3);
    for id in 0..5 {
        let agent = AgentDescriptor { spare_slot_count: 8, ..build_agent(id) };
        harness.call_control(ControlRequest::PollAssignments { agent, known_version: None });
    }
    harness.call_control(ControlRequest::SubmitJob { token: 1, spec: build_job(40) });
    let mut report = build_report(1);
    for assignment in harness.list_assignments(0) {
        harness.open_process(&assignment.name, Some(assignment.epoch));
        report.copies.push(build_header(assignment.process, 1));
    }

    harness.live_holders = (1..5).map(|id| LeaseHolder::Agent(AgentId(id))).collect();
    for _ in 0..6 {
        assert_eq!(harness.send_report(report.clone()).unwrap().obsolete_copies, []);
        harness.run_for_seconds(2.0);
    }

    let process_counts = [0, 1, 2, 3, 4].map(|agent| harness.list_assignments(agent).len());
    assert_eq!(process_counts, [0, 10, 10, 10, 10]);
}

impl Harness {
    /// Returns the agents that are listed with a copy of `process`, or `None` if the leader is busy.
    fn locate_copies(&mut self, process: ProcessId) -> Option<BTreeSet<AgentId>> {
        let Response::Control(response) =
            self.call(ControlRequest::LocateCopies { process }).ok()?
        else {
            panic!("expected a control response");
        };
        let ControlResponse::Holders(locations) = *response else { panic!("{response:?}") };
        Some(
            locations
                .iter()
                .filter_map(|location| location.reported_id.and(Some(location.holder.agent)))
                .collect(),
        )
    }
}

#[test]
fn copy_of_a_silent_holder_is_located_until_that_is_lost() {
    let (mut harness, plans) = Harness::start_full_job();
    let (&process, (_, holders)) = plans.first_key_value().unwrap();
    harness.exchange_plans(&plans, 0..AGENT_COUNT);
    harness.live_holders.retain(|holder| *holder != LeaseHolder::Agent(holders[0]));
    for expected in [&holders[..], &holders[1..]] {
        for _ in 0..3 {
            harness.run_for_seconds(2.0);
            harness.exchange_plans(&plans, (0..AGENT_COUNT).filter(|agent| *agent != holders[0].0));
        }
        assert_eq!(harness.locate_copies(process), Some(expected.iter().copied().collect()));
    }
}

#[test]
fn new_leader_locates_no_copy_before_the_holder_of_a_newer_one_could_report() {
    let (mut harness, plans) = Harness::start_full_job();
    let (&process, (_, holders)) = plans.first_key_value().unwrap();
    harness.change_leader();
    harness.exchange_plans(&plans, (0..AGENT_COUNT).filter(|agent| *agent != holders[0].0));
    assert_eq!(harness.locate_copies(process), None);
    harness.exchange_plans(&plans, [holders[0].0].into_iter());
    assert_eq!(harness.locate_copies(process), Some(holders.iter().copied().collect()));
}
