"""A model restarts from exactly the files of its checkpoint, or from its initial ones."""

import contextlib
import itertools
import os
import shutil
import sys
import threading
from pathlib import Path

import pytest

from testbed.cluster import Cluster
from testbed.regressions.scripts import (
    IN_PLACE,
    IN_SCRATCH,
    create_arguments,
    read_file,
    run_script,
    write_file,
)
from testbed.space import MIB, SERVER_OPTIONS, Space, create_command
from testbed.waiting import wait_until

GANG = "--machine-count 2 --max-failures 1"


@pytest.fixture
def gang_space(cluster: Cluster) -> Space:
    cluster.start("--servers", "1", "--agents", "2", "--", *SERVER_OPTIONS)
    return Space(cluster, "gang")


def read_state(path: Path) -> object:
    """Returns the contents of a file or a tree, or `None` if it is missing."""
    if path.is_dir():
        return {entry.name: read_state(entry) for entry in path.iterdir()}
    return path.read_text() if path.exists() else None


def write_state(path: Path, state: object) -> None:
    if isinstance(state, dict):
        path.mkdir(parents=True, exist_ok=True)
        for name, contents in state.items():
            write_state(path / name, contents)
    elif state is not None:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(str(state))


def list_records(directory: Path) -> list[Path]:
    return list(directory.rglob(".tuplelog-initial-*"))


def test_restore_without_a_checkpoint_accepts_or_refuses_but_changes_nothing(space: Space) -> None:
    tree = {"ocean": "102", "new": "1"}
    cases: list[tuple[str, object, object, bool]] = [
        ("directory", None, tree, False),
        ("directory", {"ice": {}}, tree, False),
        ("directory", {"ocean": "100", "ice": {"empty": ""}}, tree, True),
        ("file", None, "102", False),
        ("file", "", "102", False),
        ("file", "100", "100", False),
        ("file", "100", "102", True),
    ]
    root = space.create_directory()
    for index, (case, name) in enumerate(itertools.product(cases, ["RESTART", "a/b/RESTART"])):
        kind, initial_state, later_state, is_refused = case
        (directory := root / str(index)).mkdir()
        write_state(path := directory / name, initial_state)
        with contextlib.closing(space.open(f"model-{index}")) as process:
            assert not getattr(process, f"restore_{kind}")(path)
            write_state(path, later_state)
            assert not getattr(process, f"restore_{kind}")(path)
        expected_state = read_state(path)
        if is_refused:
            (record,) = list_records(root)
            with (
                contextlib.closing(space.open(f"model-{index}")) as process,
                pytest.raises(ValueError, match=f"delete .*{record.name}"),
            ):
                getattr(process, f"restore_{kind}")(path)
            # A user who has corrected the initial files applies that remedy.
            record.unlink()
        with space.open(f"model-{index}") as process:
            assert not getattr(process, f"restore_{kind}")(path)
            assert read_state(path) == expected_state, (case, name)
            if index % 2:
                getattr(process, f"checkpoint_{kind}")(path, wait=True)
                assert list_records(root) == []
        assert list_records(root) == []
        assert list(directory.rglob("*.displaced-*")) == []


def test_successor_finds_the_files_that_another_process_has_delivered(space: Space) -> None:
    path = space.create_directory() / "member-1"
    with contextlib.closing(space.open()) as process:
        assert not process.restore_directory(path)
        with space.open("coordinator") as coordinator:
            write_state(path, {"state": "100"})
            coordinator.put(("ready",))
        process.take(("ready",))
    with space.open() as process:
        assert not process.restore_directory(path)
        process.take(("ready",))
        assert read_state(path) == {"state": "100"}


def test_successor_is_refused_an_initial_file_that_has_become_a_link(space: Space) -> None:
    write_state(path := space.create_directory() / "latest", "100")
    with contextlib.closing(space.open()) as process:
        assert not process.restore_file(path)
        write_state(path.with_name("restart-1"), "101")
        path.unlink()
        path.symlink_to("restart-1")
    with (
        contextlib.closing(space.open()) as process,
        pytest.raises(ValueError, match="has changed since its first start"),
    ):
        process.restore_file(path)


