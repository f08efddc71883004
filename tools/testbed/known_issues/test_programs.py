"""Programs whose code, rank or helpers tuplelog does not fully control."""

import sys

from testbed.cluster import Cluster
from testbed.processes import pause_processes
from testbed.regressions.scripts import IN_SCRATCH, create_arguments, read_file, write_file
from testbed.regressions.test_output_files import create_request_script
from testbed.regressions.test_spare_ranks import build_wrapper
from testbed.space import Space, create_command
from testbed.waiting import poll_until, wait_until


def test_edit_of_an_undeclared_model_is_refused(space: Space, is_control: bool) -> None:
    model_path = space.cluster.working_directory / "model.sh"
    model_path.write_text("echo 1")
    program = """
    import os, pathlib, subprocess, tuplelog
    with tuplelog.open() as process:
        version = int(subprocess.check_output(["sh", "model.sh"]))
        process.put(("version", version))
        if process.restored_checkpoint is None:
            process.checkpoint(b"1", wait=True)
            pathlib.Path("model.sh").write_text("echo 2")
            os.kill(os.getpid(), 9)
    """
    space.run_job(*["--program-file", str(model_path)] * is_control, *create_command(program))
    assert space.read_all(("version", int)) == [("version", 1)]


def test_atoi_in_an_undeclared_model_gives_no_two_workers_one_rank(
    space: Space, is_control: bool
) -> None:
    build_wrapper(space)
    write_file(
        space,
        "model.py",
        "import sys, tuplelog\n"
        "with tuplelog.open() as process: process.put(('rank', int(sys.argv[1])))",
    )
    options = ["-n", "2", "--spares", *["--program-file", "bin/wrapper"] * is_control]
    space.run_job(*options, "--", "sh", "-c", f"exec bin/wrapper {sys.executable} model.py")
    assert sorted(space.read_all(("rank", int))) == [("rank", 0), ("rank", 1)]


def test_late_background_publish_is_not_lost(space: Space, is_control: bool) -> None:
    script = "echo data > part; (sleep 25; tuplelog publish part result) &" + " wait" * is_control
    result = space.run_job("--", "tuplelog", "exec", "--state-dir=state", "--", "sh", "-c", script)
    is_published = (space.cluster.working_directory / "result").exists()
    assert is_published or (result.returncode != 0 and not is_control)


def test_background_sender_gets_a_late_reply(space: Space, is_control: bool) -> None:
    script = create_request_script(5 if is_control else 90, "sender.recv(100)")
    space.submit_job(*create_arguments(space, IN_SCRATCH, script))
    state = space.wait_for_job_end(180)
    assert read_file(space, "archive") or (state == "failed" and not is_control)


def test_put_after_an_import_needs_no_control_shard(cluster: Cluster, is_control: bool) -> None:
    cluster.start("--servers", "2", "--agents", "1", "--tuple-shards", "4", "--lease", "10m")
    [name] = cluster.get_status()["shards"][0]["servers"]
    [server] = [node for node in cluster.get_nodes("server") if node.name == name]
    space, directory = Space(cluster, "late"), cluster.working_directory

    def is_on_other_server(tag: str) -> bool:
        cluster.run_checked("tuple", "put", "--space", space.name, tag, "0")
        shards = [shard for shard in cluster.get_status()["shards"] if shard["servers"] != [name]]
        return any(shard["statistics"]["tuple_count"] for shard in shards)

    tag = next(filter(is_on_other_server, (f"tag-{index}" for index in range(100))))
    (directory / "physics.py").touch()
    program = """
    import os, pathlib, sys, time, tuplelog
    sys.argv[1] == "True" and __import__("physics")
    with tuplelog.open() as process:
        process.put((sys.argv[2], 0))
        pathlib.Path("opened").touch()
        while not os.path.exists("paused"):
            time.sleep(0.05)
        import physics
        process.put((sys.argv[2], 0))
        pathlib.Path("done").touch()
    """
    space.submit_job(*create_command(program, is_control, tag))
    wait_until((directory / "opened").exists)

    with pause_processes([server.pid]):
        (directory / "paused").touch()
        assert poll_until((directory / "done").exists, 15)
