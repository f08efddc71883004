//! Finds a command of a group with spares that reads its rank or size from the environment.
//!
//! Invariant: a command that names one of those variables starts only with their true values. `atoi` takes the
//! placeholder for 0, and a shell puts it in a path, so all workers would otherwise share one rank.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use tuplelog_protocol::job::environment;

use crate::directory::WorkerMetadata;

const RANK_VARIABLES: [&str; 2] = [environment::RANK, environment::SIZE];
/// These start the rest of their command unchanged. Any other wrapper may read a variable, or expand its arguments.
const TRANSPARENT_WRAPPERS: [&str; 3] = ["env", "nice", "numactl"];
/// The further words of a command are data files.
const MAX_WORD_COUNT: usize = 16;
/// Of a file that is no ELF file, only the first block is read.
const BLOCK_BYTES: u64 = 256 << 10;
/// The debugging information of an ELF file follows its strings.
const MAX_BLOCK_COUNT: usize = 256;
/// Exceeds the length of each name, so none is split between two blocks.
const OVERLAP_BYTES: usize = 32;

/// Returns whether the worker has the placeholders, and its command, a file in that or a program file names one.
pub(super) fn is_rank_reader(metadata: &WorkerMetadata) -> bool {
    if metadata.get_variable(environment::RANK) != Some(environment::UNKNOWN_UNTIL_OPEN) {
        return false;
    }
    let command = &metadata.launch.command;
    // `tuplelog exec` sets the variables after its open.
    let program = command.iter().find(|word| !is_transparent_prefix(word));
    if program.is_some_and(|word| Path::new(word).ends_with("tuplelog")) {
        return false;
    }
    let directory = Path::new(metadata.launch.working_directory.as_deref().unwrap_or("."));
    let search_path =
        metadata.get_variable("PATH").map(Into::into).or_else(|| std::env::var_os("PATH"));
    let find_program = |word: &String| -> Option<PathBuf> {
        let candidates =
            std::env::split_paths(search_path.as_ref().filter(|_| !word.contains('/'))?);
        candidates.map(|path| directory.join(path).join(word)).find(|path| path.is_file())
    };
    let program_files =
        metadata.get_variable(environment::PROGRAM_FILES).unwrap_or_default().lines();
    let words = command.iter().take(MAX_WORD_COUNT).map(String::as_str).chain(program_files);
    let mut paths =
        words.map(|word| directory.join(word)).chain(command.first().and_then(find_program));
    command.iter().any(|word| is_named_in_script(word.as_bytes()))
        || paths.any(|path| is_named_in_file(&path))
}

/// Returns whether `word` is one of [`TRANSPARENT_WRAPPERS`], or can only be an argument of one.
fn is_transparent_prefix(word: &str) -> bool {
    let is_argument = word.starts_with('-') || word.contains('=') || word.parse::<u32>().is_ok();
    (is_argument && !is_named_in_script(word.as_bytes()))
        || TRANSPARENT_WRAPPERS.iter().any(|name| Path::new(word).ends_with(name))
}

fn is_named_in_file(path: &Path) -> bool {
    // The open of a FIFO or a device could block, or take the input of the program.
    let Some(file) = path.is_file().then(|| File::open(path).ok()).flatten() else { return false };
    let (mut block, mut is_named) = (Vec::new(), false);
    for block_index in 0..MAX_BLOCK_COUNT {
        block.drain(..block.len().saturating_sub(OVERLAP_BYTES));
        if !(&file).take(BLOCK_BYTES).read_to_end(&mut block).is_ok_and(|length| length > 0) {
            break;
        }
        if block_index == 0 && !block.starts_with(b"\x7fELF") {
            return is_named_in_script(&block);
        }
        // The client itself names all its variables, and is linked into this file.
        if contains_text(&block, environment::EARLY_START) {
            return false;
        }
        is_named |= RANK_VARIABLES.iter().any(|name| contains_text(&block, name));
    }
    is_named
}

fn is_named_in_script(text: &[u8]) -> bool {
    let mut lines =
        text.split(|&byte| byte == b'\n').filter(|line| !line.trim_ascii_start().starts_with(b"#"));
    lines.any(|line| RANK_VARIABLES.iter().any(|name| contains_text(line, name)))
}

fn contains_text(bytes: &[u8], text: &str) -> bool {
    // SAFETY: each pointer is followed by the length of its slice.
    !unsafe { libc::memmem(bytes.as_ptr().cast(), bytes.len(), text.as_ptr().cast(), text.len()) }
        .is_null()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_named_in(parts: &[&[u8]]) -> bool {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, parts.concat()).unwrap();
        is_named_in_file(file.path())
    }

    #[test]
    fn name_is_found_at_each_offset_around_the_end_of_a_block_unless_the_client_is_linked() {
        for offset in BLOCK_BYTES as usize - 2 * OVERLAP_BYTES..BLOCK_BYTES as usize + 8 {
            let (header, padding) = (b"\x7fELF", vec![0; offset]);
            assert!(is_named_in(&[header, &padding, b"TUPLELOG_RANK\0"]), "{offset}");
            assert!(
                !is_named_in(&[header, b"TUPLELOG_RANK", &padding, b"TUPLELOG_EARLY_START"]),
                "{offset}"
            );
        }
    }

    #[test]
    fn comment_of_a_script_is_no_use_of_a_variable() {
        assert!(!is_named_in(&[b"#!/bin/sh\n  # TUPLELOG_RANK is unknown\nexec model\n"]));
        assert!(is_named_in(&[b"#!/bin/sh\nexec model $TUPLELOG_SIZE # tiles\n"]));
    }
}
