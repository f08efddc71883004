"""`backup` and `restore` vouch for a log only if it is what its store last acknowledged."""

import json
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

import tuplelog
from testbed.cluster import Cluster, copy_directory
from testbed.processes import kill_processes
from testbed.space import Space
from testbed.waiting import wait_until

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


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_restore_keeps_the_version_of_the_original(cluster, is_upgraded):
    cluster.start("--servers", "1")
    cluster.stop()
    if not is_upgraded:
        # The servers of such a file stay at the oldest version until `upgrade finish`.
        server_file = cluster.directory / "server.toml"
        server_file.write_text(server_file.read_text().replace("initial_wire_version", "# version"))
        for name in ("data/server-0", "rendezvous"):
            shutil.rmtree(cluster.directory / name)
        for path in cluster.directory.glob("bootstrap-token*"):
            path.unlink()
        (cluster.directory / "bootstrap-token").touch()
        cluster.start()
        cluster.stop()

    def read_versions(directory):
        identity = json.loads((directory / "data/server-0/store.json").read_text())
        lines = (directory / "server.toml").read_text().splitlines()
        return identity["format_version"], [line for line in lines if "wire_version" in line]

    cluster.run_checked("backup", "--dir", "cluster", "backup")
    cluster.run_checked("restore", "backup", "--dir", "new")

    assert read_versions(cluster.working_directory / "new") == read_versions(cluster.directory)


def test_restore_adds_no_key_to_the_server_file_of_an_earlier_release(cluster):
    """Release 0.6.0 has neither of these keys, and refuses unknown ones."""
    cluster.start("--servers", "1", "--checkpoint-shards", "0")
    cluster.stop()
    server_file, keys = cluster.directory / "server.toml", ("initial_wire", "checkpoint_shard")
    lines = [line for line in server_file.read_text().splitlines() if not line.startswith(keys)]
    server_file.write_text("\n".join(lines))

    cluster.run_checked("backup", "--dir", "cluster", "backup")
    cluster.run_checked("restore", "backup", "--dir", "new")

    assert (cluster.working_directory / "new/server.toml").read_text().splitlines() == lines


def test_server_that_stayed_down_is_told_from_an_older_copy(cluster):
    root, addresses = cluster.working_directory, {"s0": "127.0.0.1:7400", "s1": "127.0.0.1:7401"}
    options = ["--replicas", "1", "--seed", addresses["s0"], "--data-dir", "cluster/s0"]
    cluster.run_checked("init", "--dir", "cluster", "--servers", "2", *options)
    (cluster.directory / "logs").mkdir()

    def list_options(name):
        paths = [cluster.directory / "server.toml", cluster.directory / name]
        return ["--cluster", str(paths[0]), "--data-dir", str(paths[1]), "--name", name]

    def run_servers(names, backup_name):
        """Runs `names` until the history of each has grown, and backs up both servers."""
        paths = [cluster.directory / name for name in names]

        def read_histories():
            return [b"".join(map(Path.read_bytes, path.glob("store-*/history"))) for path in paths]

        previous_length = max(map(len, read_histories()))
        commands = [
            ["tuplelog", "server", *list_options(n), "--listen", addresses[n]] for n in names
        ]
        servers = [subprocess.Popen(command, stderr=subprocess.DEVNULL) for command in commands]
        if len(names) == len(addresses):
            cluster.run_checked("upgrade", "wait")
        wait_until(lambda: min(map(len, read_histories())) > previous_length)
        for server in servers:
            server.terminate()
        for server in servers:
            server.wait()
        for name in addresses:
            cluster.run_checked("backup", *list_options(name), backup_name)

    run_servers(["s0", "s1"], "first")
    run_servers(["s0"], "second")
    run_servers(["s0", "s1"], "third")

    cluster.run_checked("restore", "second", "--dir", "complete")
    copy_directory(root / "second/s1", root / "third/s1")
    result = cluster.run("restore", "third", "--dir", "mixed")
    assert (result.returncode, "s1 is an older copy" in result.stderr) == (1, True), result


