//! Appends to one file of a history.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;

use crate::history::{Entry, Event, FILE_EXTENSION};

/// One file of a history. It is unbuffered, so that SIGKILL loses no line.
#[derive(Debug)]
pub struct HistoryFile {
    file: File,
    get_time_ns: fn() -> u64,
}

impl HistoryFile {
    /// Creates a file in `directory` whose name starts with `name`. `get_time_ns` times its entries.
    pub fn create(directory: &Path, name: &str, get_time_ns: fn() -> u64) -> io::Result<Self> {
        let file_name = format!("{name}-{}-{}.{FILE_EXTENSION}", get_time_ns(), std::process::id());
        let path = directory.join(file_name);
        let file = File::create_new(&path).map_err(|cause| {
            io::Error::new(cause.kind(), format!("cannot create {path:?}: {cause}"))
        })?;
        Ok(Self { file, get_time_ns })
    }

    /// Returns a second handle, with which another thread appends to the same file.
    pub fn try_clone(&self) -> io::Result<Self> {
        Ok(Self { file: self.file.try_clone()?, ..*self })
    }

    /// Appends `event` with the current time.
    pub fn append_event(&mut self, event: Event) -> io::Result<()> {
        let mut line = serde_json::to_vec(&Entry { time_ns: (self.get_time_ns)(), event })?;
        line.push(b'\n');
        self.file.write_all(&line).map_err(|cause| {
            io::Error::new(cause.kind(), format!("cannot append to the history: {cause}"))
        })
    }
}
