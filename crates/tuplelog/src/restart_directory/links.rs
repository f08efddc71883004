//! The symbolic links that lead out of a tree. A checkpoint has only their text, so a restore gives the saved
//! state only if their targets still exist, and are unchanged.

use std::collections::{HashMap, HashSet, VecDeque};
use std::ffi::OsStr;
use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rustix::time::{ClockId, clock_gettime};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use super::index::{Entry, EntryKind};
use super::name_path;
use crate::limits::CHUNK_BYTES;
use crate::session_driver::report_warning;

/// A target may have terabytes, and a model that rewrites it changes most of it.
const SAMPLE_COUNT: u64 = 16;
const SAMPLE_BYTES: u64 = 64 << 10;
/// A linked directory may have millions of inputs.
const MAX_LISTED_COUNT: usize = 256;
const LISTED_SAMPLE_BYTES: u64 = 4 << 10;
/// The targets of one tree are read completely up to this total length, which each restore reads again.
const MAX_COMPLETE_BYTES: u64 = 64 << 20;

/// No restore uses the mode of a link, so that holds the *fingerprint* of the regular files outside the tree to which
/// it leads: this flag, a hash of their canonical paths and one of their contents. Their times would differ between
/// copies on local disks. Any other link of `resolved_links` has only the flag.
const FINGERPRINT_FLAG: u32 = 1 << 31;
const CONTENTS_MASK: u32 = (1 << 15) - 1;
/// Inverted in the path hash for [`Coverage::Complete`], so that releases up to 0.12.0 find other paths, and compare nothing.
const COMPLETE_FLAG: u32 = 1 << 15;

/// The bytes of its files that a fingerprint covers.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Coverage {
    Samples,
    Complete,
}

#[derive(Clone, Copy)]
struct Target {
    /// The length and the modification time. While they are the same, the file is not read again.
    version: (u64, i64, i64),
    /// `None` if the file is not readable.
    contents_hash: Option<u64>,
    /// That of all bytes. It is `contents_hash` if the samples cover the file, and otherwise `None` until it is needed.
    complete_hash: Option<u64>,
    /// Whether a crashed incarnation may have written this version after the restored checkpoint. A replay then
    /// writes the file again.
    is_unverified: bool,
}

/// What one handle knows about the links of its trees.
#[derive(Clone, Default)]
pub(crate) struct LinkTargets {
    /// The canonical directories that a successor has under another path, and without their contents.
    pub temporary_directories: Vec<PathBuf>,
    /// Whether the model may change the tree during this checkpoint, which then reads only the samples of a target.
    pub is_model_running: bool,
    /// The links of the last saved or restored tree that have led out of it at a checkpoint, relative to its root.
    pub resolved_links: HashSet<PathBuf>,
    /// The regular files to which the last saved or restored tree links, by canonical path and by whether the link names
    /// the file itself.
    targets: HashMap<(PathBuf, bool), Target>,
    /// The regular file to which each link of that tree has led, by the path and the text of the link.
    direct_targets: HashMap<(PathBuf, PathBuf), Target>,
    /// When that tree was checked, on the clock of file times.
    checked_at: (i64, i64),
}

