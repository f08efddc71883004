//! Runs of the class `Stability`: a coupled job on 20 servers with finite disks and links meets one
//! disturbance. The job must continue, and the reaction must be proportionate and must end.

mod actions;
mod hardware;
mod impairments;
mod invariants;
mod scenario;

use std::time::{Duration, Instant};

use tuplelog_protocol::inspect::ClusterStatus;

pub(crate) use self::actions::Traffic;
use self::actions::{ActionLog, list_chunk_replicas};
pub(crate) use self::hardware::{Hardware, Transmission};
pub(crate) use self::impairments::Host;
use self::impairments::{Impairment, ImpairmentKind};
use self::invariants::{Holdings, Reaction};
use self::scenario::Disturbance;
pub(crate) use self::scenario::StabilityPlan;
use crate::lasting_faults::MAX_STALL_DURATION;
use crate::world::{LIVENESS_TIMEOUT, World};
use crate::{Violation, ensure};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// The fault-free time in which the speed and the traffic of the job are measured.
const BASELINE_DURATION: Duration = Duration::from_secs(10);
const MAX_IMPAIRMENT_GAP: Duration = Duration::from_secs(3);
/// From this long after one fault began, the job has `MIN_SPEED_FRACTION` of its speed.
const ADAPTATION_TIME: Duration = Duration::from_secs(15);
/// The same from this long after the last worker has left a faulty machine.
const RESTART_TIME: Duration = Duration::from_secs(3);
const MIN_SPEED_FRACTION: f64 = 0.9;
/// A shorter measurement of the speed has too few steps.
const MIN_MEASUREMENT_DURATION: Duration = Duration::from_secs(20);
/// All actions end this soon after the last fault and the last necessary copy.
const MAX_SETTLING_TIME: Duration = Duration::from_secs(60);
/// A cluster that has taken no action for this long has settled. No policy waits longer.
const QUIET_DURATION: Duration = Duration::from_secs(35);

/// Rates per second, before the disturbance.
struct Baseline {
    step_rate: f64,
    disk_byte_rate: f64,
    upload_byte_rate: f64,
}

struct Run<'a> {
    world: &'a mut World,
    actions: ActionLog,
    /// The calls of the slowest process, and when they last increased or progress was impossible.
    progress: (usize, Instant),
    is_progress_possible: bool,
    /// The invariants that do not hold. The run continues, so that it reports all of them.
    findings: Vec<String>,
}

impl World {
    pub fn run_stability_plan(&mut self, plan: &StabilityPlan) -> Result<(), Violation> {
        let now = self.environment.now;
        let mut run = Run {
            actions: ActionLog::new(self),
            world: self,
            progress: (0, now),
            is_progress_possible: true,
            findings: Vec::new(),
        };
        let result = run.run_phases(plan);
        let findings = [run.findings, Vec::from_iter(result.err().map(|violation| violation.0))];
        ensure!(
            findings.iter().all(Vec::is_empty),
            "{:?} for {:?}: {}",
            plan.disturbance,
            plan.duration,
            findings.concat().join("; ")
        );
        self.job.end_coupled_rounds();
        Ok(())
    }
}

