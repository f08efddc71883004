//! Copies and verifies sets of files, on several threads.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File};
use std::io::{self, Read};
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt, PermissionsExt, symlink};
use std::path::{Component, Path, PathBuf};

use serde::{Deserialize, Serialize};
use tuplelog_protocol::ids::DigestBuilder;
use tuplelog_storage::map_in_parallel;

use crate::error::{BackupError, Result, describe_io};

/// Some threads read and hash while others wait for their syncs.
const THREAD_COUNT: usize = 16;
/// A block of zeros becomes a hole. A log allocates each segment before it fills it.
const BLOCK_BYTES: usize = 256 << 10;
static ZEROS: [u8; BLOCK_BYTES] = [0; BLOCK_BYTES];
pub(crate) const PRIVATE_MODE: u32 = 0o700;

/// A file, link or directory. Its path is relative to the root of its set.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct FileRecord {
    pub path: PathBuf,
    #[serde(flatten)]
    pub kind: FileKind,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub(crate) enum FileKind {
    /// `checksum` is the XXH3-128 hash, or `None` before the first copy.
    File {
        mode: u32,
        length: u64,
        checksum: Option<String>,
    },
    Link {
        target: PathBuf,
    },
    Directory {
        mode: u32,
    },
}

impl FileRecord {
    /// Describes `path` under `root`. Returns `None` for a socket, a FIFO or a device.
    pub fn describe(root: &Path, path: PathBuf) -> Result<Option<Self>> {
        let full_path = root.join(&path);
        let metadata = full_path.symlink_metadata().map_err(describe_io("read", &full_path))?;
        let mode = metadata.permissions().mode() & 0o777;
        let kind = if metadata.is_symlink() {
            FileKind::Link {
                target: fs::read_link(&full_path).map_err(describe_io("read", &full_path))?,
            }
        } else if metadata.is_dir() {
            FileKind::Directory { mode }
        } else if metadata.is_file() {
            FileKind::File { mode, length: metadata.len(), checksum: None }
        } else {
            return Ok(None);
        };
        let record = Self { path, kind };
        match serde_json::to_string(&record) {
            Ok(_) => Ok(Some(record)),
            Err(_) => Err(BackupError::Refused(format!(
                "the name or the target of {full_path:?} is not UTF-8; rename it"
            ))),
        }
    }

    /// Fails unless the path stays under the root of its set.
    pub fn check_path(path: &Path) -> Result<()> {
        match path.components().all(|component| matches!(component, Component::Normal(_))) {
            true => Ok(()),
            false => Err(BackupError::Damaged {
                path: path.to_owned(),
                damage: "is outside the backup".into(),
            }),
        }
    }
}

/// A set of files, and where it is copied from and to.
pub(crate) struct Transfer<'a> {
    pub source: PathBuf,
    pub target: PathBuf,
    pub files: &'a mut [FileRecord],
}

/// Copies `transfers` durably, and returns their total length. It verifies each checksum that a record
/// has, and adds the others.
pub(crate) fn copy_files(transfers: &mut [Transfer<'_>]) -> Result<u64> {
    let (mut directories, mut links, mut copies) = (BTreeSet::new(), Vec::new(), Vec::new());
    let create_directory = |path: &Path, mode| {
        DirBuilder::new()
            .recursive(true)
            .mode(mode)
            .create(path)
            .map_err(describe_io("create", path))
    };
    for Transfer { source, target, files } in transfers {
        directories.insert(target.clone());
        create_directory(target, PRIVATE_MODE)?;
        for FileRecord { path, kind } in files.iter_mut() {
            FileRecord::check_path(path)?;
            let target_path = target.join(&path);
            for parent in path.ancestors().skip(1).map(|parent| target.join(parent)) {
                if !directories.contains(&parent) {
                    create_directory(&parent, PRIVATE_MODE)?;
                    directories.insert(parent);
                }
            }
            match kind {
                FileKind::Directory { mode } => {
                    create_directory(&target_path, *mode | PRIVATE_MODE)?;
                    directories.insert(target_path);
                }
                FileKind::Link { target } => links.push((target_path, &*target)),
                FileKind::File { mode, length, checksum } => {
                    copies.push((source.join(&path), target_path, *mode, length, checksum));
                }
            }
        }
    }
    let lengths =
        map_in_parallel(THREAD_COUNT, copies, |(source, target, mode, length, checksum)| {
            // The restored cluster writes to its logs and its output, also if the source is write-protected.
            let file =
                File::options().write(true).create_new(true).mode(mode | 0o600).open(&target);
            let file = file.map_err(describe_io("create", &target))?;
            let write_block = |offset, block: &[u8]| match *block != ZEROS[..block.len()] {
                true => file.write_all_at(block, offset).map_err(describe_io("write", &target)),
                false => Ok(()),
            };
            (*length, *checksum) = read_file(&source, checksum.as_deref(), write_block)
                .map(|(length, own)| (length, Some(own)))?;
            file.set_len(*length)
                .and_then(|()| file.sync_all())
                .map_err(describe_io("write", &target))?;
            Ok(*length)
        });
    let total_bytes = lengths.into_iter().sum::<Result<u64>>()?;
    // The links are last, so that nothing is written through one.
    for (path, target) in links {
        symlink(target, &path).map_err(describe_io("create", &path))?;
    }
    let results =
        map_in_parallel(THREAD_COUNT, Vec::from_iter(directories), |path| sync_directory(&path));
    results.into_iter().collect::<Result<()>>().map(|()| total_bytes)
}

/// Returns, for each of `files` under `root`, whether it has its checksum.
pub(crate) fn verify_files(root: &Path, files: &[FileRecord]) -> Vec<Result<()>> {
    map_in_parallel(THREAD_COUNT, Vec::from_iter(files), |FileRecord { path, kind }| match kind {
        FileKind::File { checksum: Some(checksum), .. } => {
            read_file(&root.join(path), Some(checksum), |_, _| Ok(())).map(drop)
        }
        _ => Ok(()),
    })
}

/// Passes each block of the file at `path` with its offset to `consume`, and returns the length and the
/// checksum of the file.
fn read_file(
    path: &Path,
    expected_checksum: Option<&str>,
    mut consume: impl FnMut(u64, &[u8]) -> Result<()>,
) -> Result<(u64, String)> {
    let describe_damage =
        |damage: &str| BackupError::Damaged { path: path.to_owned(), damage: damage.into() };
    let mut file = match File::open(path) {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound && expected_checksum.is_some() => {
            return Err(describe_damage("is missing"));
        }
        file => file.map_err(describe_io("read", path))?,
    };
    let (mut buffer, mut digest, mut length) = (vec![0; BLOCK_BYTES], DigestBuilder::default(), 0);
    loop {
        let count = file.read(&mut buffer).map_err(describe_io("read", path))?;
        if count == 0 {
            break;
        }
        digest.update(&buffer[..count]);
        consume(length, &buffer[..count])?;
        length += count as u64;
    }
    let checksum = hex::encode(digest.finish().0);
    match expected_checksum.is_none_or(|expected| expected == checksum) {
        true => Ok((length, checksum)),
        false => Err(describe_damage("fails its checksum")),
    }
}

pub(crate) fn sync_directory(path: &Path) -> Result<()> {
    File::open(path).and_then(|directory| directory.sync_all()).map_err(describe_io("sync", path))
}
