use super::file_lock::{FileLock, LockHolder};
use super::*;

/// Asks the kernel, as another OS process would.
fn is_locked(directory: &Path, name: &str) -> bool {
    let _guard = crate::defer_fork();
    let file = FileLock::open_file(&directory.join(format!(".{name}.tuplelog-lock"))).unwrap();
    FileLock::acquire(file, LockHolder::default()).unwrap().is_none()
}

#[test]
fn lock_outlasts_a_read_of_its_directory_and_ends_with_its_handle() {
    let directory = tempfile::tempdir().unwrap();
    let mut files = RestartFiles::new(None);
    files.claim_path(&directory.path().join("restart")).unwrap();

    for entry in fs::read_dir(&directory).unwrap() {
        fs::read(entry.unwrap().path()).unwrap();
    }

    assert!(is_locked(directory.path(), "restart"));
    drop(files);
    assert!(!is_locked(directory.path(), "restart"));
}

#[test]
fn child_of_a_fork_does_not_keep_a_lock() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join(".restart.tuplelog-lock");
    let guard = crate::defer_fork();
    let lock = FileLock::acquire(FileLock::open_file(&path).unwrap(), LockHolder::default())
        .unwrap()
        .unwrap();
    drop(guard);
    // SAFETY: the child makes only a system call.
    let child = unsafe { libc::fork() };
    if child == 0 {
        loop {
            // SAFETY: it has no arguments.
            unsafe { libc::pause() };
        }
    }
    let child = rustix::process::Pid::from_raw(child).unwrap();

    drop(lock);

    let is_kept = is_locked(directory.path(), "restart");
    rustix::process::kill_process(child, rustix::process::Signal::KILL).unwrap();
    rustix::process::waitpid(Some(child), rustix::process::WaitOptions::empty()).unwrap();
    assert!(!is_kept);
}

#[test]
fn handle_keeps_more_paths_than_it_could_have_descriptors() {
    let directory = tempfile::tempdir().unwrap();
    let mut files = RestartFiles::new(None);
    for index in 0..1100 {
        files.claim_path(&directory.path().join(index.to_string())).unwrap();
    }

    assert!(is_locked(directory.path(), "0"));
    assert!(RestartFiles::new(None).claim_path(&directory.path().join("0")).is_err());
}

#[test]
fn old_directory_can_be_removed_and_a_restore_into_one_is_detected() {
    let parent = tempfile::tempdir().unwrap();
    let get_path = |day: usize, name| parent.path().join(day.to_string()).join(name);
    let mut files = RestartFiles::new(None);
    for day in 0..7 {
        fs::create_dir(get_path(day, "")).unwrap();
        for name in ["ocean", "ice"] {
            files.claim_path(&get_path(day, name)).unwrap();
        }
    }

    fs::remove_dir(get_path(0, "")).unwrap();

    files.claim_path(&get_path(1, "ocean")).unwrap();
    assert!(is_locked(&get_path(1, ""), "ocean"));
    assert!(RestartFiles::new(None).claim_path(&get_path(2, "ocean")).is_err());
    // A replay in another OS process leaves this file behind.
    fs::write(get_path(2, ".ocean.tuplelog-lock"), "its mark").unwrap();
    assert!(files.claim_path(&get_path(2, "ocean")).is_err());
}

#[test]
fn directories_can_be_swapped() {
    for names in [&["current"][..], &["current", "previous"]] {
        let parent = tempfile::tempdir().unwrap();
        let [current, previous, temporary] =
            ["current", "previous", "temporary"].map(|name| parent.path().join(name));
        let mut files = RestartFiles::new(None);
        fs::create_dir(&previous).unwrap();
        files.write_file(&current.join("state"), b"state").unwrap();
        for _ in 0..3 {
            for (from, to) in
                [(&current, &temporary), (&previous, &current), (&temporary, &previous)]
            {
                fs::rename(from, to).unwrap();
            }
            for name in names {
                files.claim_path(&parent.path().join(name).join("state")).unwrap();
            }
            assert!(is_locked(&current, "state"));
        }
    }
}

#[test]
fn restore_of_a_replay_leaves_a_mark() {
    let directory = tempfile::tempdir().unwrap();
    RestartFiles::new(None).write_file(&directory.path().join("state"), b"state").unwrap();
    assert_ne!(fs::read(directory.path().join(".state.tuplelog-lock")).unwrap(), []);
}

#[test]
fn restore_that_records_no_owner_ends_the_ownership() {
    let directory = tempfile::tempdir().unwrap();
    let get_path = |name| directory.path().join(name);
    open_incarnation(1).write_file(&get_path("state"), b"saved").unwrap();
    fs::write(get_path("state"), "of another job").unwrap();
    let mark = mark::RestoreMark::new(1, &fs::metadata(get_path("state")).unwrap());
    let lock_file = FileLock::open_file(&get_path(".state.tuplelog-lock"));
    lock_file.unwrap().write_all(&mark.encode()).unwrap();

    open_incarnation(2).write_file(&get_path("state"), b"saved").unwrap();

    assert_eq!(fs::read(get_path("state.displaced-1")).unwrap(), b"of another job");
}

