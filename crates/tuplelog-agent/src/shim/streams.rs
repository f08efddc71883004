//! Which connection holds each stream of a worker. It does no I/O.
//!
//! The only stream of a worker may be opened again until it has finished, but by one OS process at a time.
//! Each of several streams is opened once: the streams exchange unlogged messages, so one cannot restart alone.

use std::collections::BTreeMap;

use rustix::process::RawPid;
use tuplelog_protocol::job::ExitCause;
use tuplelog_protocol::shim::ShimReply;

/// Identifies a connection within one shim.
pub(super) type ConnectionId = u64;

#[derive(Clone, Copy)]
struct Holder {
    connection: ConnectionId,
    pid: RawPid,
    is_finished: bool,
}

/// How the incarnation of the streams has ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum IncarnationEnd {
    Failed(ExitCause),
    Suspended,
}

pub(super) struct StreamTable {
    stream_count: u32,
    holders: BTreeMap<u32, Holder>,
    end: Option<IncarnationEnd>,
    library_error: Option<ExitCause>,
}

impl StreamTable {
    pub fn new(stream_count: u32) -> Self {
        Self { stream_count, holders: BTreeMap::new(), end: None, library_error: None }
    }

    pub fn get_end(&self) -> Option<&IncarnationEnd> {
        self.end.as_ref()
    }

    /// Returns the first [library error](ExitCause::is_library_error) of a stream.
    pub fn get_library_error(&self) -> Option<&ExitCause> {
        self.library_error.as_ref()
    }

    pub fn get_holder(&self, stream_index: u32) -> Option<ConnectionId> {
        self.holders.get(&stream_index).map(|holder| holder.connection)
    }

    pub fn iter_connections(&self) -> impl Iterator<Item = ConnectionId> {
        self.holders.values().map(|holder| holder.connection)
    }

    /// Iterates over the OS processes of the streams that have not finished.
    pub fn iter_unfinished_pids(&self) -> impl Iterator<Item = RawPid> {
        self.holders.values().filter(|holder| !holder.is_finished).map(|holder| holder.pid)
    }

    /// The control shard refuses a `stream_index` that the worker does not have.
    pub fn open_stream(
        &mut self,
        connection: ConnectionId,
        pid: RawPid,
        stream_index: u32,
    ) -> ShimReply {
        match self.holders.get(&stream_index).copied() {
            _ if self.end.is_some() => ShimReply::Fenced,
            Some(holder) if holder.is_finished => ShimReply::Finished,
            Some(holder) if self.stream_count > 1 => {
                let reason = format!("the OS processes {} and {pid} both opened it", holder.pid);
                self.record_failure(stream_index, reason);
                ShimReply::AlreadyOpened { pid: holder.pid }
            }
            Some(holder) if holder.pid != pid => ShimReply::AlreadyOpened { pid: holder.pid },
            Some(_) | None => {
                self.holders.insert(stream_index, Holder { connection, pid, is_finished: false });
                ShimReply::Done
            }
        }
    }

    /// Returns the index of the stream of `connection`, if it has one.
    pub fn finish_stream(&mut self, connection: ConnectionId) -> Option<u32> {
        let (&stream_index, holder) =
            self.holders.iter_mut().find(|(_, holder)| holder.connection == connection)?;
        holder.is_finished = true;
        Some(stream_index)
    }

    /// Releases the stream of `connection`, if it has an unfinished one.
    pub fn fail_stream(&mut self, connection: ConnectionId, reason: String) {
        let is_held = |holder: &Holder| holder.connection == connection && !holder.is_finished;
        let Some((&stream_index, _)) = self.holders.iter().find(|(_, holder)| is_held(holder))
        else {
            return;
        };
        self.holders.remove(&stream_index);
        self.record_library_error(stream_index, reason.clone());
        if self.stream_count > 1 {
            self.record_failure(stream_index, reason);
        }
    }

    /// Ignores a `reason` that is no library error.
    pub fn record_library_error(&mut self, stream_index: u32, reason: String) {
        let cause = ExitCause::StreamFailed { stream_index, reason };
        if cause.is_library_error() {
            self.library_error.get_or_insert(cause);
        }
    }

    /// The commit of a suspension has the parts of all streams, so it overrides the failure of any.
    pub fn suspend_streams(&mut self) {
        self.end = Some(IncarnationEnd::Suspended);
    }

    /// A worker that is asked to stop may leave any loop early, so nothing that it does afterwards may count.
    pub fn stop_streams(&mut self) {
        self.end.get_or_insert(IncarnationEnd::Failed(ExitCause::Stopped));
    }

    pub fn record_failure(&mut self, stream_index: u32, reason: String) {
        let cause = ExitCause::StreamFailed { stream_index, reason };
        self.end.get_or_insert(IncarnationEnd::Failed(cause));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_failed_stream(table: &StreamTable) -> Option<u32> {
        match table.get_end()? {
            IncarnationEnd::Failed(ExitCause::StreamFailed { stream_index, .. }) => {
                Some(*stream_index)
            }
            _ => None,
        }
    }

    #[test]
    fn only_stream_is_reopened_by_one_os_process_at_a_time_until_it_has_finished() {
        let mut table = StreamTable::new(1);
        assert_eq!(table.open_stream(1, 100, 0), ShimReply::Done);
        assert_eq!(table.open_stream(2, 100, 0), ShimReply::Done);
        // The replaced handle is fenced, which must not release the stream of its successor.
        table.fail_stream(1, "fenced".into());
        assert_eq!(table.open_stream(3, 200, 0), ShimReply::AlreadyOpened { pid: 100 });
        table.fail_stream(2, "closed".into());
        assert_eq!(table.open_stream(4, 200, 0), ShimReply::Done);
        table.finish_stream(4);
        table.fail_stream(4, "closed".into());
        assert_eq!(table.open_stream(5, 200, 0), ShimReply::Finished);
        assert_eq!(table.get_end(), None);
    }

    #[test]
    fn first_failure_of_one_of_several_streams_ends_the_incarnation() {
        let mut table = StreamTable::new(4);
        for stream_index in 0..3 {
            assert_eq!(table.open_stream(stream_index.into(), 100, stream_index), ShimReply::Done);
        }
        table.finish_stream(0);
        table.fail_stream(0, "closed".into());
        assert_eq!(table.get_end(), None);
        table.fail_stream(2, "closed".into());
        table.fail_stream(1, "fenced".into());
        assert_eq!(get_failed_stream(&table), Some(2));
        assert_eq!(table.open_stream(3, 100, 3), ShimReply::Fenced);
    }

    #[test]
    fn second_open_of_one_of_several_streams_ends_the_incarnation() {
        let mut table = StreamTable::new(2);
        assert_eq!(table.open_stream(1, 100, 1), ShimReply::Done);
        assert_eq!(table.open_stream(2, 100, 1), ShimReply::AlreadyOpened { pid: 100 });
        assert_eq!(get_failed_stream(&table), Some(1));
    }
}
