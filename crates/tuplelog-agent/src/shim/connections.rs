//! Serves the requests of the programs of a worker. The socket belongs to the shim, so the connections
//! outlast the agent.

use std::collections::BTreeMap;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::path::PathBuf;

use rustix::event::{Timespec, epoll};
use rustix::process::RawPid;
use tuplelog_protocol::job::{AssignmentId, environment};
use tuplelog_protocol::shim::{ShimReply, ShimRequest};
use tuplelog_transport::{ShimListener, ShimSocket};

use super::descendants::{kill_all_at_once, kill_scripts};
use super::programs::ProgramMonitor;
use super::streams::{ConnectionId, IncarnationEnd, StreamTable};
use crate::directory::WorkerMetadata;
use crate::process::ProcessHandle;

const LISTENER_ID: ConnectionId = 0;
const MAX_EVENT_COUNT: usize = 64;

pub(super) struct StreamServer {
    listener: ShimListener,
    /// Watches `listener` and `connections`.
    epoll: OwnedFd,
    connections: BTreeMap<ConnectionId, (ShimSocket, RawPid)>,
    last_connection: ConnectionId,
    assignment: AssignmentId,
    standby_path: Option<PathBuf>,
    streams: StreamTable,
    pub programs: ProgramMonitor,
    /// The first program that has suspended the worker, and now takes the role of its killed ancestors.
    pub suspended_program: Option<ProcessHandle>,
}

impl StreamServer {
    pub fn bind(metadata: &WorkerMetadata) -> io::Result<Self> {
        let path = metadata.get_variable(environment::SHIM_SOCKET).unwrap_or_default();
        let listener = ShimListener::bind(path.as_ref())?;
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        // Edge triggering keeps the shim from spinning while it has no descriptor for a connection.
        let flags = epoll::EventFlags::IN | epoll::EventFlags::ET;
        epoll::add(&epoll, &listener, epoll::EventData::new_u64(LISTENER_ID), flags)?;
        Ok(Self {
            listener,
            epoll,
            connections: BTreeMap::new(),
            last_connection: LISTENER_ID,
            assignment: metadata.get_assignment_id(),
            standby_path: metadata.standby_path.clone(),
            streams: StreamTable::new(metadata.stream_count),
            programs: ProgramMonitor::new(metadata.stream_count),
            suspended_program: None,
        })
    }

    pub fn get_incarnation_end(&self) -> Option<&IncarnationEnd> {
        self.streams.get_end()
    }

    /// Handles what has arrived, without waiting for more.
    pub fn serve_requests(&mut self) {
        let mut buffer = [MaybeUninit::uninit(); MAX_EVENT_COUNT];
        while let Ok((events @ [_, ..], _)) =
            epoll::wait(&self.epoll, &mut buffer, Some(&Timespec::default()))
        {
            for event in events {
                match event.data.u64() {
                    LISTENER_ID => while self.accept_connection().is_ok() {},
                    connection => self.serve_connection(connection),
                }
            }
        }
    }

    fn accept_connection(&mut self) -> io::Result<()> {
        let socket = self.listener.accept()?;
        let pid = socket.read_peer_credentials()?.pid();
        self.last_connection += 1;
        let data = epoll::EventData::new_u64(self.last_connection);
        epoll::add(&self.epoll, &socket, data, epoll::EventFlags::IN)?;
        self.connections.insert(self.last_connection, (socket, pid));
        Ok(())
    }

    /// Answers the next request of `connection`, or notices its end.
    fn serve_connection(&mut self, connection: ConnectionId) {
        // It is out of the map meanwhile, so that `fence_streams` leaves it open for the reply.
        let Some((socket, pid)) = self.connections.remove(&connection) else { return };
        match socket.receive() {
            Ok(request) => {
                // A peer that closes with an unread reply resets the connection, which hides its requests.
                let has_reply = !matches!(request, ShimRequest::Signal(_) | ShimRequest::Exit(_));
                let reply = self.handle_request(connection, pid, request);
                self.fence_streams();
                if has_reply {
                    let _ = socket.send(&reply);
                }
                self.connections.insert(connection, (socket, pid));
            }
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                self.connections.insert(connection, (socket, pid));
            }
            Err(_) => {
                let reason = format!("its OS process {pid} ended before its `finish`");
                self.streams.fail_stream(connection, reason);
                self.fence_streams();
            }
        }
    }

    /// After a failure, closes the connections of the streams, whose next calls then get `Fenced`.
    fn fence_streams(&mut self) {
        if let Some(IncarnationEnd::Failed(_)) = self.streams.get_end() {
            for connection in self.streams.iter_connections() {
                self.connections.remove(&connection);
            }
        }
    }

    fn handle_request(
        &mut self,
        connection: ConnectionId,
        pid: RawPid,
        request: ShimRequest,
    ) -> ShimReply {
        match request {
            ShimRequest::Open { assignment, .. } | ShimRequest::RefusedOpen { assignment, .. }
                if assignment != self.assignment =>
            {
                return ShimReply::Fenced;
            }
            ShimRequest::Open { stream_index, .. } => {
                // The end of the holder may precede this request, and follow it in the events.
                if let Some(holder) = self.streams.get_holder(stream_index) {
                    self.serve_connection(holder);
                }
                return self.streams.open_stream(connection, pid, stream_index);
            }
            ShimRequest::RefusedOpen { stream_index, reason, .. } => {
                self.programs.record_refused_open(stream_index, &reason);
            }
            ShimRequest::Finish => {
                if let Some(stream_index) = self.streams.finish_stream(connection) {
                    self.programs.record_finish(pid, stream_index);
                }
            }
            ShimRequest::Exit(code) => self.programs.record_exit(pid, code.into()),
            ShimRequest::Signal(signal) => {
                let has_open_stream = self.streams.iter_unfinished_pids().any(|other| other == pid);
                self.programs.record_signal(pid, signal, has_open_stream);
            }
            ShimRequest::Fail(reason) => self.streams.fail_stream(connection, reason),
            ShimRequest::Suspend if self.streams.get_end() == Some(&IncarnationEnd::Suspended) => {}
            ShimRequest::Suspend => {
                self.streams.suspend_streams();
                self.suspended_program =
                    kill_scripts(pid, self.streams.iter_unfinished_pids().chain([pid]));
            }
            ShimRequest::Promote => {
                let _ = self.standby_path.take().map(std::fs::remove_file);
            }
            ShimRequest::EndStandby => {
                if self.standby_path.as_ref().is_some_and(|path| path.exists()) {
                    kill_all_at_once();
                }
            }
        }
        ShimReply::Done
    }
}

impl AsFd for StreamServer {
    /// It is readable while [`Self::serve_requests`] has work.
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.epoll.as_fd()
    }
}
