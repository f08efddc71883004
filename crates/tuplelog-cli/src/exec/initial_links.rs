//! The relative links of the initial state that dangle in its copy under `--scratch-dir`.
//!
//! The script may create their targets, as with `ln -s "$home/INPUT" .`. If it does not, the model runs without those
//! files, so none of its results may leave the worker. A successor may no longer need a link that resolved at a checkpoint.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::bail;

/// Each entry is the path of a link in the copy, and its text.
#[derive(Default)]
pub(super) struct DanglingLinks(Vec<(PathBuf, PathBuf)>);

impl DanglingLinks {
    /// Lists the links that dangle below `copy`, and resolve with the same text below `original`, except
    /// `resolved_links`.
    pub fn list_links(original: &Path, copy: &Path, resolved_links: &[PathBuf]) -> Self {
        let (mut links, mut pending) = (Vec::new(), vec![PathBuf::new()]);
        while let Some(directory) = pending.pop() {
            for entry in fs::read_dir(copy.join(&directory)).into_iter().flatten().flatten() {
                let relative_path = directory.join(entry.file_name());
                if entry.file_type().is_ok_and(|kind| kind.is_dir()) {
                    pending.push(relative_path);
                } else if let Some(text) = read_dangling_link(&entry.path())
                    && !resolved_links.contains(&relative_path)
                {
                    let path = original.join(relative_path);
                    if path.read_link().is_ok_and(|other| other == text) && path.exists() {
                        links.push((entry.path(), text));
                    }
                }
            }
        }
        Self(links)
    }

    /// Forgets those that now resolve, or that the script has replaced. It may delete their targets later.
    pub fn forget_resolved_links(&mut self) {
        self.0.retain(|(path, text)| read_dangling_link(path).as_ref() == Some(text));
    }

    pub fn check_resolved(&mut self) -> anyhow::Result<()> {
        self.forget_resolved_links();
        let Some((path, text)) = self.0.first() else { return Ok(()) };
        bail!(
            "the link {path:?} of the initial state dangles in its copy; create its target {text:?} at \
             the top of the script, or make the link absolute and submit a new job"
        )
    }
}

fn read_dangling_link(path: &Path) -> Option<PathBuf> {
    path.read_link().ok().filter(|_| !path.exists())
}
