//! Copies the output files of a job to a stream, line by line, each line under its process name.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, BufWriter, IsTerminal, Read, Seek, SeekFrom, Write};
use std::path::PathBuf;
use std::time::Instant;

use tuplelog_agent::output::parse_file_name;
use tuplelog_protocol::ids::AssignmentEpoch;
use tuplelog_protocol::timing::COMMANDS;

use crate::report::{escape_lines, print_notice};

/// A longer line is split.
const MAX_LINE_BYTES: u64 = 1 << 20;

/// Where lines go.
pub struct Sink {
    stream: Box<dyn Write + Send>,
    is_terminal: bool,
}

impl Sink {
    pub fn new(stream: impl Write + IsTerminal + Send + 'static) -> Self {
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

/// What has been copied of one file.
#[derive(Default)]
struct FileCursor {
    offset: u64,
    /// When the unfinished line at `offset` was first seen or last shown.
    partial_line_time: Option<Instant>,
    /// The length of the file when that line was last shown.
    shown_length: u64,
}

impl FileCursor {
    /// Returns the newest state of the progress bar in `line`, if that is due. `offset` stays, so the
    /// whole line is still copied when it ends.
    fn poll_progress_bar<'a>(&mut self, line: &'a [u8], file_length: u64) -> Option<&'a [u8]> {
        let time = self.partial_line_time.get_or_insert_with(Instant::now);
        let is_due =
            time.elapsed() >= COMMANDS.progress_bar_interval && file_length > self.shown_length;
        if !is_due || !line.contains(&b'\r') {
            return None;
        }
        (*time, self.shown_length) = (Instant::now(), file_length);
        line.rsplit(|&byte| byte == b'\r').find(|state| !state.is_empty())
    }
}

/// Reads the output directory of a job.
pub struct OutputReader {
    directory: PathBuf,
    /// The selected processes; all of them if it is empty.
    names: BTreeSet<String>,
    cursors: BTreeMap<PathBuf, FileCursor>,
}

impl OutputReader {
    pub fn new(directory: PathBuf, names: BTreeSet<String>) -> Self {
        Self { directory, names, cursors: BTreeMap::new() }
    }

    /// Lists the files in order of process and epoch. Agents create the directory, and it may not
    /// be visible from this machine.
    pub fn list_files(&self) -> Vec<OutputFile> {
        let entries = fs::read_dir(&self.directory).into_iter().flatten().flatten();
        let files = entries.filter_map(|entry| {
            let (name, epoch) = parse_file_name(entry.file_name().to_str()?)?;
            let length = entry.metadata().ok().filter(fs::Metadata::is_file)?.len();
            let is_selected = self.names.is_empty() || self.names.contains(&name);
            is_selected.then(|| OutputFile { name, epoch, path: entry.path(), length })
        });
        let mut files: Vec<OutputFile> = files.collect();
        files.sort_by_cached_key(|file| (file.name.len(), file.name.clone(), file.epoch));
        files
    }

    /// Leaves out the output so far.
    pub fn skip_existing_output(&mut self) {
        let create_cursor = |offset| FileCursor { offset, ..FileCursor::default() };
        self.cursors = self
            .list_files()
            .into_iter()
            .map(|file| (file.path, create_cursor(file.length)))
            .collect();
    }

    /// Writes the lines that are new since the last call. A line without a newline waits for it,
    /// unless its worker has been replaced or `progress` is `Ended`.
    pub fn copy_new_lines(&mut self, sink: &mut Sink, progress: Progress) -> io::Result<()> {
        let files = self.list_files();
        for (index, file) in files.iter().enumerate() {
            let is_restart = index > 0 && files[index - 1].name == file.name;
            if is_restart && !self.cursors.contains_key(&file.path) {
                sink.stream.flush()?;
                print_notice!("tuplelog: {} restarted", escape_lines(&file.name));
            }
            let cursor = self.cursors.entry(file.path.clone()).or_default();
            // It was truncated, as by the `copytruncate` of logrotate.
            if file.length < cursor.offset {
                *cursor = FileCursor::default();
            }
            let is_replaced = files.get(index + 1).is_some_and(|next| next.name == file.name);
            if cursor.offset < file.length {
                copy_lines(
                    file,
                    cursor,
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
    cursor: &mut FileCursor,
    sink: &mut Sink,
    progress: Progress,
) -> io::Result<()> {
    let Ok(mut input) = File::open(&file.path) else { return Ok(()) };
    input.seek(SeekFrom::Start(cursor.offset))?;
    let mut input = BufReader::new(input.take(file.length - cursor.offset));
    let mut line = Vec::new();
    loop {
        line.clear();
        let length = input.by_ref().take(MAX_LINE_BYTES).read_until(b'\n', &mut line)? as u64;
        let is_complete = line.ends_with(b"\n") || length == MAX_LINE_BYTES;
        if length == 0 {
            return Ok(());
        }
        if !is_complete && progress == Progress::Ongoing {
            let state = cursor.poll_progress_bar(&line, file.length);
            return state.map_or(Ok(()), |state| sink.write_line(&file.name, state));
        }
        sink.write_line(&file.name, &line)?;
        *cursor = FileCursor { offset: cursor.offset + length, ..FileCursor::default() };
    }
}
