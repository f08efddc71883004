"""Scripts under `tuplelog exec` give the result of a local computation, whatever is killed when."""

import hashlib
import itertools
import os
import random
import sys
import time
from typing import Any

import pytest

from testbed.cluster import Cluster, Node
from testbed.processes import kill_processes, pause_processes
from testbed.space import SERVER_OPTIONS, Space

#: Each member passes its forecast to the next one, which adds it to its state.
SCRIPT = """
set -eu
home=$TUPLELOG_ORIGINAL_DIRECTORY
mkdir -p RESTART
cycle=$(cat RESTART/cycle 2>/dev/null || echo 0)
while [ "$cycle" -lt "$CYCLE_COUNT" ]; do
    if [ ! -e RESTART/step ]; then
        if [ "$cycle" = 0 ]; then printf %s "$TUPLELOG_RANK" > increment
        else tuplelog tuple take --file increment forecast "$TUPLELOG_RANK" "$cycle"; fi
        cat increment >> RESTART/first
        cp RESTART/first RESTART/second
        echo 0 > RESTART/step
        tuplelog checkpoint
    fi
    "$PYTHON" -S "$home/model.py"
    next_rank=$(((TUPLELOG_RANK + 1) % TUPLELOG_SIZE))
    cycle=$((cycle + 1))
    tuplelog tuple put --file forecast forecast "$next_rank" "$cycle"
    tuplelog publish forecast "$home/forecast-$TUPLELOG_RANK-$cycle"
    echo "$cycle" > RESTART/cycle
    rm -f RESTART/step RESTART/marker
    tuplelog checkpoint --if-due
done
"""
#: Writes its restart files one after another, and fails if it is given a mixed set.
MODEL = """
import hashlib, pathlib, random, time
step_path, *paths = (pathlib.Path("RESTART", name) for name in ("step", "first", "second"))
step, state = int(step_path.read_text()), paths[0].read_bytes()
assert state == paths[1].read_bytes(), "MIXED RESTART FILES"
for step in range(step + 1, 7):
    state = hashlib.sha256(state + bytes([step])).digest() * 2000
    for path, contents in [*((path, state) for path in paths), (step_path, b"%d" % step)]:
        path.write_bytes(contents)
        time.sleep(random.choice([0, 0.015]))
    pathlib.Path("RESTART/marker").write_text("")
    time.sleep(random.choice([0.012, 0.03, 0.1]))
pathlib.Path("forecast").write_bytes(state)
"""
MEMBER_COUNT, CYCLE_COUNT, STEP_COUNT = 3, 25, 6
SEEDS = [int(seed) for seed in os.environ.get("TESTBED_SEEDS", "1").split()]


def compute_forecasts() -> dict[str, bytes]:
    states, forecasts = [b""] * MEMBER_COUNT, {}
    increments = [b"%d" % rank for rank in range(MEMBER_COUNT)]
    for cycle in range(1, CYCLE_COUNT + 1):
        for rank, increment in enumerate(increments):
            states[rank] += increment
            for step in range(1, STEP_COUNT + 1):
                states[rank] = hashlib.sha256(states[rank] + bytes([step])).digest() * 2000
            forecasts[f"forecast-{rank}-{cycle}"] = states[rank]
        increments = [states[rank - 1] for rank in range(MEMBER_COUNT)]
    return forecasts


def inject_fault(space: Space, generator: random.Random) -> None:
    agent = generator.choice(space.cluster.get_nodes("agent"))
    pids = agent.list_worker_pids()
    match generator.randrange(8):
        case 0:
            agent.kill_machine()
        case 1:
            kill_processes([generator.choice(space.cluster.get_nodes("server")).pid])
        case 2:
            # The script and the model wake up beside their successors.
            with pause_processes([agent.pid, *pids]):
                time.sleep(5)
        case 3:
            space.cluster.run("job", "suspend", space.name, "--timeout", "2s")
            space.cluster.run("job", "resume", space.name)
        case _:
            kill_processes(generator.sample(pids, min(len(pids), 1)))
    space.cluster.start()


@pytest.mark.parametrize("options", ["", "--standby=hot", "--machine-count=2"])
@pytest.mark.parametrize("seed", SEEDS)
def test_cycled_model_equals_its_reference(cluster: Cluster, seed: int, options: str) -> None:
    cluster.start("--agents", "4", "--lease", "3s", "--", *SERVER_OPTIONS)
    space, directory = Space(cluster, "cycles"), cluster.directory.parent
    (directory / "cycle.sh").write_text(SCRIPT)
    (directory / "model.py").write_text(MODEL)
    (directory / "scratch").mkdir()
    space.submit_job(
        *f"-n {MEMBER_COUNT} --max-failures 50 {options} --env CYCLE_COUNT={CYCLE_COUNT}".split(),
        *[
            "--env",
            f"PYTHON={sys.executable}",
            "--",
            "tuplelog",
            "exec",
            "--scratch-dir",
            "scratch",
        ],
        *["--state-dir", "RESTART", "--marker", "RESTART/marker", "--", "sh"],
        str(directory / "cycle.sh"),
    )
    generator, deadline = random.Random(seed), time.monotonic() + 90
    while space.get_job_state() == "running" and time.monotonic() < deadline:
        time.sleep(generator.expovariate(1))
        inject_fault(space, generator)
    output = space.wait_for_job()
    print(cluster.query_json("job", "list"))
    assert "MIXED" not in output
    assert "diverge" not in output.lower()
    forecasts = {path.name: path.read_bytes() for path in directory.glob("forecast-*")}
    assert sorted(forecasts) == sorted(expected := compute_forecasts())
    assert [name for name in expected if forecasts[name] != expected[name]] == []
    assert len(space.read_all(("forecast", int, int, bytes))) == MEMBER_COUNT
    print("left in scratch:", [path.name for path in (directory / "scratch").iterdir()])


