//! JSON files with a version and a checksum: manifests, and the stores that a restore has yet to write.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tuplelog_protocol::ids::Digest;

use crate::error::{BackupError, Result, describe_io};

const FORMAT_VERSION: u32 = 1;

/// The checksum covers the exact text of the content, so it does not depend on the types of a release.
fn format_prefix(version: u32, content: &str) -> String {
    let checksum = hex::encode(Digest::compute(content.as_bytes()).0);
    format!(r#"{{"format_version": {version}, "checksum": "{checksum}", "content":"#)
}

/// Creates the file at `path` atomically and durably.
pub(crate) fn write_document(path: &Path, content: &impl Serialize) -> Result<()> {
    let write_file = || {
        let content = serde_json::to_string(content)? + "}\n";
        let directory = path.with_file_name("");
        let mut file = tempfile::NamedTempFile::new_in(&directory)?;
        write!(file, "{}\n{content}", format_prefix(FORMAT_VERSION, &content))?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        File::open(directory)?.sync_all()
    };
    write_file().map_err(describe_io("write", path))
}

pub(crate) fn read_document<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let describe_damage = |damage: String| BackupError::Damaged { path: path.to_owned(), damage };
    let text = match fs::read_to_string(path) {
        Err(cause) if cause.kind() == io::ErrorKind::InvalidData => String::new(),
        text => text.map_err(describe_io("read", path))?,
    };
    let (prefix, content) = text.split_once('\n').unwrap_or_default();
    let version = prefix.split([' ', ',']).nth(1).and_then(|digits| digits.parse().ok());
    match version.filter(|version| prefix == format_prefix(*version, content)) {
        None => Err(describe_damage("fails its checksum".into())),
        Some(FORMAT_VERSION) => {
            serde_json::from_str(content.strip_suffix("}\n").unwrap_or(content))
                .map_err(|cause| describe_damage(format!("is invalid: {cause}")))
        }
        Some(version) => Err(BackupError::Refused(format!(
            "{path:?} has format version {version}; this release reads version {FORMAT_VERSION}"
        ))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn document_is_json_and_no_flipped_bit_or_truncation_is_accepted() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("manifest.json");
        write_document(&path, &["a\nb", "c"]).unwrap();
        let text = fs::read(&path).unwrap();
        assert_eq!(serde_json::from_slice::<serde_json::Value>(&text).unwrap()["content"][1], "c");
        assert_eq!(read_document::<Vec<String>>(&path).unwrap(), ["a\nb", "c"]);
        for bit in 0..8 * text.len() {
            let mut damaged = text.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            for content in [&damaged, &text[..bit / 8]] {
                fs::write(&path, content).unwrap();
                assert!(read_document::<Vec<String>>(&path).is_err());
            }
        }
    }
}
