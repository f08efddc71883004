//! Paces the flushes of checkpoints, one permit for each chunk, so that they do not stall calls.
//!
//! None of this is logged. A lost permit costs a timeout, and a new leader learns of each flush
//! from its next request.

mod config;
mod monitor;
mod queue;
mod rate;
mod shares;
mod space;
#[cfg(test)]
mod tests;
mod throughput;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tuplelog_protocol::flush::{FlushPriority, FlushRequest, LatencySamples};
use tuplelog_protocol::ids::ProcessId;
use tuplelog_protocol::limits::SMALL_CHECKPOINT_BYTES;
use tuplelog_protocol::message::BusyCause;

use self::config::FlushConfig;
pub(super) use self::monitor::FlushMonitor;
use self::queue::{Flush, FlushQueue};
use self::rate::{Feedback, Lateness, RateController};
pub(super) use self::shares::ChunkShares;
use self::space::CheckpointSpace;
use self::throughput::BusyThroughput;
use super::clock::Uptime;
use crate::{ConnectionId, Origin};

/// What the servers that are up can take.
#[derive(Clone, Copy)]
pub(super) struct Capacity {
    /// At least 1.
    pub server_count: u64,
    /// The bytes of checkpoints, before replication, at which the first of them is `Depleted`.
    pub room_bytes: u64,
}

/// A chunk that is in flight.
struct Permit {
    flush: Flush,
    granted_at: Uptime,
}

/// The measurements of the current feedback interval.
#[derive(Default)]
struct Interval {
    started_at: Uptime,
    initial_in_flight_bytes: u64,
    granted_bytes: u64,
    latencies: LatencySamples,
}

pub(super) struct FlushPacer {
    config: FlushConfig,
    capacity: Capacity,
    controller: RateController,
    queue: FlushQueue,
    space: CheckpointSpace,
    permits: BTreeMap<ProcessId, Permit>,
    in_flight_bytes: u64,
    /// When the rate has paid for the paced chunks so far.
    next_permit_at: Uptime,
    lateness: Lateness,
    interval: Interval,
    throughput: BusyThroughput,
    replies: VecDeque<(Origin, Result<(), BusyCause>)>,
}

impl Default for FlushPacer {
    fn default() -> Self {
        let config = FlushConfig::default();
        Self {
            config,
            capacity: Capacity { server_count: 1, room_bytes: 0 },
            controller: RateController::new(config),
            queue: FlushQueue::default(),
            space: CheckpointSpace::default(),
            permits: BTreeMap::new(),
            in_flight_bytes: 0,
            next_permit_at: Uptime::ZERO,
            lateness: Lateness::OnTime,
            interval: Interval::default(),
            throughput: BusyThroughput::default(),
            replies: VecDeque::new(),
        }
    }
}

impl FlushPacer {
    /// Queues `request`. A later request of the same flush keeps its position.
    pub fn handle_request(&mut self, origin: Origin, request: FlushRequest, now: Uptime) {
        let permitted = self.permits.get(&request.process).map(|permit| permit.flush);
        if permitted.is_some_and(|flush| flush.request.stored_bytes == request.stored_bytes) {
            return self.replies.push_back((origin, Ok(())));
        }
        self.complete_permit(request.process, now);
        let replaced = self.queue.remove_flush(request.process);
        if let Some(replaced) = replaced.filter(|replaced| replaced.origin != origin) {
            self.replies.push_back((replaced.origin, Err(BusyCause::Overloaded)));
        }
        let due_at = (permitted.or(replaced))
            .filter(|earlier| earlier.request.priority == request.priority)
            .map_or(now.saturating_add(request.deadline), |earlier| earlier.due_at);
        self.queue.insert_flush(Flush { request, origin, due_at });
        if request.stored_bytes > 0 {
            let expires_at = now + self.config.reservation_timeout;
            self.space.reserve_space(request.process, request.length, expires_at);
        }
    }

