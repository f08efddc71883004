//! The executable and the shared libraries that this OS process has loaded.

use std::ffi::OsStr;
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use findshlibs::{Segment, SharedLibrary, TargetSharedLibrary};
use tuplelog_protocol::ids::Digest;

use super::file_digest::FileHasher;

const EXECUTABLE_LINK: &str = "/proc/self/exe";
/// What the kernel appends to the path of a file that has been removed or replaced.
const DELETED_SUFFIX: &[u8] = b" (deleted)";

pub(super) struct Library {
    /// The canonical path that it had.
    pub path: PathBuf,
    /// From the memory of the library, so it describes what was loaded.
    pub build_id_digest: Option<Digest>,
}

impl Library {
    pub fn compute_digest(&self, hasher: &mut FileHasher<'_>) -> io::Result<Digest> {
        if let Some(digest) = self.build_id_digest {
            return Ok(digest);
        }
        let executable_path = fs::read_link(EXECUTABLE_LINK)?;
        if parse_path(executable_path.as_os_str().as_bytes()) == self.path {
            // The link names the loaded file even after its replacement, and nothing can write to that.
            return hasher.hash_immutable_file(Path::new(EXECUTABLE_LINK));
        }
        hasher.hash_file(&self.path)
    }
}

fn parse_path(bytes: &[u8]) -> &Path {
    Path::new(OsStr::from_bytes(bytes.strip_suffix(DELETED_SUFFIX).unwrap_or(bytes)))
}

/// Returns the addresses and the file of a line of `/proc/self/maps`, if it has a file.
/// The parser of `procfs` refuses the whole list if one path is not UTF-8.
fn parse_mapping(line: &[u8]) -> Option<(Range<usize>, &Path)> {
    let (fields, path) = line.split_at(line.iter().position(|&byte| byte == b'/')?);
    let (start, end) = str::from_utf8(fields).ok()?.split(' ').next()?.split_once('-')?;
    let parse_address = |text| usize::from_str_radix(text, 16).ok();
    Some((parse_address(start)?..parse_address(end)?, parse_path(path)))
}

/// Lists the executable, and then the libraries.
pub(super) fn list_libraries() -> io::Result<Vec<Library>> {
    let mut objects = Vec::new();
    TargetSharedLibrary::each(|library| {
        let addresses = (library.segments().filter(Segment::is_load))
            .map(|segment| segment.actual_virtual_memory_address(library).0)
            .collect::<Vec<_>>();
        objects.push((addresses, library.id().map(|id| Digest::compute(id.as_bytes()))));
    });
    // The name that the loader has may be relative, or a symbolic link that has changed since.
    let maps = fs::read("/proc/self/maps")?;
    let mappings: Vec<_> = maps.split(|&byte| byte == b'\n').filter_map(parse_mapping).collect();
    let find_path = |address: &usize| {
        let index = mappings.partition_point(|(range, _)| range.end <= *address);
        mappings.get(index).filter(|(range, _)| range.contains(address)).map(|&(_, path)| path)
    };
    let mut libraries = objects.into_iter().map(|(addresses, build_id_digest)| {
        Some(Library { path: addresses.iter().find_map(find_path)?.into(), build_id_digest })
    });
    let executable = libraries.next().flatten();
    let executable = executable.ok_or_else(|| io::Error::other("the executable has no file"))?;
    // The vDSO has no file.
    Ok([executable].into_iter().chain(libraries.flatten()).collect())
}
