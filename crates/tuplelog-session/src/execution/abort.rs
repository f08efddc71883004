//! The record of an aborted attempt, which takes the calls of that attempt out of the hash chain.
//!
//! A replay finds the record by its hash, before it has any payload. That hash must not depend on the
//! contents of earlier puts, which an accepted divergence may change (R25). The structure alone has
//! too few bits to tell it from the hash of another call, so the sequence number supplies the rest,
//! and the payload keeps the whole hash of the start.

use tuplelog_protocol::ids::{CallHash, Sequence};
use tuplelog_protocol::tuple::Tuple;
use tuplelog_protocol::value::Value;
use xxhash_rust::xxh3::xxh3_64;

/// No attempt has more calls than this, which bounds the search for its abort. The longest is a
/// collective of the largest group.
pub(crate) const MAX_ATTEMPT_CALL_COUNT: u64 = 256;

/// Returns the hash of the call `sequence`, if it aborts the attempt that began at `start_hash`.
pub(crate) fn compute_abort_hash(start_hash: CallHash, sequence: Sequence) -> CallHash {
    let mut hash = xxh3_64(&sequence.0.to_le_bytes()).to_le_bytes();
    hash[..4].copy_from_slice(&start_hash.0[..4]);
    CallHash(hash)
}

pub(crate) fn create_abort_record(value: Value, start_hash: CallHash) -> Tuple {
    Tuple(vec![value, i64::from_le_bytes(start_hash.0).into()])
}

pub(crate) fn get_start_hash(record: &Tuple) -> Option<CallHash> {
    Some(CallHash(record.get_int(1).ok()?.to_le_bytes()))
}
