//! The files that receive the output of workers: `NAME.EPOCH.log`, one per start of a process.

use std::fs::{File, Metadata};
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;

use percent_encoding::{AsciiSet, CONTROLS, percent_decode_str};
use tuplelog_protocol::ids::{AssignmentEpoch, Digest};
use tuplelog_transport::create_trusted_directory;

const ESCAPED_BYTES: &AsciiSet = &CONTROLS.add(b'/').add(b'%');
/// Leaves room for the epoch and the extension within the 255 bytes of a file name.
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

/// Reverses [`format_file_name`]. A name that had to be shortened stays so.
pub fn parse_file_name(file_name: &str) -> Option<(String, AssignmentEpoch)> {
    let (name, epoch) = file_name.strip_suffix(".log")?.rsplit_once('.')?;
    let name = percent_decode_str(name).decode_utf8_lossy().into_owned();
    Some((name, AssignmentEpoch(epoch.parse().ok()?)))
}

/// Opens the output file at `path` for appending, and creates it and its directory if needed. The
/// directory may be writable for other users, such as the one who submits jobs.
pub(crate) fn open_output_file(path: &Path) -> io::Result<File> {
    if let Some(directory) = path.parent() {
        create_trusted_directory(directory, if directory.exists() { 0o777 } else { 0o755 })?;
    }
    let mut options = File::options();
    options.append(true).mode(0o644).custom_flags(libc::O_NOFOLLOW);
    match options.clone().create_new(true).open(path) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
        result => return result,
    }
    // Opening a FIFO would block, and the file may be replaced after the first check.
    check_existing_file(&path.symlink_metadata()?)?;
    let file = options.open(path)?;
    check_existing_file(&file.metadata()?).map(|()| file)
}

fn check_existing_file(metadata: &Metadata) -> io::Result<()> {
    let is_own = metadata.uid() == rustix::process::geteuid().as_raw();
    if is_own && !metadata.is_symlink() && metadata.nlink() == 1 {
        return Ok(());
    }
    let message = "it is a link, or belongs to another user";
    Err(io::Error::new(io::ErrorKind::PermissionDenied, message))
}

/// Returns whether `error` says that another user may control an output file or its directory.
pub fn is_untrusted_path(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::PermissionDenied && error.raw_os_error().is_none()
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