@pytest.mark.parametrize("has_original", [False, True])
def test_job_that_has_not_started_writes_its_output_to_the_restored_cluster(cluster, has_original):
    cluster.start("--servers", "1", "--agents", "1", "--slots", "1")
    options = ["run", "--detach", "--env", "TUPLELOG_SYNC_OUTPUT=false", "--space"]
    script = "touch started; until [ -e end ]; do sleep 0.05; done"
    cluster.run_checked(*options, "first", "--", "sh", "-c", script)
    wait_until((cluster.working_directory / "started").exists)
    cluster.run_checked(*options, "waiting", "--", "echo", "greeting")
    cluster.stop()
    cluster.run_checked("restore", "cluster", "--dir", "new")
    shutil.rmtree(cluster.working_directory / "new/output/waiting", ignore_errors=True)
    if not has_original:
        shutil.rmtree(cluster.directory)
        cluster.directory.touch()
    (cluster.working_directory / "end").touch()

    cluster.run_checked("local", "start", "--dir", "new")

    output_directory = cluster.working_directory / "new/output/waiting"
    wait_until(lambda: any("greeting" in p.read_text() for p in output_directory.glob("*/*.log")))


def stop_cluster_with_tuples(cluster):
    cluster.start("--servers", "1", "--tuple-shards", "1")
    put_tuples(cluster, "ocean")
    cluster.stop()


def run_without_root(cluster, script):
    """The user of the script owns the files of the test, and has no capabilities."""
    prefix = ["unshare", "--map-user=1000", "--map-group=1000"]
    subprocess.run([*prefix, "sh", "-ec", script], cwd=cluster.working_directory, check=True)


def check_restored_tuples(cluster):
    cluster.run_checked("local", "start", "--dir", "new")
    tuples = cluster.query_json("--cluster", "new/client.toml", "tuple", "list", "--space", "ocean")
    assert len(tuples) == TUPLE_COUNT


def test_backup_has_no_issued_credential(cluster):
    stop_cluster_with_tuples(cluster)
    options = ["--dir", "cluster", "--output-dir", "cluster/reader", "--read-only"]
    cluster.run_checked("credentials", "issue", *options)
    shutil.copy(cluster.directory / "server.pem", cluster.directory / "server.old")

    cluster.run_checked("backup", "--dir", "cluster", "backup")

    paths = [path for path in (cluster.working_directory / "backup").rglob("*") if path.is_file()]
    assert [path for path in paths if b"PRIVATE KEY" in path.read_bytes()] == []


@pytest.mark.parametrize(
    "script",
    [
        "cd cluster; mkdir input; touch input/grid; chmod 555 input; tar -cf ../a .; cd ..",
        "chmod -R a-w cluster; tar -cf a cluster",
        "tar -cf a $PWD/cluster",
        "tuplelog backup --dir cluster backup; tar -cf a backup",
    ],
    ids=["read-only directory", "write-protected", "absolute path", "backup"],
)
def test_archive_is_restored(cluster, script):
    stop_cluster_with_tuples(cluster)
    run_without_root(cluster, f"{script}; tuplelog restore a --dir new")
    run_without_root(cluster, "tuplelog local start --dir new; tuplelog local stop --dir new")
    check_restored_tuples(cluster)


def test_cluster_on_a_read_only_mount_is_copied_only_while_it_is_stopped(cluster):
    cluster.start("--servers", "1", "--tuple-shards", "1")
    put_tuples(cluster, "ocean")
    script = "mkdir -p view; mount -o bind,ro cluster view; tuplelog backup --dir view backup"
    command = ["unshare", "--mount", "sh", "-ec", script]
    result = subprocess.run(command, cwd=cluster.working_directory, capture_output=True, text=True)
    assert "is in use" in result.stderr
    cluster.stop()

    subprocess.run(command, cwd=cluster.working_directory, check=True)

    cluster.run_checked("restore", "backup", "--dir", "new")
    check_restored_tuples(cluster)


def read_tree(root):
    return {path: path.is_file() and path.read_bytes() for path in root.rglob("*")}


@pytest.mark.parametrize("is_disk_back", [False, True])
@pytest.mark.parametrize("server_name", ["server-0", "server-2"])
def test_restore_writes_through_no_link_of_a_missing_disk(cluster, server_name, is_disk_back):
    root = cluster.working_directory
    cluster.start("--agents", "0", "--", "--threads", "1")
    put_tuples(cluster, "ocean")
    cluster.stop()
    disk_path, unmounted_path = root / "disk", root / "unmounted"
    data_path = cluster.directory / "data" / server_name
    data_path.rename(unmounted_path)
    data_path.symlink_to(disk_path)
    assert cluster.run("backup", "--dir", "cluster", "backup").returncode == 1
    if is_disk_back:
        unmounted_path.rename(disk_path)
    expected_files = read_tree(disk_path)

    restored = Cluster(root / "restored")
    cluster.run_checked("restore", "backup", "--dir", "restored", "--accept-data-loss")

    assert read_tree(disk_path) == expected_files
    assert not (restored.directory / "data" / server_name).is_symlink()
    restored.start()
    assert len(Space(restored, "ocean").read_all((int, str))) == TUPLE_COUNT
