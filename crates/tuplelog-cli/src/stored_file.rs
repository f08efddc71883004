//! Reads a large tuple whose last field is bytes, one chunk at a time.

use std::io;

use anyhow::{Context, ensure};
use futures_util::stream::LocalBoxStream;
use futures_util::{StreamExt, TryStreamExt, stream};
use tuplelog::{Bytes, StreamedTuple, Tuple, Value};
use tuplelog_admin::Admin;
use tuplelog_protocol::call::{Match, MatchBody};
use tuplelog_protocol::chunk::ChunkedValue;
use tuplelog_protocol::codec;
use tuplelog_protocol::ids::{Digest, DigestBuilder};
use tuplelog_protocol::key::{Fields, TupleKey};
use tuplelog_protocol::limits::CHUNK_BYTES;
use tuplelog_protocol::message::{FetchMode, Request};
use tuplelog_protocol::value::FieldHeader;

use crate::payloads::fetch_payload;

/// A shorter tuple is loaded whole.
const MIN_STREAMED_BYTES: u64 = 4 * CHUNK_BYTES as u64;
const CONCURRENT_CHUNK_COUNT: usize = 4;

/// A tuple that `put_file` may have put, and that may then exceed the limit of a tuple in memory.
pub struct StoredFile<'a> {
    admin: &'a Admin,
    value: ChunkedValue,
    digest: Digest,
    /// `None` without the key of the tuple.
    contents_digest: Option<Digest>,
}

impl<'a> StoredFile<'a> {
    pub fn from_match(admin: &'a Admin, (key, matched): &(TupleKey, Match)) -> Option<Self> {
        let contents_digest = Some(Fields::new(key.as_bytes()).last()?.get_bytes_digest()?);
        Some(Self { contents_digest, ..Self::from_body(admin, &matched.body)? })
    }

    /// Only [`Self::find_fields`] then shows whether the last field is bytes.
    pub fn from_body(admin: &'a Admin, body: &MatchBody) -> Option<Self> {
        let MatchBody::Chunked(value) = body else { return None };
        let digest = value.owner.get_put()?.digest;
        let file = Self { admin, value: **value, digest, contents_digest: None };
        (value.length >= MIN_STREAMED_BYTES).then_some(file)
    }

    /// Returns the tuple with an empty last field, and the length of what that has.
    pub async fn load_fields(&self) -> anyhow::Result<(StreamedTuple, u64)> {
        let ((fields, file_length), contents_digest) = (self.find_fields().await?)
            .zip(self.contents_digest)
            .context("a stored tuple does not end with bytes")?;
        let (length, digest) = (self.value.length, self.digest);
        Ok((StreamedTuple { fields, contents_digest, length, digest }, file_length))
    }

    /// Like [`Self::load_fields`], but returns `None` if the last field has another type.
    pub async fn find_fields(&self) -> anyhow::Result<Option<(Tuple, u64)>> {
        let (mut chunks, mut prefix) = (self.fetch_chunks(), Vec::new());
        loop {
            let chunk_count = prefix.len().max(1);
            let new_chunks: Vec<Bytes> = chunks.by_ref().take(chunk_count).try_collect().await?;
            if new_chunks.is_empty() {
                return Ok(None);
            }
            prefix.extend(new_chunks);
            match decode_fields(prefix.concat().into()) {
                Some((fields, FieldHeader::Bytes { length })) => return Ok(Some((fields, length))),
                Some(_) => return Ok(None),
                None => {}
            }
        }
    }

    /// Passes the last field, which has `file_length` bytes, to `write_piece`.
    pub async fn write_contents(
        &self,
        file_length: u64,
        mut write_piece: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> anyhow::Result<()> {
        let (mut chunks, mut skipped_bytes) =
            (self.fetch_chunks(), self.value.length - file_length);
        while let Some(chunk) = chunks.try_next().await? {
            let start = skipped_bytes.min(chunk.len() as u64);
            skipped_bytes -= start;
            write_piece(&chunk[start as usize..])?;
        }
        Ok(())
    }

    /// Returns the chunks of the encoded tuple. The last is returned only if all match the digest.
    pub fn fetch_chunks(&self) -> LocalBoxStream<'_, anyhow::Result<Bytes>> {
        let fetch_chunk = async |(shard, chunk)| {
            let request = Request::FetchChunk(chunk, FetchMode::Mandatory);
            let payload = fetch_payload(self.admin, shard, request).await?;
            payload.context("a file is gone, or a replica lags; try again")
        };
        let (mut digest, mut length) = (DigestBuilder::default(), 0);
        let chunks = stream::iter(self.value.chunks()).map(fetch_chunk);
        let verify_chunk = move |payload: anyhow::Result<codec::Payload>| {
            let chunk = payload?.0;
            digest.update(&chunk);
            length += chunk.len() as u64;
            let is_valid = length < self.value.length || digest.finish() == self.digest;
            ensure!(is_valid, "a stored file of {length} bytes fails its digest");
            Ok(chunk)
        };
        chunks.buffered(CONCURRENT_CHUNK_COUNT).map(verify_chunk).boxed_local()
    }
}

/// Returns `None` unless `prefix` has every field before the contents of the last.
fn decode_fields(prefix: Bytes) -> Option<(Tuple, FieldHeader)> {
    let (field_count, mut remainder) = codec::decode_prefix::<usize>(&prefix).ok()?;
    let mut fields = Vec::new();
    for _ in 1..field_count {
        let (field, rest) = codec::decode_prefix::<Value>(&remainder).ok()?;
        fields.push(field);
        remainder = rest;
    }
    let (header, _) = codec::decode_prefix(&remainder).ok()?;
    fields.push(Bytes::new().into());
    Some((Tuple(fields), header))
}
