"""A call after an import needs no control shard, and a checkpoint still waits for the pin."""

import pytest

from testbed.cluster import Cluster
from testbed.processes import pause_processes
from testbed.space import Space, create_command
from testbed.waiting import wait_until


@pytest.mark.parametrize("is_edited", [False, True])
def test_put_after_an_import_needs_no_control_shard(cluster: Cluster, is_edited: bool) -> None:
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
    (directory / "chemistry.py").touch()
    program = """
    import os, pathlib, sys, time, tuplelog
    with tuplelog.open() as process:
        process.put((sys.argv[2], 0))
        pathlib.Path("opened").touch()
        while not os.path.exists("paused"):
            time.sleep(0.05)
        for name in ["physics", "chemistry"]:
            __import__(name)
            process.put((sys.argv[2], 0))
        pathlib.Path("done").touch()
        process.checkpoint(b"", wait=True)
        if process.incarnation == 1 and sys.argv[1] == "True":
            pathlib.Path("physics.py").write_text("GRAVITY = 10")
            sys.exit(1)
    """
    space.submit_job(*create_command(program, is_edited, tag))
    wait_until((directory / "opened").exists)

    with pause_processes([server.pid]):
        (directory / "paused").touch()
        wait_until((directory / "done").exists)

    result = cluster.run("job", "attach", space.name)
    assert (result.returncode, "physics.py" in result.stderr) == (int(is_edited), is_edited)
