//! Serves the requests of the programs of a worker. The socket belongs to the shim, so the connections
//! outlast the agent.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;

use rustix::event::{Timespec, epoll};
use rustix::process::RawPid;
use tuplelog_protocol::job::{ExitCause, StandbyMode};
use tuplelog_protocol::shim::{ShimReply, ShimRequest, WorkerIdentity};
use tuplelog_transport::{ShimListener, ShimSocket};

use super::descendants::{kill_all_at_once, kill_scripts};
use super::programs::ProgramMonitor;
use super::streams::{ConnectionId, IncarnationEnd, StreamTable};
use crate::directory::WorkerMetadata;
use crate::gang::GangPeers;
use crate::process::ProcessHandle;

const LISTENER_ID: ConnectionId = 0;
/// A duplicate of a socket, as in an exchange with a silent machine of the gang, keeps it registered after its
/// close. It must then stay quiet, so each event disarms it.
const CONNECTION_FLAGS: epoll::EventFlags = epoll::EventFlags::IN.union(epoll::EventFlags::ONESHOT);
const MAX_EVENT_COUNT: usize = 64;

/// How far the failure of a stream has spread over the machines of a gang.
enum GangFence {
    None,
    /// The streams here make no call, but those elsewhere may. A program that got one of these replies could tell
    /// them of the failure, which no replay would repeat.
    Spreading(Vec<(ConnectionId, ShimReply)>),
    Complete,
}

struct Gang {
    peers: Arc<GangPeers>,
    launch_server_pid: RawPid,
    fence: GangFence,
}

