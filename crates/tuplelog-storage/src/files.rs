//! The files of a log and their life cycle.

use std::collections::{BTreeMap, BTreeSet};

use crate::format::{FileId, FileKind};
use crate::types::WriteTicket;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FileState {
    /// It may be referenced.
    Active,
    /// Nothing in memory refers to it. Once the ticket is durable, nothing on disk does.
    Unreferenced(WriteTicket),
    /// It is waiting to become the next segment.
    Recyclable,
    /// A job is removing it.
    Removing,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct FileInfo {
    pub state: FileState,
    /// An estimate while a job is writing the file.
    pub length: u64,
    /// Where the frames end, for a sealed segment with entries that recovery would need.
    pub frames_end: u32,
}

#[derive(Default)]
pub(crate) struct FileSet {
    files: BTreeMap<FileId, FileInfo>,
    /// The highest number so far, by kind.
    last_numbers: [u32; FileKind::ALL.len()],
    total_bytes: u64,
    recyclable_files: BTreeSet<FileId>,
    /// The files that were added since [`Self::take_new_files`].
    new_files: Vec<FileId>,
}

impl FileSet {
    pub(crate) fn get_total_bytes(&self) -> u64 {
        self.total_bytes
    }

    pub(crate) fn get(&self, file: FileId) -> Option<&FileInfo> {
        self.files.get(&file)
    }

    pub(crate) fn iter(&self) -> impl DoubleEndedIterator<Item = (FileId, FileInfo)> {
        self.files.iter().map(|(file, info)| (*file, *info))
    }

    /// Lists the files that can become the next segment.
    pub(crate) fn list_recyclable(&self) -> impl Iterator<Item = (FileId, FileInfo)> {
        self.recyclable_files.iter().map(|file| (*file, self.files[file]))
    }

    pub(crate) fn take_new_files(&mut self) -> Vec<FileId> {
        std::mem::take(&mut self.new_files)
    }

    /// Adds a file that exists on disk.
    pub(crate) fn insert(&mut self, file: FileId, length: u64) {
        let last_number = &mut self.last_numbers[file.kind() as usize];
        *last_number = file.number().max(*last_number);
        self.total_bytes += length;
        self.new_files.push(file);
        self.files.insert(file, FileInfo { state: FileState::Active, length, frames_end: 0 });
    }

    /// Adds a file that a job is about to create.
    pub(crate) fn allocate_id(&mut self, kind: FileKind, length: u64) -> FileId {
        let file = FileId::new(kind, self.last_numbers[kind as usize] + 1);
        self.insert(file, length);
        file
    }

    pub(crate) fn remove(&mut self, file: FileId) {
        self.recyclable_files.remove(&file);
        self.total_bytes -= self.files.remove(&file).map_or(0, |info| info.length);
    }

    pub(crate) fn set_length(&mut self, file: FileId, length: u64) {
        let old_length = std::mem::replace(&mut self.get_mut(file).length, length);
        self.total_bytes = self.total_bytes - old_length + length;
    }

    pub(crate) fn set_state(&mut self, file: FileId, state: FileState) {
        self.get_mut(file).state = state;
        match state {
            FileState::Recyclable => self.recyclable_files.insert(file),
            _ => self.recyclable_files.remove(&file),
        };
    }

    pub(crate) fn set_frames_end(&mut self, file: FileId, frames_end: u32) {
        self.get_mut(file).frames_end = frames_end;
    }

    fn get_mut(&mut self, file: FileId) -> &mut FileInfo {
        self.files.get_mut(&file).unwrap_or_else(|| panic!("{file} is not a file of the log"))
    }
}
