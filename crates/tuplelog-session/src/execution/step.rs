//! Steps: the calls that the shards see. Each has one sequence number (I2).

use std::time::Duration;

use bytes::Bytes;
use smallvec::SmallVec;
use tuplelog_protocol::call::{Access, LastCall, Selector};
use tuplelog_protocol::codec;
use tuplelog_protocol::gang::WorkerShape;
use tuplelog_protocol::ids::{CallHash, Digest, ShardId};
use tuplelog_protocol::key::TupleKey;
use tuplelog_protocol::space::{Candidates, SpaceVersion};
use tuplelog_protocol::tuple::Tuple;
use tuplelog_protocol::value::Value;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::call::{MESSAGE_FIELD_COUNT, get_attachment};

/// The parts of a step, each with its shard. Most steps have one.
pub(crate) type Routed<T> = SmallVec<[(ShardId, T); 1]>;

/// A tuple of a put. It is encoded only if it is sent, so a replayed put copies nothing.
pub(crate) struct PlannedTuple {
    pub key: TupleKey,
    pub tuple: Tuple,
    pub storage: Storage,
}

impl PlannedTuple {
    /// Returns the tuple without its attachment, if it has one.
    fn remove_attachment(&self) -> Option<Self> {
        get_attachment(&self.tuple)?;
        let mut tuple = self.tuple.clone();
        tuple.0[MESSAGE_FIELD_COUNT - 1] = Value::Bool(false);
        Some(Self { key: TupleKey::new(&tuple, SpaceVersion::default()), tuple, ..*self })
    }
}

/// Where the encoding of a tuple is stored.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Storage {
    Inline,
    Chunked,
    /// In chunks that the caller supplies. The last field of the planned tuple is only a placeholder.
    Streamed {
        length: u64,
        digest: Digest,
    },
}

pub(crate) enum Step {
    Put(Routed<PlannedTuple>),
    /// Only a step with one selector has a timeout.
    Keyed {
        selectors: Routed<Selector>,
        timeout: Option<Duration>,
    },
    /// Like `Keyed`, but all its selectors time out when one of the senders of its call has ended.
    FromSenders(Routed<Selector>),
    /// Its parts commit at the same time, so it takes one commit where two steps would take two.
    PutAndWait {
        tuples: Routed<PlannedTuple>,
        selectors: Routed<Selector>,
    },
    Scatter {
        selector: Selector,
        candidates: Candidates,
        timeout: Option<Duration>,
    },
    /// One part per candidate shard, whose position among the candidates is its index (R16).
    ReadAll {
        selector: Selector,
        candidates: Candidates,
    },
    Record(Bytes),
    Spawn {
        name: String,
        command: Vec<String>,
        stream_count: u32,
        shape: WorkerShape,
    },
}

/// What the log of a completed step holds.
#[derive(Clone, Copy, Default)]
pub(crate) struct Expectation {
    pub determinant_count: usize,
    /// With fewer matches than this, an operation that cannot time out has timed out.
    pub min_match_count: u64,
    /// Matches beyond this many are dropped.
    pub max_match_count: u64,
    /// The number of tuple shards that get a part, if the step puts anything.
    pub shard_count: usize,
    /// Whether the matches are removed from the space.
    pub is_take: bool,
}

impl Expectation {
    pub fn is_record(self) -> bool {
        (self.min_match_count, self.max_match_count, self.is_take) == (1, 1, false)
    }
}

impl Step {
    pub fn get_expectation(&self) -> Expectation {
        let (determinant_count, may_be_empty, max_match_count) = match self {
            Self::Put(_) | Self::Spawn { .. } => (0, true, 0),
            Self::Keyed { selectors, timeout } => (selectors.len(), timeout.is_some(), u64::MAX),
            Self::FromSenders(selectors) => (selectors.len(), true, u64::MAX),
            Self::PutAndWait { selectors, .. } => (selectors.len(), false, u64::MAX),
            Self::Scatter { timeout, .. } => (1, timeout.is_some(), u64::MAX),
            Self::ReadAll { selector, candidates } => {
                (candidates.shards().len(), true, selector.max_count)
            }
            Self::Record(_) => (1, false, 1),
        };
        let min_match_count = if may_be_empty { 0 } else { determinant_count as u64 };
        let selector = match self {
            Self::Keyed { selectors, .. }
            | Self::FromSenders(selectors)
            | Self::PutAndWait { selectors, .. } => selectors.first().map(|(_, selector)| selector),
            Self::Scatter { selector, .. } => Some(selector),
            _ => None,
        };
        let is_take = selector.is_some_and(|selector| selector.access == Access::Take);
        let shard_count = self.count_put_shards();
        Expectation { determinant_count, min_match_count, max_match_count, shard_count, is_take }
    }

    /// Returns the tuples that the step puts.
    pub fn get_tuples(&self) -> &[(ShardId, PlannedTuple)] {
        match self {
            Self::Put(tuples) | Self::PutAndWait { tuples, .. } => tuples,
            _ => &[],
        }
    }

    /// Removes the attachment of each tuple, which does not change [`Self::extend_chain`].
    pub fn remove_attachments(&mut self) {
        let (Self::Put(tuples) | Self::PutAndWait { tuples, .. }) = self else { return };
        for (_, planned) in tuples {
            if let Some(replacement) = planned.remove_attachment() {
                *planned = replacement;
            }
        }
    }