impl LinkTargets {
    /// Refuses a link below the canonical `root` that a restore would not reproduce. Adds the fingerprints.
    pub(super) fn check_saved_links(
        &mut self,
        root: &Path,
        entries: &mut [Entry],
    ) -> io::Result<()> {
        let (mut targets, mut resolved_links) = (HashMap::new(), HashSet::new());
        let (mut direct_targets, checked_at) = (HashMap::new(), read_file_clock());
        let mut complete_bytes = 0;
        for entry in entries {
            let Some(text) = get_link_text(entry) else { continue };
            let refuse =
                |message: String| Err(name_path(entry.get_path(), &io::Error::other(message)));
            let target_path = find_outside_target(root, entry);
            let ancestors = text.ancestors().filter(|path| path.is_absolute());
            let mut paths = ancestors.flat_map(Path::canonicalize).chain(target_path.clone());
            if paths
                .any(|path| self.temporary_directories.iter().any(|other| path.starts_with(other)))
            {
                return refuse(format!(
                    "its target {text:?} is in the temporary directory of this incarnation, which no \
                     restore has; copy the file, or link to a permanent path"
                ));
            }
            let mut files = Vec::new();
            for (path, metadata) in list_target_files(root, target_path.as_deref()) {
                let is_direct = Some(&path) == target_path.as_ref();
                let earlier = self.targets.get(&(path.clone(), is_direct)).copied();
                let target = earlier
                    .filter(|earlier| earlier.version == get_version(&metadata))
                    .unwrap_or_else(|| read_target(&path, &metadata, is_direct));
                let mut verified = earlier.filter(|earlier| !earlier.is_unverified);
                if is_direct {
                    // A further link, such as `latest`, may now lead to a new restart file. An old one is an input.
                    let link = (entry.get_path().to_owned(), text.to_owned());
                    let is_new = (metadata.mtime(), metadata.mtime_nsec()) >= self.checked_at;
                    verified =
                        verified.or(self.direct_targets.get(&link).copied().filter(|_| is_new));
                    direct_targets.insert(link, target);
                }
                if verified.is_some_and(|earlier| has_other_contents(earlier, target)) {
                    return refuse(format!(
                        "it leads to {path:?}, which has changed since the last checkpoint, and \
                         no checkpoint has its contents; replace the link by a copy"
                    ));
                }
                files.push((path, target));
            }
            if target_path.is_some() || self.resolved_links.contains(entry.get_path()) {
                let coverage =
                    select_coverage(&mut files, &mut complete_bytes, self.is_model_running);
                entry.mode = compute_fingerprint(&files, coverage).unwrap_or(FINGERPRINT_FLAG);
                resolved_links.insert(entry.get_path().to_owned());
            }
            for (path, target) in files {
                let is_direct = Some(&path) == target_path.as_ref();
                targets.insert((path, is_direct), target);
            }
        }
        (self.targets, self.resolved_links) = (targets, resolved_links);
        (self.direct_targets, self.checked_at) = (direct_targets, checked_at);
        Ok(())
    }

    /// Refuses the tree that has been extracted to the canonical `root`, if a target has changed since its
    /// checkpoint. A missing one passes, because the program may yet create it.
    pub(super) fn check_restored_links(
        &mut self,
        root: &Path,
        entries: &[Entry],
    ) -> io::Result<()> {
        self.checked_at = read_file_clock();
        for entry in entries {
            if entry.mode & FINGERPRINT_FLAG != 0 {
                self.resolved_links.insert(entry.get_path().to_owned());
            }
            let target_path = get_link_text(entry).and_then(|_| find_outside_target(root, entry));
            let Some(target_path) = target_path else {
                // The target of a relative link may be one that a script creates at each start.
                if let Some(text) = get_link_text(entry).filter(|text| text.is_absolute())
                    && entry.mode > FINGERPRINT_FLAG
                    && !text.exists()
                {
                    report_warning(&format!(
                        "the target {text:?} of the restored link {:?} has been deleted since the \
                         checkpoint, which lacks its contents",
                        entry.get_path()
                    ));
                }
                continue;
            };
            let read_file = |(path, metadata): (PathBuf, Metadata)| {
                let target = read_target(&path, &metadata, path == target_path);
                (path, target)
            };
            let mut files = Vec::from_iter(
                list_target_files(root, Some(&target_path)).into_iter().map(read_file),
            );
            let is_equal = compare_contents(&mut files, entry.mode);
            let has_changed =
                is_equal == Some(false) && !has_only_added_files(&mut files, entry.mode);
            for (path, target) in files {
                let is_direct = path == target_path;
                if let Some(text) = get_link_text(entry).filter(|_| is_direct) {
                    self.direct_targets.insert((entry.get_path().into(), text.into()), target);
                }
                let is_unverified = !is_direct && is_equal != Some(true);
                self.targets.insert((path, is_direct), Target { is_unverified, ..target });
            }
            if has_changed {
                let message = format!(
                    "its target {target_path:?} has changed since the checkpoint, which lacks its contents; \
                     bring those back, or accept the change by moving it and leaving a link to it"
                );
                return Err(name_path(entry.get_path(), &io::Error::other(message)));
            }
        }
        Ok(())
    }
}

