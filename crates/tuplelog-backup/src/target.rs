//! The empty directory that a backup or a restore fills.

use std::fs;
use std::path::Path;

use tuplelog_transport::{create_empty_directory, list_entries, remove_tree};

use crate::error::{BackupError, Result, describe_io};
use crate::files::sync_directory;

/// Runs `fill` with the canonical path of the empty directory `path`, which is created with `mode` if
/// needed. After an error, it is empty again.
///
/// It first creates `first_entry` in it, a subdirectory, so of two concurrent commands one fails.
pub(crate) fn fill_directory<T>(
    path: &Path,
    mode: u32,
    first_entry: &str,
    fill: impl FnOnce(&Path) -> Result<T>,
) -> Result<T> {
    let path = create_empty_directory(path, mode)?;
    let first_path = path.join(first_entry);
    fs::create_dir(&first_path).map_err(describe_io("create", &first_path))?;
    let result = path.ancestors().take(2).try_for_each(sync_directory).and_then(|()| fill(&path));
    result.inspect_err(|_| {
        // The first entry of a restore marks the others as incomplete, so it is removed last.
        let others = list_entries(&path)
            .unwrap_or_default()
            .into_iter()
            .filter(|entry| *entry != first_path);
        let _ = others.chain([first_path.clone()]).try_for_each(|path| remove_tree(&path));
    })
}

/// Fails if `target`, which need not exist, is within `source`.
pub(crate) fn check_separation(source: &Path, target: &Path) -> Result<()> {
    let canonical_source = source.canonicalize().map_err(describe_io("read", source))?;
    let existing_part = target.ancestors().find_map(|path| path.canonicalize().ok());
    match existing_part.is_some_and(|path| path.starts_with(canonical_source)) {
        true => Err(BackupError::Refused(format!(
            "{target:?} is within {source:?}; choose a directory outside it"
        ))),
        false => Ok(()),
    }
}
