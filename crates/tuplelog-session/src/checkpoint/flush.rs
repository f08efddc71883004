//! Makes the checkpoint of a single stream durable: admission, upload, and the commit of the manifest.
//!
//! The checkpoint is chosen at the admission. From then on it is never abandoned for a newer one, or
//! a process that checkpoints faster than it uploads would never commit one.

use std::time::{Duration, Instant};

use tuplelog_protocol::chunk::CheckpointShards;
use tuplelog_protocol::control::ControlRequest;

use crate::checkpoint::SavedCheckpoint;
use crate::checkpoint::admission::{Admission, FlushGoal};
use crate::checkpoint::upload::CheckpointUpload;
use crate::context::{CheckpointRequest, Context, Purpose};

struct Flush {
    admission: Admission,
    /// `None` before the admission.
    upload: Option<CheckpointUpload>,
}

impl Flush {
    fn start_upload(
        &mut self,
        context: &mut Context,
        checkpoint: &SavedCheckpoint,
        checkpoint_shards: CheckpointShards,
    ) {
        self.admission.record_grant(context.now, checkpoint.data.len() as u64);
        self.upload = Some(CheckpointUpload::new(context, checkpoint, checkpoint_shards));
        self.send_request(context);
    }

    /// Sends the first chunk that is not stored, or else the manifest.
    fn send_request(&mut self, context: &mut Context) {
        let upload = self.upload.as_ref().expect("the flush is admitted");
        let Some(manifest) = upload.get_manifest() else {
            return upload.send_chunk(context, self.admission.due_at);
        };
        self.admission.stop_renewing(context);
        let (process, kind) = (context.process, upload.checkpoint.get_commit_kind(context));
        let request = ControlRequest::CommitCheckpoint { process, manifests: vec![manifest], kind };
        context.send_control(request, Purpose::Checkpoint(CheckpointRequest::Commit));
    }
}

pub(super) struct Flusher {
    checkpoint_shards: CheckpointShards,
    flush: Option<Box<Flush>>,
}

impl Flusher {
    pub fn new(checkpoint_shards: CheckpointShards) -> Self {
        Self { checkpoint_shards, flush: None }
    }

    pub fn is_idle(&self) -> bool {
        self.flush.is_none()
    }

    /// Returns whether a flush has chosen its checkpoint.
    pub fn is_uploading(&self) -> bool {
        self.flush.as_ref().is_some_and(|flush| flush.upload.is_some())
    }

    /// Returns when [`Self::advance`] has work.
    pub fn poll_timeout(&self) -> Option<Instant> {
        self.flush.as_ref()?.admission.renew_at
    }

    /// Restarts an interrupted upload, and renews its admission.
    pub fn advance(&mut self, context: &mut Context) {
        let Some(flush) = &mut self.flush else { return };
        let Some(upload) = &mut flush.upload else { return };
        let is_restarted = upload.restart_if_interrupted(context);
        flush.admission.renew_if_due(context, || upload.stored_bytes);
        if is_restarted {
            flush.send_request(context);
        }
    }

    /// Starts a flush, or repeats the request of the current one if `goal` would serve it sooner.
    pub fn request_flush(
        &mut self,
        context: &mut Context,
        newest: &SavedCheckpoint,
        goal: FlushGoal,
    ) {
        let Some(flush) = &mut self.flush else {
            let admission = Admission::request(context, goal);
            let flush = self.flush.insert(Box::new(Flush { admission, upload: None }));
            if flush.admission.is_granted {
                flush.start_upload(context, newest, self.checkpoint_shards);
            }
            return;
        };
        if flush.admission.update_goal(context, goal) {
            context.cancel(|purpose| matches!(purpose, Purpose::Checkpoint(_)));
            flush.send_request(context);
        }
    }

    /// Returns the checkpoint and the duration of its flush, if `request` committed it.
    pub fn handle_acknowledgement(
        &mut self,
        context: &mut Context,
        request: CheckpointRequest,
        newest: &SavedCheckpoint,
    ) -> Option<(SavedCheckpoint, Duration)> {
        let flush = self.flush.as_mut().expect("a flush ends only when no request is pending");
        match (request, &mut flush.upload) {
            (CheckpointRequest::Admission, _) => {
                flush.start_upload(context, newest, self.checkpoint_shards)
            }
            (CheckpointRequest::Chunk, Some(upload)) => {
                upload.record_stored_chunk();
                flush.send_request(context);
            }
            (CheckpointRequest::Commit, Some(upload)) => {
                let result =
                    (upload.checkpoint.clone(), context.now - flush.admission.requested_at);
                self.flush = None;
                return Some(result);
            }
            _ => unreachable!("a single stream sends only the requests of its upload"),
        }
        None
    }
}
