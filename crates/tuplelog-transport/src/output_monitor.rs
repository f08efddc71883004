//! Syncs the output of a worker, and fails if a write to its file systems has failed since its start (R32).
//!
//! `sync` has no result, so a `syncfs` of each file system follows it. The process that runs a shared sync
//! makes those checks for all that wait for it.
//!
//! Only the working directory and the declared directories stay open, since a descriptor prevents an unmount.
//! Every other local file system is opened for each check. Any other network file system is checked only through
//! a file that this OS process has open for writing, because opening an idle, hung mount blocks.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, File};
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::RawFd;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};

use rustix::io::Errno;

use crate::OutputScope;
use crate::machine_sync::{SyncUrgency, get_write_errors, run_shared_sync};
use crate::write_errors::{DescriptorAge, Device, WriteErrorCount};

/// The local file systems whose mounts have no block device number.
const POOLED_FILE_SYSTEM_TYPES: [&[u8]; 3] = [b"bcachefs", b"btrfs", b"zfs"];

/// The other file systems without a block device number that need no check of their own.
const VIRTUAL_FILE_SYSTEM_TYPES: [&[u8]; 7] =
    [b"cgroup2", b"hugetlbfs", b"overlay", b"proc", b"ramfs", b"sysfs", b"tmpfs"];

/// A network file system, with a descriptor of the program that writes to it.
#[derive(Debug)]
pub struct NetworkOutput {
    device: Device,
    mount_path: PathBuf,
    /// It may have been closed since. The close of a duplicate would release the POSIX locks of the program.
    descriptor: RawFd,
}

struct OpenDirectory {
    path: PathBuf,
    device: Device,
    file: File,
}

impl OpenDirectory {
    /// `path` may also be a mounted file.
    fn open(path: &Path) -> io::Result<Self> {
        let file = File::options().read(true).custom_flags(libc::O_NONBLOCK).open(path)?;
        let device = Device(file.metadata()?.dev() as u32);
        let path = fs::read_link(path).unwrap_or_else(|_| path.into());
        Ok(Self { path, device, file })
    }

    fn sync_file_system(&self) {
        if let Err(errno) = rustix::fs::syncfs(&self.file) {
            get_write_errors().record_error(self.device, errno);
        }
    }
}

/// Detects the write errors of one worker. After the first, each call fails.
pub struct OutputMonitor {
    scope: OutputScope,
    baseline: WriteErrorCount,
    /// At most one for each device.
    directories: Mutex<Vec<OpenDirectory>>,
    /// The first error of a [`NetworkOutput`]. It is locked during their check, since only one `syncfs` gets an error.
    network_error: Mutex<Option<(PathBuf, Errno)>>,
}

/// Returns the baseline of a monitor that is opened later.
pub fn count_write_errors() -> WriteErrorCount {
    get_write_errors().get_count()
}

impl OutputMonitor {
    /// Must precede the writes. It blocks if a directory is on a hung file system.
    pub fn open(scope: OutputScope, working_directory: &Path) -> Self {
        Self::open_with_baseline(scope, working_directory, count_write_errors())
    }

    /// Like [`Self::open`], but each error that was recorded after `baseline` counts.
    pub fn open_with_baseline(
        scope: OutputScope,
        working_directory: &Path,
        baseline: WriteErrorCount,
    ) -> Self {
        // The program may still create a declared directory.
        let open_ancestor =
            |path: &PathBuf| path.ancestors().find_map(|path| OpenDirectory::open(path).ok());
        let directories = match &scope {
            OutputScope::Machine => Vec::from_iter(OpenDirectory::open(working_directory)),
            OutputScope::Directories(paths) => paths.iter().filter_map(open_ancestor).collect(),
        };
        let monitor = Self {
            scope,
            baseline,
            directories: Mutex::default(),
            network_error: Mutex::default(),
        };
        directories.into_iter().for_each(|directory| monitor.retain_directory(directory));
        monitor
    }

    fn lock_directories(&self) -> MutexGuard<'_, Vec<OpenDirectory>> {
        self.directories.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn retain_directory(&self, directory: OpenDirectory) {
        let mut directories = self.lock_directories();
        if directories.iter().all(|retained| retained.device != directory.device) {
            directories.push(directory);
        }
    }

