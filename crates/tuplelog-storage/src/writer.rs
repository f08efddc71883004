//! Group commit: the frames that wait for the disk, and the job that writes one.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::disk::{AlignedBuffer, sync_directory};
use crate::error::{IoError, Operation, is_out_of_space};
use crate::format::frame::{FrameId, encode_frame};
use crate::format::record::Record;
use crate::format::rollback_marker::RollbackMarker;
use crate::format::{ENVELOPE_BYTES, FileId, Location};
use crate::fs::{BLOCK_BYTES, File, FileSystem};
use crate::ownership::Ownership;
use crate::types::{LogMark, Trust, WriteTicket};

/// Bounds the write buffer, and the wait of the first ticket in a frame.
const MAX_FRAME_BYTES: usize = 16 << 20;

/// How the file of a new segment comes to exist.
#[derive(Clone, Copy)]
pub(crate) enum SegmentSource {
    Create { length: u64 },
    Rename(FileId),
}

pub(crate) struct Frame {
    pub location: Location,
    /// The length without padding.
    length: usize,
    records: Vec<Record>,
    pub last_ticket: WriteTicket,
    /// For the first frame of a segment, until the file exists.
    source: Option<SegmentSource>,
}

impl Frame {
    pub(crate) fn get_padded_length(&self) -> usize {
        self.length.next_multiple_of(BLOCK_BYTES)
    }
}

/// The frames that no job has written. Each location is final as soon as a record is pushed.
#[derive(Default)]
pub(crate) struct FrameQueue {
    sealed: VecDeque<Frame>,
    /// The frame that accepts records. It follows the sealed ones.
    open: Option<Frame>,
    /// The start of the open frame, or of the next one.
    position: Location,
    head_length: u64,
    head_frame_count: u64,
    last_ticket: WriteTicket,
}

impl FrameQueue {
    /// Starts at `position`, in a segment that accepts nothing more.
    pub(crate) fn new(position: Location) -> Self {
        Self { position, ..Self::default() }
    }

    pub(crate) fn get_last_ticket(&self) -> WriteTicket {
        self.last_ticket
    }

    pub(crate) fn get_head_segment(&self) -> FileId {
        self.position.file
    }

    pub(crate) fn is_head_half_full(&self) -> bool {
        u64::from(self.position.offset) > self.head_length / 2
    }

    /// Returns whether the frames of the head segment are so small that the latency of a sync matters
    /// more than bandwidth.
    pub(crate) fn has_small_frames(&self) -> bool {
        u64::from(self.position.offset) < self.head_frame_count * (128 << 10)
    }

    /// Returns whether the next frame to write still accepts records.
    pub(crate) fn is_next_frame_open(&self) -> bool {
        self.sealed.is_empty() && self.open.is_some()
    }

    /// Prepares for records of `length` bytes that must share a frame. Returns false if the head
    /// segment has no capacity for them.
    pub(crate) fn reserve(&mut self, length: usize) -> bool {
        if self.open.as_ref().is_some_and(|frame| frame.length + length > MAX_FRAME_BYTES) {
            self.seal_frame();
        }
        let frame_length = self.open.as_ref().map_or(ENVELOPE_BYTES, |frame| frame.length);
        u64::from(self.position.offset) + (frame_length + length) as u64 <= self.head_length
    }

    /// Lengthens the head segment for `length` more bytes, if its first frame is still open and the
    /// result is at most `max_length`. Returns the new length.
    pub(crate) fn extend_segment(&mut self, length: usize, max_length: u64) -> Option<u64> {
        let frame = self.open.as_ref().filter(|frame| frame.location.offset == 0)?;
        let new_length = (frame.length + length).next_multiple_of(BLOCK_BYTES) as u64;
        self.head_length = Some(new_length).filter(|_| new_length <= max_length)?;
        Some(new_length)
    }

    /// Closes the head segment and returns the end of its frames.
    pub(crate) fn seal_segment(&mut self) -> Location {
        self.seal_frame();
        self.position
    }

    pub(crate) fn start_segment(&mut self, file: FileId, length: u64, source: SegmentSource) {
        self.position = Location { file, offset: 0 };
        (self.head_length, self.head_frame_count) = (length, 0);
        self.get_open_frame().source = Some(source);
    }

    /// Adds `record` to the open frame and returns its location.
    pub(crate) fn push_record(&mut self, record: Record) -> Location {
        let frame = self.get_open_frame();
        let location = frame.location.advance(frame.length);
        frame.length += record.get_encoded_length();
        frame.records.push(record);
        location
    }

