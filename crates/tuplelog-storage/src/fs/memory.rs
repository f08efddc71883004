//! A deterministic file system in memory, with injected faults.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};

use super::{
    BLOCK_BYTES, FenceDirectory, FenceFile, File, FileSystem, LogUsage, ROLLBACK_MARKER_BYTES,
    paused,
};
use crate::ownership_epoch::OwnershipEpoch;

/// The unit in which a write is torn.
const SECTOR_BYTES: usize = 512;

/// A failure that [`MemoryFileSystem::inject_fault`] schedules.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// One operation fails with an I/O error.
    Error,
    /// One operation fails for lack of space.
    NoSpace,
    /// The next sync of a file fails, and its unsynced writes are lost.
    SyncError,
    /// The same, but its writes stay readable until a crash or [`File::drop_cached_pages`].
    BufferedSyncError,
    /// The same, and after [`File::drop_cached_pages`] their blocks are unreadable until a crash.
    UnreadableSyncError,
    /// The operation and all later ones fail, until [`MemoryFileSystem::crash`] or
    /// [`MemoryFileSystem::clear_fault`].
    Halt,
}

/// A file system for tests and simulation. Clones share their content.
#[derive(Clone)]
pub struct MemoryFileSystem(Arc<Mutex<Machine>>);

#[derive(Clone)]
struct Machine {
    disk: Disk,
    rollback_marker: [u8; ROLLBACK_MARKER_BYTES],
    synced_rollback_marker: [u8; ROLLBACK_MARKER_BYTES],
    /// Counts the replacements of the rollback marker.
    marker_inode: InodeNumber,
    /// The epoch of the owner that replaced it last.
    marker_epoch: u64,
    capacity_bytes: u64,
    operation_count: u64,
    transferred_bytes: u64,
    /// The fault, and the value of `operation_count` from which it applies.
    fault: Option<(Fault, u64)>,
    rng: fastrand::Rng,
}

type InodeNumber = u64;

#[derive(Clone, Default)]
struct Disk {
    inodes: BTreeMap<InodeNumber, Inode>,
    next_inode: InodeNumber,
    names: BTreeMap<String, InodeNumber>,
    synced_names: BTreeMap<String, InodeNumber>,
}

#[derive(Clone, Default)]
struct Inode {
    content: Vec<u8>,
    synced_length: usize,
    is_revoked_fence: bool,
    /// The synced content of each sector that was written since, by offset.
    synced_sectors: BTreeMap<usize, [u8; SECTOR_BYTES]>,
    /// The same for the sectors whose sync has failed, which no later sync writes.
    failed_sectors: BTreeMap<usize, [u8; SECTOR_BYTES]>,
    is_unreadable: bool,
    /// The offsets of the sectors that [`Fault::UnreadableSyncError`] has hit.
    unreadable_sectors: BTreeSet<usize>,
}

impl Inode {
    fn lose_failed_writes(&mut self) {
        for (offset, sector) in std::mem::take(&mut self.failed_sectors) {
            self.content[offset..offset + SECTOR_BYTES].copy_from_slice(&sector);
        }
    }

    /// Undoes each unsynced change for which `is_lost` returns true.
    fn lose_writes(&mut self, mut is_lost: impl FnMut() -> bool) {
        for (offset, sector) in std::mem::take(&mut self.synced_sectors) {
            if is_lost() {
                self.content[offset..offset + SECTOR_BYTES].copy_from_slice(&sector);
            }
        }
        if is_lost() {
            self.content.truncate(self.synced_length);
        }
        self.synced_length = self.content.len();
    }
}

impl Disk {
    /// Keeps or loses the unsynced change to the name of each inode, independently.
    fn lose_names(&mut self, rng: &mut fastrand::Rng) {
        let mut names = BTreeMap::new();
        for number in self.inodes.keys() {
            let version = if rng.bool() { &self.names } else { &self.synced_names };
            let entry = version.iter().find(|(_, candidate)| *candidate == number);
            names.extend(entry.map(|(name, number)| (name.clone(), *number)));
        }
        self.names = names;
        self.sync_names();
    }

    fn sync_names(&mut self) {
        self.synced_names = self.names.clone();
        let mut inodes = std::mem::take(&mut self.inodes);
        self.inodes =
            self.names.values().filter_map(|number| inodes.remove_entry(number)).collect();
    }

    fn get_used_bytes(&self) -> u64 {
        self.names.values().map(|number| self.inodes[number].content.len() as u64).sum()
    }

