//! Reads a directory tree as it was at one instant, or fails.
//!
//! Two scans enclose the reads. Every change after the first scan shows in the second as another status
//! change time, because the reads start only when the clock of the file system has advanced. A file that
//! is open for writing at either scan is refused.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;
use rustix::fs::{AtFlags, CWD, FileType, Statx, StatxFlags};
use tuplelog_protocol::codec;
use tuplelog_protocol::ids::{Digest, DigestBuilder};
use tuplelog_protocol::limits::CHUNK_BYTES;
use tuplelog_transport::create_chunk;

use super::index::{Entry, EntryKind, Extent, Index, SET_ID_BITS};
use super::links::LinkTargets;
use super::name_path;
use crate::restart_file::WriterCheck;

/// The longest tick of the clock from which Linux takes timestamps, with a margin.
const CLOCK_TICK: Duration = Duration::from_millis(11);
/// That of a file system whose timestamps have no fraction, such as Lustre.
const COARSE_CLOCK_TICK: Duration = Duration::from_millis(1011);
const COPIED_BLOCK_BYTES: u64 = 64 << 20;

/// The time since the epoch at which the status of an entry last changed, by the clock of its file system.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ChangeTime(Duration);

impl From<&Statx> for ChangeTime {
    fn from(Statx { stx_ctime: time, .. }: &Statx) -> Self {
        Self(Duration::new(time.tv_sec.max(0) as u64, time.tv_nsec))
    }
}

/// Makes a network file system ask its server.
fn read_status(path: &Path) -> io::Result<Statx> {
    let flags = AtFlags::SYMLINK_NOFOLLOW | AtFlags::STATX_FORCE_SYNC;
    Ok(rustix::fs::statx(CWD, path, flags, StatxFlags::BASIC_STATS)?)
}

/// What changes with a write or a replacement of a file, but not with its mode, owner or number of names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WriteVersion {
    inode: u64,
    length: u64,
    modified_at: (i64, u32),
}

/// Returns those of `path` itself, if it is a symbolic link.
pub fn read_write_version(path: &Path) -> io::Result<(WriteVersion, ChangeTime)> {
    let status = read_status(path)?;
    let modified_at = (status.stx_mtime.tv_sec, status.stx_mtime.tv_nsec);
    Ok((
        WriteVersion { inode: status.stx_ino, length: status.stx_size, modified_at },
        (&status).into(),
    ))
}

/// What changes with every write, rename or replacement of an entry.
#[derive(Clone, Copy)]
struct Version {
    inode: u64,
    changed_at: ChangeTime,
    /// Whether it is a file with several names. Another program changes its status by adding or removing one, so
    /// only its length and modification time count.
    is_shared: bool,
}

fn is_same_entry(
    (old, old_version): (&Entry, &Version),
    (new, new_version): (&Entry, &Version),
) -> bool {
    let is_link = matches!(old.kind, EntryKind::SymbolicLink { .. });
    (&old.path, &old.kind, old.modified_at, old_version.inode)
        == (&new.path, &new.kind, new.modified_at, new_version.inode)
        && (is_link || old.mode == new.mode)
        && (old_version.is_shared
            || new_version.is_shared
            || old_version.changed_at == new_version.changed_at)
}

#[derive(Default)]
struct Scan {
    entries: Vec<Entry>,
    versions: Vec<Version>,
    /// The first entry of each file with several names, by its device and inode.
    linked_files: HashMap<(u32, u32, u64), usize>,
}

impl Scan {
    fn run(root: &Path) -> io::Result<Self> {
        let (mut scan, mut writers) = (Self::default(), WriterCheck::default());
        let mut pending = vec![PathBuf::new()];
        while let Some(path) = pending.pop() {
            let result = scan.add_entry(root, &path, &mut writers);
            let names = result.map_err(|cause| name_path(&path, &cause))?;
            pending.extend(names.into_iter().rev().map(|name| path.join(name)));
        }
        Ok(scan)
    }

