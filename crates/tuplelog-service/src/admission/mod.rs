//! Admission of the requests that add data to a shard.
//!
//! A request is proposed if the fullest replica has capacity at its
//! [`Priority`](tuplelog_protocol::admission::Priority). Otherwise it is refused, and its client waits in
//! the [`AdmissionQueue`] of the shard. Takes, small reads, small checkpoints and trimming never wait.

mod chunks;
mod demand;
mod queue;
mod tuples;

pub(crate) use self::chunks::ChunkAdmission;
pub(crate) use self::tuples::TupleAdmission;