    /// Creates the file `name`, or truncates it.
    fn create_inode(&mut self, name: &str) -> InodeNumber {
        self.next_inode += 1;
        let number = *self.names.entry(name.to_owned()).or_insert(self.next_inode);
        self.inodes.insert(number, Inode::default());
        number
    }

    fn get_inode(&mut self, number: InodeNumber) -> io::Result<&mut Inode> {
        Ok(self.inodes.get_mut(&number).ok_or(io::ErrorKind::NotFound)?)
    }
}

impl Machine {
    fn take_due_fault(&mut self, fault: Fault) -> bool {
        let count = self.operation_count;
        self.fault.take_if(|(pending, start)| *pending == fault && count > *start).is_some()
    }

    fn is_halted(&self) -> bool {
        matches!(self.fault, Some((Fault::Halt, start)) if self.operation_count > start)
    }

    fn extend_file(&mut self, number: InodeNumber, length: usize) -> io::Result<&mut Inode> {
        let growth = length.saturating_sub(self.disk.get_inode(number)?.content.len());
        if growth > 0 && self.disk.get_used_bytes() + growth as u64 > self.capacity_bytes {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let inode = self.disk.get_inode(number)?;
        inode.content.resize(inode.content.len() + growth, 0);
        Ok(inode)
    }
}

impl MemoryFileSystem {
    /// Creates an empty file system of 1 TiB. `seed` decides what crashes and corruption do.
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(Machine {
            disk: Disk::default(),
            rollback_marker: [0; ROLLBACK_MARKER_BYTES],
            synced_rollback_marker: [0; ROLLBACK_MARKER_BYTES],
            marker_inode: 0,
            marker_epoch: 0,
            capacity_bytes: 1 << 40,
            operation_count: 0,
            transferred_bytes: 0,
            fault: None,
            rng: fastrand::Rng::with_seed(seed),
        })))
    }

    /// Simulates a power loss: loses all, none or a random subset of the unsynced sectors of each
    /// file, and of the unsynced changes to the directory and the rollback marker. Clears any
    /// fault.
    ///
    /// For a crash of the process alone, drop the store and its jobs without calling this.
    pub fn crash(&self) {
        let machine = &mut *self.0.lock();
        let rng = &mut machine.rng;
        for inode in machine.disk.inodes.values_mut() {
            inode.lose_failed_writes();
            inode.unreadable_sectors.clear();
            let loss_probability = [0.0, 0.05, 0.5, 1.0][rng.usize(..4)];
            inode.lose_writes(|| rng.f64() < loss_probability);
        }
        machine.disk.lose_names(rng);
        if rng.bool() {
            machine.rollback_marker = machine.synced_rollback_marker;
        }
        machine.synced_rollback_marker = machine.rollback_marker;
        machine.fault = None;
    }

    /// Schedules `fault` after `operation_count` more operations. It replaces any pending fault.
    pub fn inject_fault(&self, fault: Fault, operation_count: u64) {
        let mut machine = self.0.lock();
        machine.fault = Some((fault, machine.operation_count + operation_count));
    }

    /// Removes the pending fault.
    pub fn clear_fault(&self) {
        self.0.lock().fault = None;
    }

    /// Returns the number of operations so far.
    pub fn get_operation_count(&self) -> u64 {
        self.0.lock().operation_count
    }

    /// Returns the bytes that have been read and written so far.
    pub fn get_transferred_bytes(&self) -> u64 {
        self.0.lock().transferred_bytes
    }

    /// Limits the total length of the files.
    pub fn set_capacity_bytes(&self, capacity_bytes: u64) {
        self.0.lock().capacity_bytes = capacity_bytes;
    }

    /// Returns the total length of the files.
    pub fn get_used_bytes(&self) -> u64 {
        self.0.lock().disk.get_used_bytes()
    }

    /// Flips a bit of a random nonzero byte in a random file. Returns false if it has none.
    pub fn corrupt_random_byte(&self) -> bool {
        let machine = &mut *self.0.lock();
        let Some(number) = machine.rng.choice(machine.disk.names.values()) else { return false };
        let content = &mut machine.disk.inodes.get_mut(number).expect("names are valid").content;
        let candidates: Vec<&mut u8> = content.iter_mut().filter(|byte| **byte != 0).collect();
        let Some(byte) = machine.rng.choice(candidates) else { return false };
        *byte ^= 1 << machine.rng.u8(..8);
        true
    }

    /// Passes the content of the existing file `name` to `edit`.
    pub fn edit_file<T>(&self, name: &str, edit: impl FnOnce(&mut [u8]) -> T) -> T {
        let disk = &mut self.0.lock().disk;
        edit(&mut disk.inodes.get_mut(&disk.names[name]).expect("names are valid").content)
    }

    /// Makes each read of the existing file `name` fail with `EIO`, as a bad sector does.
    pub fn make_unreadable(&self, name: &str) {
        let disk = &mut self.0.lock().disk;
        disk.inodes.get_mut(&disk.names[name]).expect("names are valid").is_unreadable = true;
    }

    /// Undoes [`Self::make_unreadable`], as the end of an outage does.
    pub fn make_readable(&self, name: &str) {
        let disk = &mut self.0.lock().disk;
        disk.inodes.get_mut(&disk.names[name]).expect("names are valid").is_unreadable = false;
    }

    /// Returns an independent copy of the files and the rollback marker.
    pub fn deep_copy(&self) -> Self {
        Self(Arc::new(Mutex::new(self.0.lock().clone())))
    }

    /// Replaces the files with those of `source` and keeps the rollback marker: an old or an empty
    /// disk.
    pub fn restore_files(&self, source: &Self) {
        let disk = source.0.lock().disk.clone();
        self.0.lock().disk = disk;
    }

    /// Removes the rollback marker, as when the data directory moves to another machine.
    pub fn remove_rollback_marker(&self) {
        let mut machine = self.0.lock();
        machine.rollback_marker = [0; ROLLBACK_MARKER_BYTES];
        machine.synced_rollback_marker = [0; ROLLBACK_MARKER_BYTES];
    }

    pub(super) fn get_marker_inode(&self) -> InodeNumber {
        self.0.lock().marker_inode
    }

    fn begin_operation(&self) -> io::Result<MutexGuard<'_, Machine>> {
        paused::wait_for_permit()?;
        let mut machine = self.0.lock();
        machine.operation_count += 1;
        if machine.is_halted() || machine.take_due_fault(Fault::Error) {
            return Err(io::Error::other("injected I/O error"));
        }
        if machine.take_due_fault(Fault::NoSpace) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        Ok(machine)
    }
}

