//! Copies the output files of a job to a stream, line by line, each line under its process name.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, BufWriter, IsTerminal, Read, Seek, SeekFrom, Write};
use std::path::PathBuf;

use tuplelog_agent::output::parse_file_name;
use tuplelog_protocol::ids::AssignmentEpoch;

use crate::report::{escape_lines, print_notice};

/// A longer line is split.
const MAX_LINE_BYTES: u64 = 1 << 20;

/// Where lines go.
pub struct Sink {
    stream: Box<dyn Write>,
    is_terminal: bool,
}

impl Sink {
    pub fn new(stream: impl Write + IsTerminal + 'static) -> Self {
        Self { is_terminal: stream.is_terminal(), stream: Box::new(BufWriter::new(stream)) }
    }

    fn write_line(&mut self, name: &str, line: &[u8]) -> io::Result<()> {
        write!(self.stream, "[{}] ", escape_lines(name))?;
        let line = line.strip_suffix(b"\n").unwrap_or(line);
        if self.is_terminal {
            writeln!(self.stream, "{}", escape_lines(String::from_utf8_lossy(line).trim_end()))
        } else {
            self.stream.write_all(line).and_then(|()| self.stream.write_all(b"\n"))
        }
    }
}

/// The output of one start of one process.
pub struct OutputFile {
    pub name: String,
    pub epoch: AssignmentEpoch,
    pub path: PathBuf,
    length: u64,
}

/// Whether more output may follow.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Progress {
    Ongoing,
    Ended,
}

/// Reads the output directory of a job.
pub struct OutputReader {
    directory: PathBuf,
    /// The selected processes; all of them if it is empty.
    names: BTreeSet<String>,
    offsets: BTreeMap<PathBuf, u64>,
}

impl OutputReader {
    pub fn new(directory: PathBuf, names: BTreeSet<String>) -> Self {
        Self { directory, names, offsets: BTreeMap::new() }
    }

    /// Lists the files in order of process and epoch. Agents create the directory, and it may not
    /// be visible from this machine.
    pub fn list_files(&self) -> Vec<OutputFile> {
        let entries = fs::read_dir(&self.directory).into_iter().flatten().flatten();
        let files = entries.filter_map(|entry| {
            let (name, epoch) = parse_file_name(entry.file_name().to_str()?)?;
            let length = entry.metadata().ok()?.len();
            let is_selected = self.names.is_empty() || self.names.contains(&name);
            is_selected.then(|| OutputFile { name, epoch, path: entry.path(), length })
        });
        let mut files: Vec<OutputFile> = files.collect();
        files.sort_by_cached_key(|file| (file.name.len(), file.name.clone(), file.epoch));
        files
    }

    /// Leaves out the output so far.
    pub fn skip_existing_output(&mut self) {
        self.offsets = self.list_files().into_iter().map(|file| (file.path, file.length)).collect();
    }

    /// Writes the lines that are new since the last call. A line without a newline waits for it,
    /// unless its worker has been replaced or `progress` is `Ended`.
    pub fn copy_new_lines(&mut self, sink: &mut Sink, progress: Progress) -> io::Result<()> {
        let files = self.list_files();
        for (index, file) in files.iter().enumerate() {
            let is_restart = index > 0 && files[index - 1].name == file.name;
            if is_restart && !self.offsets.contains_key(&file.path) {
                sink.stream.flush()?;
                print_notice!("tuplelog: {} restarted", escape_lines(&file.name));
            }
            let offset = self.offsets.entry(file.path.clone()).or_default();
            let is_replaced = files.get(index + 1).is_some_and(|next| next.name == file.name);
            if *offset < file.length {
                copy_lines(
                    file,
                    offset,
                    sink,
                    if is_replaced { Progress::Ended } else { progress },
                )?;
            }
        }
        sink.stream.flush()
    }
}

fn copy_lines(
    file: &OutputFile,
    offset: &mut u64,
    sink: &mut Sink,
    progress: Progress,
) -> io::Result<()> {
    let Ok(mut input) = File::open(&file.path) else { return Ok(()) };
    input.seek(SeekFrom::Start(*offset))?;
    let mut input = BufReader::new(input.take(file.length - *offset));
    let mut line = Vec::new();
    loop {
        line.clear();
        let length = input.by_ref().take(MAX_LINE_BYTES).read_until(b'\n', &mut line)? as u64;
        let is_complete = line.ends_with(b"\n") || length == MAX_LINE_BYTES;
        if length == 0 || (!is_complete && progress == Progress::Ongoing) {
            return Ok(());
        }
        sink.write_line(&file.name, &line)?;
        *offset += length;
    }
}