    /// Returns the sorted names in `path`, if it is a directory.
    fn add_entry(
        &mut self,
        root: &Path,
        path: &Path,
        writers: &mut WriterCheck,
    ) -> io::Result<Vec<PathBuf>> {
        let absolute_path = root.join(path);
        let status = read_status(&absolute_path)?;
        let (mode, mut names) = (u32::from(status.stx_mode), Vec::new());
        let kind = match FileType::from_raw_mode(mode) {
            FileType::Directory => {
                for entry in fs::read_dir(&absolute_path)? {
                    names.push(PathBuf::from(entry?.file_name()));
                }
                names.sort();
                EntryKind::Directory
            }
            FileType::RegularFile if mode & SET_ID_BITS != 0 => {
                return Err(io::Error::other("it has the set-user-ID or set-group-ID bit"));
            }
            FileType::RegularFile => {
                writers.check_file(&open_file(&absolute_path)?)?;
                self.describe_file(&status)
            }
            FileType::Symlink => describe_link(root, &absolute_path)?,
            _ => return Err(io::Error::other("it is no regular file, directory or symbolic link")),
        };
        let Statx { stx_ino: inode, stx_mtime, .. } = status;
        let is_shared = status.stx_nlink > 1 && kind != EntryKind::Directory;
        self.versions.push(Version { inode, changed_at: (&status).into(), is_shared });
        self.entries.push(Entry {
            path: path.as_os_str().as_bytes().to_vec(),
            kind,
            mode: mode & 0o7777,
            modified_at: (stx_mtime.tv_sec, stx_mtime.tv_nsec),
        });
        Ok(names)
    }

    fn describe_file(&mut self, status: &Statx) -> EntryKind {
        let own_index = self.entries.len();
        if status.stx_nlink > 1 {
            let identity = (status.stx_dev_major, status.stx_dev_minor, status.stx_ino);
            let index = *self.linked_files.entry(identity).or_insert(own_index);
            if index != own_index {
                return EntryKind::HardLink { index };
            }
        }
        EntryKind::File { length: status.stx_size }
    }
}

fn describe_link(root: &Path, path: &Path) -> io::Result<EntryKind> {
    let target = fs::read_link(path)?;
    let is_inside = |ancestor: &Path| ancestor.canonicalize().is_ok_and(|path| path == root);
    if target.is_absolute() && target.ancestors().any(is_inside) {
        return Err(io::Error::other(format!(
            "its target {target:?} is an absolute path in the directory, which may be restored \
             elsewhere; make the link relative"
        )));
    }
    Ok(EntryKind::SymbolicLink { target: target.into_os_string().into_vec() })
}

/// A FIFO or a link may have replaced the file.
fn open_file(path: &Path) -> io::Result<File> {
    File::options().read(true).custom_flags(libc::O_NONBLOCK | libc::O_NOFOLLOW).open(path)
}

/// A tree between its two scans.
pub(super) struct Capture {
    /// It is canonical.
    pub root: PathBuf,
    index: Index,
    versions: Vec<Version>,
}

impl Capture {
    pub fn start(path: &Path) -> io::Result<Self> {
        let root = path.canonicalize()?;
        if !root.is_dir() {
            return Err(io::Error::other("it is not a directory"));
        }
        let Scan { entries, versions, .. } = Scan::run(&root)?;
        let is_coarse = versions.iter().all(|version| version.changed_at.0.subsec_nanos() == 0);
        std::thread::sleep(if is_coarse { COARSE_CLOCK_TICK } else { CLOCK_TICK });
        Ok(Self { root, index: Index::new(entries), versions })
    }

    /// Must precede the reads of a checkpoint.
    pub fn check_links(mut self, targets: &mut LinkTargets) -> io::Result<Self> {
        targets.check_saved_links(&self.root, &mut self.index.entries)?;
        Ok(Self { index: Index::new(self.index.entries), ..self })
    }

    pub fn get_length(&self) -> u64 {
        self.index.get_length()
    }

    pub fn check_not_newer(&self, ChangeTime(marked_at): ChangeTime) -> io::Result<()> {
        for (entry, version) in self.index.entries.iter().zip(&self.versions).rev() {
            // The creation of a marker changes its directory, which may get the later time of the two.
            let tolerance =
                if entry.kind == EntryKind::Directory { CLOCK_TICK } else { Duration::ZERO };
            let (seconds, nanoseconds) = entry.modified_at;
            let changed_at = match version.is_shared {
                true => version.changed_at.0.min(Duration::new(seconds.max(0) as u64, nanoseconds)),
                false => version.changed_at.0,
            };
            if changed_at > marked_at + tolerance {
                return Err(name_path(
                    entry.get_path(),
                    &io::Error::other("it is newer than the marker"),
                ));
            }
        }
        Ok(())
    }

