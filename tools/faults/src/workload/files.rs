//! Puts, takes and reads whose payload is a file. Any other call gets or sends the same tuples as bytes.

use std::fs;
use std::time::Duration;

use anyhow::Result;
use tuplelog::{Process, Template, Tuple};
use tuplelog_checker::history::Wait;

use super::has_large_values;

/// With large values, one in this many calls that can use a file does.
const FILE_CALL_PERIOD: u64 = 5;

pub fn uses_file(call_index: u64) -> bool {
    has_large_values() && call_index.is_multiple_of(FILE_CALL_PERIOD)
}

pub fn put_as_file(process: &mut Process, mut tuple: Tuple) -> Result<()> {
    let path = process.restart_path()?.with_file_name("sent");
    fs::write(&path, tuple.get_bytes(tuple.0.len() - 1)?)?;
    tuple.0.pop();
    Ok(process.put_file(tuple, path)?)
}

pub fn match_as_file(
    process: &mut Process,
    mut template: Template,
    wait: Wait,
    is_take: bool,
) -> Result<Option<Tuple>> {
    let path = process.restart_path()?.with_file_name("received");
    let timeout =
        if let Wait::TimeoutMs(ms) = wait { Some(Duration::from_millis(ms)) } else { None };
    template.0.pop();
    let fields = match is_take {
        true => process.take_file(&template, &path, timeout)?,
        false => process.read_file(&template, &path, timeout)?,
    };
    let Some(mut tuple) = fields else { return Ok(None) };
    tuple.0.push(fs::read(path)?.into());
    Ok(Some(tuple))
}