fn get_link_text(entry: &Entry) -> Option<&Path> {
    let EntryKind::SymbolicLink { target } = &entry.kind else { return None };
    Some(Path::new(OsStr::from_bytes(target)))
}

fn find_outside_target(root: &Path, link: &Entry) -> Option<PathBuf> {
    root.join(link.get_path()).canonicalize().ok().filter(|path| !path.starts_with(root))
}

/// Returns `target` if it is a regular file, or else those among its first `MAX_LISTED_COUNT` descendants. A link to
/// a parent of `root` is a shortcut for the program, and no input.
fn list_target_files(root: &Path, target: Option<&Path>) -> Vec<(PathBuf, Metadata)> {
    let target = target.filter(|target| !root.starts_with(target));
    let (mut paths, mut files) = (VecDeque::from_iter(target.map(Path::to_owned)), Vec::new());
    let mut remaining_count = MAX_LISTED_COUNT;
    while let Some(path) = paths.pop_front() {
        let Ok(metadata) = path.symlink_metadata() else { continue };
        if metadata.is_file() {
            files.push((path, metadata));
        } else if metadata.is_dir() {
            for entry in fs::read_dir(path).into_iter().flatten().flatten().take(remaining_count) {
                paths.push_back(entry.path());
                remaining_count -= 1;
            }
        }
    }
    files
}

fn read_file_clock() -> (i64, i64) {
    let time = clock_gettime(ClockId::RealtimeCoarse);
    (time.tv_sec, time.tv_nsec)
}

fn get_version(metadata: &Metadata) -> (u64, i64, i64) {
    (metadata.len(), metadata.mtime(), metadata.mtime_nsec())
}

fn read_target(path: &Path, metadata: &Metadata, is_direct: bool) -> Target {
    let sample_bytes = if is_direct { SAMPLE_BYTES } else { LISTED_SAMPLE_BYTES };
    let contents_hash = hash_samples(path, metadata.len(), sample_bytes).ok();
    let complete_hash = contents_hash.filter(|_| metadata.len() <= SAMPLE_COUNT * sample_bytes);
    let version = get_version(metadata);
    Target { version, contents_hash, complete_hash, is_unverified: false }
}

fn sum_lengths(files: &[(PathBuf, Target)]) -> u64 {
    files.iter().fold(0, |sum, (_, target)| sum.saturating_add(target.version.0))
}

/// Reads `files` completely, and adds their length to `complete_bytes`, unless that would exceed `MAX_COMPLETE_BYTES`.
///
/// A difference that only this shows refuses a restore, but no checkpoint: the successor of a refused program would
/// continue with the later file if its checkpoint has only samples.
fn select_coverage(
    files: &mut [(PathBuf, Target)],
    complete_bytes: &mut u64,
    is_model_running: bool,
) -> Coverage {
    let total_bytes = complete_bytes.saturating_add(sum_lengths(files));
    if total_bytes > MAX_COMPLETE_BYTES
        || is_model_running && files.iter().any(|(_, target)| target.complete_hash.is_none())
        || files.iter().all(|(_, target)| target.complete_hash == target.contents_hash)
        || compute_fingerprint(files, Coverage::Samples).is_none()
        || read_complete_hashes(files).is_err()
    {
        return Coverage::Samples;
    }
    *complete_bytes = total_bytes;
    Coverage::Complete
}

fn read_complete_hashes(files: &mut [(PathBuf, Target)]) -> io::Result<()> {
    for (path, target) in files.iter_mut().filter(|(_, target)| target.complete_hash.is_none()) {
        target.complete_hash = Some(hash_file(path, target.version.0)?);
    }
    Ok(())
}

