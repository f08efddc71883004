//! Delete this file with the old rows: it logs each of them whole.

use tuplelog_protocol::codec;

use super::table::{ApplyResult, ChangeReader, Diff};

macro_rules! replace_whole {
    ($($name:ty),*) => {$(
        impl Diff for $name {
            fn write_changes(&self, old: &Self, output: &mut Vec<u8>) -> bool {
                codec::encode(self).to_vec().write_changes(&codec::encode(old).to_vec(), output)
            }

            fn apply_changes(&mut self, input: &mut ChangeReader) -> ApplyResult {
                let mut bytes = Vec::<u8>::new();
                bytes.apply_changes(input)?;
                *self = codec::decode(&bytes.into())?;
                Ok(())
            }
        }
    )*};
}

replace_whole!(super::Spaces, super::Process, super::FinishedTable, super::Jobs, super::Agents);