#[test]
fn restore_never_replaces_an_input_that_its_path_links_to() {
    let directory = tempfile::tempdir().unwrap();
    let [input, link] = ["input", "restart"].map(|name| directory.path().join(name));
    fs::write(&input, "initial").unwrap();
    fs::File::open(&input).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    std::os::unix::fs::symlink(&input, &link).unwrap();
    open_incarnation(1).claim_restore_file(&link).unwrap();

    let error = RestartFiles::new(None).write_file(&link, b"saved").unwrap_err();
    open_incarnation(2).write_file(&link, b"saved").unwrap();

    assert!(error.to_string().contains("may be a shared input"), "{error}");
    assert_eq!(fs::read(&link).unwrap(), b"saved");
    assert_eq!(fs::read(&input).unwrap(), b"initial");
    fs::remove_file(&link).unwrap();
    std::os::unix::fs::symlink(&input, &link).unwrap();
    // The process owns a file that it has used under its own name, also behind a new link.
    let mut files = open_incarnation(3);
    files.claim_restore_file(&input).unwrap();
    drop(files);
    open_incarnation(4).write_file(&link, b"saved").unwrap();
    assert_eq!(fs::read(&input).unwrap(), b"saved");
}

#[test]
fn restore_creates_the_directory_of_its_file() {
    let directory = tempfile::tempdir().unwrap();
    std::os::unix::fs::symlink("scratch/run/restart", directory.path().join("link")).unwrap();
    for name in ["output/run/restart", "link"] {
        let path = directory.path().join(name);
        RestartFiles::new(None).write_file(&path, b"state").unwrap();
        assert_eq!(fs::read(path).unwrap(), b"state");
    }
}

#[test]
fn restore_creates_the_target_of_a_dangling_link_to_its_directory() {
    let directory = tempfile::tempdir().unwrap();
    let get_path = |name| directory.path().join(name);
    let links = [("output", "scratch/run/"), ("scratch", "disk/user"), ("loop", "new/../loop/run")];
    for (link, target) in links {
        std::os::unix::fs::symlink(target, get_path(link)).unwrap();
    }

    RestartFiles::new(None).write_file(&get_path("output/day/restart"), b"state").unwrap();

    assert_eq!(fs::read(get_path("disk/user/run/day/restart")).unwrap(), b"state");
    assert!(RestartFiles::new(None).write_file(&get_path("loop/restart"), b"state").is_err());
}

#[test]
fn private_directory_is_kept_after_a_cleanup_and_if_it_is_of_another_machine() {
    let parent = tempfile::tempdir().unwrap();
    let live = PrivateDirectory::create(parent.path()).unwrap();
    let remote = parent.path().join("tuplelog-restart-other-boot-0");
    fs::create_dir(&remote).unwrap();
    for entry in fs::read_dir(&parent).unwrap() {
        // It fails for a directory.
        let _ = fs::remove_file(entry.unwrap().path());
    }

    let _next = PrivateDirectory::create(parent.path()).unwrap();

    assert!(live.path().exists() && remote.exists());
}

fn open_incarnation(incarnation: u64) -> RestartFiles {
    RestartFiles::new(Some((ProcessId(1), Incarnation(incarnation))))
}

fn swap_directories(first: &Path, second: &Path) {
    let temporary = first.with_file_name("temporary");
    for (from, to) in [(first, &*temporary), (second, first), (&temporary, second)] {
        fs::rename(from, to).unwrap();
    }
}

/// Releases the locks of `files`, and leaves `root` as a kill would.
fn simulate_crash(files: RestartFiles, root: &Path) {
    fs::rename(root, root.with_file_name("hidden")).unwrap();
    drop(files);
    fs::rename(root.with_file_name("hidden"), root).unwrap();
}

#[test]
fn successor_removes_the_lock_files_of_a_crash() {
    for (restore_path, suffix) in [(Some("input"), ""), (Some("in/state"), "/rank-0"), (None, "")] {
        for crash_step in [1, 2, 9, 30] {
            let parent = tempfile::tempdir().unwrap();
            let root = parent.path().join("run");
            fs::create_dir(&root).unwrap();
            let get_directory = |step| root.join(format!("restart-{step}{suffix}"));
            let run_steps = |incarnation, steps: std::ops::RangeInclusive<usize>| {
                let mut files = open_incarnation(incarnation).with_lock_list(ProcessId(1), &root);
                let path = restore_path.map(|name| root.join(name));
                let path = path.unwrap_or_else(|| files.create_private_path().unwrap());
                files.write_file(&path, b"state").unwrap();
                for step in steps {
                    fs::create_dir_all(get_directory(step)).unwrap();
                    files.claim_path(&get_directory(step).join(format!("state-{step}"))).unwrap();
                }
                files
            };
            simulate_crash(run_steps(1, 1..=crash_step), &root);
            // This one crashes before its first checkpoint.
            simulate_crash(run_steps(2, crash_step + 1..=crash_step), &root);

            let mut files = run_steps(3, crash_step + 1..=crash_step + 1);

            (1..=crash_step).for_each(|step| fs::remove_dir(get_directory(step)).unwrap());
            files.confirm_restores(true);
            drop(files);
            let mut names = fs::read_dir(&root).unwrap().map(|entry| entry.unwrap().file_name());
            assert_eq!(names.find(|name| name.to_string_lossy().starts_with('.')), None);
        }
    }
}

