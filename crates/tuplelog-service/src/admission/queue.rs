//! The requests that wait for the capacity of one shard, oldest first.

use std::collections::BTreeMap;
use std::time::Instant;

use rustc_hash::FxHashMap;
use tuplelog_protocol::admission::{
    CapacityRequest, PerResource, Priority, Resource, Shortfall, Subject,
};
use tuplelog_protocol::message::{BusyCause, Refusal, Response};
use tuplelog_protocol::timing::CALLS;

use crate::{ConnectionId, Leader, Origin, Proposer};

/// No replica reports the requests in flight, and other leaders write to the same servers. So each byte
/// in flight needs this many available ones.
const IN_FLIGHT_FACTOR: u64 = 32;
const MAX_WAITER_COUNT: usize = 1 << 16;
/// No request adds more. The length of a waiting one is only the claim of its client, and the sums must not overflow.
const MAX_NEEDED_BYTES: u64 = 4 << 30;

/// Bytes of each resource.
pub(super) type Size = PerResource<u64>;

/// What a request adds to each replica, and at which priorities.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Need {
    pub size: Size,
    pub priorities: PerResource<Priority>,
}

/// What the shard makes of a waiting request.
pub(super) enum Assessment {
    /// It is granted once this fits.
    Needs(Need),
    /// It waits for something else, which has this shortfall, if any.
    Blocked(Option<Shortfall>),
    /// It leaves the queue with this reply.
    Answered(Result<Response, Refusal>),
}

#[derive(Debug)]
struct Waiter {
    request: CapacityRequest,
    /// The lowest `missing_bytes` of its shortfall, and when that was reached.
    progress: (u64, Instant),
}

#[derive(Debug)]
struct Grant {
    need: Need,
    /// Its part of [`AdmissionQueue::granted`].
    in_flight: Size,
    granted_at: Instant,
}

#[derive(Debug, Default)]
pub(crate) struct AdmissionQueue {
    /// By the start of their waits.
    waiters: BTreeMap<(Instant, Origin), Waiter>,
    wait_starts: FxHashMap<Origin, Instant>,
    /// What the waiters need, as of the last scan and with those that have arrived since.
    waiting: Size,
    /// The admitted requests that are not applied.
    grants: FxHashMap<Origin, Grant>,
    granted: Size,
    /// The earliest time of the next scan, and the time for which it is scheduled.
    scan_times: Option<(Instant, Instant)>,
}

fn add_size(sum: &mut Size, size: Size) {
    (sum.disk, sum.memory) = (sum.disk + size.disk, sum.memory + size.memory);
}

impl AdmissionQueue {
    pub fn has_waiters(&self) -> bool {
        !self.waiters.is_empty()
    }

    pub fn has_grant(&self, origin: Origin) -> bool {
        self.grants.contains_key(&origin)
    }

    /// Decides whether the request from `origin` may be proposed. Its grant, if any, has its priorities.
    pub(super) fn admit_request<S: Proposer>(
        &self,
        leader: &impl Leader<S>,
        origin: Origin,
        need: Need,
    ) -> Result<(), Refusal> {
        let shortfall = match self.grants.get(&origin) {
            // Other grants may have exceeded its own budget, but must not stop it until they exceed the next.
            Some(Grant { need, .. }) => {
                let PerResource { disk, memory } = need.priorities;
                let priorities = PerResource {
                    disk: disk.max(Priority::Drain),
                    memory: memory.max(Priority::Drain),
                };
                find_shortfall(
                    leader,
                    Need { priorities, ..*need },
                    Size::default(),
                    Size::default(),
                )
            }
            None => self.find_shortfall(leader, need, self.waiting),
        };
        shortfall.map_or(Ok(()), |shortfall| Err(Refusal::Busy(BusyCause::Full(shortfall))))
    }

