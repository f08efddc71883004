//! The files that receive the output of workers: `NAME.EPOCH.log`, one per start of a process.

use std::fs::{DirBuilder, File, Metadata};
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use percent_encoding::{AsciiSet, CONTROLS, percent_decode_str};
use tuplelog_protocol::ids::{AssignmentEpoch, Digest};
use tuplelog_transport::{ClusterFile, ClusterPaths};

/// The parent of the default output directories, beside the cluster file.
pub const DEFAULT_PARENT: &str = "output";
const ESCAPED_BYTES: &AsciiSet = &CONTROLS.add(b'/').add(b'%');
/// Leaves capacity for the epoch, a random suffix and the extension within the 255 bytes of a file name.
const MAX_ESCAPED_LENGTH: usize = 220;
pub(crate) const TAIL_BYTES: usize = 4096;

/// Returns a file name for `name` that cannot leave its directory and that no other name has.
pub fn escape_file_name(name: &str) -> String {
    let mut escaped = String::new();
    for (index, character) in name.char_indices() {
        let bytes = &name.as_bytes()[index..][..character.len_utf8()];
        match character {
            '.' if index == 0 => escaped.push_str("%2E"),
            _ if character.is_ascii() => {
                escaped.extend(percent_encoding::percent_encode(bytes, ESCAPED_BYTES));
            }
            _ => escaped.push(character),
        }
    }
    if escaped.len() > MAX_ESCAPED_LENGTH {
        let digest = u128::from_le_bytes(Digest::compute(name.as_bytes()).0);
        escaped.truncate(escaped.floor_char_boundary(MAX_ESCAPED_LENGTH - 33));
        escaped.push_str(&format!("~{digest:032x}"));
    }
    escaped
}

/// Returns the name of the output file of the process `name` under the assignment `epoch`.
pub fn format_file_name(name: &str, epoch: AssignmentEpoch) -> String {
    format!("{}.{epoch}.log", escape_file_name(name))
}

/// Reverses [`format_file_name`], and ignores a random suffix of the epoch. A name that had to be
/// shortened stays so.
pub fn parse_file_name(file_name: &str) -> Option<(String, AssignmentEpoch)> {
    let (name, epoch) = file_name.strip_suffix(".log")?.rsplit_once('.')?;
    let epoch = epoch.split('~').next()?;
    let name = percent_decode_str(name).decode_utf8_lossy().into_owned();
    Some((name, AssignmentEpoch(epoch.parse().ok()?)))
}

/// Returns the path beside `cluster_path` of `stored`, a default output directory of `space`, if it
/// exists there and is another directory, or if `stored` is beside the files of another cluster. The cluster
/// directory has then been copied or moved, or this machine has another mount point for it. The result is
/// valid only on this machine.
pub fn find_moved_default_directory(
    cluster_path: &Path,
    space: &str,
    stored: &Path,
) -> Option<PathBuf> {
    let moved = move_default_directory(cluster_path, space, stored)?;
    let is_moved = match moved.canonicalize() {
        Ok(canonical_path) => stored.canonicalize().ok() != Some(canonical_path),
        Err(_) => moved != stored && is_beside_own_cluster(cluster_path, stored) == Some(false),
    };
    is_moved.then_some(moved)
}

/// Returns the path that `stored` has beside `cluster_path`, if it has the form of a default output
/// directory of `space`.
pub(crate) fn move_default_directory(
    cluster_path: &Path,
    space: &str,
    stored: &Path,
) -> Option<PathBuf> {
    let suffix = Path::new(DEFAULT_PARENT).join(escape_file_name(space)).join(stored.file_name()?);
    Some(cluster_path.parent().filter(|_| stored.ends_with(&suffix))?.join(suffix))
}

/// Returns whether the client file beside the default output directory `stored` is of the cluster of
/// `cluster_path`, or `None` if it is not readable.
pub(crate) fn is_beside_own_cluster(cluster_path: &Path, stored: &Path) -> Option<bool> {
    let other =
        ClusterFile::load(ClusterPaths::new(stored.ancestors().nth(3)?).client_file).ok()?;
    Some(other.cluster_id() == ClusterFile::load(cluster_path).ok()?.cluster_id())
}

/// Opens the output file at `path` for appending, and creates it and its directory if needed. The
/// directory may belong to another user, such as the one who submits jobs. If `path` is a link or a
/// file of another user, the file is `NAME.EPOCH~RANDOM.log` instead.
pub(crate) fn open_output_file(path: &Path) -> io::Result<File> {
    if let Some(directory) = path.parent() {
        DirBuilder::new().recursive(true).mode(0o755).create(directory)?;
    }
    let mut options = File::options();
    options.append(true).mode(0o644).custom_flags(libc::O_NOFOLLOW);
    let create_file = |path: &Path| options.clone().create_new(true).open(path);
    match create_file(path) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
        result => return result,
    }
    // Opening a FIFO would block, and the file may be replaced after the first check.
    if is_own_file(&path.symlink_metadata()?) {
        let file = options.open(path)?;
        if is_own_file(&file.metadata()?) {
            return Ok(file);
        }
    }
    let mut other_path = path.with_extension("").into_os_string();
    other_path.push(format!("~{:08x}.log", fastrand::u32(..)));
    create_file(other_path.as_ref())
}

fn is_own_file(metadata: &Metadata) -> bool {
    let is_own = metadata.uid() == rustix::process::geteuid().as_raw();
    is_own && !metadata.is_symlink() && metadata.nlink() == 1
}

/// Returns the last 4 KiB of the file at `path`, at most.
pub fn read_tail(path: &Path) -> io::Result<String> {
    let mut file = File::open(path)?;
    file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(TAIL_BYTES as u64)))?;
    let mut bytes = Vec::new();
    file.take(TAIL_BYTES as u64).read_to_end(&mut bytes)?;
    Ok(decode_tail(&bytes))
}

/// Returns the end of `bytes` as text of at most 4 KiB.
pub(crate) fn decode_tail(bytes: &[u8]) -> String {
    // Replacement characters are longer than the bytes that they replace.
    let text = String::from_utf8_lossy(bytes);
    text[text.ceil_char_boundary(text.len().saturating_sub(TAIL_BYTES))..].to_owned()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn file_names_stay_inside_the_directory_and_parse_back() {
        for name in ["worker-7", "../../etc/x", "/a", ".", "..", "50%2F", "a.3.log", "océan"] {
            assert!(!["..", "."].contains(&escape_file_name(name).as_str()));
            let file_name = format_file_name(name, AssignmentEpoch(12));
            assert!(!file_name.contains('/'), "{file_name}");
            assert_eq!(parse_file_name(&file_name), Some((name.to_owned(), AssignmentEpoch(12))));
        }
    }

    #[test]
    fn long_escaped_names_fit_a_file_name_and_stay_distinct() {
        let [first, second] = ["a", "b"]
            .map(|suffix| format_file_name(&("/".repeat(127) + suffix), AssignmentEpoch(u64::MAX)));
        assert!(first.len() <= 255);
        assert_ne!(first, second);
    }

    #[test]
    fn tail_of_binary_output_respects_the_limit() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(file.path(), [&[0xff; 9000][..], b"end"].concat()).unwrap();
        let tail = read_tail(file.path()).unwrap();
        assert!(tail.len() <= TAIL_BYTES && tail.ends_with("end"));
    }
}
