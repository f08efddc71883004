//! Reads a file only if it is complete: nothing has it open for writing, and it does not change.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use rustix::fs::{AtFlags, CWD, StatxFlags};
use tuplelog_protocol::timing::POLLING;

use super::describe_error;
use crate::limits::MAX_CHECKPOINT_BYTES;
use crate::{ArgumentError, CheckpointBuffer, Error, Result};

/// The child of a fork has the descriptors of its parent until it executes a program.
const WRITER_TIMEOUT: Duration = Duration::from_millis(200);
/// A file of another user counts as complete once it has not changed for this long.
const MIN_FOREIGN_FILE_AGE: Duration = Duration::from_secs(1);
const COMPARED_BLOCK_BYTES: usize = 1 << 20;
/// The magic numbers of NFS, SMB2 and CIFS, which also refuse a lease when the server has delegated
/// nothing to this machine.
const DELEGATING_FILE_SYSTEMS: [u32; 3] = [0x6969, 0xfe53_4d42, 0xff53_4d42];
/// From `asm-generic/fcntl.h`. The `libc` crate lacks it.
const F_SETSIG: libc::c_int = 10;

/// Appends the contents of `path` to `buffer`.
pub fn read_restart_file(path: &Path, buffer: &mut CheckpointBuffer) -> Result<()> {
    RestartFileReader::open(path.into())?.append_contents(buffer)
}

/// A restart file that has passed every check that needs no read.
pub struct RestartFileReader {
    path: PathBuf,
    reader: StableReader,
}

impl RestartFileReader {
    /// Refuses a file that is missing, too large, or open for writing.
    pub fn open(path: PathBuf) -> Result<Self> {
        let reader =
            StableReader::open(&path).map_err(|cause| describe_read_error(&path, &cause))?;
        let (length, limit) = (reader.version.length, MAX_CHECKPOINT_BYTES);
        if length > limit {
            return Err(ArgumentError::Other(format!(
                "restart file {path:?} is {length} bytes; the limit is {limit}; put it in a directory, \
                 and call `checkpoint_directory`"
            ))
            .into());
        }
        Ok(Self { path, reader })
    }

    /// Appends the contents to `buffer`, unless they have changed since the open.
    pub fn append_contents(self, buffer: &mut CheckpointBuffer) -> Result<()> {
        let Self { path, reader } = self;
        buffer.append_with(reader.version.length as usize, |destination| {
            reader.read_contents(destination).map_err(|cause| describe_read_error(&path, &cause))
        })
    }
}

fn describe_read_error(path: &Path, cause: &io::Error) -> Error {
    describe_error("read restart file", path, cause)
}

#[derive(PartialEq, Eq)]
struct FileVersion {
    length: u64,
    modified_at: (i64, u32),
}

/// Makes a network file system ask its server, and drop the cached contents of an older version.
fn query_version(file: &File) -> io::Result<FileVersion> {
    let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC;
    let status = rustix::fs::statx(file, "", flags, StatxFlags::SIZE | StatxFlags::MTIME)?;
    let modified_at = (status.stx_mtime.tv_sec, status.stx_mtime.tv_nsec);
    Ok(FileVersion { length: status.stx_size, modified_at })
}

/// A regular file that nothing had open for writing. Every read of a file of the program goes through it.
pub(crate) struct StableReader {
    pub file: File,
    version: FileVersion,
    has_lease: bool,
}

impl StableReader {
    pub fn open(path: &Path) -> io::Result<Self> {
        // Opening a FIFO would otherwise wait for a writer.
        let file = File::options().read(true).custom_flags(libc::O_NONBLOCK).open(path)?;
        if !file.metadata()?.is_file() {
            return Err(io::Error::other("it is not a regular file"));
        }
        let deadline = Instant::now() + WRITER_TIMEOUT;
        loop {
            // Without a lease, a writer may truncate the file right after the search for writers.
            let earlier_version = query_version(&file)?;
            let is_last_attempt = Instant::now() >= deadline;
            let has_lease = WriterCheck::default().wait_for_writers(&file)?;
            let version = query_version(&file)?;
            if has_lease || version == earlier_version {
                return Ok(Self { version, file, has_lease });
            }
            if is_last_attempt {
                return Err(create_change_error());
            }
        }
    }

