//! Frames: a 32-bit little-endian length, then that many bytes.

use std::collections::VecDeque;
use std::mem;

use bytes::Bytes;
use tuplelog_protocol::limits::MAX_FRAME_BYTES;

use crate::chunk_buffers::{share_buffer, take_buffer};
use crate::error::ConnectionError;

const HEADER_BYTES: usize = 4;
/// Frames are appended to a segment until it has this size, and this much is encrypted per write.
const SEGMENT_BYTES: usize = 256 << 10;
/// The initial capacity of a segment: a request with a 1 KB tuple needs no reallocation.
const INITIAL_SEGMENT_BYTES: usize = 2 << 10;
/// A partial frame occupies at most this many times the bytes that have arrived.
const MAX_RESERVATION_FACTOR: usize = 16;

#[derive(Debug)]
enum Segment {
    Owned(Vec<u8>),
    /// A large payload, which any number of queues may hold without a copy.
    Shared(Bytes),
}

impl Segment {
    fn as_bytes(&self) -> &[u8] {
        match self {
            Self::Owned(bytes) => bytes,
            Self::Shared(bytes) => bytes,
        }
    }
}

/// The frames that wait to be encrypted. It holds no buffer while it is empty.
#[derive(Debug, Default)]
pub(crate) struct FrameQueue {
    segments: VecDeque<Segment>,
    /// The bytes of the first segment that are already consumed.
    offset: usize,
    queued_bytes: usize,
}

impl FrameQueue {
    /// Queues one frame, unless it exceeds the limit: the bytes that `encode` appends, with each
    /// payload that it returns inserted at its offset.
    pub fn push(
        &mut self,
        encode: impl FnOnce(&mut Vec<u8>) -> Vec<(usize, Bytes)>,
    ) -> Result<(), ConnectionError> {
        let has_capacity = |last: &mut Segment| matches!(last, Segment::Owned(bytes) if bytes.len() < SEGMENT_BYTES);
        let mut buffer = match self.segments.pop_back_if(has_capacity) {
            Some(Segment::Owned(buffer)) => buffer,
            _ => Vec::with_capacity(INITIAL_SEGMENT_BYTES),
        };
        let start = buffer.len();
        buffer.extend([0; HEADER_BYTES]);
        let mut payloads = encode(&mut buffer);
        let shared_length: usize = payloads.iter().map(|(_, payload)| payload.len()).sum();
        let length = buffer.len() - start - HEADER_BYTES + shared_length;
        let result = validate_length(length);
        if result.is_ok() {
            buffer[start..][..HEADER_BYTES].copy_from_slice(&(length as u32).to_le_bytes());
            self.queued_bytes += HEADER_BYTES + length;
        } else {
            buffer.truncate(start);
            payloads.clear();
        }
        self.push_segments(buffer, payloads);
        result
    }

    fn push_segments(&mut self, mut buffer: Vec<u8>, payloads: Vec<(usize, Bytes)>) {
        let mut start = 0;
        for (offset, payload) in payloads {
            self.push_segment(Segment::Owned(buffer[start..offset].to_vec()));
            self.push_segment(Segment::Shared(payload));
            start = offset;
        }
        buffer.drain(..start);
        self.push_segment(Segment::Owned(buffer));
    }

    fn push_segment(&mut self, segment: Segment) {
        if !segment.as_bytes().is_empty() {
            self.segments.push_back(segment);
        }
    }

    /// Returns the next bytes to send; they are empty only if the queue is.
    pub fn peek_bytes(&self) -> &[u8] {
        let rest =
            self.segments.front().map_or(&[][..], |segment| &segment.as_bytes()[self.offset..]);
        &rest[..rest.len().min(SEGMENT_BYTES)]
    }

    /// Removes the first `length` of the bytes that `peek_bytes` returned.
    pub fn consume_bytes(&mut self, length: usize) {
        self.offset += length;
        self.queued_bytes -= length;
        if self.segments.pop_front_if(|segment| segment.as_bytes().len() == self.offset).is_some() {
            self.offset = 0;
        }
    }

    pub fn queued_bytes(&self) -> usize {
        self.queued_bytes
    }
}

/// Splits a byte stream into frames. Each frame has an allocation of its own, so a payload that
/// is kept for long pins no neighbour.
#[derive(Debug, Default)]
pub(crate) struct FrameDecoder {
    header: [u8; HEADER_BYTES],
    header_length: usize,
    body: Vec<u8>,
    frames: VecDeque<Bytes>,
}

impl FrameDecoder {
    pub fn push_bytes(&mut self, mut input: &[u8]) -> Result<(), ConnectionError> {
        loop {
            if self.header_length < HEADER_BYTES {
                let part = split_prefix(&mut input, HEADER_BYTES - self.header_length);
                self.header[self.header_length..][..part.len()].copy_from_slice(part);
                self.header_length += part.len();
                if self.header_length < HEADER_BYTES {
                    return Ok(());
                }
            }
            let length = u32::from_le_bytes(self.header) as usize;
            validate_length(length)?;
            self.extend_body(split_prefix(&mut input, length - self.body.len()), length);
            if self.body.len() < length {
                return Ok(());
            }
            self.frames.push_back(share_buffer(mem::take(&mut self.body)));
            self.header_length = 0;
        }
    }