/// A new modification time alone is no change: a script may copy or touch a constant input.
fn has_other_contents(earlier: Target, current: Target) -> bool {
    match earlier.contents_hash.zip(current.contents_hash) {
        Some((earlier_hash, current_hash)) => earlier_hash != current_hash,
        None => earlier.version.0 != current.version.0,
    }
}

/// Each hash is a sum, because the order of a listing differs between copies. With other paths, as after a new file in
/// a linked directory, the contents are not comparable.
fn compute_fingerprint(files: &[(PathBuf, Target)], coverage: Coverage) -> Option<u32> {
    let (mut path_hash, mut contents_hash) = (0_u32, 0_u32);
    for (path, target) in files {
        path_hash = path_hash.wrapping_add(xxh3_64(path.as_os_str().as_bytes()) as u32);
        let hash = match coverage {
            Coverage::Samples => target.contents_hash,
            Coverage::Complete => target.complete_hash,
        };
        contents_hash = contents_hash.wrapping_add(hash.filter(|_| !target.is_unverified)? as u32);
    }
    if coverage == Coverage::Complete {
        path_hash ^= COMPLETE_FLAG;
    }
    let fingerprint = FINGERPRINT_FLAG | path_hash & !CONTENTS_MASK | contents_hash & CONTENTS_MASK;
    (!files.is_empty()).then_some(fingerprint)
}

/// Returns that of `fingerprint`, or `None` if that has other paths than `files`.
fn find_coverage(files: &[(PathBuf, Target)], fingerprint: u32) -> Option<Coverage> {
    match (compute_fingerprint(files, Coverage::Samples)? ^ fingerprint) & !CONTENTS_MASK {
        _ if fingerprint == FINGERPRINT_FLAG => None,
        0 => Some(Coverage::Samples),
        COMPLETE_FLAG => Some(Coverage::Complete),
        _ => None,
    }
}

/// Returns whether `files` have the contents of `fingerprint`, or `None` if they are not comparable.
fn compare_contents(files: &mut [(PathBuf, Target)], fingerprint: u32) -> Option<bool> {
    let coverage = find_coverage(files, fingerprint)?;
    if coverage == Coverage::Complete {
        if sum_lengths(files) > MAX_COMPLETE_BYTES {
            return Some(false);
        }
        read_complete_hashes(files).ok()?;
    }
    Some(compute_fingerprint(files, coverage)? == fingerprint)
}

/// Returns whether the oldest of `files` have `fingerprint`. One set of new files in 32,768 has a coverage of it.
fn has_only_added_files(files: &mut [(PathBuf, Target)], fingerprint: u32) -> bool {
    files.sort_by_key(|(_, Target { version: (_, seconds, nanoseconds), .. })| {
        (*seconds, *nanoseconds)
    });
    (1..files.len()).any(|count| compare_contents(&mut files[..count], fingerprint) == Some(true))
}

/// The samples include the start and the end, and cover a file of up to `SAMPLE_COUNT * sample_bytes`.
fn hash_samples(path: &Path, length: u64, sample_bytes: u64) -> io::Result<u64> {
    let file = File::options().read(true).custom_flags(libc::O_NONBLOCK).open(path)?;
    let sample_length = length.div_ceil(SAMPLE_COUNT).min(sample_bytes);
    let (mut hasher, mut sample) = (Xxh3::with_seed(length), vec![0; sample_length as usize]);
    for index in 0..SAMPLE_COUNT {
        file.read_exact_at(&mut sample, (length - sample_length) * index / (SAMPLE_COUNT - 1))?;
        hasher.update(&sample);
    }
    Ok(hasher.digest())
}

fn hash_file(path: &Path, length: u64) -> io::Result<u64> {
    let file = File::options().read(true).custom_flags(libc::O_NONBLOCK).open(path)?;
    let (mut hasher, mut buffer) = (Xxh3::new(), vec![0; CHUNK_BYTES]);
    for offset in (0..length).step_by(CHUNK_BYTES) {
        let block = &mut buffer[..(length - offset).min(CHUNK_BYTES as u64) as usize];
        file.read_exact_at(block, offset)?;
        hasher.update(block);
    }
    Ok(hasher.digest())
}