    /// Neither a lease nor `/proc` shows the descriptors of another user. So this waits until a file of one has
    /// `MIN_FOREIGN_FILE_AGE`, and fails if it changes meanwhile.
    pub fn wait_for_other_user(&self) -> io::Result<()> {
        let metadata = self.file.metadata()?;
        if self.has_lease || metadata.uid() == rustix::process::geteuid().as_raw() {
            return Ok(());
        }
        let age = metadata.modified()?.elapsed().unwrap_or_default();
        std::thread::sleep(MIN_FOREIGN_FILE_AGE.saturating_sub(age));
        self.check_unchanged()
    }

    /// Returns the length at the open.
    pub fn get_length(&self) -> u64 {
        self.version.length
    }

    /// Must follow every read. Fails if the file has been written, or opened for that, since the open.
    pub fn check_unchanged(&self) -> io::Result<()> {
        let is_unchanged = query_version(&self.file)? == self.version
            && (!self.has_lease || control_file(&self.file, libc::F_GETLEASE, 0)? == libc::F_RDLCK);
        if is_unchanged { Ok(()) } else { Err(create_change_error()) }
    }

    /// Returns the file without its lease, which would block a writer.
    pub fn into_file(self) -> io::Result<File> {
        self.file.try_clone()
    }

    /// It reads to the end, because a file in `/proc` or `/sys` has no true length.
    pub fn read_to_end(&self) -> io::Result<Vec<u8>> {
        let mut contents = Vec::new();
        let result = (&self.file).read_to_end(&mut contents).map(drop);
        let has_length = contents.len() as u64 == self.version.length;
        self.verify_read(result, if has_length { &contents } else { &[] }).map(|()| contents)
    }

    fn read_contents(&self, destination: &mut [u8]) -> io::Result<()> {
        let result = self.file.read_exact_at(destination, 0);
        self.verify_read(result, destination)
    }

    /// Returns the `result` of the read of `contents`, unless the file has changed.
    fn verify_read(&self, result: io::Result<()>, contents: &[u8]) -> io::Result<()> {
        self.check_unchanged().and(result)?;
        if !self.has_lease && !has_contents(&self.file, contents)? {
            return Err(create_change_error());
        }
        Ok(())
    }
}

fn create_change_error() -> io::Error {
    io::Error::other("it changed while it was read; finish writing it first")
}

