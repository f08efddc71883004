use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::{self, Permissions};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};
use std::os::unix::net::UnixListener;
use std::time::{Duration, SystemTime};

use tempfile::TempDir;
use xxhash_rust::xxh3::xxh3_64;

use super::index::{Entry, EntryKind, Index};
use super::*;

/// Returns the mode, the link count of a file, the time and the contents of each entry.
fn describe_tree(root: &Path) -> BTreeMap<PathBuf, (u32, u64, SystemTime, Vec<u8>)> {
    let (mut tree, mut pending) = (BTreeMap::new(), vec![root.to_owned()]);
    while let Some(path) = pending.pop() {
        let metadata = path.symlink_metadata().unwrap();
        let target = fs::read_link(&path).map(|target| target.as_os_str().as_bytes().to_vec());
        let contents = target.or_else(|_| fs::read(&path)).unwrap_or_default();
        if metadata.is_dir() {
            pending.extend(fs::read_dir(&path).unwrap().map(|entry| entry.unwrap().path()));
        }
        let link_count = if metadata.is_file() { metadata.nlink() } else { 0 };
        let description = (metadata.mode(), link_count, metadata.modified().unwrap(), contents);
        tree.insert(path.strip_prefix(root).unwrap().to_owned(), description);
    }
    tree
}

/// Returns a temporary directory, and the directory `saved` in it, which has `files`.
fn create_files(files: &[(&str, &str)]) -> (TempDir, PathBuf) {
    let directory = TempDir::new().unwrap();
    let root = directory.path().join("saved");
    fs::create_dir(&root).unwrap();
    for (path, contents) in files {
        fs::create_dir_all(root.join(path).parent().unwrap()).unwrap();
        fs::write(root.join(path), contents).unwrap();
    }
    (directory, root)
}

fn read_capture(capture: &Capture) -> io::Result<Bytes> {
    capture.read_range(0, capture.get_length() as usize)
}

fn restore_tree(data: &[u8], destination: &Path) -> io::Result<()> {
    StagedTree::extract(destination.to_owned(), data)?.replace_destination()
}

fn list_names(path: &Path) -> Vec<String> {
    let entries = fs::read_dir(path).unwrap();
    let mut names: Vec<_> =
        entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect();
    names.sort();
    names
}

#[test]
fn recycled_buffer_adds_no_old_bytes_to_the_padding_of_a_tree() {
    let (_directory, root) =
        create_files(&[("a", "short"), ("b", &"long".repeat(CHUNK_BYTES / 4))]);
    let capture = Capture::start(&root).unwrap();
    let expected = read_capture(&capture).unwrap().slice(..CHUNK_BYTES);
    let _recycler = ChunkRecycler::start();
    let fill_buffer = |buffer: &mut [u8]| {
        buffer.fill(0xff);
        io::Result::Ok(())
    };
    drop(create_chunk(CHUNK_BYTES, fill_buffer));

    assert!(capture.read_range(0, CHUNK_BYTES).unwrap() == expected);
}

#[test]
fn restore_gives_the_saved_tree_however_that_was_read() {
    let large_contents = "0123456789".repeat(200_001);
    let files = [("a/b/large", &*large_contents), ("a/empty", ""), ("z", "text"), ("zz", "")];
    let (directory, root) = create_files(&files);
    fs::write(root.join(OsStr::from_bytes(b"name \xff\n")), "bytes").unwrap();
    fs::create_dir(root.join("empty")).unwrap();
    fs::hard_link(root.join("z"), root.join("a/other-name")).unwrap();
    symlink("a/b", root.join("latest")).unwrap();
    symlink("/missing/input", root.join("input")).unwrap();
    for (path, mode) in [("z", 0o751), ("a/empty", 0o400), ("a/b", 0o555), ("", 0o750)] {
        fs::set_permissions(root.join(path), Permissions::from_mode(mode)).unwrap();
    }

    let capture = Capture::start(&root).unwrap();
    let data = read_capture(&capture).unwrap();
    let read_range =
        |start: usize| capture.read_range(start as u64, 70_001.min(data.len() - start));
    let ranges: Vec<_> =
        (0..data.len()).step_by(70_001).map(|offset| read_range(offset).unwrap()).collect();
    assert!(ranges.concat() == data);
    let snapshot = tempfile::NamedTempFile::new().unwrap();
    capture.copy_to_file(snapshot.as_file(), || Ok(())).unwrap();
    assert!(fs::read(snapshot.path()).unwrap() == data);

    let destination = directory.path().join("restored");
    for _ in 0..2 {
        restore_tree(&data, &destination).unwrap();
        assert!(describe_tree(&destination) == describe_tree(&root));
        assert_eq!(list_names(directory.path()), ["restored", "saved"]);
    }
    remove_tree(directory.path()).unwrap();
}