#: Each MPI rank keeps a chain of hashes on its own machine, and reports it in every cycle.
LOCAL_DISK_SCRIPT = """
set -eu
cycle=0
[ ! -e RESTART/cycle-0 ] || cycle=$(cat RESTART/cycle-0)
while true; do
    [ -e "$TUPLELOG_ORIGINAL_DIRECTORY/stop" ] && is_stopped=true || is_stopped=false
    is_stopped=$(tuplelog record "$is_stopped")
    [ "$is_stopped" = false ] || exit 0
    cycle=$((cycle + 1))
    CYCLE=$cycle mpiexec sh -ec '
        echo "$CYCLE" > "RESTART/cycle-$PMI_RANK"
        echo "$PMI_RANK $CYCLE" >> RESTART/hash
        hash=$(sha256sum RESTART/hash)
        echo "${hash%% *}" > RESTART/hash
        echo "$PMI_RANK ${hash%% *}"' < /dev/null > hashes
    sort -o hashes hashes
    while read -r rank hash; do
        tuplelog tuple put hash "$TUPLELOG_RANK" "$rank" "$cycle" "str:$hash" < /dev/null
    done < hashes
    tuplelog checkpoint
done
"""
GANG_COUNT, MACHINE_COUNT = 2, 3


@pytest.mark.parametrize("seed", SEEDS)
def test_gang_on_local_disks_equals_its_reference(cluster: Cluster, seed: int) -> None:
    cluster.start("--lease", "3s", "--", *SERVER_OPTIONS)
    space, directory = Space(cluster, "disks"), cluster.directory.parent
    (directory / "cycle.sh").write_text(LOCAL_DISK_SCRIPT)
    for name in ("scratch", "RESTART"):
        (directory / name).mkdir()
    (directory / "RESTART/hash").write_text("\n")

    def start_machine(index: int) -> Node:
        # MPICH takes 127.0.1.1 for the local host, and would run that rank on the first machine.
        name, ip = f"machine-{index}", f"127.31.0.{index + 1}"
        script = f'mount -t tmpfs tmpfs {directory / "scratch"} && exec "$0" "$@"'
        agent = f"tuplelog agent --cluster agent.toml --data-dir data/{name} --name {name}"
        options = f"--rack {name} --source-ip {ip} --slots {GANG_COUNT}"
        command = ["unshare", "--mount", "sh", "-c", script, *agent.split(), *options.split()]
        pid = cluster.start_node(name, command)
        return Node(name, "agent", name, pid, ip, cluster.directory / "data" / name)

    def list_hashes() -> list[tuple[Any, ...]]:
        return space.read_all(("hash", int, int, int, str))

    machines, generator = [start_machine(index) for index in range(5)], random.Random(seed)
    space.submit_job(
        *f"-n {GANG_COUNT} --machine-count {MACHINE_COUNT} --stream-count {MACHINE_COUNT}".split(),
        *["--max-failures=50", "--recovery-target=1s", "--", "tuplelog", "exec"],
        *["--scratch-dir=scratch", "--state-dir=RESTART", "--", "sh", str(directory / "cycle.sh")],
    )
    for _ in range(15):
        space.wait_for_tuples(("hash", int, int, int, str), len(list_hashes()) + 30)
        time.sleep(generator.expovariate(0.5))
        machine = machines[index := generator.randrange(len(machines))]
        pids = machine.list_worker_pids()
        match generator.randrange(5):
            case 0 | 1:
                machine.kill_machine()
                time.sleep(generator.choice([0, 4]))
                machines[index] = start_machine(index)
            case 2:
                with pause_processes([machine.pid, *pids], is_awaited=False):
                    time.sleep(5)
            case 3:
                space.control_job("suspend", "--timeout", generator.choice(["0s", "5s"]))
                space.control_job("resume")
            case _:
                kill_processes(generator.sample(pids, min(len(pids), 1)))
    (directory / "stop").touch()

    assert "diverge" not in space.wait_for_job().lower()
    print(cluster.query_json("job", "list"))
    hashes, expected = list_hashes(), []
    for gang, rank in itertools.product(range(GANG_COUNT), range(MACHINE_COUNT)):
        digest = ""
        for cycle in range(1, 1 + max(row[3] for row in hashes if row[1] == gang)):
            digest = hashlib.sha256(f"{digest}\n{rank} {cycle}\n".encode()).hexdigest()
            expected.append(("hash", gang, rank, cycle, digest))
    assert hashes == expected