@pytest.mark.parametrize("is_below_working_directory", [False, True])
def test_successor_is_refused_the_files_in_a_recreated_parent(
    space: Space, monkeypatch: pytest.MonkeyPatch, is_below_working_directory: bool
) -> None:
    root = space.create_directory()
    write_state(path := root / "run/RESTART/state", "100")
    if is_below_working_directory:
        monkeypatch.chdir(root)
    with contextlib.closing(space.open()) as process:
        assert not process.restore_file(path)
        shutil.rmtree(root / "run" if is_below_working_directory else path.parent)
        write_state(path, "101")
    with (
        contextlib.closing(space.open()) as process,
        pytest.raises(ValueError, match="has changed since its first start"),
    ):
        process.restore_file(path)


@pytest.mark.parametrize("is_carried_over", [False, True])
def test_setup_that_recreates_the_parent_repeats_no_step(
    space: Space, is_carried_over: bool
) -> None:
    """It writes either the initial state or that of the previous directory."""
    program = f"""
        import os, pathlib, shutil, time, tuplelog
        path = pathlib.Path("run/state")
        state = path.read_text() if {is_carried_over} else "100"
        shutil.rmtree("run")
        os.mkdir("run")
        path.write_text(state)
        with tuplelog.open() as process:
            process.restore_file(path)
            path.write_text(str(int(path.read_text()) + 10))
            if process.incarnation == 1:
                # The next directory is then newer than the record.
                time.sleep(0.1)
                os.kill(os.getpid(), 9)
    """
    path = write_file(space, "run/state", "100")
    result = space.run_job("--max-failures", "3", *create_command(program))
    assert (result.returncode != 0, path.read_text()) == (is_carried_over, "110"), result


def test_spare_is_refused_a_parent_that_was_recreated_after_its_launch(cluster: Cluster) -> None:
    """Like a warm standby, a spare is launched while its predecessor still runs."""
    program = """
        import os, pathlib, shutil, time, tuplelog
        pathlib.Path(f"launched-{os.getpid()}").touch()
        with tuplelog.open() as process:
            process.restore_file(path := pathlib.Path("run/state"))
            state = int(path.read_text())
            while len(list(pathlib.Path().glob("launched-*"))) < 2:
                time.sleep(0.05)
            shutil.rmtree("run")
            os.mkdir("run")
            path.write_text(str(state + 10))
            if process.incarnation == 1:
                os.kill(os.getpid(), 9)
    """
    cluster.start("--servers", "1", "--agents", "1")
    path = write_file(space := Space(cluster, "ocean"), "run/state", "100")
    result = space.run_job("--spares", "--max-failures", "3", *create_command(program))
    assert "has changed since its first start" in result.stdout + result.stderr
    assert path.read_text() == "110"


def test_restored_cluster_repeats_no_step_of_a_program_that_has_exited(cluster: Cluster) -> None:
    """Its wrapper fails in a later stage."""
    program = """
        import pathlib, tuplelog
        with tuplelog.open() as process:
            process.restore_file(path := pathlib.Path("state"))
            path.write_text(str(int(path.read_text()) + 10))
    """
    cluster.start("--servers", "1", "--agents", "1")
    path = write_file(space := Space(cluster, "ocean"), "state", "100")
    wrapper = ["--", "sh", "-c", '"$@" 2>> errors && false', "sh"]
    space.run_job("--max-failures", "2", *wrapper, *create_command(program)[1:])
    cluster.stop()
    cluster.run_checked("backup", "--dir", "cluster", "backup")
    shutil.rmtree(cluster.directory)
    cluster.run_checked("restore", "backup", "--dir", "cluster")
    cluster.start("--agents", "1")
    write_file(space, "errors", "")
    space.control_job("resume")
    wait_until(lambda: "has changed since its first start" in read_file(space, "errors"), 120)
    assert path.read_text() == "110"


@pytest.mark.parametrize(("increment", "is_saved"), [(10, False), (10, True), (0, False)])
def test_worker_whose_exit_is_lost_repeats_no_step(
    space: Space, increment: int, is_saved: bool
) -> None:
    """The wrapper loses exit code 0 of the program, as the loss of its machine would."""
    program = f"""
        import pathlib, tuplelog
        with tuplelog.open() as process:
            path = pathlib.Path("RESTART/day")
            if not process.restore_directory("RESTART") and {is_saved}:
                process.checkpoint_directory("RESTART")
            path.write_text(str(int(path.read_text()) + {increment}))
    """
    path = write_file(space, "RESTART/day", "100")
    wrapper = ["--", "sh", "-c", '"$@" && ! mkdir has-exited', "sh"]
    result = space.run_job("--max-failures", "2", *wrapper, *create_command(program)[1:])
    is_refused = increment != 0 and not is_saved
    assert (result.returncode != 0, path.read_text()) == (is_refused, str(100 + increment)), result
    assert len(list_records(space.cluster.working_directory)) == is_refused


