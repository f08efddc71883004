use rangemap::RangeSet;
use serde::Deserialize;

use super::*;

#[derive(Clone, Debug, Default, Serialize, Deserialize, Diff)]
struct Row {
    name: String,
    #[serde(skip)]
    scratch: u64,
    members: Set<u64>,
    children: Table<u64, Row>,
    ids: IdRanges,
}

fn encode_changes(new: &Row, old: &Row) -> Vec<u8> {
    let mut changes = Vec::new();
    assert_eq!(new.write_changes(old, &mut changes), !changes.is_empty());
    changes
}

fn change_row(row: &mut Row, random: &mut fastrand::Rng) {
    let key = random.u64(..100);
    match random.u32(..12) {
        0 => row.name = format!("row-{key}"),
        1 | 2 => _ = row.members.insert(key),
        3 => _ = row.members.remove(&key),
        4 => row.ids.insert(key..key + 3),
        5 => _ = row.children.remove(&key),
        6 if key == 0 => row.children.retain(|key, _| key % 2 == 0),
        6 if key == 1 => *row = row.children.get_or_default(0).clone(),
        _ => change_row(row.children.get_or_default(key), random),
    }
}

#[test]
fn changes_turn_a_decoded_copy_into_the_new_version() {
    let (mut row, mut random) = (Row::default(), fastrand::Rng::with_seed(0));
    for _ in 0..2000 {
        let old = row.clone();
        (0..random.u32(..20)).for_each(|_| change_row(&mut row, &mut random));

        let changes = encode_changes(&row, &old);

        assert_eq!(changes.is_empty(), codec::encode(&old) == codec::encode(&row));
        let mut copy: Row = codec::decode(&codec::encode(&old)).unwrap();
        if !changes.is_empty() {
            copy.apply_changes(&mut ChangeReader(changes.into())).unwrap();
        }
        assert_eq!(codec::encode(&copy), codec::encode(&row));
    }
}

#[test]
fn change_of_a_nested_set_logs_only_its_key() {
    let mut old = Row::default();
    old.children.get_or_default(7).members.extend(0..10_000);
    let mut new = Row { scratch: old.scratch + 1, ..old.clone() };
    new.children.get_or_default(7).members.remove(&99);

    assert_eq!(encode_changes(&new, &old), [3, UPDATE_TAG, 7, 2, REMOVE_TAG, 99, 0, 0, 0, 0]);
}

#[test]
fn changes_of_another_version_are_an_error() {
    let (old, mut new) = (Row::default(), Row::default());
    new.members.insert(1);
    let changes = encode_changes(&new, &old);

    assert!(new.apply_changes(&mut ChangeReader(changes.into())).is_err());
}

#[test]
fn id_ranges_equal_a_range_set() {
    let (mut ids, mut model) = (IdRanges::new(), RangeSet::new());
    let mut random = fastrand::Rng::with_seed(0);
    for _ in 0..5000 {
        let start = random.u64(..200);
        let range = start..start + random.u64(1..9);
        assert_eq!(ids.contains(&start), model.contains(&start));
        if random.bool() {
            ids.insert(range.clone());
            model.insert(range);
        } else {
            ids.remove(range.clone());
            model.remove(range);
        }
        assert!(ids.iter().eq(model.iter().cloned()));
    }
}
