//! Chooses the checkpoint that an incarnation resumes from, and gathers the log after it.
//!
//! The newest peer checkpoint is tried first, then each older one, and last the durable one. So a
//! copy that is lost, stale or corrupt costs only time (R19). One of several streams has no choice: it
//! restores its part of the newest complete checkpoint, or has the worker restarted without that (R34).

use std::time::Instant;

use bytes::Bytes;
use tuplelog_protocol::chunk::CheckpointManifest;
use tuplelog_protocol::control::{ControlRequest, Opened};
use tuplelog_protocol::ids::{CheckpointId, ShardId};
use tuplelog_protocol::message::Response;
use tuplelog_protocol::peer::{CheckpointCopy, CopyHeader, CopyQuery};
use tuplelog_protocol::timing::{CHECKPOINTS, POLLING};

use crate::agent::{AgentEvent, AgentRequest};
use crate::context::{Context, Purpose};
use crate::error::Error;
use crate::execution::executor::CallExecutor;
use crate::fetch::Fetcher;
use crate::options::OpenMode;
use crate::recovery::download::Download;
use crate::recovery::gather::{Gather, GatheredLog};

/// The checkpoint that is being restored.
pub(crate) enum Source {
    Peer(CheckpointCopy),
    /// `None` during the download, or if the process has no durable checkpoint.
    Durable(Option<Bytes>),
    /// A durable checkpoint that the program downloads after the open.
    Streamed(Box<Download>),
}

enum Step {
    AwaitingCopy { timeout_at: Instant, repeat_at: Option<Instant> },
    Gathering(Box<(Gather, Source)>),
}

pub(crate) struct Restore {
    opened: Opened,
    /// The peer checkpoints that have not been ruled out.
    query: CopyQuery,
    /// The complete checkpoint from which all streams resume, if only holders have it.
    required_id: Option<CheckpointId>,
    /// The last checkpoint of which one copy did not match its digest.
    discarded_id: Option<CheckpointId>,
    /// `None` once the restore has completed, or has given up.
    step: Option<Step>,
}

impl Restore {
    pub fn start(context: &mut Context, fetcher: &mut Fetcher, opened: &Opened) -> Self {
        // Without a fence, the current incarnation is also an earlier one.
        let incarnation =
            if context.is_read_only() { opened.incarnation.next() } else { opened.incarnation };
        let mut opened = opened.clone();
        // A branch copies each part by itself, and a read-only open uses the durable one.
        if !context.has_other_streams() {
            opened.stream.count = 1;
        }
        opened
            .complete_checkpoint
            .take_if(|_| context.is_read_only() || !context.has_other_streams());
        let (query, required_id) =
            (opened.build_copy_query(incarnation), opened.get_required_checkpoint());
        let mut restore = Self { opened, query, required_id, discarded_id: None, step: None };
        if context.is_read_only() {
            restore.opened.lineage.add_incarnation(0);
        }
        restore.request_copy(context, fetcher);
        restore
    }

    fn request_copy(&mut self, context: &mut Context, fetcher: &mut Fetcher) {
        // An agent that keeps no copies still downloads one.
        // Only the log shows whether a copy is valid, and a read-only open does not gather that.
        let has_agent = context.options.has_agent && context.options.mode != OpenMode::ReadOnly;
        if !has_agent || self.query.min_id >= self.query.end_id {
            return self.start_download(context, fetcher);
        }
        context.agent_requests.push_back(AgentRequest::Restore(self.query));
        let timeout_at = context.now + CHECKPOINTS.agent_timeout;
        self.step = Some(Step::AwaitingCopy { timeout_at, repeat_at: None });
    }

    /// Starts the fences and the download of the durable checkpoint together.
    fn start_download(&mut self, context: &mut Context, fetcher: &mut Fetcher) {
        if let Some(id) = self.required_id {
            return self.discard_checkpoint(context, id);
        }
        let opened = &self.opened;
        let shards = opened.space.get_checkpoint_shards();
        let mut source = Source::Durable(None);
        if let Some(manifest) = opened.checkpoint.filter(|manifest| manifest.is_streamed) {
            source = Source::Streamed(Box::new(Download::new(manifest, shards)));
        } else if let Some(CheckpointManifest { mark, length, digest, .. }) = opened.checkpoint {
            let value = shards.describe_checkpoint(opened.process, mark.id, length);
            fetcher.push_chunked(&value, shards.kind, digest);
        }
        let restore_point = opened.checkpoint.map(|manifest| manifest.get_last_call());
        let gather = Gather::start(context, opened, restore_point.unwrap_or_default());
        self.step = Some(Step::Gathering(Box::new((gather, source))));
    }