    /// Returns `length` bytes of the stored form. The read of its end fails unless the tree is unchanged.
    pub fn read_range(&self, start: u64, length: usize) -> io::Result<Bytes> {
        create_chunk(length, |buffer| self.fill_range(start, buffer))
    }

    fn fill_range(&self, start: u64, buffer: &mut [u8]) -> io::Result<()> {
        let end = start + buffer.len() as u64;
        let header = self.index.header.get(start as usize..).unwrap_or_default();
        let mut filled_length = header.len().min(buffer.len());
        buffer[..filled_length].copy_from_slice(&header[..filled_length]);
        let extents = &self.index.extents;
        let extents = extents[extents.partition_point(|extent| extent.end <= start)..].iter();
        for extent in extents.take_while(|extent| extent.start < end) {
            let (first, last) = (extent.start.max(start), extent.end.min(end));
            let range = (first - start) as usize..(last - start) as usize;
            buffer[std::mem::replace(&mut filled_length, range.end)..range.start].fill(0);
            let destination = &mut buffer[range];
            self.read_file(extent, |file| file.read_exact_at(destination, first - extent.start))?;
        }
        buffer[filled_length..].fill(0);
        if end == self.get_length() { self.check_unchanged() } else { Ok(()) }
    }

    /// Writes the stored form to the empty `snapshot`, within the kernel or the file server.
    /// `report_progress` follows each block, and may cancel the copy.
    pub fn copy_to_file(
        &self,
        mut snapshot: &File,
        report_progress: impl Fn() -> io::Result<()>,
    ) -> io::Result<()> {
        snapshot.write_all_at(&self.index.header, 0)?;
        for extent in &self.index.extents {
            snapshot.seek(SeekFrom::Start(extent.start))?;
            self.read_file(extent, |file| {
                for start in (extent.start..extent.end).step_by(COPIED_BLOCK_BYTES as usize) {
                    let length = COPIED_BLOCK_BYTES.min(extent.end - start);
                    if io::copy(&mut file.take(length), &mut snapshot)? != length {
                        return Err(io::ErrorKind::UnexpectedEof.into());
                    }
                    report_progress()?;
                }
                Ok(())
            })?;
        }
        super::close_file(snapshot.try_clone()?)?;
        self.check_unchanged()
    }

    /// Returns a digest of the names and the contents, without modes and times.
    pub fn compute_digest(&self) -> io::Result<Digest> {
        let (mut digest, mut buffer) = (DigestBuilder::default(), vec![0; CHUNK_BYTES]);
        for Entry { path, kind, .. } in &self.index.entries {
            digest.update(&codec::encode(&(path, kind)));
        }
        for extent in &self.index.extents {
            for start in (extent.start..extent.end).step_by(CHUNK_BYTES) {
                let block = &mut buffer[..CHUNK_BYTES.min((extent.end - start) as usize)];
                self.read_file(extent, |file| file.read_exact_at(block, start - extent.start))?;
                digest.update(block);
            }
        }
        Ok(digest.finish())
    }

    fn read_file(
        &self,
        extent: &Extent,
        read: impl FnOnce(&File) -> io::Result<()>,
    ) -> io::Result<()> {
        let path = self.index.entries[extent.entry_index].get_path();
        let result = open_file(&self.root.join(path)).and_then(|file| read(&file));
        result.or_else(|cause| self.check_unchanged().and(Err(name_path(path, &cause))))
    }

    fn check_unchanged(&self) -> io::Result<()> {
        let scan = Scan::run(&self.root)?;
        let pairs = (self.index.entries.iter().zip(&self.versions))
            .zip(scan.entries.iter().zip(&scan.versions));
        let mut differences = pairs.filter(|&(old, new)| !is_same_entry(old, new)).peekable();
        if differences.peek().is_none() && scan.entries.len() == self.versions.len() {
            return Ok(());
        }
        // The last difference is an entry itself, and not the directory that contains it.
        let changed = differences.rfind(|(old, new)| old.0.path == new.0.path);
        let path = changed.map_or(Path::new(""), |(old, _)| old.0.get_path());
        Err(name_path(
            path,
            &io::Error::other("it changed while it was read; finish writing it first"),
        ))
    }
}