def test_restore_replaces_a_link_to_a_newer_restart_file(space: Space) -> None:
    link = space.create_directory() / "latest"
    with contextlib.closing(space.open()) as process:
        for step in (1, 2):
            write_state(target := link.with_name(f"restart-{step}"), step)
            os.utime(target, (step, step))
            link.unlink(missing_ok=True)
            link.symlink_to(target.name)
            if step == 1:
                process.checkpoint_file(link, wait=True)
    with space.open() as process:
        assert process.restore_file(link)
        assert (link.read_text(), target.read_text()) == ("1", "2")


def test_first_restart_directory_can_be_removed_before_a_durable_checkpoint(space: Space) -> None:
    root = space.create_directory()
    write_state(first_path := root / "0/restart", "0")
    with space.open() as process:
        assert not process.restore_file(first_path)
        for step in range(1, 9):
            write_state(path := root / f"{step}/restart", step)
            process.checkpoint_file(path)
        assert list(first_path.parent.iterdir()) == [first_path]


@pytest.mark.parametrize("is_saved", [False, True])
def test_worker_that_fails_after_its_finish_repeats_no_step(space: Space, is_saved: bool) -> None:
    program = f"""
        import os, pathlib, tuplelog
        with tuplelog.open() as process:
            if not process.restore_directory("RESTART") and {is_saved}:
                process.checkpoint_directory("RESTART", wait=True)
            path = pathlib.Path("RESTART/day")
            path.write_text(str(int(path.read_text()) + 10))
        if not os.path.exists("has-failed"):
            os.mkdir("has-failed")
            raise RuntimeError
    """
    path = write_file(space, "RESTART/day", "100")
    result = space.run_job("--max-failures", "2", *create_command(program))
    assert (result.returncode == 0) == is_saved, result
    assert path.read_text() == "110"
    assert len(list(path.parent.parent.glob(".tuplelog-initial-*"))) == (not is_saved)


@pytest.mark.parametrize(
    "change",
    ['tuplelog publish RESTART/day "$home/RESTART/day"', '! is_first rm || rm -r "$home/RESTART"'],
)
def test_script_in_a_scratch_directory_restarts_from_its_first_initial_state(
    space: Space, change: str
) -> None:
    write_file(space, "RESTART/day", "100")
    script = f"""
        day=$(($(cat RESTART/day 2>/dev/null || echo 0) + 10))
        echo $day > RESTART/day
        {change}
        crash_once model
        tuplelog tuple put day $day
    """
    run_script(space, IN_SCRATCH, script)
    assert space.read_all(("day", int)) == [("day", 110)]


@pytest.mark.parametrize(
    ("link", "target", "cause"),
    [
        ("RESTART", "unmounted/restart", "a link to a missing path"),
        ("RESTART/ocean", "../spinup/ocean", "make the link absolute"),
    ],
)
def test_initial_state_that_a_copy_would_lack_is_refused(
    space: Space, link: str, target: str, cause: str
) -> None:
    write_file(space, "spinup/ocean", "100")
    (path := space.cluster.working_directory / link).parent.mkdir(exist_ok=True)
    path.symlink_to(target)
    assert cause in run_script(space, f"--max-failures 1 {IN_SCRATCH}", "true", 1)


def test_checkpoint_accepts_only_links_that_a_restore_reproduces(space: Space) -> None:
    write_file(space, "INPUT/tides", "7")
    script = """
        ln -s "$home/INPUT" .; echo 1 > local; echo 2 > RESTART/own
        if [ ! -e RESTART/is-saved ]; then
            for target in "$PWD/INPUT/tides" "$PWD/local" "$PWD/missing" "$PWD" ../local ..; do
                ln -s "$target" RESTART/link
                expect_refusal tuplelog checkpoint
                rm RESTART/link
            done
            ln -s "$home/INPUT/tides" RESTART/absolute
            ln -s ../INPUT/tides RESTART/relative
            ln -s own RESTART/inner
            touch RESTART/is-saved
            tuplelog checkpoint --wait
            kill -KILL $$
        fi
        tuplelog tuple put contents "$(cat RESTART/{absolute,relative,inner})"
    """
    run_script(space, f"--max-failures 2 {IN_SCRATCH}", script)
    assert space.read_all(("contents", int)) == [("contents", 772)]


