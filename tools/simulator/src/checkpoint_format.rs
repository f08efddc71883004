//! The three ways in which a program passes its state to the client, and gets it back.

use bytes::Bytes;
use tuplelog::{CheckpointBuilder, Order, Variables};

/// How a program saves its state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum CheckpointFormat {
    #[default]
    Bytes,
    NamedVariables,
}

impl CheckpointFormat {
    pub const ALL: [Self; 2] = [Self::Bytes, Self::NamedVariables];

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
        }
    }
}
