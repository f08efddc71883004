//! Where the rollback marker of a [`RealFileSystem`](super::RealFileSystem) is kept.

use std::path::{Path, PathBuf};
use std::{fs, io};

use memmap2::{MmapMut, MmapOptions};
use parking_lot::Mutex;

use super::{ROLLBACK_MARKER_BYTES, is_not_found};
use crate::marker_directory::{CleanupScope, remove_unused_segments};
use crate::marker_segment::MarkerSegment;
use crate::ownership_epoch::OwnershipEpoch;

type Content = [u8; ROLLBACK_MARKER_BYTES];

/// What holds a rollback marker.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MarkerMedium {
    /// A [`MarkerSegment`], which the marker file names. It can vouch for a log.
    Segment,
    /// The marker file. It survives a reboot, but may be restored with its log, so it suits only a
    /// log that serves without a marker too.
    File,
}

enum Memory {
    /// No later open finds it.
    Private(Content),
    Segment(MarkerSegment),
    File(MmapMut),
}

impl Memory {
    fn read_content(&self) -> Content {
        match self {
            Self::Private(content) => *content,
            Self::Segment(segment) => segment.read_marker(),
            Self::File(mapping) => mapping[..].try_into().expect("the mapping has this length"),
        }
    }
}

pub(super) struct RealMarker {
    /// The absolute path of the marker file. Without one, the marker is missing at each open.
    file: Option<(PathBuf, MarkerMedium)>,
    memory: Mutex<Memory>,
    /// The mapped file. It has its own lock, because the log writer must not wait for a sync.
    mapped_file: Mutex<Option<fs::File>>,
}

impl RealMarker {
    pub fn new(file: Option<(PathBuf, MarkerMedium)>) -> Self {
        Self { file, memory: Memory::Private([0; _]).into(), mapped_file: Mutex::default() }
    }

    pub fn get_path(&self) -> Option<&Path> {
        self.file.as_ref().map(|(path, _)| path.as_path())
    }

    /// Continues from the stored marker, in memory that no owner before `epoch` has mapped.
    pub fn detach(&self, epoch: &OwnershipEpoch) -> io::Result<()> {
        let Some((path, medium)) = &self.file else { return Ok(()) };
        epoch.cancel_replacements(path)?;
        let mut memory = self.memory.lock();
        if *medium == MarkerMedium::File {
            *memory = self.create_file(path, epoch, &read_marker_file(path)?)?;
            return Ok(());
        }
        let previous = MarkerSegment::open(path)?;
        let content = previous.as_ref().map_or([0; _], MarkerSegment::read_marker);
        *memory = match create_segment(path, &content) {
            Ok(segment) => publish_segment(path, epoch, segment)?,
            // The log serves, and `restore` tries again.
            Err(_) => epoch.replace_file(path, &[]).map(|_| Memory::Private(content))?,
        };
        // It receives no further mark, so with a copy of its file it would vouch for an old log. It is
        // not that of a successor, because `epoch` was checked after the file was read.
        if let Some(previous) = previous {
            previous.remove();
        }
        Ok(())
    }

    /// Returns whether the next open would not find the marker.
    pub fn is_removed(&self) -> io::Result<bool> {
        let Some(path) = self.get_path() else { return Ok(false) };
        let is_memory_removed = match &*self.memory.lock() {
            Memory::Private(_) => true,
            Memory::Segment(segment) => segment.is_removed()?,
            Memory::File(_) => false,
        };
        Ok(is_memory_removed || !path.try_exists()?)
    }

    /// Stores the marker again after [`Self::is_removed`].
    pub fn restore(&self, epoch: &OwnershipEpoch) -> io::Result<()> {
        let Some((path, medium)) = &self.file else { return Ok(()) };
        if *medium == MarkerMedium::File {
            // The log writer waits meanwhile, so the new file misses no mark.
            let mut memory = self.memory.lock();
            *memory = self.create_file(path, epoch, &memory.read_content())?;
            return Ok(());
        }
        let mut segment = create_segment(path, &[0; _])?;
        let mut memory = self.memory.lock();
        segment.write_marker(0, &memory.read_content());
        let published = publish_segment(path, epoch, segment)?;
        if let Memory::Segment(previous) = std::mem::replace(&mut *memory, published) {
            previous.remove();
        }
        Ok(())
    }

    pub fn read_content(&self) -> Content {
        self.memory.lock().read_content()
    }

    pub fn write_bytes(&self, offset: usize, bytes: &[u8]) {
        match &mut *self.memory.lock() {
            Memory::Private(content) => content[offset..][..bytes.len()].copy_from_slice(bytes),
            Memory::Segment(segment) => segment.write_marker(offset, bytes),
            Memory::File(mapping) => mapping[offset..][..bytes.len()].copy_from_slice(bytes),
        }
    }

    pub fn sync(&self) -> io::Result<()> {
        // This covers the mapped page too.
        self.mapped_file.lock().as_ref().map_or(Ok(()), fs::File::sync_data)
    }

