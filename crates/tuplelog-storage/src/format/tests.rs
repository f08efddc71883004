//! The decoders, given torn, stale and arbitrary bytes with valid checksums.

use bytes::Bytes;
use proptest::collection::vec;
use proptest::prelude::*;
use tuplelog_protocol::ids::{LogIndex, ReplicaId, ShardId, Term};

use super::frame::{FrameId, SegmentReader, encode_frame};
use super::record::{Change, Manifest, Record, ReplicaManifest, ReplicaState, Run};
use super::snapshot::{SnapshotFile, decode_part};
use super::*;
use crate::fs::{BLOCK_BYTES, FileSystem, MemoryFileSystem};
use crate::{Entry, LogStore, OpenError, Options};

const SEGMENT: FileId = FileId(1);
const SHARD: ShardId = ShardId::tuple(1);

fn create_entry(index: u64, data: Vec<u8>) -> Record {
    Record::Entry(SHARD, Entry { index: LogIndex(index), term: Term(1), data: data.into() })
}

fn build_frame(file: FileId, offset: u32, salt: u64, records: &[Record]) -> Vec<u8> {
    let length = ENVELOPE_BYTES + records.iter().map(Record::get_encoded_length).sum::<usize>();
    let mut frame = vec![0; length.next_multiple_of(BLOCK_BYTES)];
    let mark = LogMark { boot_epoch: 1, boot_id: 1, sync_count: 1 };
    encode_frame(FrameId { salt, location: Location { file, offset }, mark }, records, &mut frame);
    frame
}

fn create_reader(content: Vec<u8>) -> SegmentReader {
    SegmentReader::new(SEGMENT, content.into()).unwrap()
}

/// Opens a log whose only segment is one valid frame of `records`.
fn open_log(records: &[Record]) -> Result<(), OpenError> {
    let (file_system, frame) = (MemoryFileSystem::new(0), build_frame(SEGMENT, 0, 1, records));
    let name = SEGMENT.to_string();
    file_system.create_file(&name).unwrap().allocate(frame.len() as u64).unwrap();
    file_system.edit_file(&name, |content| content.copy_from_slice(&frame));
    LogStore::open(&file_system, Options::tiny(), 0).map(drop)
}

#[test]
fn torn_frame_with_an_intact_stale_record_is_invalid() {
    let create_records = |byte| [create_entry(1, vec![byte; 417]), create_entry(2, vec![byte; 99])];
    let mut content = build_frame(FileId(0), 0, 1, &create_records(1));
    // The first sector ends exactly where the second record starts.
    content[..512].copy_from_slice(&build_frame(SEGMENT, 0, 1, &create_records(2))[..512]);
    assert!(Record::decode(&mut Bytes::copy_from_slice(&content[512..])).is_some());
    assert!(create_reader(content).read_frame().is_none());
}

