//! Serves the requests of the programs of a worker. The socket belongs to the shim, so the connections
//! outlast the agent.

use std::collections::BTreeMap;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use rustix::event::{Timespec, epoll};
use rustix::process::RawPid;
use tuplelog_protocol::job::StandbyMode;
use tuplelog_protocol::shim::{ShimReply, ShimRequest, WorkerIdentity};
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
    /// `None` for a spare.
    identity: Option<WorkerIdentity>,
    /// Present until the activation or the promotion of a standby.
    standby_mode: Option<StandbyMode>,
    /// The connections whose `AwaitStart` has no reply yet.
    waiting_connections: Vec<ConnectionId>,
    /// Whether the worker has been killed, because its program has changed while it waited.
    pub is_outdated: bool,
    streams: StreamTable,
    pub programs: ProgramMonitor,
    /// The first program that has suspended the worker, and now takes the role of its killed ancestors.
    pub suspended_program: Option<ProcessHandle>,
}

impl StreamServer {
    /// Closes every connection.
    pub fn into_listener(self) -> ShimListener {
        self.listener
    }

    pub fn bind(metadata: &WorkerMetadata) -> io::Result<Self> {
        let listener = ShimListener::bind(metadata.get_shim_socket_path())?;
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        // Edge triggering keeps the shim from spinning while it has no descriptor for a connection.
        let flags = epoll::EventFlags::IN | epoll::EventFlags::ET;
        epoll::add(&epoll, &listener, epoll::EventData::new_u64(LISTENER_ID), flags)?;
        Ok(Self {
            listener,
            epoll,
            connections: BTreeMap::new(),
            last_connection: LISTENER_ID,
            identity: build_identity(metadata),
            standby_mode: metadata.standby_mode,
            waiting_connections: Vec::new(),
            is_outdated: false,
            streams: StreamTable::new(metadata.stream_count),
            programs: ProgramMonitor::new(metadata.stream_count),
            suspended_program: None,
        })
    }

    /// Gives a spare the assignment in `metadata`.
    pub fn assign_spare(&mut self, metadata: &WorkerMetadata) {
        (self.identity, self.standby_mode) = (build_identity(metadata), metadata.standby_mode);
        self.answer_waiting_connections();
    }

    pub fn activate_standby(&mut self) {
        self.standby_mode = None;
        self.answer_waiting_connections();
    }

    /// Returns whether the worker is neither a spare nor a standby.
    pub fn is_active(&self) -> bool {
        self.identity.is_some() && self.standby_mode.is_none()
    }

    fn answer_waiting_connections(&mut self) {
        let is_standby = self.standby_mode == Some(StandbyMode::Hot);
        let Some(identity) = self.identity.as_ref().filter(|_| is_standby || self.is_active())
        else {
            return;
        };
        let reply = ShimReply::Started(WorkerIdentity { is_standby, ..identity.clone() });
        for connection in self.waiting_connections.drain(..) {
            let _ = self.connections.get(&connection).map(|(socket, _)| socket.send(&reply));
        }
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
            Ok(ShimRequest::AwaitStart) => {
                self.connections.insert(connection, (socket, pid));
                self.waiting_connections.push(connection);
                self.answer_waiting_connections();
            }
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
            ShimRequest::AwaitStart => unreachable!("`serve_connection` defers its reply"),
            ShimRequest::Open { assignment, .. }
            | ShimRequest::RefusedOpen { assignment: Some(assignment), .. }
                if self
                    .identity
                    .as_ref()
                    .is_none_or(|identity| identity.assignment != assignment) =>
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
            ShimRequest::Promote => self.activate_standby(),
            ShimRequest::EndStandby if self.is_active() => {}
            ShimRequest::EndStandby => kill_all_at_once(),
            ShimRequest::EndOutdatedProgram => {
                self.is_outdated = true;
                kill_all_at_once();
            }
        }
        ShimReply::Done
    }
}

fn build_identity(metadata: &WorkerMetadata) -> Option<WorkerIdentity> {
    let (assignment, (rank, size)) = (metadata.get_assignment_id(), metadata.group_position);
    let name = metadata.name.clone();
    (!metadata.is_spare()).then_some(WorkerIdentity {
        assignment,
        name,
        rank,
        size,
        is_standby: false,
    })
}

impl AsFd for StreamServer {
    /// It is readable while [`Self::serve_requests`] has work.
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.epoll.as_fd()
    }
}
