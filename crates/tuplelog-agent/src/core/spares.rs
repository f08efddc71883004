//! Keeps the spares of each group running, and gives them to the workers that start here.
//!
//! A spare has no process, so the cluster never learns of its exit, and no failure is counted.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Instant;

use tuplelog_protocol::context::SubmitterContext;
use tuplelog_protocol::ids::JobId;
use tuplelog_protocol::job::{Assignment, ExitCause, SpareGroup, SpareReport};
use tuplelog_protocol::timing::SUPERVISION;

use super::{Action, AgentConfig, SpareId, WorkerExit};

struct SparePool {
    spares: SpareGroup,
    context: Arc<SubmitterContext>,
    /// Oldest first, so the first is the most likely to have reached its open.
    running: VecDeque<SpareId>,
    /// The spares that have exited since a worker of the group last started here.
    exit_count: u32,
    last_exit: Option<ExitCause>,
    /// When the missing spares start, or `None` if none is missing or too many have exited.
    start_at: Option<Instant>,
}

#[derive(Default)]
pub(super) struct SparePools {
    pools: Vec<SparePool>,
    last_spare: SpareId,
    /// When the next report is due, or `None` without pools. Each change makes it due.
    report_at: Option<Instant>,
}

impl SparePools {
    /// Keeps the pools that are still listed unchanged, kills the others, and adds the new ones.
    pub fn set_groups(
        &mut self,
        now: Instant,
        groups: Vec<SpareGroup>,
        contexts: &BTreeMap<JobId, Arc<SubmitterContext>>,
        actions: &mut VecDeque<Action>,
    ) {
        let mut old_pools = std::mem::take(&mut self.pools);
        for spares in groups {
            let context = contexts.get(&spares.job).cloned().unwrap_or_default();
            let is_same = |pool: &SparePool| pool.spares == spares && pool.context == context;
            self.pools.push(match old_pools.iter().position(is_same) {
                Some(index) => old_pools.swap_remove(index),
                None => SparePool {
                    spares,
                    context,
                    running: VecDeque::new(),
                    exit_count: 0,
                    last_exit: None,
                    start_at: Some(now),
                },
            });
        }
        self.report_at.take_if(|_| self.pools.is_empty());
        actions.extend(old_pools.into_iter().flat_map(|pool| pool.running).map(Action::KillSpare));
    }

    /// Returns a spare for `assignment`, which is about to start. Its pool is then filled again.
    pub fn take_spare(
        &mut self,
        now: Instant,
        config: &AgentConfig,
        assignment: &Assignment,
    ) -> Option<SpareId> {
        let pools = self.pools.iter_mut().filter(|pool| pool.spares.can_serve(assignment));
        let pool = pools.min_by_key(|pool| pool.running.is_empty())?;
        (pool.exit_count, self.report_at) = (0, Some(now));
        pool.start_at.get_or_insert(now + config.spare_delay);
        pool.running.pop_front()
    }

    pub fn handle_exit(
        &mut self,
        now: Instant,
        config: &AgentConfig,
        spare: SpareId,
        exit: WorkerExit,
    ) {
        let Some(pool) = self.pools.iter_mut().find(|pool| pool.running.contains(&spare)) else {
            return;
        };
        let SpareGroup { job, group, .. } = &pool.spares;
        tracing::warn!(%job, group = group.name, cause = %exit.cause, exit.output_tail, "a spare exited");
        self.report_at = Some(now);
        pool.running.retain(|&other| other != spare);
        (pool.exit_count, pool.last_exit) = (pool.exit_count + 1, Some(exit.cause));
        let may_restart = pool.exit_count < config.max_spare_start_count * group.spare_count;
        pool.start_at = may_restart.then_some(now + config.spare_delay);
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.pools.iter().filter_map(|pool| pool.start_at).chain(self.report_at).min()
    }

    /// Returns the state of each pool, if a report is due.
    pub fn poll_reports(&mut self, now: Instant) -> Option<Vec<SpareReport>> {
        *self.report_at.as_mut().filter(|time| **time <= now)? =
            now + SUPERVISION.spare_report_interval;
        let build_report = |pool: &SparePool| {
            let (group, running_count) = (&pool.spares.group, pool.running.len() as u32);
            let has_given_up = running_count < group.spare_count && pool.start_at.is_none();
            let failure = pool.last_exit.clone().filter(|_| has_given_up);
            SpareReport { job: pool.spares.job, group: group.name.clone(), running_count, failure }
        };
        Some(self.pools.iter().map(build_report).collect())
    }

    pub fn start_due_spares(&mut self, now: Instant, actions: &mut VecDeque<Action>) {
        for pool in &mut self.pools {
            if pool.start_at.take_if(|time| *time <= now).is_none() {
                continue;
            }
            self.report_at = Some(now);
            while pool.running.len() < pool.spares.group.spare_count as usize {
                self.last_spare.0 += 1;
                pool.running.push_back(self.last_spare);
                let (spares, context) = (pool.spares.clone(), pool.context.clone());
                actions.push_back(Action::StartSpare(self.last_spare, spares, context));
            }
        }
    }
}
