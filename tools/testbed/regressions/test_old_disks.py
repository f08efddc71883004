"""No server or restore trusts an old copy, or a placement that one machine can destroy."""

import json
import random
import shutil
import socket

import pytest

import tuplelog
from testbed.processes import kill_processes
from testbed.waiting import wait_until

SERVER_COUNT = 9


def put_tuples(cluster, space):
    with tuplelog.open(cluster=cluster.client_file, space=space, name="producer") as process:
        process.put_many([(space, index, bytes(70_000)) for index in range(32)])


def back_up_servers(cluster, names, backup_path, has_seeds, is_crash):
    cluster.run_checked("upgrade", "wait")
    if is_crash:
        kill_processes([node.pid for node in cluster.get_nodes("server")])
    cluster.stop()
    lines = (cluster.directory / "server.toml").read_text().splitlines()
    if has_seeds:
        lines = [
            'seeds = ["127.0.0.1:1"]',
            *(line for line in lines if not line.startswith(("rendezvous", "seeds"))),
        ]
    server_file = cluster.directory / "backup.toml"
    server_file.write_text("\n".join(lines))
    for name in names:
        options = ["--cluster", server_file, "--data-dir", cluster.directory / "data" / name]
        cluster.run_checked("backup", *map(str, options), "--name", name, str(backup_path))


def list_voters(cluster):
    return {shard["name"]: set(shard["servers"]) for shard in cluster.get_status()["shards"]}


@pytest.mark.parametrize("is_crash", [False, True])
@pytest.mark.parametrize("has_seeds", [False, True])
def test_restore_of_two_days_reports_each_shard_whose_majority_is_old(cluster, has_seeds, is_crash):
    shard_options = ["--tuple-shards", "5", "--chunk-shards", "3", "--checkpoint-shards", "1"]
    cluster.start("--servers", str(SERVER_COUNT), "--racks", "3", *shard_options)
    names = [node.name for node in cluster.get_nodes("server")]
    root = cluster.directory.parent
    for day in ("monday", "tuesday"):
        cluster.start()
        put_tuples(cluster, day)
        cluster.wait_until_healthy()
        voters = list_voters(cluster)
        back_up_servers(cluster, names, root / day, has_seeds, is_crash)
    generator = random.Random(0)
    late_sets = [{name} for name in names]
    late_sets += [set(generator.sample(names, count)) for count in range(2, SERVER_COUNT)]

    for index, late_names in enumerate(late_sets):
        backup_path = root / f"mixed-{index}"
        for name in names:
            (backup_path / name).mkdir(parents=True)
            day = "tuesday" if name in late_names else "monday"
            shutil.copy(root / day / name / "manifest.json", backup_path / name)
        arguments = [str(backup_path), "--dir", f"{backup_path}-restored", "--accept-data-loss"]
        result = cluster.run("--json", "restore", *arguments)

        if not voters["control-0"] & late_names:
            assert "control shard may be older" in result.stderr, (late_names, result)
        else:
            assert result.returncode == 0, (late_names, result)
            listed = {loss["shard"] for loss in json.loads(result.stdout)["losses"]}
            expected = {s for s, own in voters.items() if 2 * len(own & late_names) < len(own)}
            assert listed == expected, late_names
    for day in ("monday", "tuesday"):
        shutil.rmtree(root / day)


def test_default_rack_of_a_named_node_is_its_machine(cluster):
    cluster.run_checked("init", "--dir", str(cluster.directory), "--servers", "1")
    (cluster.directory / "logs").mkdir()
    for role, address_option in [("server", "--listen"), ("agent", "--source-ip")]:
        options = ["--cluster", f"{role}.toml", "--data-dir", f"data/{role}", "--name", "nvme0"]
        cluster.start_node(role, ["tuplelog", role, *options, address_option, "127.0.0.1"])

    def get_racks():
        status = json.loads(cluster.run("--json", "status").stdout or "{}")
        nodes = status.get("servers", []) + status.get("agents", [])
        return len(nodes) == 2 and [node["rack"] for node in nodes]

    assert wait_until(get_racks) == [socket.gethostname()] * 2
