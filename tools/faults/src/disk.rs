//! Damages the data directory of a server.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, ensure};

const CORRUPTED_FILE_COUNT: usize = 3;
/// The most offsets of one file to try in search of a byte that is not preallocated space.
const MAX_PROBE_COUNT: usize = 1000;

pub fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    let status = Command::new("cp").arg("-a").args([source, destination]).status()?;
    ensure!(status.success(), "cannot copy {source:?} to {destination:?}: {status}");
    Ok(())
}

/// Inverts one byte in each of a few files under `directory` whose relative paths contain `pattern`,
/// and describes which.
pub fn corrupt_files(
    directory: &Path,
    pattern: &str,
    random: &mut fastrand::Rng,
) -> Result<Vec<String>> {
    let mut paths = list_files(directory)?;
    paths.retain(|path| {
        path.strip_prefix(directory).is_ok_and(|path| path.to_string_lossy().contains(pattern))
    });
    paths.sort_unstable();
    let mut descriptions = Vec::new();
    for path in random.choose_multiple(paths, CORRUPTED_FILE_COUNT) {
        let file = File::options().read(true).write(true).open(&path)?;
        let length = file.metadata()?.len();
        for _ in 0..MAX_PROBE_COUNT.min(length as usize) {
            let (offset, mut byte) = (random.u64(..length), [0]);
            file.read_exact_at(&mut byte, offset)?;
            if byte != [0] {
                file.write_all_at(&[!byte[0]], offset)?;
                descriptions.push(format!("{}@{offset}", path.strip_prefix(directory)?.display()));
                break;
            }
        }
    }
    Ok(descriptions)
}

pub fn list_files(directory: &Path) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        files.extend(if path.is_dir() { list_files(&path)? } else { vec![path] });
    }
    Ok(files)
}