/// A timestamp may be too coarse to show a write, and one through a mapping need not change it.
fn has_contents(file: &File, expected: &[u8]) -> io::Result<bool> {
    let mut buffer = vec![0; COMPARED_BLOCK_BYTES];
    for (index, block) in expected.chunks(COMPARED_BLOCK_BYTES).enumerate() {
        file.read_exact_at(&mut buffer[..block.len()], (index * COMPARED_BLOCK_BYTES) as u64)?;
        if buffer[..block.len()] != *block {
            return Ok(false);
        }
    }
    Ok(true)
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

/// Finds the writers of any number of files, with at most one search of `/proc` if they have none.
#[derive(Default)]
pub(crate) struct WriterCheck {
    written_files: Option<HashSet<(u64, u64)>>,
}

impl WriterCheck {
    /// Fails if `file` is open for writing.
    pub fn check_file(&mut self, file: &File) -> io::Result<()> {
        if self.wait_for_writers(file)? {
            control_file(file, libc::F_SETLEASE, libc::F_UNLCK)?;
        }
        Ok(())
    }

    /// Returns whether `file` now has a read lease.
    fn wait_for_writers(&mut self, file: &File) -> io::Result<bool> {
        let deadline = Instant::now() + WRITER_TIMEOUT;
        loop {
            let Err(cause) = acquire_read_lease(file) else { return Ok(true) };
            let proves_writer = cause.kind() == io::ErrorKind::WouldBlock
                && !DELEGATING_FILE_SYSTEMS.contains(&(rustix::fs::fstatfs(file)?.f_type as u32));
            if !proves_writer && !self.has_local_writer(file)? {
                return Ok(false);
            }
            if Instant::now() >= deadline {
                return Err(create_writer_error());
            }
            std::thread::sleep(POLLING.local_interval);
            self.written_files = None;
        }
    }

    fn has_local_writer(&mut self, file: &File) -> io::Result<bool> {
        let metadata = file.metadata()?;
        let written_files = self.written_files.take().map_or_else(list_written_files, Ok)?;
        Ok(self.written_files.insert(written_files).contains(&(metadata.dev(), metadata.ino())))
    }
}

/// Returns the device and the inode of each writable descriptor and shared mapping, in the processes that
/// this user may inspect.
fn list_written_files() -> io::Result<HashSet<(u64, u64)>> {
    // An unreachable server of some other file must not block the search.
    let get_identity = |path: PathBuf| {
        let status =
            rustix::fs::statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::INO).ok()?;
        Some((rustix::fs::makedev(status.stx_dev_major, status.stx_dev_minor), status.stx_ino))
    };
    // The mode of each link is the access mode of its descriptor.
    let is_writable = |entry: &fs::DirEntry| {
        entry.metadata().is_ok_and(|link| link.permissions().mode() & libc::S_IWUSR != 0)
    };
    let parse_mapping = |line: &str| {
        let mut columns = line.split(' ').skip(1);
        columns.next().filter(|permissions| permissions.ends_with("w-s"))?;
        let (major, minor) = columns.nth(1)?.split_once(':')?;
        let [major, minor] = [major, minor].map(|number| u32::from_str_radix(number, 16).ok());
        Some((rustix::fs::makedev(major?, minor?), columns.next()?.parse().ok()?))
    };
    let mut files = HashSet::new();
    for process in fs::read_dir("/proc")?.flatten().map(|entry| entry.path()) {
        let descriptors = fs::read_dir(process.join("fd")).into_iter().flatten().flatten();
        files
            .extend(descriptors.filter(is_writable).filter_map(|entry| get_identity(entry.path())));
        let mappings = fs::read(process.join("maps")).unwrap_or_default();
        files.extend(String::from_utf8_lossy(&mappings).lines().filter_map(parse_mapping));
    }
    Ok(files)
}

fn create_writer_error() -> io::Error {
    io::Error::other("it is open for writing, so it may be incomplete; close it first")
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::unix::process::CommandExt;
    use std::process::{Command, Stdio};

    use super::*;

    #[test]
    fn descriptor_of_another_process_is_found_without_a_lease() {
        let (writer, path) = tempfile::NamedTempFile::new().unwrap().into_parts();
        let mut command = Command::new("cat");
        // With a hook, `spawn` calls `fork`, which the other tests defer while a lock file is open. The
        // child of `posix_spawn` would keep their locks until its `exec`.
        // SAFETY: the hook does nothing.
        unsafe { command.pre_exec(|| Ok(())) };
        let mut child = command.stdin(Stdio::piped()).stdout(writer).spawn().unwrap();
        drop(command);
        let reader = File::open(&path).unwrap();
        assert!(WriterCheck::default().has_local_writer(&reader).unwrap());
        child.wait().unwrap();
        assert!(!WriterCheck::default().has_local_writer(&reader).unwrap());
    }

    #[test]
    fn mapping_and_its_writes_are_found_without_a_lease() {
        let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
        fs::write(&path, "state").unwrap();
        let writer = File::options().read(true).write(true).open(&path).unwrap();
        // SAFETY: nothing else changes the file.
        let mut mapping = unsafe { memmap2::MmapMut::map_mut(&writer) }.unwrap();
        drop(writer);
        let reader = File::open(&path).unwrap();
        assert!(WriterCheck::default().has_local_writer(&reader).unwrap());
        mapping[0] = b'S';
        assert!(!has_contents(&reader, b"state").unwrap());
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