    /// Learns that the chunk of `process` is stored, if it has a permit.
    pub fn complete_permit(&mut self, process: ProcessId, now: Uptime) {
        if let Some(Permit { flush, granted_at }) = self.permits.get(&process) {
            let half_life = self.config.throughput_half_life;
            self.throughput.record_chunk(flush.get_chunk_bytes(), *granted_at, now, half_life);
        }
        self.release_permit(process);
    }

    pub fn is_flushing(&self, process: ProcessId) -> bool {
        self.queue.contains_process(process) || self.permits.contains_key(&process)
    }

    pub fn last_stored_at(&self) -> Uptime {
        self.throughput.last_stored_at()
    }

    fn estimate_suspension_time(&self, byte_count: u64) -> Option<Duration> {
        let seconds = match byte_count {
            0 => 0,
            _ => byte_count.div_ceil(self.throughput.get_bytes_per_second()?),
        };
        Some(self.config.suspension_delay + Duration::from_secs(seconds))
    }

    /// Learns that `process` has committed a checkpoint or has a new incarnation. A request that
    /// still waits is for a later flush.
    pub fn end_flush(&mut self, process: ProcessId) {
        self.release_permit(process);
        self.space.release_space(process);
    }

    pub fn handle_disconnect(&mut self, connection: ConnectionId) {
        self.queue.remove_connection(connection);
        self.release_permits(|permit| permit.flush.origin.connection == connection);
    }

    pub fn handle_heartbeat(&mut self, capacity: Capacity, latencies: LatencySamples) {
        self.capacity = capacity;
        self.interval.latencies += latencies;
    }

    pub fn handle_tick(&mut self, now: Uptime) {
        let permit_timeout = self.config.permit_timeout;
        self.release_permits(|permit| now - permit.granted_at >= permit_timeout);
        self.space.release_expired(now, |process| self.queue.contains_process(process));
        if now - self.interval.started_at >= self.config.feedback_interval {
            self.adjust_rate(now);
        }
    }

    /// Returns how soon [`Self::poll_reply`] must be called, if a flush waits only for the rate.
    pub fn poll_timeout(&self, now: Uptime) -> Option<Duration> {
        let delay = self.next_permit_at.saturating_sub(now);
        self.select_paced().map(|_| delay.max(self.config.pacing_interval))
    }

    /// Returns the next permit, or the cause for which a request must be repeated.
    pub fn poll_reply(&mut self, now: Uptime) -> Option<(Origin, Result<(), BusyCause>)> {
        if let Some(reply) = self.replies.pop_front() {
            return Some(reply);
        }
        let unpaced = self.select_unpaced();
        let flush =
            unpaced.or_else(|| self.select_paced().filter(|_| self.next_permit_at <= now))?;
        let FlushRequest { process, length, stored_bytes, .. } = flush.request;
        self.queue.remove_flush(process);
        if stored_bytes == 0 && !self.has_room(process, length) {
            return Some((flush.origin, Err(BusyCause::Full)));
        }
        self.space.reserve_space(process, length, now + self.config.reservation_timeout);
        let charge_bytes = self.get_charge_bytes(&flush);
        if unpaced.is_none() {
            let start = self.next_permit_at.max(now.saturating_sub(self.config.max_burst_duration));
            self.next_permit_at = start + self.get_transfer_time(charge_bytes);
        }
        self.in_flight_bytes += charge_bytes;
        self.interval.granted_bytes += charge_bytes;
        let replaced = self.permits.insert(process, Permit { flush, granted_at: now });
        assert!(replaced.is_none(), "the request of process {process} has returned its permit");
        Some((flush.origin, Ok(())))
    }

