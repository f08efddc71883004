//! `allgather`.

use std::ops::Range;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tuplelog_protocol::codec;

use super::patterns::Collective;
use super::{
    Failure, MAX_COPIED_BYTES, Member, ROUND_BYTES, TupleSpace, Version, check_total_length,
    decode_value, encode_value,
};
use crate::{ArgumentError, Bytes, Result, Value};

/// The bytes that one round concatenates.
pub(super) const MAX_PART_BYTES: usize = ROUND_BYTES - (1 << 10);

/// Replaces the end of an encoding whose start is that of an earlier execution (R25), and makes all
/// members repeat the rounds of the encodings. Its random part keeps it distinct from their contents.
const RETRY_MARKER: &[u8] = b"retry allgather 7c1e9a54d03b48f6a2e5c8b1960df437";

impl<S: TupleSpace> Member<'_, S> {
    /// Returns the values of all members in rank order.
    ///
    /// The members first exchange their small values, and the lengths of the others. So a total
    /// above the limit is refused before any large value is copied.
    pub async fn allgather(self, value: Value) -> Result<Vec<Value>> {
        let max_inline_length = MAX_COPIED_BYTES.min(ROUND_BYTES / 2 / self.group.size() as usize);
        let length = codec::measure_encoded_length(&value);
        let is_current = self.version >= Version::V3;
        let limited_length = match is_current {
            true => value.content_length(),
            false => codec::measure_encoded_length(&vec![&value]),
        };
        let limit = self.space.get_max_tuple_bytes();
        check_total_length(limited_length, limit).map_err(ArgumentError::Other)?;
        let mut collective =
            self.start_encoded_collective("allgather()", &[], Some(&value)).await?;
        if is_current {
            return collective.concatenate_values(value, length <= max_inline_length).await;
        }
        if collective.is_version_1() {
            return collective.concatenate_items(value).await;
        }
        let item = if length <= max_inline_length { Ok(value.clone()) } else { Err(length) };
        let items = collective.concatenate_items(item).await?;
        if items.iter().all(Result::is_ok) {
            return Ok(items.into_iter().flatten().collect());
        }
        let measure_item = |item: &Result<Value, usize>| {
            item.as_ref().map_or_else(|&length| length, codec::measure_encoded_length)
        };
        let total_check = check_total_length(items.iter().map(measure_item).sum(), limit);
        collective.resolve_outcome(total_check.map_err(Failure::Aborted)).await?;
        collective.concatenate_items(value).await
    }
}

impl<S: TupleSpace> Collective<'_, S> {
    /// Limits only the contents of the values. Their encodings may need further rounds.
    ///
    /// After an accepted divergence, the first round may be that of another `value` (R25). So it only
    /// decides who sends in which round, and each encoding gives its own length.
    async fn concatenate_values(&mut self, value: Value, is_inline: bool) -> Result<Vec<Value>> {
        let item = match is_inline {
            true => Ok(value.clone()),
            false => Err((value.content_length(), codec::measure_encoded_length(&value))),
        };
        let items = self.concatenate_items(item).await?;
        let lengths = items.iter().map(|item| {
            item.as_ref().map_or_else(|&lengths| lengths, |value| (value.content_length(), 0))
        });
        let (content_lengths, encoded_lengths): (Vec<_>, Vec<_>) = lengths.unzip();
        let total_check =
            check_total_length(content_lengths.iter().sum(), self.space.get_max_tuple_bytes());
        self.resolve_outcome(total_check.map_err(Failure::Aborted)).await?;
        let rank = self.envelope.group.rank() as usize;
        let offset: usize = encoded_lengths.iter().take(rank).sum();
        let own_range = offset..offset + encoded_lengths.get(rank).unwrap_or(&0);
        let encoding = if own_range.is_empty() { Bytes::new() } else { codec::encode(&value) };
        let total_length = encoded_lengths.iter().sum();
        let mut encodings = self.concatenate_bytes(&encoding, own_range, total_length).await?;
        let values = items.into_iter().map(|item| {
            item.or_else(|_| {
                let (value, remainder) = codec::decode_prefix(&encodings)?;
                encodings = remainder;
                Ok::<_, codec::DecodeError>(value)
            })
        });
        let values = values.collect::<Result<_, _>>();
        self.resolve_outcome(values.map_err(|cause| Failure::Misaligned(cause.to_string()))).await
    }

    /// Returns the bytes of all members. `own_range` and `total_length` only assign them to rounds.
    async fn concatenate_bytes(
        &mut self,
        bytes: &Bytes,
        own_range: Range<usize>,
        total_length: usize,
    ) -> Result<Bytes> {
        let get_index = |position: usize| match position < own_range.end {
            true => position.saturating_sub(own_range.start).min(bytes.len()),
            false => bytes.len(),
        };
        let mut parts = Vec::new();
        while let round_start = parts.len() * MAX_PART_BYTES
            && round_start < total_length
        {
            let [start, end] = [round_start, round_start + MAX_PART_BYTES].map(get_index);
            let join = |parts: Vec<(u32, Value)>| {
                join_bytes(parts.into_iter().map(|(_, part)| part).collect()).map(Value::Bytes)
            };
            // An encoding that spans two rounds ends the first and begins the second.
            let is_start_stale = own_range.start < round_start
                && round_start < own_range.end
                && matches!(parts.last(), Some(Value::Bytes(part))
                    if !part.ends_with(&bytes[get_index(round_start - MAX_PART_BYTES)..start]));
            let own_part =
                if is_start_stale { RETRY_MARKER.into() } else { bytes.slice(start..end) };
            match self.combine_values(Value::Bytes(own_part), 0, join).await? {
                Value::Bytes(part) if round_start > 0 && part.starts_with(RETRY_MARKER) => {
                    parts.clear()
                }
                part => parts.push(part),
            }
        }
        self.resolve_outcome(join_bytes(parts).map_err(Failure::Misaligned)).await
    }

    /// Returns the items of all members in rank order.
    async fn concatenate_items<T: Serialize + DeserializeOwned>(
        &mut self,
        item: T,
    ) -> Result<Vec<T>> {
        let list = encode_value(&vec![item]).map_err(ArgumentError::Other)?;
        let concatenate = |lists: Vec<(u32, Value)>| {
            let lists = lists.iter().map(|(_, list)| decode_value::<Vec<T>>(list));
            let lists = lists.collect::<Result<Vec<_>, _>>()?;
            encode_value(&lists.into_iter().flatten().collect::<Vec<_>>())
        };
        let list = self.combine_values(list, 0, concatenate).await?;
        let items = decode_value(&list).map_err(Failure::Misaligned);
        self.resolve_outcome(items).await
    }
}

fn join_bytes(parts: Vec<Value>) -> Result<Bytes, String> {
    let parts = parts.into_iter().map(|part| match part {
        Value::Bytes(bytes) => Ok(bytes),
        part => Err(format!("{part} is not an encoding")),
    });
    let parts = parts.collect::<Result<Vec<_>, _>>()?;
    Ok(if let [part] = &*parts { part.clone() } else { parts.concat().into() })
}
