//! Notices a replica whose disk is lastingly slower than those of a majority.
//!
//! A leader applies only what it has synced, so such a disk delays every call to the shards that it
//! leads, although it never falls far behind.

use crate::config::count_ticks;

/// An entry is late if a replica has not synced it this long after its commit.
pub(crate) const LATE_TICKS: usize = count_ticks(100) as usize;
/// A replica is slow when all its entries have been late for this long.
const MIN_SLOW_TICKS: u64 = count_ticks(3_000);
/// A late entry is forgotten after this long, if the shard commits no other.
const EXPIRY_TICKS: u64 = count_ticks(10_000);

/// The ticks of the first and the last late entry of a replica, since it last synced one in time.
#[derive(Default)]
pub(crate) struct Lateness(Option<(u64, u64)>);

impl Lateness {
    /// `due_index` is the entry whose time has run out in `tick`, if any has.
    pub fn record_tick(&mut self, tick: u64, due_index: Option<u64>, synced_index: u64) {
        self.0.take_if(|(_, last_tick)| tick - *last_tick >= EXPIRY_TICKS);
        if let Some(due_index) = due_index {
            let first_tick = self.0.map_or(tick, |(first_tick, _)| first_tick);
            self.0 = (synced_index < due_index).then_some((first_tick, tick));
        }
    }

    pub fn is_late(&self) -> bool {
        self.0.is_some()
    }

    pub fn is_slow(&self) -> bool {
        self.0.is_some_and(|(first_tick, last_tick)| last_tick - first_tick >= MIN_SLOW_TICKS)
    }
}
