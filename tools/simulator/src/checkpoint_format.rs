//! The three ways in which a program passes its state to the client, and gets it back.

use std::fs;

use bytes::Bytes;
use tempfile::{NamedTempFile, TempPath};
use tuplelog::restart_file::{RestartFiles, read_restart_file};
use tuplelog::{CheckpointBuffer, CheckpointBuilder, Order, Variables};

/// How a program saves its state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum CheckpointFormat {
    #[default]
    Bytes,
    NamedVariables,
    /// A real file, which exists only while the client reads or restores it.
    File,
}

impl CheckpointFormat {
    pub const ALL: [Self; 3] = [Self::Bytes, Self::NamedVariables, Self::File];

    /// Returns the checkpoint that the client makes of `state`.
    pub fn encode_checkpoint(self, state: Bytes) -> Bytes {
        match self {
            Self::Bytes => state,
            Self::NamedVariables => {
                let mut builder = CheckpointBuilder::new();
                builder.add_value("length", state.len() as i64).expect("the name is valid");
                let shape = [state.len() as u64];
                let added = builder.add_array("state", Order::RowMajor, &shape, &state);
                added.expect("the shape is that of the elements");
                builder.into()
            }
            Self::File => {
                let (path, mut buffer) = (create_restart_path(), CheckpointBuffer::default());
                fs::write(&path, state).expect("the temporary directory is writable");
                read_restart_file(&path, &mut buffer).expect("the file is closed");
                buffer.into()
            }
        }
    }

    /// Returns the state that the client restores from `checkpoint`, or `None` if it is invalid.
    pub fn decode_checkpoint(self, checkpoint: &Bytes) -> Option<Bytes> {
        match self {
            Self::Bytes => Some(checkpoint.clone()),
            Self::NamedVariables => {
                let variables = Variables::decode(checkpoint).ok()?;
                let state = variables.get_array("state").ok()?.data().clone();
                (variables.get_int("length") == Ok(state.len() as i64)).then_some(state)
            }
            Self::File => {
                let path = create_restart_path();
                RestartFiles::new(None).write_file(&path, checkpoint).expect("the path is private");
                fs::read(path).ok().map(Bytes::from)
            }
        }
    }
}

fn create_restart_path() -> TempPath {
    NamedTempFile::new().expect("the temporary directory is writable").into_temp_path()
}