impl FenceDirectory for MemoryFileSystem {
    fn list_names(&self) -> io::Result<Vec<String>> {
        Ok(self.begin_operation()?.disk.names.keys().cloned().collect())
    }

    fn create_fence(&self, name: &str) -> io::Result<Box<dyn FenceFile>> {
        let disk = &mut self.begin_operation()?.disk;
        if disk.names.contains_key(name) {
            return Err(io::ErrorKind::AlreadyExists.into());
        }
        Ok(Box::new(MemoryFile { file_system: self.clone(), number: disk.create_inode(name) }))
    }

    fn revoke_fence(&self, name: &str) -> io::Result<()> {
        let disk = &mut self.begin_operation()?.disk;
        let number = *disk.names.get(name).ok_or(io::ErrorKind::NotFound)?;
        disk.get_inode(number)?.is_revoked_fence = true;
        Ok(())
    }

    fn remove_fence(&self, name: &str) -> io::Result<()> {
        self.remove_file(name)
    }
}

impl FileSystem for MemoryFileSystem {
    fn list_files(&self) -> io::Result<Vec<(String, u64)>> {
        let disk = &self.begin_operation()?.disk;
        let get_length = |number| disk.inodes[number].content.len() as u64;
        Ok(disk.names.iter().map(|(name, number)| (name.clone(), get_length(number))).collect())
    }

    fn create_file(&self, name: &str) -> io::Result<Box<dyn File>> {
        let disk = &mut self.begin_operation()?.disk;
        let number = disk.create_inode(name);
        Ok(Box::new(MemoryFile { file_system: self.clone(), number }))
    }

    fn open_file(&self, name: &str) -> io::Result<Box<dyn File>> {
        let number =
            *self.begin_operation()?.disk.names.get(name).ok_or(io::ErrorKind::NotFound)?;
        Ok(Box::new(MemoryFile { file_system: self.clone(), number }))
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let names = &mut self.begin_operation()?.disk.names;
        let number = names.remove(old_name).ok_or(io::ErrorKind::NotFound)?;
        names.insert(new_name.to_owned(), number);
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.begin_operation()?.disk.names.remove(name).ok_or(io::ErrorKind::NotFound)?;
        Ok(())
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.begin_operation()?.disk.sync_names();
        Ok(())
    }

    fn measure_free_bytes(&self, _usage: LogUsage) -> io::Result<u64> {
        let machine = self.begin_operation()?;
        Ok(machine.capacity_bytes.saturating_sub(machine.disk.get_used_bytes()))
    }

