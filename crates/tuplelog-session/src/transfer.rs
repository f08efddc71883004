//! The calls that move a tuple one chunk at a time, so that it need not fit in memory.
//!
//! The log has an ordinary put, take or read for them. The other calls of a transfer have no sequence
//! number, and no checkpoint may come between them.

use std::time::Duration;

use bytes::Bytes;
use tuplelog_protocol::call::{Access, TupleBody};
use tuplelog_protocol::chunk::ChunkedValue;
use tuplelog_protocol::ids::Digest;
use tuplelog_protocol::tuple::{Template, Tuple};

/// A part of the transfer of one tuple.
#[derive(Clone, Debug, PartialEq)]
#[allow(missing_docs, reason = "the fields are described with their variants")]
pub enum Transfer {
    /// Starts a put. The output is `Done`, or [`TransferOutput::ChunkNeeded`].
    Put(Box<StreamedTuple>),
    /// Continues that put with the next chunk of the encoded tuple. The output is that of `Put`.
    Supply(Bytes),
    /// A take or read that does not download a large match. The output is [`TransferOutput::Located`].
    Locate { template: Template, access: Access, timeout: Option<Duration> },
    /// Like `Locate`, with the wait of [`Call::MatchFrom`](crate::Call::MatchFrom).
    LocateFrom { template: Template, access: Access, senders: crate::Senders },
    /// Starts to download these chunks of the last located match. The output is `Done`.
    Request { value: ChunkedValue, parts: Vec<u32> },
    /// Waits for the next requested chunk. The output is [`TransferOutput::Chunk`].
    Receive,
    /// Fails if the control shard has a newer incarnation, which no replayed call notices. The output
    /// is `Done`.
    CheckIncarnation,
    /// Fails if the process has been finished, as by a cancellation. It asks a shard of the last call, so it
    /// needs no control shard. The output is `Done`.
    CheckUnfinished,
}

/// The result of a [`Transfer`].
#[derive(Clone, Debug, PartialEq)]
pub enum TransferOutput {
    /// The next call must be [`Transfer::Supply`].
    ChunkNeeded,
    /// The match, or `None` after the timeout. Its determinant pins it until the next checkpoint.
    Located(Option<TupleBody>),
    /// The bytes of a chunk. Only the digest of the whole value can verify them.
    Chunk(Bytes),
}

/// A tuple whose last field is bytes that are not in memory. It has more than one chunk.
#[derive(Clone, Debug, PartialEq)]
pub struct StreamedTuple {
    /// The tuple, with an empty last field.
    pub fields: Tuple,
    /// The digest of the bytes of the last field.
    pub contents_digest: Digest,
    /// The length of the encoded tuple.
    pub length: u64,
    /// The digest of the encoded tuple.
    pub digest: Digest,
}