impl Run<'_> {
    fn run_phases(&mut self, plan: &StabilityPlan) -> Result<(), Violation> {
        let baseline = self.measure_baseline()?;
        let blamed_hosts = &self.actions.blamed_hosts;
        ensure!(blamed_hosts.is_empty(), "{blamed_hosts:?} were blamed before any fault");
        let holdings = self.list_holdings();
        self.world.environment.traffic = Traffic::default();
        self.actions = ActionLog::new(self.world);
        let began_at = self.get_time();
        let impairments = match &plan.disturbance {
            Disturbance::Overload => {
                self.run_overload(plan, &baseline)?;
                &[][..]
            }
            Disturbance::Impairments(impairments) => {
                self.run_impairments(impairments, plan.duration, &baseline)?;
                impairments
            }
        };
        let duration = self.get_time() - began_at;
        let result = self.wait_until_settled(impairments);
        let environment = &self.world.environment;
        let replica_count = f64::from(environment.scenario.settings.replica_count);
        let reaction = Reaction {
            impairments,
            duration,
            holdings: &holdings,
            write_bytes_per_second: baseline.upload_byte_rate * replica_count
                / holdings.len() as f64,
            actions: &self.actions,
            copied_bytes: &environment.traffic.copied_bytes,
        };
        self.findings.extend(reaction.find_wrong_blame());
        self.findings.extend(reaction.find_excess_copy());
        result
    }

    /// Fills the disks, and measures the job on a cluster that takes no action.
    fn measure_baseline(&mut self) -> Result<Baseline, Violation> {
        let deadline = self.get_time() + LIVENESS_TIMEOUT;
        let read_counters = |world: &mut World| {
            let disk_bytes = world.environment.get_hardware().sum_disk_bytes();
            let uploaded_bytes = world.environment.traffic.uploaded_bytes;
            [world.job.count_slowest_calls() as u64, disk_bytes, uploaded_bytes]
        };
        loop {
            ensure!(self.get_time() < deadline, "the cluster did not settle before any fault");
            let (started_at, earlier) = (self.get_time(), read_counters(self.world));
            if !self.world.job.has_put_ballast() {
                self.run_for(SAMPLE_INTERVAL)?;
                continue;
            }
            self.run_for(BASELINE_DURATION)?;
            if self.actions.last_action.0 <= started_at {
                let later = read_counters(self.world);
                let [step_rate, disk_byte_rate, upload_byte_rate] = [0, 1, 2].map(|index| {
                    (later[index] - earlier[index]) as f64 / BASELINE_DURATION.as_secs_f64()
                });
                let used_bytes = self.get_status().servers.iter().map(|own| own.disk_used_bytes);
                let used_bytes: Vec<_> = used_bytes.collect();
                tracing::debug!(
                    step_rate,
                    disk_byte_rate,
                    upload_byte_rate,
                    ?used_bytes,
                    "baseline"
                );
                return Ok(Baseline { step_rate, disk_byte_rate, upload_byte_rate });
            }
        }
    }

    fn list_holdings(&self) -> Vec<Holdings> {
        let servers = self.world.servers.iter();
        let holdings = servers.map(|server| Holdings {
            payload_bytes: server.sum_payload_bytes(),
            chunk_replicas: list_chunk_replicas(self.get_status(), server.disk.store),
        });
        holdings.collect()
    }

    fn run_overload(&mut self, plan: &StabilityPlan, baseline: &Baseline) -> Result<(), Violation> {
        self.world.environment.increment_count("stability: overload");
        let rate = baseline.disk_byte_rate as u64 / self.world.servers.len() as u64 / 2;
        self.world.environment.get_hardware().disk_bytes_per_second = rate;
        self.run_for(plan.duration)?;
        self.world.environment.get_hardware().disk_bytes_per_second = plan.disk_bytes_per_second;
        Ok(())
    }

    fn run_impairments(
        &mut self,
        impairments: &[Impairment],
        duration: Duration,
        baseline: &Baseline,
    ) -> Result<(), Violation> {
        let end_time = self.get_time() + duration;
        self.is_progress_possible = !self.has_shard_without_majority(impairments);
        for (index, impairment) in impairments.iter().enumerate() {
            if index > 0 {
                let gap = MAX_IMPAIRMENT_GAP.mul_f64(self.world.environment.random.f64());
                self.run_for(gap)?;
            }
            self.world.environment.increment_count(match impairment.host {
                Host::Server(_) => "stability: fault of a server",
                Host::Machine(_) => "stability: fault of a worker machine",
            });
            self.world.begin_impairment(impairment.clone(), end_time);
        }
        if impairments.len() == 1 && duration >= ADAPTATION_TIME + MIN_MEASUREMENT_DURATION {
            self.run_for(ADAPTATION_TIME)?;
            match impairments[0].host {
                Host::Server(_) => self.check_speed(duration - ADAPTATION_TIME, baseline)?,
                Host::Machine(_) => self.check_machine(&impairments[0], end_time, baseline)?,
            }
        }
        self.run_for(end_time.saturating_duration_since(self.get_time()))?;
        self.world.end_impairments();
        self.is_progress_possible = true;
        Ok(())
    }

    /// A worker machine keeps the workers whose calls complete, and so may slow the job. The status must
    /// then name it. Once it has no worker, the job has its speed again.
    fn check_machine(
        &mut self,
        impairment: &Impairment,
        end_time: Instant,
        baseline: &Baseline,
    ) -> Result<(), Violation> {
        let Host::Machine(index) = impairment.host else {
            unreachable!("{impairment:?} is of a server")
        };
        let has_workers = |run: &Self| {
            let mut agents = run.get_status().agents.iter();
            agents
                .any(|row| row.descriptor.name == format!("agent-{index}") && row.process_count > 0)
        };
        let (started_at, earlier_count) = (self.get_time(), self.world.job.count_slowest_calls());
        while has_workers(self) && self.get_time() < end_time {
            self.run_for(SAMPLE_INTERVAL)?;
        }
        let remaining_time = end_time.saturating_duration_since(self.get_time());
        if remaining_time >= RESTART_TIME + MIN_MEASUREMENT_DURATION {
            self.run_for(RESTART_TIME)?;
            return self.check_speed(remaining_time - RESTART_TIME, baseline);
        }
        let step_count = self.world.job.count_slowest_calls() - earlier_count;
        let expected_count = baseline.step_rate * (self.get_time() - started_at).as_secs_f64();
        if has_workers(self)
            && (step_count as f64) < MIN_SPEED_FRACTION * expected_count
            && !self.actions.blamed_hosts.contains_key(&impairment.host)
        {
            self.findings.push(format!(
                "the job made {step_count} of {expected_count:.0} steps, and the machine was not blamed"
            ));
        }
        Ok(())
    }

    fn check_speed(&mut self, duration: Duration, baseline: &Baseline) -> Result<(), Violation> {
        let earlier_count = self.world.job.count_slowest_calls();
        self.run_for(duration)?;
        let step_count = self.world.job.count_slowest_calls() - earlier_count;
        let fraction = step_count as f64 / duration.as_secs_f64() / baseline.step_rate;
        if fraction < MIN_SPEED_FRACTION {
            let percent = 100.0 * fraction;
            self.findings
                .push(format!("the job had {percent:.0}% of its speed after {ADAPTATION_TIME:?}"));
        }
        Ok(())
    }

    fn has_shard_without_majority(&self, impairments: &[Impairment]) -> bool {
        let stores = &self.world.environment.stores;
        self.get_status().shards.iter().any(|shard| {
            let members = &shard.placement.members;
            let hosts = members.iter().map(|member| Host::Server(stores[&member.store]));
            let is_impaired = |host: &Host| {
                impairments.iter().any(|own| own.host == *host || own.cut_hosts.contains(host))
            };
            impairments.iter().all(|own| matches!(own.host, Host::Server(_)))
                && 2 * hosts.filter(is_impaired).count() > members.len()
                && impairments.len() > 1
        })
    }

    /// Waits for the necessary copies, and then for the end of all actions.
    fn wait_until_settled(&mut self, impairments: &[Impairment]) -> Result<(), Violation> {
        let healed_at = self.get_time();
        while !self.has_every_copy(healed_at) {
            ensure!(self.get_time() < healed_at + LIVENESS_TIMEOUT, "redundancy was not restored");
            self.run_for(SAMPLE_INTERVAL)?;
        }
        let repaired_at = self.get_time();
        let is_destroyed = |host: &Host| {
            impairments
                .iter()
                .any(|own| own.host == *host && own.kind == ImpairmentKind::Destruction)
        };
        loop {
            self.run_for(SAMPLE_INTERVAL)?;
            let (now, (acted_at, action)) = (self.get_time(), self.actions.last_action);
            let blamed_host =
                self.actions.get_currently_blamed().iter().find(|host| !is_destroyed(host));
            let deadline = repaired_at + MAX_SETTLING_TIME;
            ensure!(acted_at <= deadline, "{action} came {MAX_SETTLING_TIME:?} after the repair");
            if let Some(host) = blamed_host {
                ensure!(
                    now <= deadline,
                    "{host:?} was blamed {MAX_SETTLING_TIME:?} after the repair"
                );
            } else if now >= acted_at.max(repaired_at) + QUIET_DURATION {
                return Ok(());
            }
        }
    }

    fn has_every_copy(&self, since: Instant) -> bool {
        self.world.operator.status.as_ref().is_some_and(|(status, requested_at)| {
            let mut shards = status.shards.iter();
            *requested_at > since
                && shards
                    .all(|shard| shard.current_voters.len() as u32 >= shard.target_replica_count)
        })
    }

    fn run_for(&mut self, duration: Duration) -> Result<(), Violation> {
        let end_time = self.get_time() + duration;
        while self.get_time() < end_time {
            self.world.pause_hosts(SAMPLE_INTERVAL);
            self.world.run_for(SAMPLE_INTERVAL.min(end_time - self.get_time()))?;
            self.actions.sample_cluster(self.world);
            let (call_count, now) = (self.world.job.count_slowest_calls(), self.get_time());
            if call_count > self.progress.0 || !self.is_progress_possible {
                self.progress = (call_count, now);
            }
            let blamed_hosts = &self.actions.blamed_hosts;
            ensure!(
                now - self.progress.1 <= MAX_STALL_DURATION,
                "the job stalled, with {blamed_hosts:?} blamed:{}",
                self.world.job.describe_executions()
            );
        }
        Ok(())
    }

    fn get_time(&self) -> Instant {
        self.world.environment.now
    }

    fn get_status(&self) -> &ClusterStatus {
        &self.world.operator.status.as_ref().expect("the job has started").0
    }
}
