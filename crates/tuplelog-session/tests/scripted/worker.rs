//! The streams of one worker, with a scripted control leader, agent and chunk shards between them.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use tuplelog_protocol::chunk::CheckpointManifest;
use tuplelog_protocol::control::{ControlRequest, ControlResponse, Opened};
use tuplelog_protocol::flush::FlushRequest;
use tuplelog_protocol::ids::{AssignmentEpoch, CheckpointId, JobId, ProcessId};
use tuplelog_protocol::job::{AssignmentId, StreamPosition};
use tuplelog_protocol::message::{Refusal, Request, Response};
use tuplelog_protocol::parts::{CommitKind, PartDirective, PartReport, WorkerProgress};
use tuplelog_protocol::peer::{CheckpointCopy, CopyHeader, TransferCost};
use tuplelog_session::{
    AgentEvent, AgentRequest, Durability, Error, PeerCheckpointConfig, SessionOptions,
};

use crate::script::{PROCESS, Script, Sent, create_opened, create_options};

pub const STREAM_COUNT: usize = 3;

pub fn create_worker_options(stream_index: usize) -> SessionOptions {
    SessionOptions {
        stream_index: stream_index as u32,
        assignment: Some(AssignmentId { process: PROCESS, epoch: AssignmentEpoch(1) }),
        has_agent: true,
        peer_checkpoints: Some(PeerCheckpointConfig::new(Duration::ZERO)),
        ..create_options()
    }
}

pub fn create_stream_opened(index: usize, incarnation: u64) -> Opened {
    Opened {
        process: ProcessId(PROCESS.0 + index as u64),
        stream: StreamPosition { worker: PROCESS, index: index as u32, count: STREAM_COUNT as u32 },
        job: Some(JobId(1)),
        ..create_opened(incarnation)
    }
}

#[derive(Default)]
pub struct Worker {
    pub streams: Vec<Script>,
    /// What the control shard has logged.
    pub completions: Vec<CheckpointId>,
    pub commits: Vec<(Vec<CheckpointManifest>, CommitKind)>,
    pub progress: WorkerProgress,
    pub admissions: Vec<FlushRequest>,
    /// The answer to each of those, if it is not the admission.
    pub admission_refusal: Option<Refusal>,
    /// The last of those requests, which a test may answer again after a refusal.
    pub last_admission: Option<Sent>,
    /// The stream whose chunks get no answer.
    pub stalled_stream: Option<usize>,
    pub directive: PartDirective,
    /// The offers for a handover, which get no answer.
    pub offers: Vec<Sent>,
    reports: BTreeMap<u32, PartReport>,
    polls: BTreeMap<usize, Sent>,
}

impl Worker {
    /// Opens the first incarnation of every stream, and completes its restore.
    pub fn open_with(adjust: impl Fn(&mut SessionOptions, &mut Opened)) -> Self {
        let open_stream = |index| {
            let (mut options, mut opened) =
                (create_worker_options(index), create_stream_opened(index, 1));
            adjust(&mut options, &mut opened);
            Script::open_with(options, opened)
        };
        Self::start((0..STREAM_COUNT).map(open_stream).collect())
    }

    pub fn open() -> Self {
        Self::open_with(|_, _| {})
    }

    pub fn start(mut streams: Vec<Script>) -> Self {
        streams.iter_mut().for_each(|stream| stream.session.complete_restore(stream.now).unwrap());
        let mut worker = Self { streams, ..Self::default() };
        worker.exchange_messages();
        worker
    }

    /// Answers every request but the calls, until none is left that can be answered.
    pub fn exchange_messages(&mut self) {
        while (0..STREAM_COUNT)
            .filter(|&index| self.answer_requests(index) | self.answer_poll(index))
            .count()
            > 0
        {}
    }

    fn answer_requests(&mut self, index: usize) -> bool {
        let is_stalled = self.stalled_stream == Some(index);
        let requests = self.streams[index].take_matching(|request| match request {
            Request::Control(_) => true,
            request => request.get_chunk().is_some() && !is_stalled,
        });
        for sent in &requests {
            let mut result = Ok(Response::Done);
            match matches!(sent.request, Request::Control(_))
                .then(|| sent.get_control_request().clone())
            {
                Some(ControlRequest::PollDirective(_) | ControlRequest::PollReports(_)) => {
                    self.polls.insert(index, sent.clone());
                    continue;
                }
                Some(ControlRequest::OfferHandover(_)) => {
                    self.offers.push(sent.clone());
                    continue;
                }
                Some(ControlRequest::AdmitFlush(request)) => {
                    self.admissions.push(request);
                    self.last_admission = Some(sent.clone());
                    result = self.admission_refusal.clone().map_or(result, Err);
                }
                Some(ControlRequest::CompleteCheckpoint { id, .. }) => self.completions.push(id),
                Some(ControlRequest::CommitCheckpoint { manifests, kind, .. }) => {
                    self.progress.durable_counter = manifests[0].mark.id.counter;
                    self.commits.push((manifests, kind));
                }
                Some(ControlRequest::Finish { .. }) => {
                    _ = self.progress.finished_stream.get_or_insert(index as u32)
                }
                _ => {}
            }
            self.streams[index].deliver(sent.id, result);
        }
        !requests.is_empty()
    }

