//! Keeps a log safe from its earlier owners, which may resume at any operation.
//!
//! A store checks its [`OwnershipEpoch`] before it uses the result of any job. So a superseded store
//! acknowledges nothing new, and can only finish jobs that it derived from a state that its
//! successors recover too. Those jobs are harmless:
//!
//! - It creates, and renames to, only names with its own epoch, which no successor writes.
//! - It removes, truncates and recycles only files that the durable log no longer refers to. A
//!   successor never refers to them again, because it recycles no file of an earlier epoch.
//! - It appends at most one frame. The first successor that does not find this frame excludes it
//!   for good with a [`Seal`], before it acts on what it has recovered.

use std::collections::BTreeMap;
use std::io;

use crate::disk::sync_directory;
use crate::error::{IoError, Operation};
use crate::format::names::{FileName, Seal};
use crate::format::{FileId, Location};
use crate::fs::{
    FenceDirectory, File, FileSystem, LogUsage, ROLLBACK_MARKER_BYTES, ignore_not_found,
};
use crate::ownership_epoch::OwnershipEpoch;

const DIRECTORY_DESCRIPTION: &str = "the log directory";

#[derive(Clone, Copy)]
struct InheritedFile {
    epoch: u64,
    length: u64,
}

/// The epoch of an open log, and the files that it took over.
pub(crate) struct Ownership {
    /// `None` for a reader, which creates no file.
    epoch: Option<OwnershipEpoch>,
    inherited_files: BTreeMap<FileId, InheritedFile>,
    /// The seal with the highest epoch at the takeover.
    inherited_seal: Option<Seal>,
    /// The files that superseded owners created too late, and then the earlier seals.
    obsolete_names: Vec<String>,
}

impl Ownership {
    /// Supersedes the earlier owners of the log. This changes no file that has log content.
    pub(crate) fn acquire(file_system: &dyn FileSystem) -> Result<Self, IoError> {
        let parse_epoch = |name: &str| {
            let seal_epoch = || Seal::parse(name).map(|seal| seal.epoch);
            FileName::parse(name).map(|name| name.epoch).or_else(seal_epoch)
        };
        let take_over = || {
            let epoch =
                OwnershipEpoch::acquire_above(file_system.as_fence_directory(), parse_epoch)?;
            // If a successor has cancelled this, the check gives the cause.
            file_system
                .detach_rollback_marker(&epoch)
                .or_else(|error| epoch.check().and(Err(error)))?;
            Ok(Self::from_listing(Some(epoch), &file_system.list_files()?))
        };
        take_over().map_err(Operation::Acquire.on(DIRECTORY_DESCRIPTION))
    }

    /// Finds the files of a stopped log, for reading.
    pub(crate) fn list_without_takeover(file_system: &dyn FileSystem) -> Result<Self, IoError> {
        let listing =
            file_system.list_files().map_err(Operation::Read.on(DIRECTORY_DESCRIPTION))?;
        Ok(Self::from_listing(None, &listing))
    }

    fn get_epoch(&self) -> &OwnershipEpoch {
        self.epoch.as_ref().expect("a reader uses only inherited files")
    }

    fn from_listing(epoch: Option<OwnershipEpoch>, listing: &[(String, u64)]) -> Self {
        let seals = listing.iter().filter_map(|(name, _)| Seal::parse(name));
        let inherited_seal = seals.clone().max_by_key(|seal| seal.epoch);
        let parse = |(name, length): &(String, u64)| Some((FileName::parse(name)?, *length));
        let files: BTreeMap<FileName, u64> = listing.iter().filter_map(parse).collect();
        let (mut inherited_files, mut obsolete_names) = (BTreeMap::new(), Vec::new());
        // An owner allocates only ids that the log does not refer to, so the highest epoch counts.
        for (name, length) in files.into_iter().rev() {
            if inherited_files.contains_key(&name.file)
                || inherited_seal.is_some_and(|seal| seal.excludes_file(name))
            {
                obsolete_names.push(name.to_string());
            } else {
                inherited_files.insert(name.file, InheritedFile { epoch: name.epoch, length });
            }
        }
        obsolete_names.extend(seals.map(|seal| seal.to_string()));
        Self { epoch, inherited_files, inherited_seal, obsolete_names }
    }

