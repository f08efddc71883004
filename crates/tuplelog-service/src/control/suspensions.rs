//! Decides when a suspension stops waiting for checkpoints.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tuplelog_protocol::ids::{CheckpointId, JobId, ProcessId};
use tuplelog_protocol::timing::{CHECKPOINTS, SUPERVISION};
use tuplelog_state::control::{ControlState, Process};

use super::clock::Uptime;
use super::flush::FlushAdmission;
use super::holders::Holders;
use super::leases::get_lease;
use super::progress::ProgressMonitor;

struct Progress {
    /// When this leader first saw the suspension.
    started_at: Uptime,
    last_progress_at: Uptime,
    /// The awaited processes whose checkpoints count as progress. None is added after the timeout,
    /// because workers may be spawned or restarted without end.
    tracked: BTreeSet<ProcessId>,
    /// After the timeout: the last checkpoint of each tracked process, and how many more of its flushes
    /// count as progress.
    remaining_flushes: BTreeMap<ProcessId, (Option<CheckpointId>, u8)>,
    timeout: Duration,
    /// When that timeout passes. A lower one counts from when this leader first saw it.
    timeout_at: Uptime,
    /// The awaited members without a slot, and when their number last changed.
    pending_count: usize,
    pending_changed_at: Uptime,
    /// The workers that were started again after their `suspend`.
    restarted: BTreeSet<ProcessId>,
    /// When the workers that block the others were last searched for.
    partners_checked_at: Uptime,
}

impl Progress {
    /// Returns whether a flush is running that counts as progress. A cooperative process stays awaited
    /// after its commits, so from the timeout on it gets its current flush and one more, for its `suspend`.
    fn check_flushes(
        &mut self,
        state: &ControlState,
        flushes: &FlushAdmission,
        now: Uptime,
    ) -> bool {
        if now < self.timeout_at {
            return self.tracked.iter().any(|&id| flushes.is_flushing(id));
        }
        let mut has_flush = false;
        for &id in &self.tracked {
            let checkpoint = state.get_process(id).and_then(Process::get_checkpoint_id);
            let is_flushing = flushes.is_flushing(id);
            let (last_checkpoint, count) =
                self.remaining_flushes.entry(id).or_insert((checkpoint, 1 + u8::from(is_flushing)));
            if std::mem::replace(last_checkpoint, checkpoint) != checkpoint {
                *count = count.saturating_sub(1);
            }
            has_flush |= is_flushing && *count > 0;
        }
        has_flush
    }
}

/// The suspensions in progress, by job and revision.
#[derive(Default)]
pub(super) struct Suspensions(BTreeMap<(JobId, u64), Progress>);

impl Suspensions {
    /// Returns the workers that have stopped while members of their groups still need them, as after a `suspend`
    /// that answered an earlier suspension. Each is returned once, because a worker can also be blocked for good.
    pub fn take_blocking_workers(
        &mut self,
        state: &ControlState,
        workers: &ProgressMonitor,
        now: Uptime,
    ) -> Vec<ProcessId> {
        let (interval, mut blocking) = (SUPERVISION.max_renewal_interval, Vec::new());
        for (&(job, _), progress) in &mut self.0 {
            let awaited = state.get_awaited_processes(job).expect("the job is suspending");
            if now - progress.last_progress_at.max(progress.partners_checked_at) >= interval
                && now < progress.timeout_at
                && awaited.iter().all(|&id| workers.get_blocked_time(state, id) >= interval)
            {
                progress.partners_checked_at = now;
                let partners = state.list_stopped_partners(job).into_iter();
                blocking.extend(partners.filter(|&id| progress.restarted.insert(id)));
            }
        }
        blocking
    }

    /// Returns the job and the revision of each suspension that should end now.
    pub fn take_ended(
        &mut self,
        state: &ControlState,
        flushes: &FlushAdmission,
        holders: &Holders,
        workers: &ProgressMonitor,
        now: Uptime,
    ) -> Vec<(JobId, u64)> {
        let (mut known, mut ended) = (std::mem::take(&mut self.0), Vec::new());
        let lease = get_lease(state).unwrap_or_default();
        for (job, revision, timeout) in state.suspensions() {
            let awaited = state.get_awaited_processes(job).expect("the job is suspending");
            let timeout_at = now.saturating_add(timeout);
            let mut progress = known.remove(&(job, revision)).unwrap_or_else(|| Progress {
                started_at: now,
                last_progress_at: now,
                tracked: awaited.iter().copied().collect(),
                remaining_flushes: BTreeMap::new(),
                timeout,
                timeout_at,
                pending_count: 0,
                pending_changed_at: now,
                restarted: BTreeSet::new(),
                partners_checked_at: now,
            });
            if std::mem::replace(&mut progress.timeout, timeout) > timeout {
                progress.timeout_at = progress.timeout_at.min(timeout_at);
            }
            let is_pending = |id: &ProcessId| {
                state.get_process(*id).is_some_and(|process| match process.agent() {
                    // An expired process stays on its lost agent until another has a slot.
                    Some(_) => {
                        state.find_lost_agent(*id).is_some()
                            && workers.is_silent_for(state, *id, lease, now)
                    }
                    None => !process.is_open(),
                })
            };
            let pending_count = awaited.iter().filter(|id| is_pending(id)).count();
            if std::mem::replace(&mut progress.pending_count, pending_count) != pending_count {
                progress.pending_changed_at = now;
            }
            let previous_count = progress.tracked.len();
            if now >= progress.timeout_at {
                progress.tracked.retain(|id| awaited.contains(id));
            } else {
                progress.tracked = awaited.iter().copied().collect();
            }
            if progress.tracked.len() < previous_count {
                progress.last_progress_at = now;
            } else if progress.check_flushes(state, flushes, now) {
                // A flush that waits behind those of other jobs advances with each of their chunks.
                progress.last_progress_at = progress.last_progress_at.max(flushes.last_stored_at());
            }
            let has_timed_out = now >= progress.timeout_at
                && now - progress.last_progress_at >= timeout.min(CHECKPOINTS.flush_timeout);
            let is_idle = |&id: &ProcessId| {
                let Some(process) = state.get_process(id) else { return true };
                // The scheduler would have used a free slot by now.
                // A process that has stopped may just have unblocked the awaited workers.
                let lacks_slot = is_pending(&id)
                    && now - progress.pending_changed_at >= SUPERVISION.max_renewal_interval;
                lacks_slot
                    || (!process.is_cooperative()
                        && workers.is_idle_after(
                            state,
                            id,
                            progress.last_progress_at,
                            SUPERVISION.max_renewal_interval,
                        ))
            };
            let is_stoppable = awaited.iter().all(is_idle)
                || holders.has_flushed_survivors(state, job, progress.started_at, now);
            if has_timed_out || is_stoppable {
                ended.push((job, revision));
            } else {
                self.0.insert((job, revision), progress);
            }
        }
        ended
    }
}