    /// Returns a new ticket that covers every record so far.
    pub(crate) fn issue_ticket(&mut self) -> WriteTicket {
        self.last_ticket.0 += 1;
        self.get_open_frame().last_ticket = self.last_ticket;
        self.last_ticket
    }

    pub(crate) fn pop_frame(&mut self) -> Option<Frame> {
        if self.sealed.is_empty() {
            self.seal_frame();
        }
        self.sealed.pop_front()
    }

    /// Takes back a frame whose write has to be repeated.
    pub(crate) fn restore_frame(&mut self, frame: Frame) {
        self.sealed.push_front(frame);
    }

    fn get_open_frame(&mut self) -> &mut Frame {
        self.open.get_or_insert_with(|| Frame {
            location: self.position,
            length: ENVELOPE_BYTES,
            records: Vec::new(),
            last_ticket: self.last_ticket,
            source: None,
        })
    }

    fn seal_frame(&mut self) {
        if let Some(frame) = self.open.take() {
            self.position = self.position.advance(frame.get_padded_length());
            self.head_frame_count += 1;
            self.sealed.push_back(frame);
        }
    }
}

/// The resources for writing frames. They move into each job and back, so only one is in flight.
pub(crate) struct FrameWriter {
    ownership: Arc<Ownership>,
    salt: u64,
    rollback_marker: RollbackMarker,
    head: Option<Box<dyn File>>,
    buffer: AlignedBuffer,
}

impl FrameWriter {
    pub(crate) fn new(
        ownership: Arc<Ownership>,
        salt: u64,
        rollback_marker: RollbackMarker,
    ) -> Self {
        Self { ownership, salt, rollback_marker, head: None, buffer: AlignedBuffer::default() }
    }

    /// Writes and syncs `frame`, then raises the rollback marker to `mark`. May be repeated after
    /// an error.
    pub(crate) fn write_frame(
        &mut self,
        file_system: &dyn FileSystem,
        frame: &mut Frame,
        mark: LogMark,
        trust: Trust,
    ) -> Result<(), IoError> {
        let result = self.append_frame(file_system, frame, mark);
        // Only a check after the sync proves that every successor recovers the frame.
        self.ownership.check().and(result)?;
        self.rollback_marker = RollbackMarker { mark, trust, ..self.rollback_marker };
        self.rollback_marker.write(file_system);
        Ok(())
    }

    fn append_frame(
        &mut self,
        file_system: &dyn FileSystem,
        frame: &mut Frame,
        mark: LogMark,
    ) -> Result<(), IoError> {
        let Location { file, offset } = frame.location;
        if offset == 0 {
            self.head = Some(open_segment(file_system, file, &mut frame.source)?);
        }
        let head = self.head.as_ref().expect("the first frame of a boot starts a segment");
        let blocks = self.buffer.get_slice(frame.get_padded_length());
        let id = FrameId { salt: self.salt, location: frame.location, mark };
        encode_frame(id, &frame.records, blocks);
        let result = (head.write_at(offset.into(), blocks).map_err(Operation::Write.on(file)))
            .and_then(|()| head.sync().map_err(Operation::Sync.on(file)));
        // A write that found no space is repeated, and a marker on disk may then lag behind it.
        if result.as_ref().is_err_and(|error| !error.is_out_of_space()) {
            self.rollback_marker.failed_frame = Some(frame.location);
            self.rollback_marker.write(file_system);
        }
        result
    }
}

/// The name is durable before the first write, so a file never has frames under an older name.
fn open_segment(
    file_system: &dyn FileSystem,
    file: FileId,
    source: &mut Option<SegmentSource>,
) -> Result<Box<dyn File>, IoError> {
    let name = file.to_string();
    match *source {
        Some(SegmentSource::Create { length }) => {
            file_system.create_file(&name).and_then(|segment| match segment.allocate(length) {
                // The next frames may still fit, and they may be the ones that free space.
                Err(error) if is_out_of_space(&error) => Ok(()),
                result => result,
            })
        }
        Some(SegmentSource::Rename(old)) => file_system.rename_file(&old.to_string(), &name),
        None => Ok(()),
    }
    .map_err(Operation::Write.on(file))?;
    *source = None;
    sync_directory(file_system)?;
    file_system.open_file(&name).map_err(Operation::Write.on(file))
}