    /// Returns whether `other` detects the same errors.
    pub fn is_equivalent(&self, other: &Self) -> bool {
        let describe = |monitor: &Self| {
            let devices = Vec::from_iter(monitor.lock_directories().iter().map(|own| own.device));
            (monitor.scope.clone(), monitor.baseline, devices)
        };
        describe(self) == describe(other)
    }

    /// Lists the network file systems of the output files of this OS process that no sync checks. It sends no
    /// request to their servers.
    pub fn list_network_outputs(&self) -> Vec<NetworkOutput> {
        if self.scope != OutputScope::Machine {
            return Vec::new();
        }
        let entries = fs::read_dir("/proc/self/fd").into_iter().flatten();
        let mut descriptors = Vec::from_iter(entries.filter_map(|entry| {
            let descriptor = entry.ok()?.file_name().to_str()?.parse().ok()?;
            Some((read_anonymous_output_device(descriptor)?, descriptor))
        }));
        // A sync in progress has the lock, and a further check is harmless.
        if let Ok(directories) = self.directories.try_lock() {
            descriptors.retain(|(device, _)| directories.iter().all(|own| own.device != *device));
        }
        if descriptors.is_empty() {
            return Vec::new();
        }
        let mountinfo = fs::read("/proc/self/mountinfo").unwrap_or_default();
        let mut outputs = Vec::new();
        for mount in parse_mounts(&mountinfo).filter(|mount| mount.kind == MountKind::Network) {
            let index = descriptors.iter().position(|(device, _)| *device == mount.device);
            if let Some((device, descriptor)) = index.map(|index| descriptors[index]) {
                descriptors.retain(|(other, _)| *other != device);
                outputs.push(NetworkOutput { device, mount_path: mount.path, descriptor });
            }
        }
        outputs
    }

    /// Returns whether [`Self::sync_network_outputs`] has failed or is in progress.
    pub fn may_have_network_error(&self) -> bool {
        !self.network_error.try_lock().is_ok_and(|error| error.is_none())
    }

    /// Syncs `outputs`, and fails if this or an earlier call has found a write error.
    pub fn sync_network_outputs(&self, outputs: &[NetworkOutput]) -> io::Result<()> {
        let mut first_error = self.network_error.lock().unwrap_or_else(PoisonError::into_inner);
        for NetworkOutput { device, mount_path, descriptor } in outputs {
            // SAFETY: `syncfs` takes no pointer, and accepts a closed descriptor.
            let has_failed = unsafe { libc::syncfs(*descriptor) } != 0;
            let errno = Errno::from_io_error(&io::Error::last_os_error());
            if let Some(errno) = errno.filter(|&errno| has_failed && errno != Errno::BADF) {
                get_write_errors().record_error(*device, errno);
            }
            if let Some(errno) = get_write_errors().find_error(*device, self.baseline) {
                first_error.get_or_insert((mount_path.clone(), errno));
            }
        }
        first_error.as_ref().map_or(Ok(()), |(path, errno)| Err(describe_write_error(path, *errno)))
    }

    /// Blocks until every earlier write to the file systems of its scope is durable.
    pub fn sync_scope(&self) -> io::Result<()> {
        let OutputScope::Directories(paths) = &self.scope else { return self.sync_machine() };
        for path in paths {
            // If it is misspelled, the output is on an unknown file system.
            self.retain_directory(OpenDirectory::open(path).map_err(|cause| {
                io::Error::new(cause.kind(), format!("cannot sync {path:?}: {cause}"))
            })?);
        }
        self.check_recorded_errors()?;
        self.lock_directories().iter().for_each(OpenDirectory::sync_file_system);
        self.check_recorded_errors()
    }

    /// Blocks until every earlier write on this machine is durable. Only an error in its scope counts.
    pub fn sync_machine(&self) -> io::Result<()> {
        Self::sync_and_check(&[self], SyncUrgency::Immediate);
        self.check_recorded_errors()
    }

    /// Syncs the machine once for all `monitors`, after up to 200 ms in which other callers may join.
    /// [`Self::check_recorded_errors`] then has the result of each.
    pub fn sync_in_background(monitors: &[&Self]) {
        Self::sync_and_check(monitors, SyncUrgency::Background);
    }