    /// No chunk shard refuses a small checkpoint, so those that free less than they store wait here.
    /// The room is up to one feedback interval old.
    fn has_room(&self, process: ProcessId, length: u64) -> bool {
        let room_bytes = self.capacity.room_bytes;
        match length {
            0..=SMALL_CHECKPOINT_BYTES => self.interval.granted_bytes + length <= room_bytes,
            _ => self.space.has_room(process, length, room_bytes),
        }
    }

    fn select_unpaced(&self) -> Option<Flush> {
        let urgent = self.get_earliest(FlushPriority::Urgent);
        urgent.filter(|_| self.is_window_open(self.config.max_window_bytes))
    }

    fn select_paced(&self) -> Option<Flush> {
        let recovery = self.get_earliest(FlushPriority::Recovery);
        let background = (self.get_earliest(FlushPriority::Background))
            .filter(|_| self.lateness == Lateness::OnTime || recovery.is_none());
        let earliest = recovery.into_iter().chain(background).min_by_key(|flush| flush.due_at);
        earliest.filter(|_| self.is_window_open(self.config.paced_window_bytes))
    }

    fn is_window_open(&self, window_bytes: u64) -> bool {
        self.in_flight_bytes < window_bytes * self.capacity.server_count
    }

    fn get_earliest(&self, priority: FlushPriority) -> Option<Flush> {
        self.queue.list_flushes(priority).next().copied()
    }

    fn adjust_rate(&mut self, now: Uptime) {
        let next = Interval {
            started_at: now,
            initial_in_flight_bytes: self.in_flight_bytes,
            ..Interval::default()
        };
        let interval = std::mem::replace(&mut self.interval, next);
        let server_seconds =
            (now - interval.started_at).as_secs_f64() * self.capacity.server_count as f64;
        let baseline_bytes = (self.config.baseline_rate * server_seconds) as u64;
        let active_bytes = interval.initial_in_flight_bytes + interval.granted_bytes;
        self.lateness = match self.get_earliest(FlushPriority::Recovery) {
            Some(flush) if flush.due_at <= now => Lateness::Overdue,
            _ if self.would_miss_deadline(now) => Lateness::Late,
            _ => Lateness::OnTime,
        };
        self.controller.adjust_rate(&Feedback {
            latency: interval.latencies.get_mean(),
            used_rate: interval.granted_bytes as f64 / server_seconds,
            excess_bytes: active_bytes.saturating_sub(baseline_bytes),
            lateness: self.lateness,
        });
        tracing::debug!(
            latency = ?interval.latencies.get_mean(),
            granted_bytes = interval.granted_bytes,
            in_flight_bytes = self.in_flight_bytes,
            lateness = ?self.lateness,
            rate = self.controller.rate() as u64,
            "flush rate adjusted"
        );
    }

    fn would_miss_deadline(&self, now: Uptime) -> bool {
        let mut total_bytes = 0;
        self.queue.list_flushes(FlushPriority::Recovery).any(|flush| {
            total_bytes += flush.get_remaining_bytes().max(self.config.min_charge_bytes);
            now + self.get_transfer_time(total_bytes) + self.config.deadline_margin > flush.due_at
        })
    }

    fn get_transfer_time(&self, byte_count: u64) -> Duration {
        let rate = self.controller.rate() * self.capacity.server_count as f64;
        Duration::from_secs_f64(byte_count as f64 / rate)
    }

    fn get_charge_bytes(&self, flush: &Flush) -> u64 {
        flush.get_chunk_bytes().max(self.config.min_charge_bytes)
    }

    fn release_permit(&mut self, process: ProcessId) {
        if let Some(permit) = self.permits.remove(&process) {
            self.in_flight_bytes -= self.get_charge_bytes(&permit.flush);
        }
    }

    fn release_permits(&mut self, is_selected: impl Fn(&Permit) -> bool) {
        let selected = self.permits.iter().filter(|(_, permit)| is_selected(permit));
        for process in selected.map(|(process, _)| *process).collect::<Vec<_>>() {
            self.release_permit(process);
        }
    }
}