    /// Counts `need` as in flight until [`Self::handle_applied`].
    pub(super) fn add_grant(&mut self, now: Instant, origin: Origin, need: Need) {
        self.remove_grant(origin);
        add_size(&mut self.granted, need.size);
        self.grants.insert(origin, Grant { need, in_flight: need.size, granted_at: now });
        self.scan_times.get_or_insert((now, now + CALLS.capacity_scan_interval));
    }

    /// Answers `request` if its `assessment` allows that, and otherwise queues it. A repeated request
    /// keeps its position.
    pub(super) fn enqueue_request<S: Proposer>(
        &mut self,
        leader: &mut impl Leader<S>,
        origin: Origin,
        request: CapacityRequest,
        assessment: Assessment,
    ) {
        let now = leader.now();
        self.remove_grant(origin);
        let previous = self.wait_starts.remove(&origin).map(|start| {
            (start, self.waiters.remove(&(start, origin)).expect("a start has a waiter").progress)
        });
        if self.waiters.len() >= MAX_WAITER_COUNT {
            return leader.reply(origin, Err(Refusal::Busy(BusyCause::Overloaded)));
        }
        let first_wait = (now.checked_sub(request.waited).unwrap_or(now), (u64::MAX, now));
        let (start, progress) = previous.unwrap_or(first_wait);
        let (mut waiter, mut waiting) = (Waiter { request, progress }, self.waiting);
        if self.keep_waiting(leader, origin, &mut waiter, assessment, &mut waiting) {
            self.waiting = if previous.is_some() { self.waiting } else { waiting };
            self.wait_starts.insert(origin, start);
            self.waiters.insert((start, origin), waiter);
            self.scan_times.get_or_insert((now, now + CALLS.capacity_scan_interval));
        }
    }

    /// Learns that a command is applied, which may have freed capacity or added demand.
    pub fn handle_applied(&mut self, origin: Option<Origin>) {
        let Some((earliest, scheduled)) = &mut self.scan_times else { return };
        if !self.waiters.is_empty() {
            *scheduled = *earliest;
        }
        if let Some(origin) = origin {
            self.remove_grant(origin);
        }
    }

    /// Drops the waiters but `origin` for which `is_obsolete` holds, without a reply.
    pub(super) fn remove_other_waiters(
        &mut self,
        origin: Origin,
        is_obsolete: impl Fn(&CapacityRequest) -> bool,
    ) {
        self.waiters.retain(|(_, other), waiter| {
            let is_kept = *other == origin || !is_obsolete(&waiter.request);
            if !is_kept {
                self.wait_starts.remove(other);
            }
            is_kept
        });
    }

