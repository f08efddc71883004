//! The clock of a history.

use rustix::time::{ClockId, clock_gettime};

/// Returns the time of a clock that all processes of this machine share.
pub fn get_time_ns() -> u64 {
    let time = clock_gettime(ClockId::Monotonic);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}