@pytest.mark.parametrize("length", [3, 5 * MIB])
def test_write_through_a_link_is_refused_by_the_next_checkpoint_and_restore(
    space: Space, length: int
) -> None:
    target = write_file(space, "spinup/ocean", "1" * length)
    (path := space.create_directory() / "RESTART").mkdir()
    (path / "ocean").symlink_to(target)
    with contextlib.closing(space.open()) as process:
        process.checkpoint_directory(path, wait=True)
    # A copy on another local disk has another time.
    os.utime(target, (1, 1))
    with contextlib.closing(space.open()) as process:
        assert process.restore_directory(path)
        target.write_text("2" * length)
        with pytest.raises(ValueError, match="has changed since the last checkpoint"):
            process.checkpoint_directory(path, wait=True)
    with contextlib.closing(space.open()) as process:
        with pytest.raises(ValueError, match="has changed since the checkpoint"):
            process.restore_directory(path)
        target.symlink_to(target.rename(target.with_name("corrected")))
        assert process.restore_directory(path)


def test_write_below_a_linked_directory_is_refused_by_the_next_checkpoint_and_restore(
    space: Space,
) -> None:
    target = write_file(space, "spinup/tiles/1", "1")
    (path := space.create_directory() / "RESTART").mkdir()
    (path / "ocean").symlink_to(target.parents[1])
    for text in ("22", "333"):
        with contextlib.closing(space.open()) as process:
            if not process.restore_directory(path):
                process.checkpoint_directory(path, wait=True)
                write_file(space, "spinup/new-input", "1")
                process.checkpoint_directory(path, wait=True)
            target.write_text(text)
            with pytest.raises(ValueError, match="has changed since the last checkpoint"):
                process.checkpoint_directory(path, wait=True)
        with (
            contextlib.closing(space.open()) as process,
            pytest.raises(ValueError, match="has changed since the checkpoint"),
        ):
            process.restore_directory(path)
        target.write_text("1")
    write_file(space, "spinup/later-input", "1")
    with space.open() as process:
        assert process.restore_directory(path)


def test_successor_rewrites_the_new_files_of_a_linked_directory(space: Space) -> None:
    """The crash follows two files that no checkpoint has seen. Each has its creation time."""
    (path := space.cluster.working_directory / "RESTART").mkdir()
    (path / "archive").symlink_to(write_file(space, "archive/readme", "").parent)
    script = """
        for ((day = $(cat RESTART/day || echo 0); day < 4; day++)); do
            date +%N > archive/day-$day
            if [ $day = 1 ] && is_first model; then date +%N > archive/day-2; kill -KILL $$; fi
            [ $day != 2 ] || crash_once successor
            echo $((day + 1)) > RESTART/day
            tuplelog checkpoint --wait
        done
    """
    assert "has changed" not in run_script(space, IN_PLACE, script)


def test_other_names_of_an_input_may_change_during_a_checkpoint(space: Space) -> None:
    grid = write_file(space, "grid", "grid")
    (path := space.create_directory() / "RESTART").mkdir()
    (path / "grid").hardlink_to(grid)
    is_done = threading.Event()

    def alternate_links() -> None:
        while not is_done.wait(0.001):
            grid.with_name("other").hardlink_to(grid)
            grid.with_name("other").unlink()

    (thread := threading.Thread(target=alternate_links)).start()
    try:
        with space.open() as process:
            for _ in range(5):
                process.checkpoint_directory(path, wait=True)
    finally:
        is_done.set()
        thread.join()


