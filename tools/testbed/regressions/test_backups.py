"""`backup` and `restore` vouch for a log only if it is what its store last acknowledged."""

import shutil
import signal
import subprocess

import pytest

import tuplelog
from testbed.cluster import copy_directory
from testbed.processes import kill_processes

TUPLE_COUNT = 50


def put_tuples(cluster, space):
    with tuplelog.open(cluster=cluster.client_file, space=space, name="producer") as process:
        for index in range(TUPLE_COUNT):
            process.put((index, f"MARKER-{index:04}"))


def damage_tail(data_directory, damage):
    """Inverts one bit of the last put, or removes the frames from an earlier put on."""
    for segment in data_directory.glob("store-*/tuple-*/*.log"):
        content = bytearray(segment.read_bytes())
        if (offset := content.find(b"MARKER-0049" if damage == "bit" else b"MARKER-0020")) >= 0:
            content[offset] ^= 1
            segment.write_bytes(content if damage == "bit" else content[: offset // 4096 * 4096])
            return
    raise AssertionError("no segment has the tuple")


def back_up_server(cluster, data_directory, backup_path):
    options = ["--cluster", cluster.directory / "server.toml", "--data-dir", data_directory]
    return cluster.run("backup", *map(str, options), "--name", "server", str(backup_path))


@pytest.mark.parametrize("damage", ["bit", "truncation"])
@pytest.mark.parametrize("evidence", ["saved mark", "rollback marker"])
def test_log_without_its_end_is_a_listed_loss(cluster, damage, evidence):
    root = cluster.working_directory
    options = ["--tuple-shards", "1", "--", "--rollback-marker-dir", str(root / "markers")]
    cluster.start("--servers", "1", *options)
    put_tuples(cluster, "ocean")
    data_directory = cluster.get_nodes("server")[0].data_directory
    if evidence == "rollback marker":
        kill_processes([node.pid for node in cluster.get_nodes("server")])
    cluster.stop()
    if evidence == "saved mark":
        shutil.rmtree(root / "markers")
    assert back_up_server(cluster, data_directory, root / "intact").returncode == 0
    damage_tail(data_directory, damage)

    assert cluster.run("local", "start", "--dir", "cluster").returncode == 1
    results = [
        cluster.run("backup", "--dir", "cluster", "whole"),
        back_up_server(cluster, data_directory, root / "parts"),
        *(cluster.run("restore", name, "--dir", "new") for name in ("cluster", "whole", "parts")),
    ]

    for result in results:
        assert (result.returncode, "lacks acknowledged writes" in result.stderr) == (1, True), (
            result
        )
    report = cluster.query_json("restore", "whole", "--dir", "new", "--accept-data-loss")
    assert [loss["shard"] for loss in report["losses"]] == ["tuple-0"]
    cluster.run_checked("local", "start", "--dir", "new")
    tuples = cluster.query_json("--cluster", "new/client.toml", "tuple", "list", "--space", "ocean")
    assert 0 < len(tuples) < TUPLE_COUNT


def test_log_without_its_end_is_no_part_of_a_current_majority(cluster):
    cluster.start("--tuple-shards", "1")
    put_tuples(cluster, "ocean")
    cluster.run_checked("upgrade", "wait")
    directories = [node.data_directory for node in cluster.get_nodes("server")]
    cluster.stop()
    # Each also loses the marks of its peers that could reveal the damage.
    for data_directory in directories:
        damage_tail(data_directory, "truncation")

    report = cluster.query_json("restore", "cluster", "--dir", "new", "--accept-data-loss")

    assert [loss["shard"] for loss in report["losses"]] == ["tuple-0"]


@pytest.mark.parametrize("stop_signal", [signal.SIGTERM, signal.SIGKILL])
@pytest.mark.parametrize("has_saved_marks", [False, True])
def test_copy_is_not_combined_with_the_live_drive(cluster, stop_signal, has_saved_marks):
    root = cluster.working_directory
    cluster.run_checked("init", "--dir", "cluster", "--servers", "3")
    (root / "drive").mkdir(mode=0o700)
    command = ["tuplelog", "server", "--cluster", "cluster/server.toml", "--listen", "127.0.0.1"]
    command += ["--data-dir", "cluster/data", "--chunk-dir", "drive", "--threads", "1"]

    def run_server():
        with subprocess.Popen(command, cwd=root, stderr=subprocess.PIPE, text=True) as server:
            assert any("serving" in line for line in server.stderr or [])
            server.send_signal(stop_signal)
            server.communicate()

    run_server()
    copy_directory(root / "cluster/data", root / "old-data")
    copy_directory(root / "drive", root / "old-drive")
    if not has_saved_marks:
        for path in root.glob("old-data/store-*/marks.json"):
            path.unlink()
    assert back_up_server(cluster, root / "old-data", root / "before").returncode == 0
    run_server()

    result = back_up_server(cluster, root / "old-data", root / "after")

    assert (result.returncode, "replace each link" in result.stderr) == (1, True), result
    assert back_up_server(cluster, root / "cluster/data", root / "live").returncode == 0
    for log_path in root.glob("old-drive/store-*/chunk-*"):
        link_path = root / "old-data" / log_path.relative_to(root / "old-drive")
        link_path.unlink()
        log_path.rename(link_path)
    assert back_up_server(cluster, root / "old-data", root / "after").returncode == 0


def test_archive_with_only_a_link_to_a_data_directory_is_refused(cluster):
    root = cluster.working_directory
    cluster.start("--servers", "1")
    data_directory = cluster.get_nodes("server")[0].data_directory
    cluster.stop()
    data_directory.symlink_to(data_directory.rename(root / "elsewhere"))
    archive_path = shutil.make_archive(str(root / "archive"), "tar", cluster.directory)

    result = cluster.run("restore", archive_path, "--dir", "new")

    assert (result.returncode, "has only a link" in result.stderr) == (1, True), result
