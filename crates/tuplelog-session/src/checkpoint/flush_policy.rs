//! When the newest checkpoint needs a flush, how soon, and what waits for it.

use std::time::{Duration, Instant};

use tuplelog_protocol::timing::CHECKPOINTS;

use crate::checkpoint::Checkpointer;
use crate::context::Context;
use crate::error::Error;

impl Checkpointer {
    /// Starts to flush the last checkpoint that the program has saved or restored, which the cluster keeps
    /// after the `finish` (R31). The program waits for that flush, also on full disks.
    pub fn start_finish(&mut self, context: &mut Context) {
        self.replayed = self.undue_part.take().or(self.replayed.take());
        if self.replayed.is_some() {
            self.adopt_replayed(context);
        }
        self.expedite_fetch(context.now);
        self.await_newest();
        self.is_finishing = true;
    }

    /// Returns whether that checkpoint is durable, or another stream has finished without its part.
    ///
    /// It compares counters, so the answer does not depend on where the data of the checkpoint is.
    pub fn poll_finish(&self, context: &Context) -> Result<bool, Error> {
        assert!(self.is_finishing && self.replayed.is_none() && self.restored.is_none());
        if self.has_fetch_failed() {
            return Err(Error::Refused(format!(
                "process {:?} cannot finish: a checkpoint that was started and not saved has overwritten \
                 its last one, of which no agent has returned a copy; exit, and its successor recovers \
                 that state",
                context.options.name
            )));
        }
        Ok(self.is_flushed() || !self.can_parts_commit())
    }

    /// Returns whether this process has the data of a checkpoint that may yet become durable.
    pub fn can_flush(&self) -> bool {
        self.has_unflushed() && self.can_parts_commit()
    }

    /// Returns whether the other streams, if there are any, permit a further commit.
    fn can_parts_commit(&self) -> bool {
        let last_counter = self.parts.as_ref().and_then(|parts| parts.get_last_counter());
        last_counter.is_none_or(|counter| counter > self.committed_counter)
    }

    pub(super) fn is_flush_requested(&self) -> bool {
        self.parts.as_ref().map_or(!self.flusher.is_idle(), |parts| parts.is_flush_requested())
    }

    pub(super) fn is_flush_awaited(&self) -> bool {
        self.is_awaited() || self.schedule.is_trim_due()
    }

    /// Returns the time in which the newest checkpoint should be durable, if its flush is due.
    pub(super) fn get_flush_deadline(&self, context: &Context) -> Option<Duration> {
        let (now, schedule) = (context.now, &self.schedule);
        let (usage, reservation) = (self.get_unflushed()?.usage, context.router.reservation());
        let frees_space = schedule.is_flush_due_for_reservation(usage, reservation);
        if self.is_awaiting_sync() {
            None
        } else if self.is_flush_awaited() || (frees_space && reservation.is_full) {
            Some(Duration::ZERO)
        } else if self.requested_counter > self.committed_counter
            || self.get_holder_timeout().is_some_and(|timeout_at| timeout_at <= now)
        {
            Some(schedule.get_remaining_budget(now))
        } else if frees_space {
            Some(schedule.get_replay_limit())
        } else {
            (schedule.get_idle_flush_time(usage) <= now).then_some(CHECKPOINTS.max_flush_deadline)
        }
    }

    /// Returns when the process stops waiting for a holder, and flushes instead.
    pub(super) fn get_holder_timeout(&self) -> Option<Instant> {
        Some(self.sharing.as_ref()?.unreplicated_since()? + self.schedule.get_holder_timeout())
    }

    pub(super) fn poll_sharing_timeout(&self) -> Option<Instant> {
        let sharing = self.sharing.as_ref()?;
        let unflushed = (self.get_unflushed())
            .filter(|_| !self.is_flush_requested() && self.is_live() && !self.is_awaiting_sync());
        let flush_time = unflushed.map(|newest| {
            let idle_time = self.schedule.get_idle_flush_time(newest.usage);
            self.get_holder_timeout().map_or(idle_time, |timeout_at| timeout_at.min(idle_time))
        });
        flush_time.into_iter().chain(sharing.poll_timeout()).min()
    }

    /// Returns whether the process may log more determinants. At the retention limit it must wait
    /// for a flush (R18); without a checkpoint to flush, waiting would never end. A program that was
    /// told to save none may then use the whole limit from that answer on.
    pub fn has_retention_capacity(&mut self, context: &mut Context) -> Result<bool, Error> {
        let retained_bytes = self.schedule.get_retained_bytes();
        let limit_bytes = self.schedule.get_retention_limit_bytes();
        if retained_bytes > limit_bytes && !self.can_flush() && self.restored.is_none() {
            if self.replayed.is_none() {
                if self.schedule.measure_bytes_since_declined() <= limit_bytes {
                    return Ok(true);
                }
                let process = context.get_name();
                return Err(Error::RetentionLimit { process, retained_bytes, limit_bytes });
            }
            self.adopt_replayed(context);
            self.urgent_counter = self.last_counter;
        }
        if let Some(parts) = self.parts.as_mut().filter(|_| retained_bytes > limit_bytes) {
            parts.warn_of_awaited_stream(context);
        }
        Ok(retained_bytes <= limit_bytes)
    }
}
