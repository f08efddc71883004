//! A file system under the data directory of a server that another program fills.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::mount::{MountFlags, UnmountFlags, mount, mount_bind, unmount};

use crate::disk::copy_directory;

const FILL_INTERVAL: Duration = Duration::from_millis(100);

/// A memory file system, larger than the quota of a server, that holds its data directory.
pub struct FullDisk {
    data_directory: PathBuf,
    mount_point: PathBuf,
}

impl FullDisk {
    /// Moves `data_directory`, whose server is stopped, to a new file system. Its path stays.
    pub fn mount(data_directory: &Path) -> Result<Self> {
        let mount_point = data_directory.with_extension("disk");
        fs::create_dir(&mount_point)?;
        mount("tmpfs", &mount_point, "tmpfs", MountFlags::empty(), c"size=1280m")
            .with_context(|| format!("cannot mount {mount_point:?}"))?;
        copy_directory(data_directory, &mount_point.join("data"))?;
        mount_bind(mount_point.join("data"), data_directory)?;
        Ok(Self { data_directory: data_directory.to_owned(), mount_point })
    }

    /// Takes all free space until `end`, also what the server frees meanwhile.
    pub fn keep_full_until(&self, end: Instant) -> Result<()> {
        let mut file = File::create(self.mount_point.join("filler"))?;
        while Instant::now() < end {
            match io::copy(&mut io::repeat(0), &mut file) {
                Err(error) if error.kind() != ErrorKind::StorageFull => return Err(error.into()),
                _ => std::thread::sleep(FILL_INTERVAL),
            }
        }
        Ok(())
    }

    /// Moves the directory, whose server is stopped, back to its original file system.
    pub fn unmount(self) -> Result<()> {
        unmount(&self.data_directory, UnmountFlags::DETACH)?;
        fs::remove_dir_all(&self.data_directory)?;
        copy_directory(&self.mount_point.join("data"), &self.data_directory)?;
        unmount(&self.mount_point, UnmountFlags::DETACH)?;
        Ok(fs::remove_dir(&self.mount_point)?)
    }
}
