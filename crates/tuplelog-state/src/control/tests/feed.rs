use std::collections::BTreeSet;

use tuplelog_protocol::limits::MAX_PAGE_LENGTH;

use super::super::feed::RECENT_END_COUNT;
use super::*;

/// What a shard learns from the feed.
#[derive(Clone, Debug, Default, PartialEq)]
struct Reader {
    cursor: FeedVersion,
    checkpoints: BTreeMap<ProcessId, CheckpointMark>,
    finished: BTreeSet<u64>,
    deleted_spaces: BTreeSet<SpaceId>,
}

impl Reader {
    fn catch_up(&mut self, state: &ControlState) {
        loop {
            let update = state.read_feed(self.cursor);
            assert!(update.from == self.cursor && update.checkpoints.len() <= MAX_PAGE_LENGTH);
            if update.to == self.cursor {
                return;
            }
            self.cursor = update.to;
            self.checkpoints.extend(update.checkpoints);
            self.finished.extend(update.finished.into_iter().flatten());
            self.deleted_spaces.extend(update.deleted_spaces);
            self.checkpoints.retain(|process, _| !self.finished.contains(&process.0));
        }
    }
}

#[test]
fn pull_returns_only_changes_after_cursor() {
    let mut state = create_state();
    let [first, second] = ["a", "b"].map(|name| state.open_next(name).unwrap().process);
    state.commit_manifest(first, build_manifest(1, 1, 1)).unwrap();
    let cursor = state.read_feed(FeedVersion(0)).to;
    state.commit_manifest(second, build_manifest(1, 1, 1)).unwrap();
    state.commit_manifest(second, build_manifest(1, 2, 5)).unwrap();
    assert_eq!(state.read_feed(cursor).checkpoints, [(second, build_manifest(1, 2, 5).mark)]);

    let future = FeedVersion(u64::MAX);
    assert_eq!(
        state.read_feed(future),
        FeedUpdate { from: future, to: future, ..Default::default() }
    );
}

#[test]
fn every_cursor_reaches_same_state_after_deletion_and_compaction() {
    let mut state = create_state();
    let (mut expected, mut current, mut readers) =
        (Reader::default(), Reader::default(), Vec::new());
    for index in 0..3 * RECENT_END_COUNT as u64 {
        let opened = state.open_next(&format!("worker-{index}")).unwrap();
        let manifest = build_manifest(1, 1, index);
        state.commit_manifest(opened.process, manifest).unwrap();
        if index % 3 == 0 {
            expected.checkpoints.insert(opened.process, manifest.mark);
        } else {
            state.request_finish(opened.process, 1).unwrap();
            expected.finished.insert(opened.process.0);
        }
        if index == 5_000 {
            state.run_command(ControlCommand::DeleteSpace { space: opened.space.id }).unwrap();
            expected
                .finished
                .extend(std::mem::take(&mut expected.checkpoints).keys().map(|id| id.0));
            expected.deleted_spaces.insert(opened.space.id);
        }
        if index % 4_000 == 0 {
            readers.push(current.clone());
            current.catch_up(&state);
        }
    }
    for mut reader in readers {
        reader.catch_up(&state);
        expected.cursor = reader.cursor;
        assert!(reader == expected);
    }
}

#[test]
fn lagging_reader_gets_each_retained_finish_in_one_page_with_its_checkpoint() {
    let (mut feed, mark) = (Feed::default(), build_manifest(1, 1, 1).mark);
    let ids = (1..=4 * RECENT_END_COUNT as u64).map(ProcessId);
    for id in ids.clone() {
        feed.publish_checkpoint(id, mark);
        feed.publish_retained_finish(id);
    }
    ids.clone().filter(|id| id.0 % 2 == 0).for_each(|id| feed.publish_finish(id));

    let (mut cursor, mut retained, mut freed) = (FeedVersion(0), BTreeSet::new(), BTreeSet::new());
    while cursor < feed.version() {
        let update = feed.read_page(cursor);
        let checkpoints = BTreeSet::from_iter(update.checkpoints.iter().map(|&(id, _)| id));
        for id in update.finished.into_iter().flatten().map(ProcessId) {
            if checkpoints.contains(&id) { &mut retained } else { &mut freed }.insert(id);
        }
        cursor = update.to;
    }

    assert_eq!((retained, freed), ids.partition(|id| id.0 % 2 == 1));
}
