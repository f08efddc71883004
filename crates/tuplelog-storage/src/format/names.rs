//! The names in the directory of a log, which carry the epoch of the owner that created them.

use std::fmt;

use super::{FileId, FileKind, Location};

/// Returns whether `name` is that of a segment, pack, snapshot or spare. A log always has one.
pub fn is_log_file_name(name: &str) -> bool {
    FileName::parse(name).is_some()
}

/// Returns whether an open of the log may need the file `name`, which a backup therefore copies.
pub fn is_recovery_file_name(name: &str) -> bool {
    FileName::parse(name).is_some_and(|name| name.file.kind() != FileKind::Spare)
        || Seal::parse(name).is_some()
}

/// The name of a file on disk: `NUMBER-EPOCH.KIND`, or `NUMBER.KIND` for epoch 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct FileName {
    pub file: FileId,
    pub epoch: u64,
}

impl FileName {
    /// Returns `None` for the name of a file that is no part of a log.
    pub(crate) fn parse(name: &str) -> Option<Self> {
        let (stem, extension) = name.split_once('.')?;
        let (number, epoch) = stem.split_once('-').unwrap_or((stem, "0"));
        let file = FileId::parse_name(&format!("{number}.{extension}"))?;
        Some(Self { file, epoch: epoch.parse().ok()? }).filter(|own| own.to_string() == name)
    }
}

impl fmt::Display for FileName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { file, epoch } = self;
        match epoch {
            0 => file.fmt(formatter),
            _ => write!(formatter, "{:010}-{epoch}.{}", file.number(), file.kind().get_extension()),
        }
    }
}

/// States that the frames of the epochs before `epoch` end at `end`. It is the empty file
/// `EPOCH-SEGMENT-OFFSET.seal`, so it appears atomically and needs no free block.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Seal {
    pub epoch: u64,
    pub end: Location,
}

impl Seal {
    pub(crate) fn parse(name: &str) -> Option<Self> {
        let (epoch, end) = name.strip_suffix(".seal")?.split_once('-')?;
        let (segment, offset) = end.split_once('-')?;
        let end = Location { file: FileId(segment.parse().ok()?), offset: offset.parse().ok()? };
        Some(Self { epoch: epoch.parse().ok()?, end })
    }

    /// Returns whether `name` is a segment that an earlier epoch started after the end.
    pub(crate) fn excludes_file(self, name: FileName) -> bool {
        name.file.kind() == FileKind::Segment
            && name.epoch < self.epoch
            && name.file > self.end.file
    }
}

impl fmt::Display for Seal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}-{}.seal", self.epoch, self.end.file.0, self.end.offset)
    }
}
