//! Frees the chunks of the puts that a cancellation has interrupted.
//!
//! Chunks are stored before their tuples, so only the last put of a process can lack those. A process that
//! has finished on every tuple shard never adds one, so a chunk that no tuple has by then is garbage.
//!
//! The requests name the space, because the control shard may have forgotten the processes, and then cannot
//! confirm them for a credential. Before wire version 14 is active, they name only the processes.

use std::collections::BTreeSet;

use futures_util::future::try_join_all;
use tuplelog_protocol::chunk::{ChunkId, ChunkOwner};
use tuplelog_protocol::ids::{ProcessId, Sequence, ShardId, SpaceId, TupleId};
use tuplelog_protocol::inspect::{Inspection, Report};
use tuplelog_protocol::limits::MAX_PAGE_LENGTH;
use tuplelog_protocol::message::{Refusal, Request};
use tuplelog_protocol::space::Space;
use tuplelog_transport::RequestError;

use crate::{Admin, AdminError, DelayReporter};

impl Admin {
    /// Frees such chunks of `space`, for the processes whose finish the chunk shards have applied.
    pub async fn free_abandoned_chunks(
        &self,
        space: &str,
        report_delay: DelayReporter,
    ) -> Result<(), AdminError> {
        let space = self.find_space(space).await?;
        match self.free_chunks_of_space(&space, report_delay).await {
            // Only the requests without the space get this, and a later command frees the chunks.
            Err(AdminError::Request(RequestError::Refused(Refusal::OutsideSpace(_)))) => {
                tracing::warn!(
                    "this credential frees the chunks of interrupted puts only after `upgrade finish`"
                );
                Ok(())
            }
            result => result,
        }
    }

    async fn free_chunks_of_space(
        &self,
        space: &Space,
        report_delay: DelayReporter,
    ) -> Result<(), AdminError> {
        let chunk_shards = (0..space.chunk_shard_count).map(ShardId::chunk);
        let listings = chunk_shards.clone().map(|shard| self.list_last_put_chunks(shard, space.id));
        let candidates = try_join_all(listings).await?;
        let puts: BTreeSet<_> = (candidates.iter().flatten())
            .filter_map(|chunk| Some((chunk.process, chunk.owner.get_put()?.sequence)))
            .collect();
        // A chunk shard can learn of a finish before a tuple shard, which could then still add a tuple.
        self.wait_for_feed(report_delay).await?;
        let mut owners = BTreeSet::new();
        for page in Vec::from_iter(puts).chunks(MAX_PAGE_LENGTH) {
            let shards = (0..space.tuple_shard_count).map(ShardId::tuple);
            let listings = shards.map(|shard| self.list_chunk_owners(shard, space.id, page));
            owners.extend(try_join_all(listings).await?.into_iter().flatten());
        }
        for (shard, mut chunks) in chunk_shards.zip(candidates) {
            chunks.retain(|chunk| !owners.contains(&(chunk.process, chunk.owner)));
            for page in chunks.chunks(MAX_PAGE_LENGTH) {
                let request = Request::ReleaseAbandonedChunksOfSpace(space.id, page.to_vec());
                match self.request(shard, request).await {
                    Err(error) if is_unsupported(&error) => {
                        self.request(shard, Request::ReleaseAbandonedChunks(page.to_vec())).await?
                    }
                    result => result?,
                };
            }
        }
        Ok(())
    }

    async fn list_last_put_chunks(
        &self,
        shard: ShardId,
        space: SpaceId,
    ) -> Result<Vec<ChunkId>, AdminError> {
        let (mut all_chunks, mut cursor) = (Vec::new(), Some(ProcessId(0)));
        while let Some(start) = cursor {
            let report =
                self.inspect_shard(shard, Inspection::LastPutChunks { space, start }).await?;
            let Report::Chunks { chunks, next_page } = report else {
                return Err(RequestError::UnexpectedResponse.into());
            };
            all_chunks.extend(chunks);
            cursor = next_page;
        }
        Ok(all_chunks)
    }

    async fn list_chunk_owners(
        &self,
        shard: ShardId,
        space: SpaceId,
        puts: &[(ProcessId, Sequence)],
    ) -> Result<Vec<(ProcessId, ChunkOwner)>, AdminError> {
        let (mut all_owners, mut cursor) = (Vec::new(), Some(TupleId(0)));
        while let Some(start) = cursor {
            let inspection = Inspection::ChunkOwnersOfSpace { space, puts: puts.to_vec(), start };
            let report = match self.inspect_shard(shard, inspection).await {
                Err(error) if is_unsupported(&error) => {
                    let inspection = Inspection::ChunkOwners { puts: puts.to_vec(), start };
                    self.inspect_shard(shard, inspection).await?
                }
                result => result?,
            };
            let Report::ChunkOwners { owners, next_page } = report else {
                return Err(RequestError::UnexpectedResponse.into());
            };
            all_owners.extend(owners);
            cursor = next_page;
        }
        Ok(all_owners)
    }
}

fn is_unsupported(error: &AdminError) -> bool {
    matches!(error, AdminError::Request(RequestError::Refused(Refusal::Unsupported)))
}