    /// Iterates over the shards on which the step changes something that leaves no determinant.
    pub fn list_written_shards(&self) -> impl Iterator<Item = ShardId> {
        let control_shard = matches!(self, Self::Spawn { .. }).then_some(ShardId::CONTROL);
        self.get_tuples().iter().map(|(shard, _)| *shard).chain(control_shard)
    }

    fn count_put_shards(&self) -> usize {
        let (tuples, selectors) = match self {
            Self::Put(tuples) => (tuples, &[][..]),
            Self::PutAndWait { tuples, selectors } => (tuples, &selectors[..]),
            _ => return 0,
        };
        let mut shards: SmallVec<[ShardId; 16]> = tuples.iter().map(|(shard, _)| *shard).collect();
        shards.extend(selectors.iter().map(|(shard, _)| *shard));
        shards.sort_unstable();
        shards.dedup();
        shards.len()
    }

    /// Returns the identity of this step when it follows `previous`. `buffer` is scratch space.
    ///
    /// Logs hold these hashes, so a change to the hashed bytes makes every recovery diverge.
    pub fn extend_chain(
        &self,
        previous: LastCall,
        is_format_2: bool,
        buffer: &mut Vec<u8>,
    ) -> LastCall {
        self.encode_arguments(buffer, append_tuple);
        let call_hash = if is_format_2 {
            CallHash(
                xxh3_64_with_seed(buffer, u64::from_le_bytes(previous.call_hash.0)).to_le_bytes(),
            )
        } else {
            let hash = xxh3_64(buffer);
            let has_tuples = matches!(self, Self::Put(_) | Self::PutAndWait { .. });
            if has_tuples {
                self.encode_arguments(buffer, append_structure);
            }
            let structure_hash = if has_tuples { xxh3_64(buffer) } else { hash };
            previous.call_hash.extend_chains([structure_hash as u32, (hash >> 32) as u32])
        };
        LastCall { sequence: previous.sequence.next(), call_hash }
    }

    /// Timeouts and recorded values are left out, because they may differ between incarnations.
    fn encode_arguments(
        &self,
        buffer: &mut Vec<u8>,
        append_tuple: impl Fn(&mut Vec<u8>, &PlannedTuple),
    ) {
        let append_tuple = |buffer: &mut Vec<u8>, planned: &PlannedTuple| {
            append_tuple(buffer, planned.remove_attachment().as_ref().unwrap_or(planned));
        };
        buffer.clear();
        match self {
            Self::Put(tuples) => {
                buffer.push(b'p');
                tuples.iter().for_each(|(_, planned)| append_tuple(buffer, planned));
            }
            Self::Keyed { selectors, .. } | Self::FromSenders(selectors) => {
                selectors.iter().for_each(|(_, selector)| append_selector(buffer, selector));
            }
            Self::PutAndWait { tuples, selectors } => {
                buffer.push(b'x');
                buffer.extend((tuples.len() as u32).to_le_bytes());
                tuples.iter().for_each(|(_, planned)| append_tuple(buffer, planned));
                selectors.iter().for_each(|(_, selector)| append_selector(buffer, selector));
            }
            Self::Scatter { selector, .. } => append_selector(buffer, selector),
            Self::ReadAll { selector, .. } => {
                buffer.push(b'a');
                append_selector(buffer, selector);
            }
            Self::Record(_) => buffer.push(b'v'),
            Self::Spawn { name, command, stream_count, shape } => {
                if *shape != WorkerShape::default() {
                    buffer.push(b'm');
                    append_with_length(buffer, &tuplelog_protocol::codec::encode(shape));
                }
                // Logs from before format 8 have no count, and replay with either of the counts 0 and 1.
                if *stream_count > 1 {
                    buffer.push(b'n');
                    buffer.extend(stream_count.to_le_bytes());
                }
                buffer.push(b's');
                for text in std::iter::once(name).chain(command) {
                    append_with_length(buffer, text.as_bytes());
                }
            }
        }
    }
}

/// The key already holds every field or its digest, so the payload is not read again. It loses
/// only the sign of zero and the bits of NaN.
fn append_tuple(buffer: &mut Vec<u8>, planned: &PlannedTuple) {
    append_with_length(buffer, planned.key.as_bytes());
    for field in &planned.tuple.0 {
        if let Value::Float(number) = field {
            buffer.extend(number.to_le_bytes());
        }
    }
}

/// Leaves out what an accepted divergence may change: the contents of floats, bytes and arrays (R25).
fn append_structure(buffer: &mut Vec<u8>, planned: &PlannedTuple) {
    buffer.push(planned.tuple.0.len() as u8);
    for (field, key) in planned.tuple.0.iter().zip(planned.key.fields()) {
        buffer.push(field.field_type() as u8);
        match field {
            Value::Float(_) | Value::Bytes(_) => {}
            Value::Array(_) | Value::Composite(_) => {
                for array in field.get_arrays() {
                    codec::encode_into(&(array.element_type(), array.shape()), buffer);
                }
            }
            Value::Int(_) | Value::Bool(_) | Value::Str(_) => buffer.extend(key.as_bytes()),
        }
    }
}

fn append_selector(buffer: &mut Vec<u8>, selector: &Selector) {
    buffer.push(match selector.access {
        Access::Take => b't',
        Access::Read => b'r',
    });
    buffer.extend(selector.max_count.to_le_bytes());
    append_with_length(buffer, selector.template.as_bytes());
}

fn append_with_length(buffer: &mut Vec<u8>, bytes: &[u8]) {
    buffer.extend((bytes.len() as u32).to_le_bytes());
    buffer.extend_from_slice(bytes);
}
