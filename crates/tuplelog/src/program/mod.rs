//! Identifies the files of the running program, which its job pins at the first open.

mod file_digest;
mod libraries;
mod monitor;
mod versions;

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};

use tuplelog_protocol::ids::Digest;
use tuplelog_protocol::program::{Program, ProgramFile};

pub use self::file_digest::get_start_time;
use self::file_digest::{FileHasher, is_in_new_temporary_directory};
use self::libraries::{Library, list_libraries};
pub(crate) use self::monitor::{ProgramMonitor, ProgramSnapshot};
pub(crate) use self::versions::FileVersions;

/// The package manager updates the files in these directories, on each machine at its own time.
const SYSTEM_DIRECTORIES: [&str; 6] = ["/bin", "/lib", "/lib32", "/lib64", "/sbin", "/usr"];
const LOCAL_DIRECTORY: &str = "/usr/local";
/// The client changes with the release of the cluster.
const CLIENT_LIBRARIES: [&str; 3] = ["libtuplelog", "libtuplelog_c", "libtuplelog_python"];
const CLIENT_PACKAGE: &str = "tuplelog";
/// The name of a main script without a file, which is a part of the command.
const INLINE_SCRIPT_NAME: &str = "an inline script";

/// What an interpreter has loaded.
#[derive(Clone, Debug, Default)]
pub struct Script {
    /// `None` for code from an argument or from standard input.
    pub path: Option<PathBuf>,
    /// The name and the file of each module.
    pub modules: Vec<(String, PathBuf)>,
}

fn is_system_file(path: &Path) -> bool {
    SYSTEM_DIRECTORIES.iter().any(|directory| path.starts_with(directory))
        && !path.starts_with(LOCAL_DIRECTORY)
}

/// A version or a hash may follow its name.
fn is_client_library(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    name.split(['.', '-']).next().is_some_and(|stem| CLIENT_LIBRARIES.contains(&stem))
}

fn name_declared_file(path: &Path) -> String {
    format!("program file {}", path.display())
}

/// A library that is compiled at each start contains the random name of its directory, so it never repeats.
fn is_generated(library: &Library) -> bool {
    is_in_new_temporary_directory(&library.path)
}

/// Identifies the executable or `script`, what it has loaded, and `declared_paths`. The processes of a
/// machine share the digests of large files in `cache_directory`.
pub(crate) fn identify_program(
    script: Option<&Script>,
    declared_paths: &[PathBuf],
    cache_directory: Option<&Path>,
) -> io::Result<Program> {
    // The child of a fork would inherit the locks of the loader and of the hasher.
    let _guard = crate::defer_fork();
    let mut libraries = list_libraries()?;
    let mut hasher = FileHasher::lock(cache_directory);
    let main = match script {
        None => {
            let executable = libraries.remove(0);
            let name = executable.path.display().to_string();
            ProgramFile { name, digest: executable.compute_digest(&mut hasher)? }
        }
        Some(Script { path: Some(path), .. }) => {
            ProgramFile { name: path.display().to_string(), digest: hasher.hash_file(path)? }
        }
        Some(Script { path: None, .. }) => {
            ProgramFile { name: INLINE_SCRIPT_NAME.into(), digest: Digest::compute(&[]) }
        }
    };
    let mut files = BTreeMap::new();
    for path in declared_paths {
        files.insert(name_declared_file(path), hasher.hash_file(path)?);
    }
    // A file that is gone, as after a generated module was loaded, cannot be loaded again either.
    let mut add_loaded_file = |name, digest: io::Result<Digest>| match digest {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(()),
        digest => digest.map(|digest| _ = files.insert(name, digest)),
    };
    for (name, path) in script.iter().flat_map(|script| &script.modules) {
        let extension = take_extension_module(&mut libraries, path);
        if !is_system_file(path) && name.split('.').next() != Some(CLIENT_PACKAGE) {
            let digest = match extension {
                Some(library) if is_generated(&library) => continue,
                Some(library) => library.compute_digest(&mut hasher),
                None => hasher.hash_file(path),
            };
            add_loaded_file(format!("module {name}"), digest)?;
        }
    }
    libraries.retain(|library| !is_system_file(&library.path) && !is_generated(library));
    for library in &libraries {
        let name = name_library(library, &libraries);
        if !is_client_library(&library.path) && name != CLIENT_PACKAGE {
            add_loaded_file(format!("library {name}"), library.compute_digest(&mut hasher))?;
        }
    }
    hasher.check_versions()?;
    let files = files.into_iter().map(|(name, digest)| ProgramFile { name, digest }).collect();
    Ok(Program { main, files })
}

/// Removes the library of the module at `path`, because packages give theirs equal file names.
fn take_extension_module(libraries: &mut Vec<Library>, path: &Path) -> Option<Library> {
    let path = path.extension().filter(|&extension| extension == "so").and(Some(path))?;
    let path = path.canonicalize().ok()?;
    Some(libraries.remove(libraries.iter().position(|library| library.path == path)?))
}

/// Returns the file name, because the directory may differ between machines, unless that is ambiguous.
fn name_library(library: &Library, libraries: &[Library]) -> String {
    let file_name = library.path.file_name();
    let count = libraries.iter().filter(|other| other.path.file_name() == file_name).count();
    let name = file_name.filter(|_| count == 1).unwrap_or(library.path.as_os_str());
    name.display().to_string()
}