@pytest.mark.parametrize("state_path", ["latest", "latest/RESTART"])
def test_relinked_state_directory_is_refused_in_every_incarnation(
    space: Space, state_path: str
) -> None:
    for name in ("cycle-0/RESTART/day", "cycle-1/RESTART/day"):
        write_file(space, name, name)
    (space.cluster.working_directory / "latest").symlink_to("cycle-0")
    script = "echo >> starts; ln -sfn cycle-1 latest; tuplelog checkpoint --wait"
    options = f"--max-failures 3 -- tuplelog exec --state-dir {state_path}"
    assert "no longer leads to" in run_script(space, options, script, 1)
    assert space.read_lines("starts") == [""]
    assert read_file(space, "cycle-1/RESTART/day") == "cycle-1/RESTART/day"


def export_state(space: Space) -> object:
    path = space.cluster.working_directory / "export"
    shutil.rmtree(path, ignore_errors=True)
    space.cluster.run("process", "export", "--space", space.name, "worker-0", str(path))
    return read_state(path)


@pytest.mark.parametrize("change", ["chmod g+r RESTART/*", "ln RESTART/marker archived"])
def test_status_change_of_the_marker_saves_nothing(space: Space, change: str) -> None:
    """`exec` polls the marker at least once during the sleep, or the test passes anyway."""
    script = f"""
        if [ ! -e RESTART/marker ]; then
            echo 1 | tee RESTART/ocean RESTART/marker
            tuplelog checkpoint --wait
            echo 2 > RESTART/ocean
            {change}
            sleep 2
            kill -KILL $$
        fi
        tuplelog tuple put ocean "$(cat RESTART/ocean)"
    """
    run_script(space, f"{IN_PLACE} --marker RESTART/marker", script)
    assert space.read_all(("ocean", int)) == [("ocean", 1)]


@pytest.mark.parametrize(
    "change",
    [
        "os.unlink('RESTART/flag')",
        "os.rename('RESTART/ice/flag', 'moved')",
        "os.unlink('RESTART/flag'); open('RESTART/marker', 'r+').close()",
    ],
)
def test_marker_does_not_save_a_change_in_the_same_tick(space: Space, change: str) -> None:
    script = f"""
        mkdir RESTART/ice; touch RESTART/flag RESTART/ice/flag
        tuplelog checkpoint --wait
        {sys.executable} -c "import os; open('RESTART/marker', 'w').close(); {change}"
        wait_for_file next
        touch RESTART/second RESTART/marker
        wait_for_file end
    """
    space.submit_job(*create_arguments(space, f"{IN_PLACE} --marker RESTART/marker", script))
    space.wait_for_output("are not saved", 1)
    assert export_state(space) == {"flag": "", "ice": {"flag": ""}}
    write_file(space, "next", "")
    wait_until(lambda: "second" in str(export_state(space)))


@pytest.mark.parametrize("is_watched", [False, True])
def test_marker_does_not_save_a_change_in_a_new_directory(space: Space, is_watched: bool) -> None:
    """An unwatched directory changes at the first tick of the clock after the marker."""
    model = f"""if True:
        import os, pathlib, time
        path, marker = pathlib.Path('RESTART/day-1/ocean'), pathlib.Path('RESTART/marker')
        path.parent.mkdir(), path.touch(), time.sleep({is_watched}), marker.touch()
        path.rename('archived')
        while os.stat(path.parent).st_ctime_ns <= marker.stat().st_ctime_ns:
            path.touch(), path.unlink()
    """
    script = f'{sys.executable} -c "{model}"; wait_for_file end'
    space.submit_job(*create_arguments(space, f"{IN_PLACE} --marker RESTART/marker", script))
    space.wait_for_output("are not saved", 1)
    assert export_state(space) == {}


@pytest.mark.parametrize("is_deleted", [False, True])
def test_marker_saves_a_set_that_replaces_its_directory(space: Space, is_deleted: bool) -> None:
    """The model stops `exec`, so that the new marker precedes the watch of its directory."""
    removal = "rm RESTART/marker; rm -r RESTART" if is_deleted else "mv RESTART old"
    script = f"""
        kill -STOP $PPID
        touch RESTART/marker RESTART/log
        {removal}
        mkdir RESTART; echo 1 > RESTART/step; touch RESTART/marker
        kill -CONT $PPID
        wait_for_file end
    """
    space.submit_job(*create_arguments(space, f"{IN_PLACE} --marker RESTART/marker", script))
    wait_until(lambda: export_state(space) or "are not saved" in space.control_job("logs"))
    assert "step" in str(export_state(space))