#[test]
fn mark_from_before_the_open_is_ignored_once_its_file_is_rewritten() {
    let parent = tempfile::tempdir().unwrap();
    let [input, output] = ["input", "output"].map(|name| parent.path().join(name));
    RestartFiles::new(None).write_file(&input.join("state"), b"replay").unwrap();
    fs::create_dir(&output).unwrap();
    let mut files = open_incarnation(2);
    files.claim_path(&output.join("state")).unwrap();
    swap_directories(&input, &output);

    assert!(files.claim_path(&output.join("state")).is_err());
    fs::write(output.join("state"), "the next state").unwrap();
    files.claim_path(&output.join("state")).unwrap();
}

#[test]
fn restore_path_stays_locked_after_a_swap() {
    let parent = tempfile::tempdir().unwrap();
    let [input, output] = ["input", "output"].map(|name| parent.path().join(name));
    let mut files = open_incarnation(1);
    files.write_file(&input.join("state"), b"state").unwrap();
    fs::create_dir(&output).unwrap();
    for _ in 0..3 {
        files.claim_path(&output.join("state")).unwrap();
        assert!(is_locked(&input, "state") && is_locked(&output, "state"));
        swap_directories(&input, &output);
    }
}

#[test]
fn restore_of_a_fenced_incarnation_is_detected() {
    let parent = tempfile::tempdir().unwrap();
    let [directory, alias] = ["run", "alias"].map(|name| parent.path().join(name));
    let mut fenced = open_incarnation(1);
    let mut live = open_incarnation(2);
    live.write_file(&directory.join("state"), b"old").unwrap();
    fs::remove_dir_all(&directory).unwrap();
    // Another name avoids the table of this OS process.
    fenced.write_file(&alias.join("state"), b"old").unwrap();
    drop(fenced);
    fs::rename(&alias, &directory).unwrap();

    assert!(live.claim_path(&directory.join("state")).is_err());
    let mut file = fs::File::options().append(true).open(directory.join("state")).unwrap();
    file.write_all(b" and new").unwrap();
    assert!(live.claim_path(&directory.join("state")).is_err());
}

#[test]
fn only_the_lock_of_an_earlier_incarnation_in_another_os_process_is_awaited() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("state");
    let files = open_incarnation(2);
    for (holder_id, is_expected) in
        [(0x100_0001, true), (0x100_0002, false), (0x100_0003, false), (1, false), (0, false)]
    {
        let guard = crate::defer_fork();
        let file = FileLock::open_file(&path.with_file_name(".state.tuplelog-lock")).unwrap();
        let _lock = FileLock::acquire(file, LockHolder { handle_id: holder_id, worker_id: 0 })
            .unwrap()
            .unwrap();
        drop(guard);
        assert_eq!(files.has_predecessor_lock(&path), is_expected, "holder_id {holder_id:#x}");
    }
    let mut fenced = open_incarnation(1);
    fenced.claim_path(&path).unwrap();
    assert!(!files.has_predecessor_lock(&path));
}

#[test]
fn lock_of_a_standby_names_the_incarnation_of_its_promotion() {
    let directory = tempfile::tempdir().unwrap();
    let mut standby = RestartFiles::for_standby((ProcessId(1), Incarnation(2)));
    standby.claim_path(&directory.path().join("state")).unwrap();
    let file = FileLock::open_file(&directory.path().join(".state.tuplelog-lock")).unwrap();
    assert_eq!(FileLock::find_holder(&file).unwrap().handle_id, 0x100_0002);
}

#[test]
fn lock_of_another_process_is_awaited_only_if_its_worker_was_replaced_by_this_one() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("state");
    let mut files = open_incarnation(2).with_worker("7:2".parse().ok());
    for (worker_id, is_expected) in [
        (0x700_0001, true),
        (0x700_0002, false),
        (0x700_0003, false),
        (0x600_0001, false),
        (0, false),
    ] {
        let guard = crate::defer_fork();
        let file = FileLock::open_file(&path.with_file_name(".state.tuplelog-lock")).unwrap();
        let holder = LockHolder { handle_id: 0x200_0001, worker_id };
        let _lock = FileLock::acquire(file, holder).unwrap().unwrap();
        drop(guard);
        assert_eq!(files.has_predecessor_lock(&path), is_expected, "worker_id {worker_id:#x}");
        assert!(files.claim_path(&path).is_err());
    }
}
