//! Reads a file only if it is complete: nothing has it open for writing, and it does not change.

use std::fs::{self, File, Metadata};
use std::io::{self, Read};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;
use std::time::{Duration, Instant};

use super::describe_error;
use crate::limits::MAX_CHECKPOINT_BYTES;
use crate::{ArgumentError, CheckpointBuffer, Result};

/// The child of a fork has the descriptors of its parent until it executes a program.
const WRITER_TIMEOUT: Duration = Duration::from_millis(200);
const WRITER_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The magic numbers of NFS, SMB2 and CIFS, which also refuse a lease when the server has delegated
/// nothing to this machine.
const DELEGATING_FILE_SYSTEMS: [u32; 3] = [0x6969, 0xfe53_4d42, 0xff53_4d42];
/// From `asm-generic/fcntl.h`. The `libc` crate lacks it.
const F_SETSIG: libc::c_int = 10;

/// Appends the contents of `path` to `buffer`.
pub fn read_restart_file(path: &Path, buffer: &mut CheckpointBuffer) -> Result<()> {
    let convert_error = |cause| describe_error("read restart file", path, &cause);
    let reader = StableReader::open(path).map_err(convert_error)?;
    let (length, limit) = (reader.metadata.len(), MAX_CHECKPOINT_BYTES);
    if length > limit {
        return Err(ArgumentError::TooLarge { subject: "restart file", length, limit }.into());
    }
    buffer.append_with(length as usize, |destination| {
        reader.read_contents(destination).map_err(convert_error)
    })
}

struct StableReader {
    file: File,
    metadata: Metadata,
    has_lease: bool,
}

impl StableReader {
    fn open(path: &Path) -> io::Result<Self> {
        // Opening a FIFO would otherwise wait for a writer.
        let file = File::options().read(true).custom_flags(libc::O_NONBLOCK).open(path)?;
        if !file.metadata()?.is_file() {
            return Err(io::Error::other("it is not a regular file"));
        }
        let deadline = Instant::now() + WRITER_TIMEOUT;
        let is_delegating =
            DELEGATING_FILE_SYSTEMS.contains(&(rustix::fs::fstatfs(&file)?.f_type as u32));
        let has_lease = loop {
            match acquire_read_lease(&file) {
                Ok(()) => break true,
                Err(cause) if cause.kind() != io::ErrorKind::WouldBlock || is_delegating => {
                    break false;
                }
                Err(_) if Instant::now() < deadline => std::thread::sleep(WRITER_POLL_INTERVAL),
                Err(_) => return Err(create_writer_error()),
            }
        };
        let metadata = file.metadata()?;
        if !has_lease && has_own_writer(&metadata)? {
            return Err(create_writer_error());
        }
        Ok(Self { file, metadata, has_lease })
    }

    fn read_contents(&self, destination: &mut [u8]) -> io::Result<()> {
        let result = (&self.file).read_exact(destination);
        let get_version = |it: &Metadata| (it.len(), it.mtime(), it.mtime_nsec());
        let is_lease_broken =
            self.has_lease && control_file(&self.file, libc::F_GETLEASE, 0)? != libc::F_RDLCK;
        if is_lease_broken || get_version(&self.file.metadata()?) != get_version(&self.metadata) {
            return Err(io::Error::other("it changed while it was read; finish writing it first"));
        }
        result
    }
}

impl Drop for StableReader {
    /// Closing would not end the lease if a fork has copied the descriptor.
    fn drop(&mut self) {
        let _ = control_file(&self.file, libc::F_SETLEASE, libc::F_UNLCK);
    }
}

/// The kernel grants it only while no process has the file open or mapped for writing, and breaks it
/// when one opens it so. It needs the owner of the file, and a file system with leases.
fn acquire_read_lease(file: &File) -> io::Result<()> {
    // A break sends SIGIO by default, which would kill the process. SIGURG is ignored.
    control_file(file, F_SETSIG, libc::SIGURG)?;
    control_file(file, libc::F_SETLEASE, libc::F_RDLCK).map(drop)
}

fn control_file(
    file: &File,
    command: libc::c_int,
    argument: libc::c_int,
) -> io::Result<libc::c_int> {
    // SAFETY: the descriptor is open, and each command of this module takes an integer.
    let result = unsafe { libc::fcntl(file.as_raw_fd(), command, argument) };
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(result) }
}

/// The mode of a link in `/proc/self/fd` is the access mode of its descriptor.
fn has_own_writer(file: &Metadata) -> io::Result<bool> {
    Ok(fs::read_dir("/proc/self/fd")?.flatten().any(|entry| {
        entry.metadata().is_ok_and(|link| link.permissions().mode() & libc::S_IWUSR != 0)
            && fs::metadata(entry.path())
                .is_ok_and(|target| (target.dev(), target.ino()) == (file.dev(), file.ino()))
    }))
}

fn create_writer_error() -> io::Error {
    io::Error::other("it is open for writing, so it may be incomplete; close it first")
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn writer_is_found_without_a_lease() {
        let writer = tempfile::NamedTempFile::new().unwrap();
        let reader = File::open(writer.path()).unwrap();
        assert!(has_own_writer(&reader.metadata().unwrap()).unwrap());
        drop(writer);
        assert!(!has_own_writer(&reader.metadata().unwrap()).unwrap());
    }

    #[test]
    fn file_that_is_opened_or_changed_during_the_read_is_refused() {
        for has_lease in [true, false] {
            let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
            fs::write(&path, "state").unwrap();
            let mut reader = StableReader::open(&path).unwrap();
            reader.read_contents(&mut [0; 2]).unwrap();
            if !has_lease {
                control_file(&reader.file, libc::F_SETLEASE, libc::F_UNLCK).unwrap();
                reader.has_lease = false;
            }
            let writer = File::options().append(true).custom_flags(libc::O_NONBLOCK).open(&path);
            assert_eq!(writer.and_then(|mut file| file.write_all(b"more")).is_err(), has_lease);
            let error = reader.read_contents(&mut [0; 2]).unwrap_err();
            assert!(error.to_string().contains("changed while it was read"), "{error}");
        }
    }
}
