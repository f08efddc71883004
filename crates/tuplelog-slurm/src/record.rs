//! Records: files of one line, which tell a node whether its server or agent has been superseded.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

/// Overwrites the file in place, which needs no free space.
pub fn write_record(path: &Path, record: &str) -> io::Result<()> {
    let mut file = File::options().write(true).create(true).truncate(false).open(path)?;
    file.write_all(format!("{record}\n").as_bytes())
}

/// Returns the first line, which is empty if a full disk has kept it from being written.
pub fn read_record(path: &Path) -> io::Result<String> {
    Ok(String::from_utf8_lossy(&fs::read(path)?).lines().next().unwrap_or_default().into())
}

/// Tries to write `record`, and returns what the file then holds.
pub fn replace_record(path: &Path, record: &str) -> String {
    let _ = write_record(path, record);
    read_record(path).unwrap_or_default()
}

/// An unreadable record supersedes nothing.
pub fn is_superseded(path: &Path, record: &str) -> bool {
    read_record(path).is_ok_and(|current| !current.is_empty() && current != record)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_another_readable_record_supersedes() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("record");
        assert!(!is_superseded(&path, "a long record"));
        write_record(&path, "a long record").unwrap();
        assert!(!is_superseded(&path, "a long record"));

        assert_eq!(replace_record(&path, "short"), "short");

        assert!(is_superseded(&path, "a long record"));
    }
}
