//! A rollback marker in a System V shared memory segment.
//!
//! Such a segment has no path, so no copy of files contains it, and a reboot erases it. The marker
//! file has only its id and a random token. An old copy of that file therefore names either the
//! segment with the newest mark, or none.

use std::ffi::{OsStr, c_int, c_void};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io, ptr};

use crate::fs::ROLLBACK_MARKER_BYTES;

const MAGIC: [u8; 16] = *b"tuplelog-marker1";
const MODE: c_int = 0o600;
/// The bit of `shm_perm.mode` that `IPC_RMID` sets while the segment is attached.
const SHM_DEST: u32 = 0o1000;

/// The content of a segment. Only `marker` changes after its creation.
#[repr(C)]
struct Layout {
    marker: [u8; ROLLBACK_MARKER_BYTES],
    magic: [u8; 16],
    /// Segment ids are used again, also after a reboot and in other IPC namespaces.
    token: [u8; 16],
    /// The mount namespace in which `file_path` names the marker file.
    mount_namespace: u64,
    /// Padded with zeros.
    file_path: [u8; libc::PATH_MAX as usize],
}

/// An attached segment. Dropping it detaches the segment, which stays until [`Self::remove`].
#[derive(Debug)]
pub struct MarkerSegment {
    id: c_int,
    address: *mut Layout,
}

// SAFETY: an attachment belongs to the process, and no other value has `address`.
unsafe impl Send for MarkerSegment {}

impl MarkerSegment {
    /// Creates a segment with `marker`, for the marker file at the absolute `file_path`. It is garbage
    /// unless that file gets [`Self::format_reference`] before the segment is detached.
    pub(crate) fn create(
        file_path: &Path,
        marker: &[u8; ROLLBACK_MARKER_BYTES],
    ) -> io::Result<Self> {
        let mut layout = Layout {
            marker: *marker,
            magic: MAGIC,
            token: [0; 16],
            mount_namespace: read_mount_namespace()?,
            file_path: [0; _],
        };
        getrandom::fill(&mut layout.token).map_err(io::Error::other)?;
        io::Write::write_all(&mut &mut layout.file_path[..], file_path.as_os_str().as_bytes())?;
        // SAFETY: `shmget` takes no pointer.
        let id =
            check_result(unsafe { libc::shmget(libc::IPC_PRIVATE, size_of::<Layout>(), MODE) })?;
        let segment = Self::attach(id).inspect_err(|_| remove_segment(id))?;
        // SAFETY: `attach` has checked the size, and an attachment is aligned to a page.
        unsafe { segment.address.write_volatile(layout) };
        Ok(segment)
    }

    /// Attaches the segment that the marker file at `file_path` names. Returns `None` if the file or
    /// the segment does not exist.
    pub fn open(file_path: &Path) -> io::Result<Option<Self>> {
        let reference = read_text(file_path)?;
        let id = reference.split(' ').next().and_then(|id| id.parse().ok());
        let segment = id.and_then(Self::attach_own);
        Ok(segment.filter(|segment| segment.format_reference() == reference))
    }

    /// Returns `None` unless `id` is a marker segment of this user.
    fn attach_own(id: c_int) -> Option<Self> {
        let segment = Self::attach(id).ok()?;
        // SAFETY: `attach` has checked the size.
        (unsafe { (&raw const (*segment.address).magic).read_volatile() } == MAGIC)
            .then_some(segment)
    }

    /// Fails unless `id` has the creator, the owner, the mode and the size of a marker segment.
    fn attach(id: c_int) -> io::Result<Self> {
        let check_attributes = || {
            let libc::shmid_ds { shm_perm: permissions, shm_segsz: size, .. } = read_status(id)?;
            let user_id = rustix::process::geteuid().as_raw();
            let attributes =
                (permissions.cuid, permissions.uid, permissions.mode as c_int & 0o777, size);
            match attributes == (user_id, user_id, MODE, size_of::<Layout>()) {
                true => Ok(()),
                false => Err(io::Error::other(format!("segment {id} is no rollback marker"))),
            }
        };
        check_attributes()?;
        // SAFETY: the kernel chooses an unused address.
        let address = unsafe { libc::shmat(id, ptr::null(), 0) };
        if address.addr() == usize::MAX {
            return Err(io::Error::last_os_error());
        }
        let segment = Self { id, address: address.cast() };
        // Only an attachment keeps `id` from passing to another segment.
        check_attributes().map(|()| segment)
    }