    /// Fails if the log has a later owner.
    pub(crate) fn check(&self) -> Result<(), IoError> {
        self.get_epoch().check().map_err(Operation::Write.on(DIRECTORY_DESCRIPTION))
    }

    /// Returns where an earlier owner has ended the log of its predecessors.
    pub(crate) fn get_sealed_end(&self) -> Option<Location> {
        let seal = self.inherited_seal?;
        // A log that has lost its segments uses their ids again, and writes no new seal.
        (self.inherited_files.get(&seal.end.file)?.epoch < seal.epoch).then_some(seal.end)
    }

    /// Makes `end` the end of the frames of all earlier epochs, for every later owner.
    pub(crate) fn seal_log(
        &mut self,
        file_system: &dyn FileSystem,
        end: Location,
    ) -> Result<(), IoError> {
        let seal = Seal { epoch: self.get_epoch().number(), end };
        file_system.create_file(&seal.to_string()).map_err(Operation::Write.on(seal))?;
        sync_directory(file_system)?;
        self.check()?;
        self.inherited_files.retain(|&file, inherited| {
            let name = FileName { file, epoch: inherited.epoch };
            self.obsolete_names.extend(seal.excludes_file(name).then(|| name.to_string()));
            !seal.excludes_file(name)
        });
        // These removals need not be durable: the next owner would find the files obsolete too.
        self.obsolete_names.drain(..).try_for_each(|name| {
            ignore_not_found(file_system.remove_file(&name)).map_err(Operation::Remove.on(name))
        })
    }

    /// Returns whether an earlier owner created `file`, and so may still write, rename or remove it.
    pub(crate) fn is_inherited(&self, file: FileId) -> bool {
        self.inherited_files.contains_key(&file)
    }

    /// Returns a view of `file_system` in which each file of the log is named by its id alone.
    pub(crate) fn create_view<'a>(&'a self, file_system: &'a dyn FileSystem) -> EpochView<'a> {
        EpochView { ownership: self, file_system }
    }
}

/// Adds the epoch to each file name. It lists the files as they were at the takeover.
pub(crate) struct EpochView<'a> {
    ownership: &'a Ownership,
    file_system: &'a dyn FileSystem,
}

impl EpochView<'_> {
    fn resolve_name(&self, name: &str) -> String {
        let file = FileId::parse_name(name).expect("a store names its files by their ids");
        let epoch = (self.ownership.inherited_files.get(&file))
            .map_or_else(|| self.ownership.get_epoch().number(), |inherited| inherited.epoch);
        FileName { file, epoch }.to_string()
    }
}

impl FileSystem for EpochView<'_> {
    fn list_files(&self) -> io::Result<Vec<(String, u64)>> {
        let files = self.ownership.inherited_files.iter();
        Ok(files.map(|(file, inherited)| (file.to_string(), inherited.length)).collect())
    }

    fn create_file(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.file_system.create_file(&self.resolve_name(name))
    }

    fn open_file(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.file_system.open_file(&self.resolve_name(name))
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        self.file_system.rename_file(&self.resolve_name(old_name), &self.resolve_name(new_name))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.file_system.remove_file(&self.resolve_name(name))
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.file_system.sync_directory()
    }

    fn measure_free_bytes(&self, usage: LogUsage) -> io::Result<u64> {
        self.file_system.measure_free_bytes(usage)
    }

    fn is_log_initialized(&self) -> bool {
        self.file_system.is_log_initialized()
    }

    fn as_fence_directory(&self) -> &dyn FenceDirectory {
        self.file_system.as_fence_directory()
    }

    fn detach_rollback_marker(&self, epoch: &OwnershipEpoch) -> io::Result<()> {
        self.file_system.detach_rollback_marker(epoch)
    }

    fn read_rollback_marker(&self) -> [u8; ROLLBACK_MARKER_BYTES] {
        self.file_system.read_rollback_marker()
    }

    fn write_rollback_marker(&self, offset: usize, bytes: &[u8]) {
        self.file_system.write_rollback_marker(offset, bytes);
    }

    fn sync_rollback_marker(&self) -> io::Result<()> {
        self.file_system.sync_rollback_marker()
    }
}
