//! Unaligned reads and streaming writes over the aligned interface of [`FileSystem`].

use std::io;

use bytes::Bytes;
use crc_fast::{CrcAlgorithm, Digest};

use crate::error::{IoError, Operation, ReadError};
use crate::format::{Extent, FileId, compute_checksum};
use crate::fs::{BLOCK_BYTES, File, FileSystem, LogUsage, ignore_not_found};
use crate::table::PayloadSlot;

/// Reading through a gap of this size is cheaper than a second request.
const MAX_GAP_BYTES: u64 = 64 << 10;
const MAX_MERGED_READ_BYTES: u64 = 8 << 20;
const STREAM_BUFFER_BYTES: usize = 1 << 20;

/// Reusable memory at a block-aligned address.
#[derive(Default)]
pub(crate) struct AlignedBuffer(Vec<u8>);

impl AlignedBuffer {
    /// Returns `length` bytes. Their content is kept unless the buffer has to grow.
    pub(crate) fn get_slice(&mut self, length: usize) -> &mut [u8] {
        if self.0.len() < length + BLOCK_BYTES {
            self.0 = vec![0; (length + BLOCK_BYTES).max(self.0.len() * 3 / 2)];
        }
        let start = self.get_start();
        &mut self.0[start..start + length]
    }

    fn get_start(&self) -> usize {
        self.0.as_ptr().addr().wrapping_neg() % BLOCK_BYTES
    }
}

/// Reads `length` bytes of `file` from `offset`.
pub(crate) fn read_range(
    file_system: &dyn FileSystem,
    file: FileId,
    offset: u64,
    length: usize,
) -> io::Result<Bytes> {
    let skipped_length = offset as usize % BLOCK_BYTES;
    let mut buffer = AlignedBuffer::default();
    let blocks = buffer.get_slice((skipped_length + length).next_multiple_of(BLOCK_BYTES));
    file_system.open_file(&file.to_string())?.read_at(offset - skipped_length as u64, blocks)?;
    let start = buffer.get_start() + skipped_length;
    Ok(Bytes::from(buffer.0).slice(start..start + length))
}

/// Reads each extent. Extents that follow each other closely share one request and one buffer.
pub(crate) fn read_extents(
    file_system: &dyn FileSystem,
    mut extents: &[Extent],
) -> Vec<Result<Bytes, ReadError>> {
    let mut results = Vec::with_capacity(extents.len());
    while let Some(first) = extents.first() {
        let (file, start) = (first.location.file, u64::from(first.location.offset));
        let is_adjacent = |pair: &&[Extent]| {
            let gap = u64::from(pair[1].location.offset).checked_sub(pair[0].get_end_offset());
            pair[1].location.file == file
                && gap.is_some_and(|gap| gap <= MAX_GAP_BYTES)
                && pair[1].get_end_offset() - start <= MAX_MERGED_READ_BYTES
        };
        let (group, rest) =
            extents.split_at(1 + extents.windows(2).take_while(is_adjacent).count());
        let length = group[group.len() - 1].get_end_offset() - start;
        let span = read_range(file_system, file, start, length as usize);
        results.extend(group.iter().map(|extent| {
            let span = span.as_ref().map_err(|error| ReadError::Io(error.kind()))?;
            let offset = (u64::from(extent.location.offset) - start) as usize;
            Ok(span.slice(offset..offset + extent.length as usize))
        }));
        extents = rest;
    }
    results
}

/// Reads each payload and verifies its checksum.
pub(crate) fn read_slots(
    file_system: &dyn FileSystem,
    slots: &[PayloadSlot],
) -> Vec<Result<Bytes, ReadError>> {
    let extents: Vec<Extent> = slots.iter().map(|slot| slot.extent).collect();
    let verify = |(slot, result): (&PayloadSlot, Result<Bytes, ReadError>)| match result {
        Ok(bytes) if compute_checksum(&bytes) != slot.checksum => Err(ReadError::Corrupt),
        result => result,
    };
    slots.iter().zip(read_extents(file_system, &extents)).map(verify).collect()
}

