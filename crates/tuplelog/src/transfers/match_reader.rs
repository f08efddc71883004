//! Decodes a match from front to back, and downloads only the chunks that are asked for.

use std::ops::Range;
use std::time::Duration;

use serde::de::DeserializeOwned;
use tuplelog_protocol::call::{Access, TupleBody};
use tuplelog_protocol::codec;
use tuplelog_protocol::ids::DigestBuilder;
use tuplelog_protocol::value::{ArrayHeader, FieldHeader, MAX_HEADER_BYTES};
use tuplelog_session::{Transfer, TransferOutput};

use super::ActiveTransfer;
use super::slices::{Selection, SlicePlan};
use crate::limits::{CHUNK_BYTES, MAX_TUPLE_BYTES};
use crate::{ArgumentError, Array, AsyncProcess, Bytes, Composite, Error, Result, Template, Value};

const CHUNK_LENGTH: u64 = CHUNK_BYTES as u64;

/// What ends the wait without a match.
pub(crate) enum MatchWait {
    Timeout(Option<Duration>),
    Senders(tuplelog_session::Senders),
}

pub(super) struct MatchReader<'a> {
    pub transfer: ActiveTransfer<'a>,
    body: TupleBody,
    /// The offset in the encoded tuple of what is decoded next.
    position: u64,
    /// The last chunk that has arrived, with its number.
    chunk: Option<(u32, Bytes)>,
    /// Of the first `digested_count` chunks. It verifies a match of which all have arrived.
    digest: DigestBuilder,
    digested_count: u32,
}

impl<'a> MatchReader<'a> {
    /// Takes or reads a match of `template`, or returns `None` after `timeout`.
    pub async fn locate(
        process: &'a mut AsyncProcess,
        template: Template,
        access: Access,
        wait: MatchWait,
    ) -> Result<Option<Self>> {
        let call = match wait {
            MatchWait::Timeout(timeout) => Transfer::Locate { template, access, timeout },
            MatchWait::Senders(senders) => Transfer::LocateFrom { template, access, senders },
        };
        let (transfer, output) = ActiveTransfer::start(process, call).await?;
        let Some(TransferOutput::Located(Some(body))) = output else {
            return transfer.complete(Ok(None));
        };
        // A tuple starts with its field count, which is that of the template and has one byte.
        let (position, digest) = (1, DigestBuilder::default());
        Ok(Some(Self { transfer, body, position, chunk: None, digest, digested_count: 0 }))
    }

    /// Decodes the next field. An array is reduced to `selections`.
    pub async fn read_field(&mut self, selections: &[Selection]) -> Result<Value> {
        Ok(match self.read_header().await? {
            FieldHeader::Int(number) => number.into(),
            FieldHeader::Float(number) => number.into(),
            FieldHeader::Bool(flag) => flag.into(),
            FieldHeader::Str { length } => self.read_text(length).await?.into(),
            FieldHeader::Bytes { length } => self.read_bytes(length).await?.into(),
            FieldHeader::Array(header) => self.read_array(header, selections).await?.into(),
            FieldHeader::Composite { description_length } => {
                let description = self.read_text(description_length).await?;
                let (is_elementwise, array_count): (bool, u64) = self.read_header().await?;
                if !is_elementwise && !selections.is_empty() {
                    let message = "the matched field has arrays of different shapes, such as the \
                                   coordinates of an xarray object; read it whole";
                    return Err(ArgumentError::Other(message.into()).into());
                }
                let mut arrays = Vec::new();
                for _ in 0..array_count {
                    let header = self.read_header().await?;
                    arrays.push(self.read_array(header, selections).await?);
                }
                Composite { description, is_elementwise, arrays }.into()
            }
        })
    }

    /// Starts to download the last field, which is bytes. [`Self::read_piece`] returns them.
    pub async fn request_last_field(&mut self) -> Result<()> {
        match self.read_header().await? {
            FieldHeader::Bytes { length } if length == self.body.get_length() - self.position => {
                self.request_runs(std::iter::once(self.position..self.body.get_length())).await
            }
            _ => Err(reject_encoding("its last field is not bytes")),
        }
    }

    /// Returns the next bytes up to the end of their chunk, or `None` at the end of the tuple.
    pub async fn read_piece(&mut self) -> Result<Option<Bytes>> {
        if self.position == self.body.get_length() {
            return Ok(None);
        }
        let chunk = self.receive_chunk((self.position / CHUNK_LENGTH) as u32).await?;
        let piece = chunk.slice((self.position % CHUNK_LENGTH) as usize..);
        self.position += piece.len() as u64;
        Ok(Some(piece))
    }

