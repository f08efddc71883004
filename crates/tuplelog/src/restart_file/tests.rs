use super::file_lock::FileLock;
use super::*;

/// Asks the kernel, as another OS process would.
fn is_locked(directory: &Path, name: &str) -> bool {
    let _guard = crate::defer_fork();
    let file = FileLock::open_file(&directory.join(format!(".{name}.tuplelog-lock"))).unwrap();
    FileLock::acquire(file).unwrap().is_none()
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
    let lock = FileLock::acquire(FileLock::open_file(&path).unwrap()).unwrap().unwrap();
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
