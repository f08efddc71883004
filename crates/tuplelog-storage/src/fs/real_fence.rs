//! Fence files on the file system of the operating system.

use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::{fs, io};

use rustix::fs::{CWD, OFlags};

use super::real::open_direct;
use super::{BLOCK_BYTES, FenceDirectory, FenceFile};

#[repr(align(4096))]
struct AlignedBlock([u8; BLOCK_BYTES]);

impl FenceDirectory for &Path {
    fn list_names(&self) -> io::Result<Vec<String>> {
        let entries = fs::read_dir(self)?;
        entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    fn create_fence(&self, name: &str) -> io::Result<Box<dyn FenceFile>> {
        let path = self.join(name);
        // An open with `O_DIRECT` can fail after it has created the file, so it is a second step.
        fs::File::create_new(&path)?;
        Ok(Box::new(open_direct(CWD, &path, OFlags::RDWR)?))
    }

    fn revoke_fence(&self, name: &str) -> io::Result<()> {
        let file = fs::File::options().write(true).open(self.join(name))?;
        if file.metadata()?.len() > 0 {
            return Ok(());
        }
        // A hole needs no free block.
        file.set_len(1)?;
        file.sync_data()
    }

    fn remove_fence(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.join(name))
    }
}

impl FenceFile for fs::File {
    /// An NFS client may answer `stat` or a lookup from its cache, but sends each direct read to the
    /// server. A local file system answers a read of an empty file without the device.
    fn is_revoked(&self) -> io::Result<bool> {
        match self.read_at(&mut AlignedBlock([0; BLOCK_BYTES]).0, 0) {
            Err(error) if error.kind() == io::ErrorKind::StaleNetworkFileHandle => Ok(true),
            // A successor revokes by name, so it would miss a fence that has none.
            Ok(0) if self.metadata()?.nlink() == 0 => Err(io::Error::other(
                "another program removed the fence file, so this server would not notice a \
                 takeover; exclude the data directory from cleanups, and restart the server",
            )),
            result => Ok(result? > 0),
        }
    }
}