    fn discard_checkpoint(&mut self, context: &mut Context, id: CheckpointId) {
        let Context { process, incarnation, .. } = *context;
        let request = ControlRequest::DiscardCheckpoint { process, incarnation, id };
        context.send_control(request, Purpose::CheckpointDiscard);
        context.warning = Some(format!(
            "no agent has the part of stream {} of the newest checkpoint of process {:?}, so the worker \
             restarts from the durable checkpoint",
            context.options.stream_index, context.options.name
        ));
        self.step = None;
    }

    /// Handles `event`, unless the agent has timed out.
    pub fn handle_agent_event(
        &mut self,
        context: &mut Context,
        fetcher: &mut Fetcher,
        event: AgentEvent,
    ) {
        let Some(Step::AwaitingCopy { timeout_at, repeat_at }) = &mut self.step else { return };
        match event {
            AgentEvent::Restored(copy) => self.handle_copy(context, fetcher, copy),
            AgentEvent::Disconnected => {
                if context.options.is_reopened {
                    *timeout_at = (*timeout_at).min(context.now + CHECKPOINTS.reopen_agent_timeout);
                }
                *repeat_at = Some(context.now + POLLING.reconnect_delay);
            }
            AgentEvent::Searching => *timeout_at = context.now + CHECKPOINTS.agent_timeout,
            _ => {}
        }
    }

    fn handle_copy(
        &mut self,
        context: &mut Context,
        fetcher: &mut Fetcher,
        copy: Option<CheckpointCopy>,
    ) {
        let Some(copy) = copy.filter(|copy| self.query.matches(&copy.header.label)) else {
            return self.start_download(context, fetcher);
        };
        let label = copy.header.label;
        let is_intact = CopyHeader::compute(label, &copy.data) == copy.header;
        // A worker may have overwritten the copy on its own machine; that of a holder is intact (R28).
        if !is_intact && self.discarded_id.replace(label.id) != Some(label.id) {
            context.agent_requests.push_back(AgentRequest::Discard(label.process, label.id));
            return self.request_copy(context, fetcher);
        }
        self.query.end_id = label.id;
        // The control shard has logged the id of a part, which therefore belongs to its history.
        if !is_intact || !(context.has_other_streams() || self.opened.is_in_history(&label)) {
            return self.request_copy(context, fetcher);
        }
        let gather = Gather::start(context, &self.opened, label.last_call);
        self.step = Some(Step::Gathering(Box::new((gather, Source::Peer(copy)))));
    }

    pub fn handle_response(
        &mut self,
        context: &mut Context,
        shard: ShardId,
        response: Response,
    ) -> Result<(), Error> {
        let Some(Step::Gathering(gathering)) = &mut self.step else {
            unreachable!("a gather ends with its last response");
        };
        gathering.0.handle_response(context, shard, response)
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        match self.step {
            Some(Step::AwaitingCopy { timeout_at, repeat_at }) => {
                Some(repeat_at.map_or(timeout_at, |time| time.min(timeout_at)))
            }
            _ => None,
        }
    }

    /// Returns the checkpoint and the log after it, once both have arrived.
    pub fn poll_result(
        &mut self,
        context: &mut Context,
        executor: &mut CallExecutor,
    ) -> Result<Option<(Source, GatheredLog)>, Error> {
        let CallExecutor { fetcher, statistics, .. } = executor;
        if let Some(Step::AwaitingCopy { timeout_at, repeat_at }) = &mut self.step {
            if *timeout_at <= context.now {
                self.start_download(context, fetcher);
            } else if repeat_at.take_if(|time| *time <= context.now).is_some() {
                context.agent_requests.push_back(AgentRequest::Restore(self.query));
            }
        }
        let Some(Step::Gathering(gathering)) = &mut self.step else { return Ok(None) };
        let (gather, source) = &mut **gathering;
        let is_complete = gather.is_complete();
        if is_complete {
            statistics.log_gathered_at.get_or_insert(context.now);
        }
        if let Source::Durable(data @ None) = source
            && self.opened.checkpoint.is_some()
        {
            *data = fetcher.poll_payload(context)?;
            if data.is_none() {
                return Ok(None);
            }
        }
        statistics.checkpoint_received_at.get_or_insert(context.now);
        let Some(Step::Gathering(gathering)) = self.step.take_if(|_| is_complete) else {
            return Ok(None);
        };
        let (gather, source) = *gathering;
        if let Source::Peer(copy) = &source
            && !gather.contains_restore_point(copy.header.label.part_counts)
        {
            self.request_copy(context, fetcher);
            return self.poll_result(context, executor);
        }
        Ok(Some((source, gather.into_log())))
    }
}
