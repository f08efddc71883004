//! Exclusive ownership of a directory, without locks or clocks.
//!
//! Each owner has an epoch, and keeps the empty file `EPOCH.fence` open. A successor creates the
//! next one, and revokes the earlier ones by making them nonempty, before it reads anything else.
//! So if [`OwnershipEpoch::check`] succeeds, every successor sees all that the owner did before the check.
//!
//! A check says nothing about the operation after it, which may run arbitrarily late. Each such
//! operation must be harmless by construction.

use std::io::{self, Write};
use std::path::Path;
use std::{fmt, fs};

use crate::fs::{FenceDirectory, FenceFile, ignore_not_found};

/// The number of revoked fences that stay, so that their epochs cannot be taken again. A process
/// that takes an even older epoch finds one of these in its next listing.
const RETAINED_FENCE_COUNT: u64 = 16;
const FENCE_SUFFIX: &str = ".fence";

/// The ownership of a directory, until another process acquires it.
pub struct OwnershipEpoch {
    number: u64,
    file: Box<dyn FenceFile>,
}

impl OwnershipEpoch {
    /// Takes over `directory`. On success, every later check of an earlier owner fails.
    pub fn acquire(directory: &dyn FenceDirectory) -> io::Result<Self> {
        Self::acquire_above(directory, |_| None)
    }

    /// Like [`Self::acquire`], with an epoch that also exceeds `parse_epoch` of every file name.
    pub(crate) fn acquire_above(
        directory: &dyn FenceDirectory,
        parse_epoch: fn(&str) -> Option<u64>,
    ) -> io::Result<Self> {
        let find_last_epoch = |names: &[String]| {
            let parse = |name: &String| parse_fence_name(name).or_else(|| parse_epoch(name));
            names.iter().filter_map(parse).max().unwrap_or(0)
        };
        let acquired = loop {
            let epoch = find_last_epoch(&directory.list_names()?).checked_add(1);
            let epoch = epoch.ok_or_else(|| io::Error::other("a file name has the last epoch"))?;
            match directory.create_fence(&format_fence_name(epoch)) {
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
                result => break Self { number: epoch, file: result? },
            }
        };
        let names = directory.list_names()?;
        if find_last_epoch(&names) > acquired.number {
            return Err(create_superseded_error());
        }
        let epochs = names.iter().filter_map(|name| parse_fence_name(name));
        for epoch in epochs.filter(|epoch| *epoch < acquired.number) {
            let name = format_fence_name(epoch);
            ignore_not_found(directory.revoke_fence(&name))?;
            if acquired.number - epoch > RETAINED_FENCE_COUNT {
                ignore_not_found(directory.remove_fence(&name))?;
            }
        }
        Ok(acquired)
    }

    /// Returns the epoch of the last owner of `directory`, or 0.
    pub fn read_last_number(directory: &dyn FenceDirectory) -> io::Result<u64> {
        let names = directory.list_names()?;
        Ok(names.iter().filter_map(|name| parse_fence_name(name)).max().unwrap_or(0))
    }

    /// Returns this epoch. Each owner has a higher one than its predecessor.
    pub fn number(&self) -> u64 {
        self.number
    }

    /// Fails if another process has acquired the directory.
    pub fn check(&self) -> io::Result<()> {
        if self.file.is_revoked()? { Err(create_superseded_error()) } else { Ok(()) }
    }

    /// Replaces the file at `path` atomically by a new one with `content`, and returns the new file.
    /// It cannot take effect after a successor's [`Self::cancel_replacements`], which removes the
    /// source of the rename. The caller syncs the directory.
    pub fn replace_file(&self, path: &Path, content: &[u8]) -> io::Result<fs::File> {
        let (directory, prefix) = locate_replacements(path);
        let mut file = tempfile::Builder::new().prefix(&prefix).tempfile_in(directory)?;
        file.write_all(content)?;
        file.as_file().sync_all()?;
        self.check()?;
        Ok(file.persist(path)?)
    }

    /// Makes every unfinished [`Self::replace_file`] of `path` by an earlier owner fail.
    pub fn cancel_replacements(&self, path: &Path) -> io::Result<()> {
        let (directory, prefix) = locate_replacements(path);
        let names = directory.list_names()?;
        // The listing has no file of a successor.
        self.check()?;
        let mut replacements = names.iter().filter(|name| name.starts_with(&prefix));
        replacements.try_for_each(|name| ignore_not_found(fs::remove_file(directory.join(name))))
    }
}

impl fmt::Debug for OwnershipEpoch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("OwnershipEpoch")
            .field("number", &self.number)
            .finish_non_exhaustive()
    }
}

/// Returns the directory and the name prefix of the temporary files that replace `path`.
fn locate_replacements(path: &Path) -> (&Path, String) {
    let (directory, name) = path.parent().zip(path.file_name()).expect("`path` names a file");
    (directory, format!(".{}.new-", name.display()))
}

fn format_fence_name(epoch: u64) -> String {
    format!("{epoch}{FENCE_SUFFIX}")
}

fn parse_fence_name(name: &str) -> Option<u64> {
    name.strip_suffix(FENCE_SUFFIX)?.parse().ok()
}

fn create_superseded_error() -> io::Error {
    io::Error::other("another server has taken over the directory, so this one is superseded")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Passes the check, and lets a successor replace the file before the caller continues.
    struct SupersededAfterCheck(std::path::PathBuf);

    impl FenceFile for SupersededAfterCheck {
        fn is_revoked(&self) -> io::Result<bool> {
            let successor = OwnershipEpoch::acquire(&self.0.parent().unwrap())?;
            successor.cancel_replacements(&self.0)?;
            successor.replace_file(&self.0, b"successor").map(|_| false)
        }
    }

    #[test]
    fn replacement_that_passed_its_check_does_not_overwrite_the_file_of_a_successor() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("store.json");
        let epoch =
            OwnershipEpoch { number: 0, file: Box::new(SupersededAfterCheck(path.clone())) };
        assert!(epoch.replace_file(&path, b"superseded").is_err());
        assert_eq!(fs::read(path).unwrap(), b"successor");
    }

    #[test]
    fn owner_whose_fence_is_removed_fails_the_check() {
        let directory = tempfile::tempdir().unwrap();
        let epoch = OwnershipEpoch::acquire(&directory.path()).unwrap();
        fs::remove_file(directory.path().join(format_fence_name(epoch.number))).unwrap();
        assert!(epoch.check().unwrap_err().to_string().contains("removed the fence file"));
    }

    #[test]
    fn only_the_last_owner_passes_the_check_and_old_fences_are_removed() {
        let directory = tempfile::tempdir().unwrap();
        let mut epochs: Vec<_> =
            (0..40).map(|_| OwnershipEpoch::acquire(&directory.path()).unwrap()).collect();
        epochs.pop().unwrap().check().unwrap();
        assert!(epochs.iter().all(|epoch| epoch.check().is_err()));
        assert_eq!(directory.path().list_names().unwrap().len() as u64, RETAINED_FENCE_COUNT + 1);
    }
}
