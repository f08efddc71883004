//! How an incarnation starts: the open, the restore, the gather and the replay.

pub(crate) mod download;
pub(crate) mod gather;
pub(crate) mod open;
pub(crate) mod program;
pub(crate) mod promotion;
pub(crate) mod replay;
pub(crate) mod restore;
pub(crate) mod rollback;