    /// Returns the content of a marker file that names this segment.
    pub(crate) fn format_reference(&self) -> String {
        // SAFETY: `attach` has checked the size.
        let token = unsafe { (&raw const (*self.address).token).read_volatile() };
        format!("{} {:032x}\n", self.id, u128::from_le_bytes(token))
    }

    /// Returns the rollback marker. A concurrent write can tear one slot, which its checksum shows.
    pub fn read_marker(&self) -> [u8; ROLLBACK_MARKER_BYTES] {
        // SAFETY: `attach` has checked the size.
        unsafe { (&raw const (*self.address).marker).read_volatile() }
    }

    /// Overwrites a part of the rollback marker.
    pub fn write_marker(&mut self, offset: usize, bytes: &[u8]) {
        assert!(offset + bytes.len() <= ROLLBACK_MARKER_BYTES);
        for (index, byte) in (offset..).zip(bytes) {
            // SAFETY: `attach` has checked the size, and `index` is within the field.
            unsafe { (&raw mut (*self.address).marker[index]).write_volatile(*byte) }
        }
    }

    /// Returns whether the segment ends with its last attachment, as after systemd's `RemoveIPC`.
    pub(crate) fn is_removed(&self) -> io::Result<bool> {
        Ok(u32::from(read_status(self.id)?.shm_perm.mode) & SHM_DEST != 0)
    }

    /// Makes the segment end with its last attachment, and gives it a token that no file has: Linux
    /// lets others attach it until then.
    pub fn remove(self) {
        // SAFETY: `attach` has checked the size.
        unsafe { (&raw mut (*self.address).token).write_volatile([0; 16]) };
        remove_segment(self.id);
    }

    /// Returns the path of the marker file for which the segment was created.
    pub(crate) fn read_file_path(&self) -> PathBuf {
        // SAFETY: `attach` has checked the size.
        let padded = unsafe { (&raw const (*self.address).file_path).read_volatile() };
        OsStr::from_bytes(padded.split(|byte| *byte == 0).next().unwrap_or_default()).into()
    }

    /// Returns whether [`Self::read_file_path`] means to this process what it meant to the creator.
    pub(crate) fn is_in_own_mount_namespace(&self) -> io::Result<bool> {
        // SAFETY: `attach` has checked the size.
        let namespace = unsafe { (&raw const (*self.address).mount_namespace).read_volatile() };
        Ok(namespace == read_mount_namespace()?)
    }

    /// Returns whether any other attachment exists, such as that of a running server.
    pub(crate) fn is_in_use(&self) -> io::Result<bool> {
        Ok(read_status(self.id)?.shm_nattch > 1)
    }

    /// Returns whether its marker file names this segment.
    pub(crate) fn is_referenced(&self) -> io::Result<bool> {
        Ok(read_text(&self.read_file_path())? == self.format_reference())
    }

    /// Attaches each marker segment of this user in turn.
    pub(crate) fn iter_own_segments() -> io::Result<impl Iterator<Item = Self>> {
        // The parser of `procfs` refuses the whole table if one user id exceeds 16 bits.
        let table = read_text(Path::new("/proc/sysvipc/shm"))?;
        let parse_id = |line: &str| line.split_whitespace().nth(1)?.parse().ok();
        Ok(Vec::from_iter(table.lines().filter_map(parse_id))
            .into_iter()
            .filter_map(Self::attach_own))
    }
}

impl Drop for MarkerSegment {
    fn drop(&mut self) {
        // SAFETY: `address` is an attachment, and nothing refers to its memory.
        unsafe { libc::shmdt(self.address.cast::<c_void>()) };
    }
}

/// A missing file is empty.
fn read_text(path: &Path) -> io::Result<String> {
    match fs::read(path) {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(String::new()),
        content => Ok(String::from_utf8_lossy(&content?).into_owned()),
    }
}

fn read_mount_namespace() -> io::Result<u64> {
    Ok(fs::metadata("/proc/thread-self/ns/mnt")?.ino())
}

fn read_status(id: c_int) -> io::Result<libc::shmid_ds> {
    // SAFETY: zeros are a valid `shmid_ds`, and `IPC_STAT` writes only that structure.
    unsafe {
        let mut status = std::mem::zeroed();
        check_result(libc::shmctl(id, libc::IPC_STAT, &mut status)).map(|_| status)
    }
}

/// It fails only if the segment no longer exists.
fn remove_segment(id: c_int) {
    // SAFETY: `IPC_RMID` ignores the pointer.
    unsafe { libc::shmctl(id, libc::IPC_RMID, ptr::null_mut()) };
}

fn check_result(result: c_int) -> io::Result<c_int> {
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(result) }
}
