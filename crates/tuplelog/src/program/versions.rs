//! Notices a change of the program while it waits for its assignment. Such a program has loaded what a new
//! start would not, or would read a declared file that differs from its digest.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use super::libraries::list_libraries;
use super::{Script, is_system_file};

/// The inode of a file and the time of its last change, or `None` if the file is missing.
pub(super) type Version = Option<(u64, i64, i64)>;

pub(super) fn read_version(path: &Path) -> Version {
    path.metadata().ok().map(|metadata| (metadata.ino(), metadata.ctime(), metadata.ctime_nsec()))
}

/// The versions of the files of the program at one time.
pub(crate) struct FileVersions(Vec<(PathBuf, Version)>);

impl FileVersions {
    pub fn read(script: Option<&Script>, declared_paths: Vec<PathBuf>) -> Self {
        let _guard = crate::defer_fork();
        let libraries = list_libraries().into_iter().flatten().map(|library| library.path);
        let modules =
            script.iter().flat_map(|script| &script.modules).map(|(_, path)| path.clone());
        let paths = (libraries.chain(modules).filter(|path| !is_system_file(path)))
            .chain(script.and_then(|script| script.path.clone()))
            .chain(declared_paths);
        Self(paths.map(|path| (path.clone(), read_version(&path))).collect())
    }

    pub fn find_changed_path(&self) -> Option<&Path> {
        let changed = self.0.iter().find(|(path, version)| read_version(path) != *version);
        changed.map(|(path, _)| path.as_path())
    }
}