    /// Replaces the marker file by a new one with `content`, and maps that. The write allocates its
    /// block, so a store through the mapping cannot run out of space.
    fn create_file(
        &self,
        path: &Path,
        epoch: &OwnershipEpoch,
        content: &Content,
    ) -> io::Result<Memory> {
        let file = epoch.replace_file(path, content)?;
        // SAFETY: the file has `ROLLBACK_MARKER_BYTES`. No other server changes it: each writes only
        // the copy that it has created.
        let mapping = unsafe { MmapOptions::new().len(ROLLBACK_MARKER_BYTES).map_mut(&file) };
        // A marker that receives no further mark would vouch for an old copy.
        let mapping = mapping.inspect_err(|_| drop(file.set_len(0)))?;
        *self.mapped_file.lock() = Some(file);
        Ok(Memory::File(mapping))
    }
}

fn create_segment(path: &Path, content: &Content) -> io::Result<MarkerSegment> {
    match MarkerSegment::create(path, content) {
        Err(cause) if cause.kind() == io::ErrorKind::StorageFull => {
            remove_unused_segments(CleanupScope::AllMountNamespaces)?;
            MarkerSegment::create(path, content).map_err(|cause| {
                let remedy = "raise kernel.shmmni, or remove segments with `ipcrm`";
                io::Error::other(format!("no shared memory segment is free ({cause}); {remedy}"))
            })
        }
        result => result,
    }
}

/// Makes the marker file at `path` name `segment`.
fn publish_segment(
    path: &Path,
    epoch: &OwnershipEpoch,
    segment: MarkerSegment,
) -> io::Result<Memory> {
    match epoch.replace_file(path, segment.format_reference().as_bytes()) {
        Ok(_) => Ok(Memory::Segment(segment)),
        Err(cause) => {
            segment.remove();
            Err(cause)
        }
    }
}

/// Returns the content of the segment that the marker file at `path` names, or else that of the file.
pub(crate) fn read_stored_marker(path: &Path) -> io::Result<Content> {
    match MarkerSegment::open(path)? {
        Some(segment) => Ok(segment.read_marker()),
        None => read_marker_file(path),
    }
}

/// Returns zeros if there is no file at `path`.
fn read_marker_file(path: &Path) -> io::Result<Content> {
    let mut content = match fs::read(path) {
        Err(error) if is_not_found(&error) => Vec::new(),
        result => result?,
    };
    content.resize(ROLLBACK_MARKER_BYTES, 0);
    Ok(content.try_into().expect("the content has this length"))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A marker file in a temporary directory. Its segment is removed with it.
    struct MarkerFile(tempfile::TempDir);

    impl MarkerFile {
        fn get_path(&self) -> PathBuf {
            self.0.path().join("marker")
        }

        fn open_marker(&self) -> (RealMarker, OwnershipEpoch) {
            let marker = RealMarker::new(Some((self.get_path(), MarkerMedium::Segment)));
            let epoch = OwnershipEpoch::acquire(&self.0.path()).unwrap();
            marker.detach(&epoch).unwrap();
            (marker, epoch)
        }
    }

    impl Drop for MarkerFile {
        fn drop(&mut self) {
            crate::marker_directory::remove_markers(self.0.path(), |_| true).unwrap();
        }
    }

    #[test]
    fn copy_of_a_marker_file_yields_the_newest_mark_or_none() {
        let file = MarkerFile(tempfile::tempdir().unwrap());
        let (first, _) = file.open_marker();
        first.write_bytes(0, &[1]);
        let copy = fs::read(file.get_path()).unwrap();
        first.write_bytes(0, &[2]);
        fs::write(file.get_path(), &copy).unwrap();
        let (second, _) = file.open_marker();
        assert_eq!(second.read_content()[0], 2);

        // `first` is still attached, as a paused predecessor is.
        first.write_bytes(0, &[3]);
        assert_eq!(second.read_content()[0], 2);
        MarkerSegment::open(&file.get_path()).unwrap().unwrap().remove();
        fs::write(file.get_path(), &copy).unwrap();
        assert_eq!(file.open_marker().0.read_content(), [0; _]);
    }

    #[test]
    fn marker_whose_segment_or_file_was_removed_is_restored_with_its_mark() {
        let file = MarkerFile(tempfile::tempdir().unwrap());
        let (marker, epoch) = file.open_marker();
        marker.write_bytes(0, &[7]);
        let removals: [fn(&Path); 2] = [
            |path| MarkerSegment::open(path).unwrap().unwrap().remove(),
            |path| fs::remove_file(path).unwrap(),
        ];
        for remove in removals {
            assert!(!marker.is_removed().unwrap());
            remove(&file.get_path());
            assert!(marker.is_removed().unwrap());
            marker.restore(&epoch).unwrap();
        }
        drop(marker);
        assert_eq!(file.open_marker().0.read_content()[0], 7);
    }

    #[test]
    fn marker_file_that_holds_a_mark_counts_as_missing() {
        let file = MarkerFile(tempfile::tempdir().unwrap());
        fs::write(file.get_path(), [0xff; ROLLBACK_MARKER_BYTES + 8]).unwrap();
        assert_eq!(file.open_marker().0.read_content(), [0; _]);
    }
}