    /// The declared `length` is trusted only in proportion to the bytes that have arrived.
    fn extend_body(&mut self, part: &[u8], length: usize) {
        let needed = self.body.len() + part.len();
        if self.body.capacity() == 0
            && let Some(buffer) = take_buffer(length)
        {
            self.body = buffer;
            self.body.clear();
        } else if needed > self.body.capacity() {
            let capacity =
                if length <= MAX_RESERVATION_FACTOR * needed { length } else { 4 * needed };
            self.body.reserve_exact(capacity - self.body.len());
        }
        self.body.extend_from_slice(part);
    }

    /// Returns how many bytes of the next frame are still to come, once its header has arrived.
    pub fn get_missing_bytes(&self) -> Option<usize> {
        if !self.frames.is_empty() {
            return Some(0);
        }
        (self.header_length == HEADER_BYTES)
            .then(|| u32::from_le_bytes(self.header) as usize - self.body.len())
    }

    pub fn pop_frame(&mut self) -> Option<Bytes> {
        let frame = self.frames.pop_front()?;
        if self.frames.is_empty() {
            self.frames.shrink_to(16);
        }
        Some(frame)
    }
}

fn split_prefix<'a>(input: &mut &'a [u8], max_length: usize) -> &'a [u8] {
    let (prefix, rest) = input.split_at(max_length.min(input.len()));
    *input = rest;
    prefix
}

fn validate_length(length: usize) -> Result<(), ConnectionError> {
    if length > MAX_FRAME_BYTES {
        return Err(ConnectionError::FrameTooLarge { length });
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use tuplelog_protocol::codec::{self, Payload};

    use super::*;

    fn push_copy(queue: &mut FrameQueue, frame: &[u8]) -> Result<(), ConnectionError> {
        queue.push(|buffer| {
            buffer.extend(frame);
            Vec::new()
        })
    }

    #[test]
    fn large_payloads_are_sent_in_place_without_a_copy() {
        let [small, large] = [10, SEGMENT_BYTES + 1].map(|length| Payload(vec![7; length].into()));
        let message = (1, &large, &small, &large, Bytes::from(vec![8; SEGMENT_BYTES]), &large);
        let (mut queue, mut decoder) = (FrameQueue::default(), FrameDecoder::default());
        push_copy(&mut queue, b"first").unwrap();
        decoder.push_bytes(&queue.peek_bytes()[..3]).unwrap();
        queue.consume_bytes(3);
        queue.push(|buffer| codec::encode_sharing_payloads(&message, buffer)).unwrap();
        let oversized = vec![&large; MAX_FRAME_BYTES / SEGMENT_BYTES];
        assert!(queue.push(|buffer| codec::encode_sharing_payloads(&oversized, buffer)).is_err());
        push_copy(&mut queue, b"last").unwrap();
        let is_shared = |segment: &&Segment| std::ptr::eq(segment.as_bytes(), &*large.0);
        assert_eq!(queue.segments.iter().filter(is_shared).count(), 3);
        while queue.queued_bytes() > 0 {
            decoder.push_bytes(queue.peek_bytes()).unwrap();
            queue.consume_bytes(queue.peek_bytes().len());
        }
        assert!(decoder.frames == ["first".into(), codec::encode(&message), "last".into()]);
    }

    #[test]
    fn frames_survive_any_fragmentation() {
        let mut random = fastrand::Rng::with_seed(1);
        let lengths = [0, 1, 3, 1000, 0, SEGMENT_BYTES, 7, 3 * SEGMENT_BYTES + 1, 0];
        let frames = lengths.map(|length| (0..length).map(|_| random.u8(..)).collect::<Vec<_>>());
        for max_step in [1, 5, 4096, usize::MAX] {
            let (mut queue, mut decoder) = (FrameQueue::default(), FrameDecoder::default());
            for frame in &frames {
                push_copy(&mut queue, frame).unwrap();
            }
            while queue.queued_bytes() > 0 {
                let step = random.usize(1..=max_step.min(queue.peek_bytes().len()));
                decoder.push_bytes(&queue.peek_bytes()[..step]).unwrap();
                queue.consume_bytes(step);
            }
            assert_eq!(std::iter::from_fn(|| decoder.pop_frame()).collect::<Vec<_>>(), frames);
            assert!(queue.segments.is_empty());
        }
    }

    #[test]
    fn declared_length_reserves_memory_only_as_bytes_arrive() {
        let mut decoder = FrameDecoder::default();
        decoder.push_bytes(&(MAX_FRAME_BYTES as u32).to_le_bytes()).unwrap();
        for _ in 0..1000 {
            decoder.push_bytes(&[0; 100]).unwrap();
            assert!(decoder.body.capacity() <= MAX_RESERVATION_FACTOR * decoder.body.len());
        }
    }

    #[test]
    fn oversized_frame_is_not_queued() {
        let mut queue = FrameQueue::default();
        push_copy(&mut queue, &[7]).unwrap();
        let result = push_copy(&mut queue, &vec![0; MAX_FRAME_BYTES + 1]);
        assert!(matches!(result, Err(ConnectionError::FrameTooLarge { .. })));
        assert_eq!(queue.peek_bytes(), [1, 0, 0, 0, 7]);
    }
}
