//! Loads the tuples that an inspection or a determinant names.

use anyhow::{Context, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use tuplelog_admin::Admin;
use tuplelog_protocol::call::{Match, MatchBody};
use tuplelog_protocol::codec::Payload;
use tuplelog_protocol::ids::{Digest, ShardId, SpaceId, TupleId};
use tuplelog_protocol::inspect::{Inspection, Report};
use tuplelog_protocol::key::{TemplateKey, TupleKey};
use tuplelog_protocol::limits::{MAX_TUPLE_BYTES, TUPLE_OVERHEAD_BYTES};
use tuplelog_protocol::message::{FetchMode, Request, Response};
use tuplelog_protocol::space::Space;
use tuplelog_protocol::tuple::Tuple;
use tuplelog_transport::RequestError;

const MAX_CONCURRENT_FETCH_COUNT: usize = 64;

/// Returns the tuples in order. One that is stored as chunks, or was freed meanwhile, is `None`.
pub async fn load_tuples(
    admin: &Admin,
    shard: ShardId,
    matches: impl Iterator<Item = &Match>,
) -> anyhow::Result<Vec<Option<Tuple>>> {
    let tuples = stream::iter(matches).map(|matched| load_tuple(admin, shard, matched));
    tuples.buffered(MAX_CONCURRENT_FETCH_COUNT).try_collect().await
}

async fn load_tuple(
    admin: &Admin,
    shard: ShardId,
    matched: &Match,
) -> anyhow::Result<Option<Tuple>> {
    let payload = match &matched.body {
        MatchBody::Inline(payload) => Some(payload.clone()),
        MatchBody::Stored { .. } => {
            fetch_payload(
                admin,
                shard,
                Request::FetchTuples(vec![matched.tuple], FetchMode::Mandatory),
            )
            .await?
        }
        MatchBody::Chunked(_) => None,
    };
    Ok(payload.and_then(|payload| Tuple::decode(&payload.0).ok()))
}

/// Returns a tuple of any size, or fails if it has been freed.
pub async fn load_whole_tuple(
    admin: &Admin,
    shard: ShardId,
    matched: &Match,
) -> anyhow::Result<Tuple> {
    let describe_miss =
        || format!("a tuple of shard {shard} is gone, or a replica lags; try again");
    let MatchBody::Chunked(value) = &matched.body else {
        return load_tuple(admin, shard, matched).await?.with_context(describe_miss);
    };
    ensure!(
        value.length <= (MAX_TUPLE_BYTES + TUPLE_OVERHEAD_BYTES) as u64,
        "a tuple of shard {shard} has a file of about {} bytes; the limit here is {MAX_TUPLE_BYTES}; move it \
         with `tuplelog tuple take --file`",
        value.length
    );
    let mut encoding = Vec::with_capacity(value.length as usize);
    for (shard, chunk) in value.chunks() {
        let payload =
            fetch_payload(admin, shard, Request::FetchChunk(chunk, FetchMode::Mandatory)).await?;
        encoding.extend_from_slice(&payload.with_context(describe_miss)?.0);
    }
    let expected_digest = value.owner.get_put().map(|put| put.digest);
    ensure!(
        expected_digest == Some(Digest::compute(&encoding)),
        "a tuple of shard {shard} fails its digest"
    );
    Ok(Tuple::decode(&encoding.into())?)
}

pub async fn fetch_payload(
    admin: &Admin,
    shard: ShardId,
    request: Request,
) -> anyhow::Result<Option<Payload>> {
    let send_fetch = async || -> anyhow::Result<_> {
        Ok(match admin.request(shard, request.clone()).await? {
            Response::Payloads(mut payloads) => payloads.pop().flatten(),
            _ => None,
        })
    };
    if let Some(payload) = send_fetch().await? {
        return Ok(Some(payload));
    }
    // A lagging replica may have answered. A request that only the leader answers corrects the route.
    admin.inspect_shard(shard, Inspection::Statistics).await?;
    send_fetch().await
}

/// Returns one page of the live tuples of `shard`, oldest first, and where the next page starts.
pub async fn list_tuple_page(
    admin: &Admin,
    shard: ShardId,
    space: SpaceId,
    template: Option<TemplateKey>,
    start: TupleId,
) -> anyhow::Result<(Vec<(TupleKey, Match)>, Option<TupleId>)> {
    match admin.inspect_shard(shard, Inspection::Tuples { space, template, start }).await? {
        Report::Tuples { tuples, next_page } => Ok((tuples, next_page)),
        _ => Err(RequestError::UnexpectedResponse.into()),
    }
}

/// Fails if `space` has been deleted. A shard lists no tuples of a deleted space, and learns of the
/// deletion after the control shard, so a listing is complete if this succeeds after it.
pub async fn ensure_space_exists(admin: &Admin, space: &Space) -> anyhow::Result<()> {
    let exists = admin.list_spaces().await?.iter().any(|other| other.id == space.id);
    ensure!(exists, "space {:?} was deleted while its tuples were listed", space.name);
    Ok(())
}
