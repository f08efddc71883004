//! The stored form of a directory tree: [`MAGIC`], the length of the index as 8 little-endian bytes, the
//! index, and the contents of the files in the order of the index. Stored checkpoints have this form, so
//! another one needs another `MAGIC`.

use std::collections::HashSet;
use std::ffi::OsStr;
use std::io::{self, BufRead, Read};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tuplelog_protocol::codec;
use tuplelog_protocol::ids::{Digest, DigestBuilder};

pub(crate) const MAGIC: &[u8; 16] = b"\x89tuplelog-tree1\n";
const PREFIX_BYTES: usize = MAGIC.len() + 8;
/// A file of at least this length starts at a multiple of `BLOCK_BYTES`, where a copy can share its blocks.
const MIN_ALIGNED_FILE_BYTES: u64 = 1 << 20;
const BLOCK_BYTES: u64 = 64 << 10;
/// A restore by another user would give a file with these bits the privileges of that user.
pub(super) const SET_ID_BITS: u32 = libc::S_ISUID | libc::S_ISGID;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum EntryKind {
    Directory,
    File {
        length: u64,
    },
    SymbolicLink {
        target: Vec<u8>,
    },
    /// Another name of the file at `index`.
    HardLink {
        index: usize,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Entry {
    /// Relative to the root, whose own path is empty.
    pub path: Vec<u8>,
    pub kind: EntryKind,
    /// That of a symbolic link may be the [fingerprint](super::links) of its target.
    pub mode: u32,
    /// Seconds and nanoseconds since the epoch. A script may choose its newest restart file by this.
    pub modified_at: (i64, u32),
}

impl Entry {
    pub fn get_path(&self) -> &Path {
        Path::new(OsStr::from_bytes(&self.path))
    }
}

/// Where the contents of one file are stored.
#[derive(Clone, Copy)]
pub(super) struct Extent {
    pub entry_index: usize,
    pub start: u64,
    pub end: u64,
}

pub(super) struct Index {
    /// The root comes first, and each directory before its contents.
    pub entries: Vec<Entry>,
    /// Everything that precedes the contents.
    pub header: Bytes,
    pub extents: Vec<Extent>,
}

impl Index {
    pub fn new(entries: Vec<Entry>) -> Self {
        let encoded = codec::encode(&entries);
        let header = [MAGIC, &(encoded.len() as u64).to_le_bytes()[..], &encoded].concat();
        Self::locate_files(entries, header.into())
    }

    fn locate_files(entries: Vec<Entry>, header: Bytes) -> Self {
        let (mut extents, mut end) = (Vec::new(), header.len() as u64);
        for (entry_index, entry) in entries.iter().enumerate() {
            if let EntryKind::File { length } = entry.kind {
                let alignment = if length >= MIN_ALIGNED_FILE_BYTES { BLOCK_BYTES } else { 1 };
                let start = end.checked_next_multiple_of(alignment).unwrap_or(u64::MAX);
                end = start.saturating_add(length);
                extents.push(Extent { entry_index, start, end });
            }
        }
        Self { entries, header, extents }
    }

    /// Reads a stored tree, and returns a digest of everything but its modification times.
    pub fn digest_without_times(mut reader: impl BufRead) -> io::Result<Digest> {
        let (Self { entries, header, extents }, mut digest) =
            (Self::read_header(&mut reader)?, DigestBuilder::default());
        for Entry { path, kind, mode, .. } in &entries {
            digest.update(&codec::encode(&(path, kind, mode)));
        }
        // The length of the header, and so the padding, depends on the times.
        let mut offset = header.len() as u64;
        for Extent { start, end, .. } in extents {
            let padding = start - std::mem::replace(&mut offset, end);
            io::copy(&mut reader.by_ref().take(padding), &mut io::sink())?;
            let mut contents = reader.by_ref().take(end - start);
            while let block @ [_, ..] = contents.fill_buf()? {
                let length = block.len();
                digest.update(block);
                contents.consume(length);
            }
        }
        Ok(digest.finish())
    }

    /// Returns the length of the stored form.
    pub fn get_length(&self) -> u64 {
        self.extents.last().map_or(self.header.len() as u64, |extent| extent.end)
    }

    /// Reads the header. Creating its entries in order cannot leave the root, whoever stored them.
    pub fn read_header(reader: &mut impl Read) -> io::Result<Self> {
        let mut header = vec![0; PREFIX_BYTES];
        reader.read_exact(&mut header)?;
        let length = u64::from_le_bytes(*header.last_chunk().expect("the prefix has a length"));
        reader.take(length).read_to_end(&mut header)?;
        let header = Bytes::from(header);
        let entries: Option<Vec<Entry>> = codec::decode(&header.slice(PREFIX_BYTES..)).ok();
        match entries.filter(|entries| header.starts_with(MAGIC) && is_valid_tree(entries)) {
            Some(entries) => Ok(Self::locate_files(entries, header)),
            None => Err(io::Error::other("the checkpoint has an invalid index")),
        }
    }
}

fn is_valid_tree(entries: &[Entry]) -> bool {
    let [root, descendants @ ..] = entries else { return false };
    let (mut directories, mut paths) = (HashSet::from([&b""[..]]), HashSet::new());
    let is_valid_entry = |(entry_index, entry): (usize, &'_ Entry)| match entry.kind {
        EntryKind::Directory | EntryKind::SymbolicLink { .. } => true,
        EntryKind::File { .. } => entry.mode & SET_ID_BITS == 0,
        EntryKind::HardLink { index } => {
            index < entry_index && matches!(entries[index].kind, EntryKind::File { .. })
        }
    };
    root.path.is_empty()
        && root.kind == EntryKind::Directory
        && entries.iter().enumerate().all(is_valid_entry)
        && descendants.iter().all(|Entry { path, kind, .. }| {
            let parent = &path[..path.iter().rposition(|&byte| byte == b'/').unwrap_or(0)];
            let is_valid = directories.contains(parent)
                && path.split(|&byte| byte == b'/').all(|name| !matches!(name, b"" | b"." | b".."))
                && paths.insert(path);
            directories.extend((*kind == EntryKind::Directory).then_some(&path[..]));
            is_valid
        })
}