    fn answer_poll(&mut self, index: usize) -> bool {
        let Some(sent) = self.polls.get(&index).cloned() else { return false };
        let response = match sent.get_control_request().clone() {
            ControlRequest::PollDirective(poll) => {
                let is_new_report =
                    self.reports.insert(index as u32, poll.report.clone()) != Some(poll.report);
                if self.directive.version <= poll.known_version
                    && self.progress == poll.known_progress
                {
                    return is_new_report;
                }
                ControlResponse::PartDirective(self.directive, self.progress)
            }
            ControlRequest::PollReports(poll) => {
                let is_new_directive =
                    std::mem::replace(&mut self.directive, poll.directive) != poll.directive;
                let mut reports = Vec::from_iter(self.reports.clone());
                reports.retain(|(index, report)| {
                    report.version > poll.known_versions[*index as usize]
                });
                if reports.is_empty() && self.progress == poll.known_progress {
                    return is_new_directive;
                }
                ControlResponse::PartReports(reports, self.progress)
            }
            request => unreachable!("{request:?} is no poll"),
        };
        self.polls.remove(&index);
        self.streams[index].reply(&sent, response.into());
        true
    }

    pub fn advance_time(&mut self, seconds: u64) {
        for _ in 0..seconds * 4 {
            self.streams
                .iter_mut()
                .for_each(|stream| stream.advance_time(Duration::from_millis(250)));
            self.exchange_messages();
        }
    }

    pub fn is_checkpoint_due(&mut self) -> bool {
        self.streams[0].is_checkpoint_due()
    }

    /// Returns the seconds until stream 0 is told that a checkpoint is due.
    pub fn wait_until_due(&mut self) -> u64 {
        for seconds in 0..60 {
            if self.is_checkpoint_due() {
                return seconds;
            }
            self.advance_time(1);
        }
        panic!("no checkpoint is due after a minute");
    }

    pub fn try_save_part(
        &mut self,
        index: usize,
        length: usize,
        durability: Durability,
    ) -> Result<(), Error> {
        let stream = &mut self.streams[index];
        let result = stream.session.start_checkpoint(
            stream.now,
            Bytes::from(vec![index as u8; length]),
            durability,
        );
        self.exchange_messages();
        result.map(drop)
    }

    /// Saves a part, which the agent takes if there is one, and no holder has yet.
    pub fn save_part(&mut self, index: usize, length: usize) -> Option<CheckpointCopy> {
        self.try_save_part(index, length, Durability::Eventual).unwrap();
        self.accept_part(index)
    }

    pub fn accept_part(&mut self, index: usize) -> Option<CheckpointCopy> {
        let stream = &mut self.streams[index];
        let AgentRequest::Save { label, data, .. } = stream.session.poll_agent_request()? else {
            panic!()
        };
        let copy = CheckpointCopy { header: CopyHeader::compute(label, &data), data };
        stream.session.handle_agent_event(stream.now, AgentEvent::Saved(copy.clone()));
        Some(copy)
    }

    pub fn report_held(&mut self, index: usize, copy: &CheckpointCopy, cost: TransferCost) {
        let (stream, id) = (&mut self.streams[index], copy.header.label.id);
        stream.session.handle_agent_event(stream.now, AgentEvent::Held { id, cost });
        self.exchange_messages();
    }

    pub fn save_held_part(&mut self, index: usize, length: usize) -> CheckpointCopy {
        let copy = self.save_part(index, length).expect("the stream has an agent");
        self.report_held(index, &copy, TransferCost::default());
        copy
    }

    /// Waits until a checkpoint is due, and completes it on holders.
    pub fn save_complete_checkpoint(&mut self, length: usize) -> Vec<CheckpointCopy> {
        self.wait_until_due();
        (0..STREAM_COUNT).map(|index| self.save_held_part(index, length)).collect()
    }

    pub fn list_committed_counters(&self) -> Vec<u64> {
        self.commits.iter().map(|(manifests, _)| manifests[0].mark.id.counter).collect()
    }
}
