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
//! | `Depleted` | a checkpoint; an overdue put that unblocks a process; a read with a permit |
//! | never | a take; the first reads after a checkpoint; a small checkpoint; trimming |

mod demand;
mod reads;

use tuplelog_protocol::cluster::Pressure;
use tuplelog_protocol::message::{BusyCause, Refusal};

pub(crate) use self::demand::DemandEstimator;
pub(crate) use self::reads::ReadAdmission;

/// Refuses a request, so that its client repeats it, unless `pressure` is below `limit`.
pub(crate) fn require_pressure_below(pressure: Pressure, limit: Pressure) -> Result<(), Refusal> {
    if pressure < limit { Ok(()) } else { Err(Refusal::Busy(BusyCause::Full)) }
}