    fn sync_and_check(monitors: &[&Self], urgency: SyncUrgency) {
        run_shared_sync(urgency, |sync_number| {
            // The descriptors of a failed monitor would record the same error again, for its successors.
            let monitors =
                monitors.iter().filter(|monitor| monitor.check_recorded_errors().is_ok());
            for monitor in Vec::from_iter(monitors) {
                monitor.check_file_systems(sync_number);
            }
        });
    }

    /// Records the errors of the file systems that no process has checked since the sync `sync_number`.
    fn check_file_systems(&self, sync_number: u64) {
        let (errors, directories) = (get_write_errors(), self.lock_directories());
        // These are first, because a btrfs subvolume has another device number than its mount.
        for (device, path) in self.list_mounts() {
            if directories.iter().all(|directory| directory.device != device)
                && !errors.is_checked(device, DescriptorAge::New, sync_number)
                && check_mount(device, &path)
            {
                errors.record_check(device, DescriptorAge::New, sync_number);
            }
        }
        for directory in directories.iter() {
            if !errors.is_checked(directory.device, DescriptorAge::Retained, sync_number) {
                directory.sync_file_system();
                errors.record_check(directory.device, DescriptorAge::Retained, sync_number);
                errors.record_check(directory.device, DescriptorAge::New, sync_number);
            }
        }
    }

    /// Fails if some process has found a write error in its scope. It touches no file system.
    pub fn check_recorded_errors(&self) -> io::Result<()> {
        let errors = get_write_errors();
        if errors.get_count() == self.baseline {
            return Ok(());
        }
        let mut file_systems = Vec::from_iter(
            self.lock_directories().iter().map(|own| (own.device, own.path.clone())),
        );
        file_systems.extend(self.list_mounts());
        file_systems.into_iter().try_for_each(|(device, path)| {
            let Some(errno) = errors.find_error(device, self.baseline) else { return Ok(()) };
            Err(describe_write_error(&path, errno))
        })
    }

    fn list_mounts(&self) -> Vec<(Device, PathBuf)> {
        match self.scope {
            OutputScope::Machine => {
                parse_local_mounts(&fs::read("/proc/self/mountinfo").unwrap_or_default())
            }
            OutputScope::Directories(_) => Vec::new(),
        }
    }
}

fn describe_write_error(path: &Path, errno: Errno) -> io::Error {
    let cause = io::Error::from(errno);
    let message = format!("a write to the file system of {path:?} has failed: {cause}");
    io::Error::new(cause.kind(), message)
}

/// Returns the device of `descriptor`, if that is a named regular file that is open for writing, and has no block device.
fn read_anonymous_output_device(descriptor: RawFd) -> Option<Device> {
    let mut status = MaybeUninit::<libc::statx>::zeroed();
    let (flags, mask) =
        (libc::AT_EMPTY_PATH | libc::AT_STATX_DONT_SYNC, libc::STATX_TYPE | libc::STATX_NLINK);
    // SAFETY: zeros are a valid `statx`, and the kernel writes only that. Both calls accept a closed descriptor.
    let status = unsafe {
        let access_mode = libc::fcntl(descriptor, libc::F_GETFL) & libc::O_ACCMODE;
        (matches!(access_mode, libc::O_WRONLY | libc::O_RDWR)
            && libc::syscall(
                libc::SYS_statx,
                descriptor,
                c"".as_ptr(),
                flags,
                mask,
                status.as_mut_ptr(),
            ) == 0)
            .then(|| status.assume_init())?
    };
    let is_named_file =
        u32::from(status.stx_mode) & libc::S_IFMT == libc::S_IFREG && status.stx_nlink > 0;
    (is_named_file && status.stx_dev_major == 0)
        .then(|| Device(rustix::fs::makedev(0, status.stx_dev_minor) as u32))
}

