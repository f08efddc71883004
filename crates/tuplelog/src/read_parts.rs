//! Keeps a reader from combining the parts of different checkpoints of a worker with several streams.
//!
//! Each read-only open loads the part that is durable at its own time. So the open of a further stream must
//! find the checkpoint that this OS process last got for stream 0. Without such an open, the worker must be stopped.

use std::collections::BTreeMap;
use std::sync::{Mutex, PoisonError};

use tuplelog_protocol::ids::{CheckpointId, ProcessId};
use tuplelog_session::OpenedPart;

use crate::{Error, Result, defer_fork};

/// By the id of the cluster and the worker.
static FIRST_PARTS: Mutex<BTreeMap<(String, ProcessId), Option<CheckpointId>>> =
    Mutex::new(BTreeMap::new());

/// Records the part of stream 0 of the worker `name`, or refuses a further part that may not belong to that.
pub(crate) fn check_part(cluster_id: &str, name: &str, part: OpenedPart) -> Result<()> {
    let OpenedPart { stream, checkpoint, is_worker_stopped } = part;
    if stream.count <= 1 {
        return Ok(());
    }
    let _guard = defer_fork();
    let mut first_parts = FIRST_PARTS.lock().unwrap_or_else(PoisonError::into_inner);
    let key = (cluster_id.to_owned(), stream.worker);
    if stream.index == 0 {
        first_parts.insert(key, checkpoint);
        return Ok(());
    }
    let cause = match first_parts.get(&key) {
        Some(first) if *first != checkpoint => {
            "it is of another checkpoint than the part of stream 0 that this program has read; read all streams again, from stream 0"
        }
        None if !is_worker_stopped => {
            "the worker can commit another checkpoint at any time; suspend its job, or read stream 0 first in the same OS process"
        }
        _ => return Ok(()),
    };
    Err(Error::Refused(format!(
        "the part of stream {} of process {name:?} is not read, because {cause}",
        stream.index
    )))
}
