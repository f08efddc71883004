//! Corrupts peer checkpoints in the memory of their holders.
//!
//! A holder verifies what it receives, so only a fault of its own memory leaves it a corrupt copy.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use anyhow::Result;
use tuplelog_local::Node;

const BUFFER_NAME: &str = "memfd:tuplelog-checkpoint";

/// Inverts a byte of each copy that `holder` keeps for another machine, and returns their number.
pub fn corrupt_copies(holder: &Node) -> Result<usize> {
    // The buffers of its own workers are mapped read-only.
    let mappings = fs::read_to_string(format!("/proc/{}/maps", holder.pid))?;
    let inodes: BTreeSet<u64> = (mappings.lines())
        .filter(|line| line.contains(BUFFER_NAME) && line.contains(" rw-s "))
        .filter_map(|line| line.split_whitespace().nth(4)?.parse().ok())
        .collect();
    let descriptors = fs::read_dir(format!("/proc/{}/fd", holder.pid))?.flatten();
    // The holder may close a descriptor at any time.
    Ok(descriptors.filter(|entry| corrupt_buffer(&entry.path(), &inodes).unwrap_or(false)).count())
}

/// Returns false, and changes nothing, unless `descriptor_path` names one of `inodes`.
fn corrupt_buffer(descriptor_path: &Path, inodes: &BTreeSet<u64>) -> io::Result<bool> {
    if !descriptor_path.read_link()?.to_string_lossy().contains(BUFFER_NAME) {
        return Ok(false);
    }
    let file = File::options().read(true).write(true).open(descriptor_path)?;
    if !inodes.contains(&file.metadata()?.ino()) {
        return Ok(false);
    }
    let mut byte = [0];
    file.read_exact_at(&mut byte, 0)?;
    file.write_all_at(&[!byte[0]], 0).map(|()| true)
}