#[test]
fn restore_keeps_the_files_that_the_checkpoint_lacks_and_follows_no_link() {
    let (_directory, root) =
        create_files(&[("ocean", "new"), ("ice/state", "new"), ("link/x", "new")]);
    let data = read_capture(&Capture::start(&root).unwrap()).unwrap();
    let (outside_directory, outside) = create_files(&[("x", "outside")]);
    let (directory, destination) =
        create_files(&[("ocean", "old"), ("ice/state", "old"), ("ice/notes", "mine")]);
    symlink(&outside, destination.join("link")).unwrap();
    fs::create_dir_all(directory.path().join(".saved.tuplelog-restore-crashed/part")).unwrap();
    fs::write(directory.path().join("saved.displaced-1"), "earlier").unwrap();

    restore_tree(&data, &destination).unwrap();

    assert!(describe_tree(&destination) == describe_tree(&root));
    assert_eq!(list_names(directory.path()), ["saved", "saved.displaced-1", "saved.displaced-2"]);
    let displaced = directory.path().join("saved.displaced-2");
    assert_eq!(list_names(&displaced), ["ice", "link"]);
    assert_eq!(list_names(&displaced.join("ice")), ["notes"]);
    assert_eq!(fs::read(outside_directory.path().join("saved/x")).unwrap(), b"outside");
}

#[test]
fn incomplete_restore_leaves_the_destination_unchanged() {
    let (_directory, root) = create_files(&[("a", "new"), ("b", "new")]);
    let data = read_capture(&Capture::start(&root).unwrap()).unwrap();
    let (directory, destination) = create_files(&[("a", "old"), ("b", "old")]);
    let expected = describe_tree(&destination);
    for data in
        (0..data.len()).map(|length| data[..length].to_vec()).chain([[&data[..], b"x"].concat()])
    {
        restore_tree(&data, &destination).unwrap_err();
        assert!(describe_tree(&destination) == expected);
        assert_eq!(list_names(directory.path()), ["saved"]);
    }
}

#[test]
fn index_that_could_write_outside_the_directory_is_refused() {
    let create_entry =
        |path: &str, kind| Entry { path: path.into(), kind, mode: 0o700, modified_at: (0, 0) };
    let create_file = |path| create_entry(path, EntryKind::File { length: 0 });
    let link = create_entry("link", EntryKind::SymbolicLink { target: "..".into() });
    let is_accepted = |entries: Vec<Entry>| {
        let entries = [vec![create_entry("", EntryKind::Directory)], entries].concat();
        Index::read_header(&mut &Index::new(entries).header[..]).is_ok()
    };
    assert!(is_accepted(vec![link.clone(), create_file("file")]));
    for entries in [
        vec![create_file("../file")],
        vec![create_file("/file")],
        vec![create_file("")],
        vec![create_entry("..", EntryKind::Directory)],
        vec![link.clone(), create_file("link/file")],
        vec![link.clone(), create_entry("link", EntryKind::Directory)],
        vec![link.clone(), create_entry("name", EntryKind::HardLink { index: 1 })],
        vec![create_entry("name", EntryKind::HardLink { index: 7 })],
        vec![Entry { mode: 0o4755, ..create_file("file") }],
    ] {
        assert!(!is_accepted(entries.clone()), "{entries:?}");
    }
}

#[test]
fn change_during_the_capture_is_refused() {
    let changes: [fn(&Path); 6] = [
        |root| fs::write(root.join("a/first"), "TEXT").unwrap(),
        |root| fs::write(root.join("a/first"), "").unwrap(),
        |root| fs::write(root.join("a/added"), "").unwrap(),
        |root| fs::remove_file(root.join("second")).unwrap(),
        |root| fs::rename(root.join("a"), root.join("b")).unwrap(),
        |root| {
            let time = root.join("second").metadata().unwrap().modified().unwrap();
            fs::write(root.join("second"), "TEXT").unwrap();
            File::open(root.join("second")).unwrap().set_modified(time).unwrap();
        },
    ];
    for change_tree in changes {
        let (_directory, root) = create_files(&[("a/first", "text"), ("second", "text")]);
        let capture = Capture::start(&root).unwrap();
        change_tree(&root);
        let copy_result = capture.copy_to_file(&tempfile::tempfile().unwrap(), || Ok(()));
        for error in [read_capture(&capture).unwrap_err(), copy_result.unwrap_err()] {
            assert!(error.to_string().contains("changed while it was read"), "{error}");
        }
    }
}