    fn as_fence_directory(&self) -> &dyn FenceDirectory {
        self
    }

    fn detach_rollback_marker(&self, epoch: &OwnershipEpoch) -> io::Result<()> {
        let replaced_inode = self.get_marker_inode();
        epoch.check()?;
        let mut machine = self.begin_operation()?;
        // A successor that has detached the marker since the check has cancelled this replacement.
        if machine.marker_inode != replaced_inode && machine.marker_epoch > epoch.number() {
            return Err(io::ErrorKind::NotFound.into());
        }
        (machine.marker_inode, machine.marker_epoch) = (machine.marker_inode + 1, epoch.number());
        paused::map_marker(machine.marker_inode);
        Ok(())
    }

    fn read_rollback_marker(&self) -> [u8; ROLLBACK_MARKER_BYTES] {
        self.0.lock().rollback_marker
    }

    fn write_rollback_marker(&self, offset: usize, bytes: &[u8]) {
        let Ok(()) = paused::wait_for_permit() else { return };
        let mut machine = self.0.lock();
        if !machine.is_halted() && paused::is_marker_mapped(machine.marker_inode) {
            machine.rollback_marker[offset..offset + bytes.len()].copy_from_slice(bytes);
        }
    }

    fn sync_rollback_marker(&self) -> io::Result<()> {
        let mut machine = self.begin_operation()?;
        machine.synced_rollback_marker = machine.rollback_marker;
        Ok(())
    }
}

struct MemoryFile {
    file_system: MemoryFileSystem,
    number: InodeNumber,
}

fn assert_aligned(offset: u64, buffer: &[u8]) {
    let bits = offset as usize | buffer.len() | buffer.as_ptr().addr();
    assert!(bits.is_multiple_of(BLOCK_BYTES), "unaligned I/O of {} at {offset}", buffer.len());
}

impl FenceFile for MemoryFile {
    fn is_revoked(&self) -> io::Result<bool> {
        let machine = self.file_system.begin_operation()?;
        Ok(machine.disk.inodes.get(&self.number).is_none_or(|inode| inode.is_revoked_fence))
    }
}

impl File for MemoryFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        assert_aligned(offset, buffer);
        let mut machine = self.file_system.begin_operation()?;
        machine.transferred_bytes += buffer.len() as u64;
        let inode = machine.disk.get_inode(self.number)?;
        let range = offset as usize..offset as usize + buffer.len();
        let is_uncached = |sector| !inode.failed_sectors.contains_key(sector);
        if inode.is_unreadable || inode.unreadable_sectors.range(range.clone()).any(is_uncached) {
            return Err(rustix::io::Errno::IO.into());
        }
        let source = inode.content.get(range);
        buffer.copy_from_slice(source.ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        assert_aligned(offset, bytes);
        let mut machine = self.file_system.begin_operation()?;
        machine.transferred_bytes += bytes.len() as u64;
        let (start, end) = (offset as usize, offset as usize + bytes.len());
        let inode = machine.extend_file(self.number, end)?;
        let (old_sectors, _) = inode.content[start..end].as_chunks::<SECTOR_BYTES>();
        for (offset, sector) in (start..).step_by(SECTOR_BYTES).zip(old_sectors) {
            inode.synced_sectors.entry(offset).or_insert(*sector);
        }
        inode.content[start..end].copy_from_slice(bytes);
        Ok(())
    }

    fn allocate(&self, length: u64) -> io::Result<()> {
        self.file_system.begin_operation()?.extend_file(self.number, length as usize).map(drop)
    }

    fn sync(&self) -> io::Result<()> {
        let mut machine = self.file_system.begin_operation()?;
        let is_failing = machine.take_due_fault(Fault::SyncError);
        let is_unreadable = machine.take_due_fault(Fault::UnreadableSyncError);
        let is_buffered = is_unreadable || machine.take_due_fault(Fault::BufferedSyncError);
        let inode = machine.disk.get_inode(self.number)?;
        if is_unreadable {
            inode.unreadable_sectors.extend(inode.synced_sectors.keys());
        }
        if is_buffered {
            inode.failed_sectors.append(&mut inode.synced_sectors);
        }
        inode.lose_writes(|| is_failing);
        if is_failing || is_buffered {
            Err(io::Error::other("injected sync error"))
        } else {
            Ok(())
        }
    }

    fn drop_cached_pages(&self) -> io::Result<()> {
        self.file_system.begin_operation()?.disk.get_inode(self.number)?.lose_failed_writes();
        Ok(())
    }
}
