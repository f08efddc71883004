"""Failures that leave the same trace as a correct execution."""

import contextlib
import shutil
import sys

from testbed.cluster import Cluster
from testbed.processes import kill_processes
from testbed.regressions.scripts import IN_PLACE, create_arguments, read_file, write_file
from testbed.regressions.test_backups import damage_tail, put_tuples
from testbed.space import Space
from testbed.waiting import poll_until, wait_until


def test_pipeline_hides_no_failure_of_a_rank_without_a_stream(
    space: Space, is_control: bool
) -> None:
    program = """if True:
        import os, pathlib, sys, time, tuplelog
        path = pathlib.Path("opener")
        if os.environ["PMI_RANK"] == "0":
            tuplelog.open().finish()
            path.symlink_to(f"/proc/{os.getpid()}")
        else:
            while not path.is_symlink() or path.exists():
                time.sleep(0.05)
            sys.exit(1)
    """
    script = "set -o pipefail; " * is_control + 'mpiexec -n 2 "$0" -c "$1" | cat'
    result = space.run_job("--max-failures=1", "--", "bash", "-c", script, sys.executable, program)
    assert result.returncode != 0


def test_finish_in_a_finally_block_keeps_the_log_of_an_external_process(
    space: Space, is_control: bool
) -> None:
    with contextlib.suppress(Exception):
        process = space.open()
        try:
            process.put(("day", 1))
            raise FloatingPointError
        finally:
            process.close() if is_control else process.finish()
    history = space.cluster.run("process", "history", "--space", space.name, "main")
    assert history.returncode == 0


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