pub(super) struct StreamServer {
    gang: Option<Gang>,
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
    /// Whether the worker has been asked to stop, by its agent or by a signal.
    is_stopped: bool,
    /// The connections whose `FlushOutput` has no reply yet, oldest first.
    flushing_connections: VecDeque<ConnectionId>,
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
            gang: None,
            listener,
            epoll,
            connections: BTreeMap::new(),
            last_connection: LISTENER_ID,
            identity: build_identity(metadata),
            standby_mode: metadata.standby_mode,
            waiting_connections: Vec::new(),
            is_outdated: false,
            is_stopped: false,
            flushing_connections: VecDeque::new(),
            streams: StreamTable::new(metadata.stream_count),
            programs: ProgramMonitor::new(metadata.stream_count),
            suspended_program: None,
        })
    }

    pub fn join_gang(&mut self, peers: GangPeers, launch_server_pid: RawPid) {
        self.gang = Some(Gang { peers: peers.into(), launch_server_pid, fence: GangFence::None });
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

    pub fn get_library_error(&self) -> Option<&ExitCause> {
        self.streams.get_library_error()
    }

    /// Ends the incarnation. No part of the worker may learn of the stop until [`Self::is_fence_spreading`] is false.
    pub fn stop_worker(&mut self) {
        self.is_stopped = true;
        self.streams.stop_streams();
        self.fence_streams(false);
    }

    pub fn is_stopped(&self) -> bool {
        self.is_stopped
    }

    /// Returns whether the streams here are fenced, and those on another machine of the gang may not be.
    pub fn is_fence_spreading(&self) -> bool {
        matches!(self.gang, Some(Gang { fence: GangFence::Spreading(_), .. }))
    }

    /// Returns the number of `FlushOutput` requests that await [`Self::complete_flush`].
    pub fn count_flushes(&self) -> usize {
        self.flushing_connections.len()
    }

    pub fn complete_flush(&mut self) {
        let connection = self.flushing_connections.pop_front();
        if let Some((socket, _)) = connection.and_then(|id| self.connections.get(&id)) {
            let _ = socket.send(&ShimReply::Done);
        }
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
                    connection => {
                        self.serve_connection(connection);
                        if let Some((socket, _)) = self.connections.get(&connection) {
                            epoll::modify(&self.epoll, socket, event.data, CONNECTION_FLAGS)
                                .expect("an open connection is registered");
                        }
                    }
                }
            }
        }
    }

    fn accept_connection(&mut self) -> io::Result<()> {
        let socket = self.listener.accept()?;
        let pid = socket.read_peer_credentials()?.pid();
        self.last_connection += 1;
        let data = epoll::EventData::new_u64(self.last_connection);
        epoll::add(&self.epoll, &socket, data, CONNECTION_FLAGS)?;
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
            Ok(ShimRequest::FlushOutput) => {
                self.connections.insert(connection, (socket, pid));
                self.flushing_connections.push_back(connection);
            }
            Ok(request @ (ShimRequest::Suspend | ShimRequest::SyncGang)) if self.gang.is_some() => {
                if let Err(error) = self.start_gang_exchange(&socket, &request) {
                    let _ = socket.send(&ShimReply::describe_gang_error(&error));
                }
                self.connections.insert(connection, (socket, pid));
            }
            Ok(request) => {
                // A peer that closes with an unread reply resets the connection, which hides its requests.
                let has_reply = !matches!(request, ShimRequest::Signal(_) | ShimRequest::Exit(_));
                let is_from_gang = matches!(
                    request,
                    ShimRequest::FenceMachine { .. } | ShimRequest::SuspendMachine
                );
                let reply = self.handle_request(connection, pid, request);
                self.fence_streams(is_from_gang);
                match self.gang.as_mut().map(|gang| &mut gang.fence) {
                    _ if !has_reply => {}
                    Some(GangFence::Spreading(replies)) if !is_from_gang => {
                        replies.push((connection, reply))
                    }
                    _ => _ = socket.send(&reply),
                }
                self.connections.insert(connection, (socket, pid));
            }
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                self.connections.insert(connection, (socket, pid));
            }
            Err(_) => {
                if self.streams.iter_unfinished_pids().any(|holder| holder == pid) {
                    self.programs.record_disconnect(pid);
                }
                let reason = format!("its OS process {pid} ended before its `finish`");
                self.streams.fail_stream(connection, reason);
                self.fence_streams(false);
            }
        }
    }

    /// The exchange replies to `socket`.
    fn start_gang_exchange(
        &mut self,
        socket: &ShimSocket,
        request: &ShimRequest,
    ) -> io::Result<()> {
        let peers = &self.gang.as_ref().expect("the worker is a gang").peers;
        match request {
            ShimRequest::SyncGang => peers.start_sync(socket.try_clone()?),
            _ if self.streams.get_end() == Some(&IncarnationEnd::Suspended) => {
                socket.send(&ShimReply::Done)
            }
            _ => peers.start_suspension(socket.try_clone()?),
        }
    }

    /// After a failure, closes the connections of the streams, whose next calls then get `Fenced`. In a gang it
    /// first fences the other machines, unless the failure `is_from_gang`.
    fn fence_streams(&mut self, is_from_gang: bool) {
        let Some(IncarnationEnd::Failed(cause)) = self.streams.get_end() else { return };
        match &mut self.gang {
            Some(Gang { fence: GangFence::Spreading(_), .. }) => {}
            Some(Gang { fence: fence @ GangFence::None, peers, .. }) => {
                *fence = GangFence::Spreading(Vec::new());
                for connection in self.streams.iter_connections() {
                    let _ = self
                        .connections
                        .get(&connection)
                        .map(|entry| entry.0.send(&ShimReply::Fenced));
                }
                // The exit of this machine overrides the failure that a stop causes on the others.
                let (stream_index, reason) = match cause {
                    ExitCause::StreamFailed { stream_index, reason } => {
                        (*stream_index, reason.clone())
                    }
                    _ => (0, "a machine of its gang was stopped".into()),
                };
                if !is_from_gang {
                    let _ = peers.start_fence(stream_index, reason);
                }
            }
            Some(Gang { fence: GangFence::Complete, .. }) | None => {
                for connection in self.streams.iter_connections() {
                    self.connections.remove(&connection);
                }
            }
        }
    }

    fn release_fence(&mut self) {
        let fence =
            self.gang.as_mut().map(|gang| std::mem::replace(&mut gang.fence, GangFence::Complete));
        let Some(GangFence::Spreading(replies)) = fence else { return };
        for (connection, reply) in replies {
            let _ = self.connections.get(&connection).map(|(socket, _)| socket.send(&reply));
        }
    }

    /// Kills the scripts around the program `pid`. Only on the first machine of a gang does its exit end the worker.
    fn suspend_worker(&mut self, pid: Option<RawPid>) {
        if self.streams.get_end() != Some(&IncarnationEnd::Suspended) {
            self.streams.suspend_streams();
            let (gang, stream_pids) =
                (self.gang.as_ref(), self.streams.iter_unfinished_pids().chain(pid));
            self.suspended_program =
                kill_scripts(pid, stream_pids, gang.map(|member| member.launch_server_pid)).filter(
                    |_| gang.is_none_or(|member| !member.peers.metadata.is_further_machine()),
                );
        }
    }

    fn handle_stop_signal(&mut self, pid: RawPid, is_from_pool: bool) {
        let client_pids = self.connections.values().map(|(_, pid)| *pid).collect();
        if self.streams.iter_unfinished_pids().any(|other| other == pid)
            || !is_from_pool && self.programs.is_participant(pid, &client_pids)
        {
            self.stop_worker();
        }
    }

    fn handle_request(
        &mut self,
        connection: ConnectionId,
        pid: RawPid,
        request: ShimRequest,
    ) -> ShimReply {
        match request {
            ShimRequest::AwaitStart | ShimRequest::FlushOutput => {
                unreachable!("`serve_connection` defers its reply")
            }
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
                let reply = self.streams.open_stream(connection, pid, stream_index);
                if reply == ShimReply::Done {
                    self.programs.record_open(pid);
                }
                return reply;
            }
            ShimRequest::RefusedOpen { stream_index, reason, .. } => {
                self.programs.record_refused_open(stream_index, &reason);
                self.streams.record_library_error(stream_index, reason);
            }
            ShimRequest::Finish => {
                if let Some(stream_index) = self.streams.finish_stream(connection) {
                    self.programs.record_finish(pid, stream_index);
                }
            }
            ShimRequest::Exit(code) => self.programs.record_exit(pid, code.into()),
            ShimRequest::Signal(signal) => {
                self.handle_stop_signal(pid, self.programs.may_be_end_of_pool(pid, signal));
            }
            ShimRequest::Stop { is_from_pool } => self.handle_stop_signal(pid, is_from_pool),
            ShimRequest::Fail(reason) => self.streams.fail_stream(connection, reason),
            ShimRequest::Suspend => self.suspend_worker(Some(pid)),
            ShimRequest::SuspendMachine => {
                let pid = self.streams.iter_unfinished_pids().next();
                self.suspend_worker(pid);
            }
            ShimRequest::FenceMachine { stream_index, reason } => {
                self.streams.record_failure(stream_index, reason);
            }
            ShimRequest::ReleaseFence => self.release_fence(),
            ShimRequest::SyncGang => {}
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
