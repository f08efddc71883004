//! Admission of the requests that add data to a shard whose replicas are short of disk or memory.
//!
//! Each kind of request waits from its own level of [`Pressure`] on, so the space above that level
//! is reserved for the requests that free what it holds:
//!
//! | Waits from | Request |
//! |---|---|
//! | `Full` | a put that lengthens a backlog |
//! | `Critical` | a put into a short queue, or for a blocked call; a read that is not next in order |
//! | `Exhausted` | a put of no more than its process took; `record`; a read without a permit |
//! | `Depleted` | a checkpoint; a put or a read with a permit |
//! | never | a take; the first reads after a checkpoint; a small checkpoint; trimming |
//!
//! If memory is exhausted, a put of more tuples than its process took also waits until a call needs one.
//! Depleted memory still admits a put with a permit, if its process pins several times as many tuples.
//! It also admits the one read for which a permit was granted.
//!
//! The control leader grants the permits of puts from the same budget as flushes. A put needs one
//! to be admitted as overdue, and to store several chunks on a server that may fill meanwhile.

mod demand;
mod put_queue;
mod reader_queue;
mod reads;
mod repetition;

use tuplelog_protocol::claim::Claim;
use tuplelog_protocol::cluster::Pressure;
use tuplelog_protocol::message::{BusyCause, Refusal};

pub(crate) use self::demand::DemandEstimator;
pub(crate) use self::put_queue::{PutAttempt, PutQueue};
pub(crate) use self::reads::ReadAdmission;

/// Refuses a request, so that its client repeats it, unless `pressure` is below `limit`.
pub(crate) fn require_pressure_below(pressure: Pressure, limit: Pressure) -> Result<(), Refusal> {
    if pressure < limit { Ok(()) } else { Err(Refusal::Busy(BusyCause::Full)) }
}

/// Refuses a part of a put unless `claim` entitles it to the room at `pressure`.
///
/// Chunks are of no use until their put has all of them. So without a permit, one is admitted only if
/// the rest fit into `put_room_bytes`. The put that stored a chunk last can then always be completed.
pub(crate) fn check_claim(
    pressure: Pressure,
    put_room_bytes: u64,
    claim: Claim,
) -> Result<(), Refusal> {
    require_pressure_below(pressure, claim.get_pressure_limit())?;
    let needs_permit = match claim.unstored_bytes {
        0 => pressure >= Claim { is_overdue: false, ..claim }.get_pressure_limit(),
        unstored_bytes => pressure >= Pressure::Full || unstored_bytes > put_room_bytes,
    };
    if needs_permit && !claim.has_permit {
        Err(Refusal::Busy(BusyCause::NeedsPermit))
    } else {
        Ok(())
    }
}