def test_marker_watches_a_new_directory_before_the_next_poll(space: Space) -> None:
    """Each attempt follows the last watch at once, and so a poll, if only that adds watches."""
    model = """if True:
        import os, pathlib, sys, tempfile, time
        def is_watched(inode):
            paths = pathlib.Path('/proc', sys.argv[1], 'fdinfo').iterdir()
            try:
                return any(f' ino:{inode:x} ' in path.read_text() for path in paths)
            except FileNotFoundError:
                return False
        def measure_delay():
            started_at, inode = time.monotonic(), os.stat(tempfile.mkdtemp(dir='RESTART')).st_ino
            while not is_watched(inode):
                time.sleep(0.001)
            return time.monotonic() - started_at
        measure_delay()
        while max(measure_delay() for _ in range(3)) > 0.1:
            pass
        print('prompt')
    """
    script = f'{sys.executable} -c "{model}" $PPID'
    space.submit_job(*create_arguments(space, f"{IN_PLACE} --marker RESTART/marker", script))
    space.wait_for_output("prompt", 1)


def test_launched_command_in_exec_never_runs_in_the_original_directory(gang_space: Space) -> None:
    script = """
        host=$(tail -1 "$TUPLELOG_HOST_FILE")
        mkdir "it's" deleted
        (cd "it's"; "$TUPLELOG_LAUNCH" "$host" 'echo own > input.nml'; [ -s input.nml ])
        overwrite() { if "$TUPLELOG_LAUNCH" "$host" 'echo own > input.nml'; then exit 1; fi; }
        (cd deleted; rmdir "$PWD"; overwrite)
        export -f overwrite; export host
        unshare --mount bash -ec 'mount -t tmpfs none .; mkdir "$PWD/a"; cd "$PWD/a"; overwrite'
    """
    write_file(gang_space, "input.nml", "template")
    run_script(gang_space, f"{GANG} {IN_SCRATCH}", script)
    assert read_file(gang_space, "input.nml") == "template"


def test_launched_command_has_the_variables_and_limits_of_its_caller(gang_space: Space) -> None:
    script = """
        unset COLD_START; export DAY=10; umask 027; ulimit -S -s 4000 -f 1000000 -t 900
        report='echo "${COLD_START-unset} $KEPT $DAY $(umask)"'
        report+='; grep -E "stack|file s|cpu" /proc/self/limits'
        for host in $(cat "$TUPLELOG_HOST_FILE"); do
            diff <(sh -c "$report") <("$TUPLELOG_LAUNCH" "$host" "$report")
        done
    """
    run_script(gang_space, f"{GANG} --stream-count 0 --env COLD_START=yes --env KEPT=1", script)


def test_gang_restores_only_to_a_private_path(gang_space: Space) -> None:
    program = """
        import pytest, tuplelog
        with tuplelog.open() as process:
            for restore in (process.restore_file, process.restore_directory):
                with pytest.raises(ValueError, match="use `restart_path`"):
                    restore("RESTART")
                assert not restore(process.restart_path)
    """
    result = gang_space.run_job(*GANG.split(), *create_command(program))
    assert result.returncode == 0, result


@pytest.mark.parametrize("trigger", ["open log", "absolute link", "FIFO"])
def test_first_restore_accepts_what_is_gone_before_the_checkpoint(
    space: Space, trigger: str
) -> None:
    (path := space.create_directory() / "RESTART").mkdir()
    (path / "state").write_text("100")
    with contextlib.ExitStack() as stack:
        if trigger == "open log":
            stack.enter_context((path / "extra").open("a"))
        elif trigger == "absolute link":
            (path / "extra").symlink_to(path / "state")
        else:
            os.mkfifo(path / "extra")
        with contextlib.closing(space.open()) as process:
            assert not process.restore_directory(path)
        (path / "state").write_text("101")
        with (
            contextlib.closing(space.open()) as process,
            pytest.raises(ValueError, match="has changed since its first start"),
        ):
            process.restore_directory(path)


def test_first_restore_accepts_a_delivery_in_progress(space: Space) -> None:
    (path := space.create_directory() / "member-1").mkdir()
    with space.open() as process:
        with (path / "namelist").open("w") as file:
            print("100", file=file, flush=True)
            assert not process.restore_directory(path)
        process.checkpoint_directory(path, wait=True)