/// Buffers a stream into whole blocks of a new file.
pub(crate) struct FileWriter {
    file: Box<dyn File>,
    buffer: AlignedBuffer,
    capacity: usize,
    buffered_length: usize,
    written_length: u64,
    digest: Digest,
}

impl FileWriter {
    /// Pads the buffered bytes to a block and writes them.
    fn write_buffer(&mut self) -> io::Result<()> {
        let blocks = self.buffer.get_slice(self.buffered_length.next_multiple_of(BLOCK_BYTES));
        blocks[self.buffered_length..].fill(0);
        self.file.write_at(self.written_length, blocks)?;
        self.digest.update(&blocks[..self.buffered_length]);
        self.written_length += std::mem::take(&mut self.buffered_length) as u64;
        Ok(())
    }
}

impl io::Write for FileWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.buffered_length == self.capacity {
            self.write_buffer()?;
            self.capacity = STREAM_BUFFER_BYTES;
        }
        let free = &mut self.buffer.get_slice(self.capacity)[self.buffered_length..];
        let length = free.len().min(bytes.len());
        free[..length].copy_from_slice(&bytes[..length]);
        self.buffered_length += length;
        Ok(length)
    }

    /// Does nothing: only the last block of a file may be partial.
    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Creates `file` with the output of `write_content` and makes it and its name durable. Returns the
/// length of the content and its checksum.
pub(crate) fn write_file(
    file_system: &dyn FileSystem,
    file: FileId,
    write_content: impl FnOnce(&mut FileWriter) -> io::Result<()>,
) -> Result<(u64, u32), IoError> {
    let mut writer = FileWriter {
        file: file_system.create_file(&file.to_string()).map_err(Operation::Write.on(file))?,
        buffer: AlignedBuffer::default(),
        // Most snapshots are small, and fresh memory is slow to touch.
        capacity: 8 * BLOCK_BYTES,
        buffered_length: 0,
        written_length: 0,
        digest: Digest::new(CrcAlgorithm::Crc32Iscsi),
    };
    write_content(&mut writer)
        .and_then(|()| writer.write_buffer())
        .map_err(Operation::Write.on(file))?;
    writer.file.sync().map_err(Operation::Sync.on(file))?;
    sync_directory(file_system)?;
    Ok((writer.written_length, writer.digest.finalize() as u32))
}

/// Creates `file` durably with `length` bytes that read as zeros, without writing them.
pub(crate) fn allocate_file(
    file_system: &dyn FileSystem,
    file: FileId,
    length: u64,
) -> Result<(), IoError> {
    let handle = file_system.create_file(&file.to_string()).map_err(Operation::Write.on(file))?;
    handle.allocate(length).map_err(Operation::Write.on(file))?;
    handle.sync().map_err(Operation::Sync.on(file))?;
    sync_directory(file_system)
}

/// Removes `files` durably. A file that does not exist is not an error.
pub(crate) fn remove_files(file_system: &dyn FileSystem, files: &[FileId]) -> Result<(), IoError> {
    for file in files {
        ignore_not_found(file_system.remove_file(&file.to_string()))
            .map_err(Operation::Remove.on(file))?;
    }
    sync_directory(file_system)
}

pub(crate) fn sync_directory(file_system: &dyn FileSystem) -> Result<(), IoError> {
    file_system.sync_directory().map_err(Operation::Sync.on("the log directory"))
}

pub(crate) fn sync_rollback_marker(file_system: &dyn FileSystem) -> Result<(), IoError> {
    file_system.sync_rollback_marker().map_err(Operation::Sync.on("the rollback marker"))
}

pub(crate) fn measure_free_bytes(
    file_system: &dyn FileSystem,
    usage: LogUsage,
) -> Result<u64, IoError> {
    file_system
        .measure_free_bytes(usage)
        .map_err(Operation::Read.on("the free space of the log directory"))
}