    pub fn handle_disconnect(&mut self, connection: ConnectionId) {
        for (origin, start) in
            self.wait_starts.extract_if(|origin, _| origin.connection == connection)
        {
            self.waiters.remove(&(start, origin));
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.scan_times.map(|(_, scheduled)| scheduled)
    }

    /// Answers the waiters that can be answered, if a scan is due.
    pub(super) fn scan_if_due<S: Proposer, L: Leader<S>>(
        &mut self,
        leader: &mut L,
        mut assess: impl FnMut(&L, &mut CapacityRequest) -> Assessment,
    ) {
        let now = leader.now();
        if self.poll_timeout().is_none_or(|scheduled| now < scheduled) {
            return;
        }
        self.grants.retain(|_, grant| now < grant.granted_at + CALLS.stall_timeout);
        self.granted = Size::default();
        for grant in self.grants.values_mut() {
            if now >= grant.granted_at + CALLS.grant_timeout {
                grant.in_flight = Size::default();
            }
            add_size(&mut self.granted, grant.in_flight);
        }
        let (mut waiters, mut older) = (std::mem::take(&mut self.waiters), Size::default());
        let mut visit_count = waiters.len() + self.grants.len();
        waiters.retain(|&(_, origin), waiter| {
            if let Subject::Call(keys, _) | Subject::Demand(keys) = &waiter.request.subject {
                visit_count += keys.len();
            }
            let assessment = assess(leader, &mut waiter.request);
            let is_waiting = self.keep_waiting(leader, origin, waiter, assessment, &mut older);
            if !is_waiting {
                self.wait_starts.remove(&origin);
            }
            is_waiting
        });
        (self.waiters, self.waiting) = (waiters, older);
        let earliest = now + CALLS.pause_per_visit.mul_f64(visit_count as f64);
        let is_idle = self.waiters.is_empty() && self.grants.is_empty();
        self.scan_times = (!is_idle).then_some((earliest, earliest + CALLS.capacity_scan_interval));
    }

    /// Answers `waiter`, or else returns `true` and adds its need to `older`.
    fn keep_waiting<S: Proposer>(
        &mut self,
        leader: &mut impl Leader<S>,
        origin: Origin,
        waiter: &mut Waiter,
        mut assessment: Assessment,
        older: &mut Size,
    ) -> bool {
        let now = leader.now();
        if let Assessment::Needs(Need { size, .. }) = &mut assessment {
            size.disk = size.disk.min(MAX_NEEDED_BYTES);
            size.memory = size.memory.min(MAX_NEEDED_BYTES);
        }
        let shortfall = match assessment {
            Assessment::Answered(result) => Err(result),
            Assessment::Blocked(shortfall) => Ok(shortfall),
            Assessment::Needs(need) => match self.find_shortfall(leader, need, *older) {
                Some(shortfall) => {
                    add_size(older, need.size);
                    Ok(Some(shortfall))
                }
                None => {
                    self.add_grant(now, origin, need);
                    Err(Ok(Response::Admissible))
                }
            },
        };
        let result = match shortfall {
            Err(result) => result,
            Ok(None) => return true,
            Ok(Some(shortfall)) => {
                if shortfall.missing_bytes < waiter.progress.0.max(1) {
                    waiter.progress = (shortfall.missing_bytes, now);
                }
                if now < waiter.progress.1 + CALLS.stall_timeout {
                    return true;
                }
                Ok(Response::Stalled(shortfall))
            }
        };
        leader.reply(origin, result);
        false
    }

    fn find_shortfall<S: Proposer>(
        &self,
        leader: &impl Leader<S>,
        need: Need,
        older: Size,
    ) -> Option<Shortfall> {
        let in_flight =
            Size { disk: self.granted.disk + leader.get_unapplied_bytes(), ..self.granted };
        find_shortfall(leader, need, older, in_flight)
    }

    fn remove_grant(&mut self, origin: Origin) {
        if let Some(Grant { in_flight, .. }) = self.grants.remove(&origin) {
            self.granted.disk -= in_flight.disk;
            self.granted.memory -= in_flight.memory;
        }
    }
}

/// A request fits while its budget has a byte left, so its length does not decide its order. A put that
/// lengthens a backlog must leave what `older` requests wait for.
fn find_shortfall<S: Proposer>(
    leader: &impl Leader<S>,
    need: Need,
    older: Size,
    in_flight: Size,
) -> Option<Shortfall> {
    let available = leader.get_available();
    [Resource::Disk, Resource::Memory].into_iter().find_map(|resource| {
        let (needed_bytes, priority) = (need.size[resource], need.priorities[resource]);
        let older_bytes = if priority == Priority::Backlog { older[resource] } else { 0 };
        let left_bytes = available[resource][priority] - older_bytes as i64;
        // The control leader has counted the flushes in flight.
        let factor = if priority == Priority::Checkpoint { 0 } else { IN_FLIGHT_FACTOR };
        let is_short = needed_bytes > 0 && left_bytes <= (factor * in_flight[resource]) as i64;
        let missing_bytes = needed_bytes.saturating_add_signed(-left_bytes);
        is_short.then_some(Shortfall { resource, priority, needed_bytes, missing_bytes })
    })
}
