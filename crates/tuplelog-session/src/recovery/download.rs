//! Downloads a streamed checkpoint after the open, as fast as the program takes its chunks (R45).

use tuplelog_protocol::chunk::{CheckpointManifest, CheckpointShards};
use tuplelog_protocol::ids::DigestBuilder;

use crate::context::{Context, Purpose};
use crate::error::Error;
use crate::event::Event;
use crate::fetch::Fetcher;

pub(crate) struct Download {
    /// That of the calls has the log of the replay in its queue.
    pub fetcher: Fetcher,
    pub manifest: CheckpointManifest,
    /// Whether the program has had the last chunk.
    pub is_complete: bool,
    shards: CheckpointShards,
    digest: DigestBuilder,
    received_bytes: u64,
    is_requested: bool,
}

impl Download {
    pub fn new(manifest: CheckpointManifest, shards: CheckpointShards) -> Self {
        Self {
            fetcher: Fetcher::default(),
            manifest,
            is_complete: false,
            shards,
            digest: DigestBuilder::default(),
            received_bytes: 0,
            is_requested: false,
        }
    }

    pub fn cancel_requests(context: &mut Context) {
        context.cancel(|purpose| matches!(purpose, Purpose::Fetch(it) if it.is_checkpoint_chunk()));
    }

    /// Requests the next chunk, or starts over if `offset` is 0.
    pub fn request_chunk(&mut self, context: &mut Context, offset: u64) {
        let Self { manifest, shards, .. } = *self;
        if offset == 0 {
            Self::cancel_requests(context);
            *self = Self::new(manifest, shards);
            let value =
                shards.describe_checkpoint(context.process, manifest.mark.id, manifest.length);
            self.fetcher.push_chunked(&value, shards.kind, manifest.digest);
            self.fetcher.widen_window(manifest.length);
        }
        assert!(offset == self.received_bytes && !self.is_complete, "offset {offset} is not next");
        self.is_requested = true;
    }

    /// The last chunk is returned only if the whole checkpoint matches its digest.
    pub fn advance(&mut self, context: &mut Context) -> Result<(), Error> {
        let Some(chunk) = self.is_requested.then(|| self.fetcher.poll_chunk(context)).flatten()
        else {
            return Ok(());
        };
        let CheckpointManifest { length, digest, .. } = self.manifest;
        self.digest.update(&chunk);
        self.received_bytes += chunk.len() as u64;
        (self.is_requested, self.is_complete) = (false, self.received_bytes == length);
        if self.is_complete && self.digest.finish() != digest {
            let message = format!("a checkpoint of {length} bytes does not match its digest");
            return Err(Error::InvalidResponse(message));
        }
        context.events.push_back(Event::CheckpointChunk(chunk));
        Ok(())
    }
}