    async fn read_header<T: DeserializeOwned>(&mut self) -> Result<T> {
        let length = (MAX_HEADER_BYTES as u64).min(self.body.get_length() - self.position);
        let bytes = self.gather_runs(std::iter::once(0..length), length).await?;
        let (header, remainder) = codec::decode_prefix(&bytes).map_err(reject_encoding)?;
        self.position += length - remainder.len() as u64;
        Ok(header)
    }

    async fn read_text(&mut self, length: u64) -> Result<String> {
        String::from_utf8(self.read_bytes(length).await?.into()).map_err(reject_encoding)
    }

    async fn read_bytes(&mut self, length: u64) -> Result<Bytes> {
        self.check_remainder(length)?;
        let bytes = self.gather_runs(std::iter::once(0..length), length).await?;
        self.position += length;
        Ok(bytes)
    }

    async fn read_array(&mut self, header: ArrayHeader, selections: &[Selection]) -> Result<Array> {
        header.validate().map_err(reject_encoding)?;
        self.check_remainder(header.data_length)?;
        let plan = SlicePlan::new(&header, selections)?;
        let data = self.gather_runs(plan.list_runs(), plan.measure_bytes()).await?;
        self.position += header.data_length;
        Array::new(header.element_type, header.order, plan.shape, data).map_err(reject_encoding)
    }

    fn check_remainder(&self, length: u64) -> Result<()> {
        if length > self.body.get_length() - self.position {
            return Err(reject_encoding("a field ends after the tuple"));
        }
        Ok(())
    }

    /// Returns the `length` bytes of `runs`, which ascend and are relative to the position.
    async fn gather_runs(
        &mut self,
        runs: impl Iterator<Item = Range<u64>> + Clone,
        length: u64,
    ) -> Result<Bytes> {
        if length > MAX_TUPLE_BYTES as u64 {
            let (subject, limit) = ("a field of the match", MAX_TUPLE_BYTES as u64);
            return Err(ArgumentError::TooLarge { subject, length, limit }.into());
        }
        let base = self.position;
        let runs = runs.map(move |run| base + run.start..base + run.end);
        self.request_runs(runs.clone()).await?;
        let mut output = Vec::with_capacity(length as usize);
        let (mut chunk, mut chunk_range) = (Bytes::new(), 0..0);
        for Range { mut start, end } in runs {
            while start < end {
                if start >= chunk_range.end {
                    chunk = self.receive_chunk((start / CHUNK_LENGTH) as u32).await?;
                    let chunk_start = start - start % CHUNK_LENGTH;
                    chunk_range = chunk_start..chunk_start + chunk.len() as u64;
                }
                let piece = &chunk[(start - chunk_range.start) as usize..];
                let piece = &piece[..piece.len().min((end - start) as usize)];
                output.extend_from_slice(piece);
                start += piece.len() as u64;
            }
        }
        Ok(output.into())
    }

    /// Requests the chunks that `runs` touch. The caller must receive each of them, in order.
    async fn request_runs(&mut self, runs: impl Iterator<Item = Range<u64>>) -> Result<()> {
        let TupleBody::Chunked(value) = &self.body else { return Ok(()) };
        let (mut parts, mut next_part) = (Vec::new(), 0);
        for run in runs.filter(|run| !run.is_empty()) {
            let end_part = run.end.div_ceil(CHUNK_LENGTH) as u32;
            parts.extend(next_part.max((run.start / CHUNK_LENGTH) as u32)..end_part);
            next_part = end_part;
        }
        if self.chunk.as_ref().is_some_and(|(part, _)| parts.first() == Some(part)) {
            parts.remove(0);
        }
        if !parts.is_empty() {
            self.transfer.run_call(Transfer::Request { value: **value, parts }).await?;
        }
        Ok(())
    }

    async fn receive_chunk(&mut self, part: u32) -> Result<Bytes> {
        let value = match (&self.body, &self.chunk) {
            (TupleBody::Inline(payload), _) => {
                let start = part as usize * CHUNK_BYTES;
                return Ok(payload.0.slice(start..payload.0.len().min(start + CHUNK_BYTES)));
            }
            (_, Some((last_part, chunk))) if *last_part == part => return Ok(chunk.clone()),
            (TupleBody::Chunked(value), _) => **value,
        };
        let Some(TransferOutput::Chunk(chunk)) = self.transfer.run_call(Transfer::Receive).await?
        else {
            unreachable!("the output of `Receive` is a chunk");
        };
        if part == self.digested_count {
            self.digest.update(&chunk);
            self.digested_count += 1;
            if self.digested_count == value.count_chunks()
                && value.owner.get_put().map(|put| put.digest) != Some(self.digest.finish())
            {
                return Err(reject_encoding("it does not match its digest"));
            }
        }
        self.chunk = Some((part, chunk.clone()));
        Ok(chunk)
    }
}

fn reject_encoding(cause: impl std::fmt::Display) -> Error {
    Error::InvalidResponse(format!("cannot decode the matched tuple: {cause}"))
}