#[test]
fn frame_of_another_segment_offset_or_log_is_neither_read_nor_evidence_of_corruption() {
    let first = build_frame(SEGMENT, 0, 1, &[]);
    for (file, shift, salt, is_own) in [
        (SEGMENT, 0, 1, true),
        (FileId(0), 0, 1, false),
        (SEGMENT, 4096, 1, false),
        (SEGMENT, 0, 2, false),
    ] {
        let build = |offset: u32| build_frame(file, offset + shift, salt, &[]);
        let mut reader = create_reader([first.clone(), build(4096), build(8192)].concat());
        assert!(reader.read_frame().is_some());
        assert_eq!(reader.has_later_frame(), is_own);
        assert_eq!(reader.read_frame().is_some(), is_own);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn frame_with_a_flipped_bit_is_invalid_or_unchanged(
        contents in vec(vec(any::<u8>(), 0..2000), 0..4),
        bit: prop::sample::Index,
    ) {
        let records: Vec<Record> = contents.into_iter().map(|data| create_entry(1, data)).collect();
        let mut frame = build_frame(SEGMENT, 0, 1, &records);
        let decoded = create_reader(frame.clone()).read_frame().unwrap();
        prop_assert!(decoded.iter().map(|(_, record)| record).eq(&records));
        let bit = bit.index(frame.len() * 8);
        frame[bit / 8] ^= 1 << (bit % 8);
        prop_assert!(create_reader(frame).read_frame().is_none_or(|other| other == decoded));
    }

    #[test]
    fn arbitrary_record_is_rejected_or_encodes_to_the_same_bytes(body in vec(0..4_u8, 0..40)) {
        let checked = [&(body.len() as u32 + 8).to_le_bytes()[..], &body].concat();
        let encoded = [&compute_checksum(&checked).to_le_bytes()[..], &checked].concat();
        if let Some((record, _)) = Record::decode(&mut encoded.clone().into()) {
            let mut output = vec![0; record.get_encoded_length()];
            record.encode(&mut output);
            prop_assert_eq!(output, encoded);
        }
    }

    #[test]
    fn arbitrary_changes_and_entries_open_or_are_corrupt(
        runs in vec((0..3_u32, 0..5_u64, 0..5_u64), 0..3),
        records in vec(prop_oneof![
            (0..5_u64).prop_map(|index| create_entry(index, Vec::new())),
            vec(0..5_u8, 0..12).prop_map(|bytes| Record::Change(bytes.into())),
            vec(any::<u8>(), 0..40).prop_map(|bytes| Record::Change(bytes.into())),
        ], 0..4),
    ) {
        let create_run = |(segment, first, last)| Run {
            segment: FileId(segment),
            first_index: LogIndex(first),
            last_index: LogIndex(last),
        };
        let state = ReplicaState { replica: ReplicaId(1), ..ReplicaState::default() };
        let replica = ReplicaManifest { state, runs: runs.into_iter().map(create_run).collect() };
        let manifest = Manifest { replicas: [(SHARD, replica)].into(), ..Manifest::default() };
        let first = Record::from_change(&Change::Manifest(manifest));
        let result = open_log(&[first].into_iter().chain(records).collect::<Vec<_>>());
        prop_assert!(matches!(result, Ok(()) | Err(OpenError::Corrupt { .. })), "{result:?}");
    }

    #[test]
    fn arbitrary_snapshot_is_rejected_or_accounts_for_every_byte(
        metadata_length in prop_oneof![0..100_u64, any::<u64>()],
        slot_count in prop_oneof![0..6_u64, any::<u64>()],
        body in vec(any::<u8>(), 0..200),
    ) {
        let mut content = Vec::new();
        put_preamble(&mut content, *b"TSNP");
        content.put_u64_le(metadata_length);
        content.put_u64_le(slot_count);
        content.put_slice(&body);
        let (length, checksum) = (content.len() as u64, compute_checksum(&content));
        let description = SnapshotFile { file: SEGMENT, index: LogIndex(1), term: Term(1), length, checksum };
        if let Ok(part) = decode_part(description, content.into()) {
            let table_bytes = part.iterate_written_slots().count() * 24;
            prop_assert_eq!(part.metadata.len() + table_bytes + part.state.len(), body.len());
        }
    }

    #[test]
    fn arbitrary_increment_is_rejected_or_follows_an_earlier_file(
        previous_file in 0..4_u32,
        counts in vec(prop_oneof![0..4_u64, any::<u64>()], 3),
        length in 0..200_usize,
    ) {
        let mut content = Vec::new();
        put_preamble(&mut content, *b"TINC");
        content.put_u32_le(previous_file);
        content.put_bytes(0, 28);
        counts.into_iter().for_each(|count| content.put_u64_le(count));
        content.resize(length, 0);
        let (length, checksum) = (length as u64, compute_checksum(&content));
        let description = SnapshotFile { file: FileId(2), index: LogIndex(1), term: Term(1), length, checksum };
        if let Ok(part) = decode_part(description, content.into()) {
            prop_assert!(part.previous.is_some_and(|previous| previous.file < description.file));
        }
    }
}