#[test]
fn entry_that_cannot_be_restored_is_refused_by_name() {
    let (_directory, root) = create_files(&[]);
    let path = root.join("entry");
    let expect_refusal = |cause: &str| {
        let error = Capture::start(&root).err().unwrap().to_string();
        assert!(error.starts_with("\"entry\": ") && error.contains(cause), "{error}");
        fs::remove_file(&path).unwrap();
    };
    let _writer = File::create(&path).unwrap();
    expect_refusal("open for writing");
    let _listener = UnixListener::bind(&path).unwrap();
    expect_refusal("no regular file");
    symlink(root.join("other"), &path).unwrap();
    expect_refusal("make the link relative");
    File::create(&path).unwrap().set_permissions(Permissions::from_mode(0o4755)).unwrap();
    expect_refusal("set-user-ID");
}

/// Saves a link to a directory, adds a file with `modification_time` that keeps the path hash, and checks the link.
fn restore_beside_colliding_file(modification_time: SystemTime) -> io::Result<()> {
    let (_archive_directory, archive) = create_files(&[("old", "saved")]);
    let (archive, (directory, root)) = (archive.canonicalize().unwrap(), create_files(&[]));
    let old_path = archive.join("old");
    let old_time = SystemTime::UNIX_EPOCH + Duration::from_secs(1);
    File::open(&old_path).unwrap().set_modified(old_time).unwrap();
    symlink(&archive, root.join("archive")).unwrap();
    let capture = Capture::start(&root).unwrap().check_links(&mut LinkTargets::default()).unwrap();
    let data = read_capture(&capture).unwrap();
    let check_links = || {
        let tree = StagedTree::extract(directory.path().join("restored"), &data[..]).unwrap();
        tree.check_links(&mut LinkTargets::default())
    };
    fs::write(&old_path, "other").unwrap();
    assert!(check_links().unwrap_err().to_string().contains("has changed"));
    fs::write(&old_path, "saved").unwrap();
    File::open(&old_path).unwrap().set_modified(old_time).unwrap();

    let hash_path = |path: &Path| xxh3_64(path.as_os_str().as_bytes()) as u32;
    let old_hash = hash_path(&old_path);
    let has_equal_sum =
        |path: &PathBuf| (old_hash.wrapping_add(hash_path(path)) ^ old_hash) & 0x7fff_8000 == 0;
    let new_path = (0..).map(|day| archive.join(format!("day-{day}"))).find(has_equal_sum).unwrap();
    fs::write(&new_path, "output").unwrap();
    File::open(new_path).unwrap().set_modified(modification_time).unwrap();
    check_links()
}

#[test]
fn new_file_of_a_linked_directory_is_no_change_although_the_path_hash_is_equal() {
    restore_beside_colliding_file(SystemTime::now()).unwrap();
}

#[test]
#[should_panic(expected = "known issue")]
fn new_file_with_an_old_time_is_no_change_although_the_path_hash_is_equal() {
    let result = restore_beside_colliding_file(SystemTime::UNIX_EPOCH);
    assert!(result.is_ok(), "known issue: {result:?}");
}

/// Stored checkpoints have this form.
#[test]
fn stored_form_is_unchanged() {
    let index = b"\x03\0\0\xc0\x03\0\0\x01a\x01\x02\x80\x03\x04\x05\x01b\x02\x01a\xff\x03\0\0";
    let data =
        [&b"\x89tuplelog-tree1\n"[..], &(index.len() as u64).to_le_bytes(), index, b"hi"].concat();
    let directory = TempDir::new().unwrap();
    let destination = directory.path().join("restored");
    restore_tree(&data, &destination).unwrap();
    assert_eq!(fs::read(destination.join("b")).unwrap(), b"hi");
    assert_eq!(read_capture(&Capture::start(&destination).unwrap()).unwrap(), data);
}
