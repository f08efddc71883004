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
use crate::error::Error;

struct Flush {
    admission: Admission,
    /// `None` before the admission.
    upload: Option<CheckpointUpload>,
    is_committing: bool,
}

impl Flush {
    fn start_upload(
        &mut self,
        context: &mut Context,
        checkpoint: &SavedCheckpoint,
        checkpoint_shards: CheckpointShards,
    ) {
        self.admission.record_grant(context.now, checkpoint.data.get_length());
        self.upload = Some(CheckpointUpload::new(context, checkpoint, checkpoint_shards));
    }

    /// Sends further chunks, or else the manifest.
    fn send_requests(&mut self, context: &mut Context) -> Result<(), Error> {
        let Some(upload) = &mut self.upload else { return Ok(()) };
        self.is_committing &= !upload.restart_if_interrupted(context);
        let Some(manifest) = upload.get_manifest() else {
            self.admission.renew_if_due(context, || upload.stored_bytes);
            return upload.fill_window(context, self.admission.due_at);
        };
        if std::mem::replace(&mut self.is_committing, true) {
            return Ok(());
        }
        self.admission.stop_renewing(context);
        let (process, kind) = (context.process, upload.checkpoint.get_commit_kind(context));
        let request = ControlRequest::CommitCheckpoint { process, manifests: vec![manifest], kind };
        context.send_control(request, Purpose::Checkpoint(CheckpointRequest::Commit));
        Ok(())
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

    /// Continues the upload, restarts it after an interruption, and renews its admission.
    pub fn advance(&mut self, context: &mut Context) -> Result<(), Error> {
        self.flush.as_mut().map_or(Ok(()), |flush| flush.send_requests(context))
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
            let flush = self.flush.insert(Box::new(Flush {
                admission,
                upload: None,
                is_committing: false,
            }));
            if flush.admission.is_granted {
                flush.start_upload(context, newest, self.checkpoint_shards);
            }
            return;
        };
        if flush.admission.update_goal(context, goal)
            && let Some(upload) = &flush.upload
        {
            upload.expedite_chunks(context, flush.admission.due_at);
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
            (CheckpointRequest::Chunk(index), Some(upload)) => upload.record_stored_chunk(index),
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