/// Records a write error of the mount at `path`. Returns false if this process cannot open it.
fn check_mount(device: Device, path: &Path) -> bool {
    let sync = || match OpenDirectory::open(path) {
        Ok(directory) => Some(rustix::fs::syncfs(directory.file)),
        Err(cause) => (cause.raw_os_error() == Some(libc::EIO)).then_some(Err(Errno::IO)),
    };
    let (errors, Some(result)) = (get_write_errors(), sync()) else { return false };
    // A file system that has shut down fails each sync, and accepts no write of a later worker.
    if let Err(errno) = result
        && !errors.is_broken(device)
    {
        errors.record_error(device, errno);
    }
    let is_broken = result.is_err() && sync().is_some_and(|result| result.is_err());
    if let (Err(errno), false, true) = (result, is_broken, errors.is_broken(device)) {
        errors.record_error(device, errno);
    }
    errors.set_broken(device, is_broken);
    true
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum MountKind {
    Local,
    Virtual,
    /// Any other, including FUSE.
    Network,
}

struct Mount {
    path: PathBuf,
    device: Device,
    kind: MountKind,
    is_writable: bool,
}

/// See proc_pid_mountinfo(5).
fn parse_mounts(mountinfo: &[u8]) -> impl Iterator<Item = Mount> {
    let parse_line = |line: &[u8]| {
        let fields = Vec::from_iter(line.split(|&byte| byte == b' '));
        let (major, minor) = str::from_utf8(fields.get(2)?).ok()?.split_once(':')?;
        let device = Device(rustix::fs::makedev(major.parse().ok()?, minor.parse().ok()?) as u32);
        let file_system_type = fields.iter().skip_while(|field| **field != b"-").nth(1)?;
        let kind = if major != "0" || POOLED_FILE_SYSTEM_TYPES.contains(file_system_type) {
            MountKind::Local
        } else if VIRTUAL_FILE_SYSTEM_TYPES.contains(file_system_type) {
            MountKind::Virtual
        } else {
            MountKind::Network
        };
        let is_writable = fields.get(5)?.starts_with(b"rw");
        Some(Mount { path: unescape_path(fields[4]), device, kind, is_writable })
    };
    mountinfo.split(|&byte| byte == b'\n').filter_map(parse_line)
}

/// Returns the visible, writable mounts of local disks in `mountinfo`.
fn parse_local_mounts(mountinfo: &[u8]) -> Vec<(Device, PathBuf)> {
    // A later mount hides an earlier one at its path.
    let mounts = BTreeMap::from_iter(parse_mounts(mountinfo).map(|mount| {
        (mount.path, (mount.kind == MountKind::Local && mount.is_writable).then_some(mount.device))
    }));
    mounts.into_iter().filter_map(|(path, device)| Some((device?, path))).collect()
}

/// Each backslash in `field` precedes three octal digits.
fn unescape_path(field: &[u8]) -> PathBuf {
    let mut parts = field.split(|&byte| byte == b'\\');
    let mut path = parts.next().unwrap_or_default().to_vec();
    for (digits, rest) in parts.filter_map(<[u8]>::split_first_chunk::<3>) {
        path.push(digits.iter().fold(0, |byte: u8, digit| byte << 3 | digit & 7));
        path.extend(rest);
    }
    OsString::from_vec(path).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_visible_writable_mounts_of_local_disks_are_listed() {
        let mountinfo = b"1 0 8:1 / / rw,relatime shared:1 - ext4 /dev/sda1 rw\n\
            2 1 0:30 / /my\\040data rw - btrfs /dev/sdb rw\n\
            3 1 7:0 / /snap ro - squashfs /dev/loop0 ro\n\
            4 1 8:2 / /home rw - xfs /dev/sda2 rw\n\
            5 4 0:31 / /home rw - nfs server:/home rw\n";
        let expected = [(Device(0x801), "/".into()), (Device(30), "/my data".into())];
        assert_eq!(parse_local_mounts(mountinfo), expected);
    }

    #[test]
    fn declared_directory_must_exist_at_the_sync() {
        let parent = tempfile::tempdir_in("/dev/shm").unwrap();
        let path = parent.path().join("output");
        let monitor = OutputMonitor::open(OutputScope::Directories(vec![path.clone()]), &path);
        let error = monitor.sync_scope().unwrap_err();
        assert!(error.to_string().contains(path.to_str().unwrap()), "{error}");
        fs::create_dir(path).unwrap();
        monitor.sync_scope().unwrap();
    }
}
