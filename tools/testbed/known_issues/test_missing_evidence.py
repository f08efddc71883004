"""Failures that leave the same trace as a correct execution."""

import contextlib
import shutil
import sys

import pytest

from testbed.cluster import Cluster
from testbed.processes import kill_processes
from testbed.regressions.scripts import IN_PLACE, create_arguments, read_file, write_file
from testbed.regressions.test_backups import damage_tail, put_tuples
from testbed.regressions.test_launchers import create_program
from testbed.regressions.test_restart_state import export_state
from testbed.regressions.test_unwinding import is_finished, run_program
from testbed.space import Space
from testbed.waiting import poll_until, wait_until

UNRECOGNIZED_FAILURES = {
    "raise": """
        try: 1 / 0
        finally:
            process.finish()
            raise SystemExit(1)
    """,
    "conditional-return": """
        def run_model(is_quiet):
            try: 1 / 0
            finally:
                process.finish()
                if is_quiet: return
        run_model(False)
    """,
    "other-thread": """
        async def run_model():
            try: 1 / 0
            finally: await asyncio.to_thread(process.finish)
        asyncio.run(run_model())
    """,
    "cancelled-task": """
        async def serve_requests():
            try: await asyncio.sleep(600)
            finally: process.finish()
        async def run_model():
            await asyncio.gather(serve_requests(), asyncio.to_thread(lambda: 1 / 0))
        asyncio.run(run_model())
    """,
    "closed-generator": """
        def generate_days():
            try: yield 1
            finally: process.finish()
        for day in generate_days(): 1 / 0
    """,
    "exit-stack": """
        with contextlib.ExitStack() as stack:
            stack.callback(process.finish)
            1 / 0
    """,
}


@pytest.mark.parametrize("name", UNRECOGNIZED_FAILURES)
def test_cleanup_after_a_failure_finishes_no_external_process(
    space: Space, is_control: bool, name: str
) -> None:
    body = UNRECOGNIZED_FAILURES[name]
    run_program(space, name, body.replace("finish", "close") if is_control else body)
    assert not is_finished(space, name)


def test_pipeline_hides_no_failure_beside_a_stream_on_a_further_machine(
    cluster: Cluster, is_control: bool
) -> None:
    """Only the shim of the first machine can watch the launcher, and it sees no `finish`."""
    cluster.start("--servers", "1", "--agents", "2")
    script = "set -o pipefail; " * is_control + 'mpiexec -n 2 "$0" -c "$1" | cat'
    command = ["bash", "-c", script, sys.executable, create_program("sys.exit(1)", opener_rank=1)]
    result = Space(cluster, "gang").run_job("--max-failures=1", "--machine-count=2", "--", *command)
    assert result.returncode != 0


def test_restore_writes_through_a_renewed_link_without_its_lock_file(
    space: Space, is_control: bool
) -> None:
    program = """if True:
        import os, pathlib, sys, time, tuplelog
        path, link = pathlib.Path("model.restart"), pathlib.Path("latest")
        with tuplelog.open() as process:
            if process.restore_file(link):
                process.put(("step", int(path.read_text())))
                sys.exit(process.finish())
            for step in "12":
                path.write_text(step)
                while not link.exists() or link.lstat().st_mtime_ns <= path.stat().st_mtime_ns:
                    link.unlink(missing_ok=True)
                    link.symlink_to(path)
                if step == "1":
                    process.checkpoint_file(link, wait=True)
            if sys.argv[1] == "False":
                os.system("rm .*lock*")
            os.kill(os.getpid(), 9)
    """
    space.run_job("--", sys.executable, "-c", program, str(is_control))
    assert space.read_all(("step", int)) == [("step", 1)]


def test_marker_from_another_machine_may_keep_its_time(space: Space, is_control: bool) -> None:
    """Like one on another machine, a write through a second name has no inotify event."""
    write_file(space, "input.nml", "constant")
    script = f"""
        echo 1 > RESTART/step; cp -p input.nml RESTART/marker; ln RESTART/marker second-name
        tuplelog checkpoint --wait
        echo 2 > RESTART/step; cp {"" if is_control else "-p"} input.nml second-name
        touch written; wait_for_file end
    """
    space.submit_job(*create_arguments(space, f"{IN_PLACE} --marker RESTART/marker", script))
    wait_until((space.cluster.working_directory / "written").exists)

    def is_saved() -> bool:
        shutil.rmtree(path := space.cluster.working_directory / "export", ignore_errors=True)
        space.cluster.run("process", "export", "--space", space.name, "worker-0", str(path))
        return read_file(space, "export/step") == "2\n"

    assert poll_until(is_saved, 15)


def test_marker_saves_no_new_directory_that_changed_in_its_tick(
    space: Space, is_control: bool
) -> None:
    """The model stops `exec` until the times are equal. In the control, the change is later."""
    model = f"""if True:
        import os, pathlib, shutil, signal, sys, time
        path, marker = pathlib.Path('RESTART/day-1/ocean'), pathlib.Path('RESTART/marker')
        os.kill(int(sys.argv[1]), signal.SIGSTOP)
        for _ in range(100):
            shutil.rmtree(path.parent, ignore_errors=True), marker.unlink(missing_ok=True)
            os.mkdir(path.parent), path.write_text('1'), marker.write_text('1')
            time.sleep({0.05 * is_control})
            path.rename('archived')
            if {is_control} or path.parent.stat().st_ctime_ns <= marker.stat().st_ctime_ns:
                break
        os.kill(int(sys.argv[1]), signal.SIGCONT)
    """
    script = f'{sys.executable} -c "{model}" $PPID; wait_for_file end'
    space.submit_job(*create_arguments(space, f"{IN_PLACE} --marker RESTART/marker", script))

    def is_refused() -> bool:
        return "are not saved" in space.cluster.run("job", "logs", space.name).stdout

    wait_until(lambda: is_refused() or export_state(space))
    assert is_refused()


def test_sole_replica_notices_a_damaged_end_after_a_crash(
    cluster: Cluster, is_control: bool
) -> None:
    marker_directory = cluster.working_directory / "markers"
    options = ["--tuple-shards", "1", "--", "--rollback-marker-dir", str(marker_directory)]
    cluster.start("--servers", "1", *options)
    put_tuples(cluster, "ocean")
    [server] = cluster.get_nodes("server")
    kill_processes([server.pid])
    cluster.stop()
    if not is_control:
        shutil.rmtree(marker_directory)
    damage_tail(server.data_directory, "truncation")
    assert cluster.run("backup", "--dir", "cluster", "backup").returncode == 1


def test_replay_repeats_a_publication_over_a_file_of_the_program(
    space: Space, is_control: bool
) -> None:
    path = space.create_directory() / "state.nc"
    for _ in range(1 if is_control else 2):
        with contextlib.closing(space.open()) as process:
            path.write_text("background")
            process.create_staging_path(path).write_text("analysis")
            process.publish(path)
    assert path.read_text() == "analysis"
