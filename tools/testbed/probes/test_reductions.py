"""Large reductions, whose operands are not logged, give the same bits whatever is killed when."""

import os
import random
import time

import pytest

from testbed.cluster import Cluster
from testbed.processes import kill_processes, pause_processes
from testbed.space import SERVER_OPTIONS, Space, create_command
from testbed.waiting import wait_until

#: Steps alternate between all ranks and two groups of one name. Some repeat an earlier operand.
#: Members die at random instants of a call, and compare each result, also in a replay.
PROGRAM = """
import functools, os, pathlib, random, signal, sys, threading, numpy, tuplelog
directory = pathlib.Path(sys.argv[1])
OPERATIONS = {"sum": numpy.add, "max": numpy.maximum, "product": numpy.multiply}

def create_operand(rank, step, length, dtype):
    seed = [rank, step if (rank + step) % 3 else 0]
    return numpy.random.default_rng(seed).normal(size=length).astype(dtype)

def run_step(step):
    generator = random.Random(step)
    length = generator.choice([9000, 70_001, 70_001, 300_000])
    dtype, operation = generator.choice(["f4", "f8"]), generator.choice(sorted(OPERATIONS))
    ranks = range(process.size) if step % 2 else range(process.rank % 2, process.size, 2)
    group = None if step % 2 else tuplelog.Group("half", ranks)
    operands = [create_operand(rank, step, length, dtype) for rank in ranks]
    index, expected = ranks.index(process.rank), functools.reduce(OPERATIONS[operation], operands)
    if not process.is_replaying and random.random() < 0.1 / process.size:
        threading.Timer(random.expovariate(40), os.kill, [os.getpid(), signal.SIGKILL]).start()
    if step % 5:
        result = process.allreduce(operands[index], operation, group)
    else:
        result = process.reduce(operands[index], operation, step % len(ranks), group)
        expected = expected if index == step % len(ranks) else None
    is_equal = result is None if expected is None else result.tobytes() == expected.tobytes()
    log.write(f"{step} {is_equal}\\n".encode())

with tuplelog.open() as process:
    log = open(directory / f"{os.getpid()}.log", "ab", buffering=0)
    step = int(process.restored_checkpoint or 0)
    while not process.allreduce(process.record(int((directory / "stop").exists())), "max"):
        run_step(step)
        step += 1
        if random.random() < 0.15:
            process.checkpoint(str(step).encode())
"""
ROUND_COUNT = 15
SEEDS = [int(seed) for seed in os.environ.get("TESTBED_SEEDS", "1").split()]


def inject_fault(space: Space, generator: random.Random) -> None:
    agent = generator.choice(space.cluster.get_nodes("agent"))
    server = generator.choice(space.cluster.get_nodes("server"))
    match generator.randrange(6):
        case 0:
            agent.kill_machine()
        case 1:
            # These workers wake up beside their successors, and stage their slices late.
            with pause_processes([agent.pid, *agent.list_worker_pids()]):
                time.sleep(5)
        case 2:
            with pause_processes([server.pid]):
                time.sleep(2)
        case 3:
            space.control_job("suspend", "--timeout", "0s")
            space.control_job("resume")
        case _:
            kill_processes([server.pid])
    space.cluster.start()


@pytest.mark.parametrize(("member_count", "standby"), [(5, "hot"), (18, "cold")])
@pytest.mark.parametrize("seed", SEEDS)
def test_results_equal_numpy_under_faults(
    cluster: Cluster, seed: int, member_count: int, standby: str
) -> None:
    cluster.start("--servers", "4", "--agents", "3", "--lease", "3s", "--", *SERVER_OPTIONS)
    space, generator = Space(cluster, "reductions"), random.Random(seed)
    directory = space.create_directory()
    options = ["-n", str(member_count), f"--standby={standby}"]
    space.submit_job(*options, *create_command(PROGRAM, directory))

    def read_results() -> list[list[str]]:
        texts = [path.read_text() for path in directory.glob("*.log")]
        return [line.split() for text in texts for line in text.split("\n")[:-1]]

    def count_steps() -> int:
        return len({step for step, _ in read_results()})

    def wait_for_progress() -> None:
        step_count = count_steps()
        wait_until(lambda: count_steps() > step_count + 3, 90)

    for _ in range(ROUND_COUNT):
        wait_for_progress()
        time.sleep(generator.expovariate(10))
        inject_fault(space, generator)
    wait_for_progress()
    (directory / "stop").touch()

    assert "diverge" not in space.wait_for_job().lower()
    assert [step for step, is_equal in read_results() if is_equal != "True"] == []
    print(
        f"{count_steps()} steps, {len(read_results())} results", cluster.query_json("job", "list")
    )
    space.control_job("delete")
    for counter in ("tuple_count", "chunk_count"):
        space.wait_for_counter(counter, 0)


def test_changed_operand_of_a_waiting_member_is_used_or_diverges(space: Space) -> None:
    program = """
    import sys, numpy, tuplelog
    with tuplelog.open() as process:
        process.barrier()
        if process.rank == 1:
            process.read(("gate",))
        result = process.allreduce(numpy.full(131_072, float(sys.argv[1])), "sum")
        print("result", numpy.unique(result))
    """
    space.submit_job("-n", "2", "--max-failures", "1", *create_command(program, 1))
    wait_until(lambda: "gate" in str(space.cluster.get_status()["blocked"]))
    wait_until(lambda: "tuplelog.collective" in str(space.cluster.get_status()["blocked"]))
    space.control_job("suspend")
    with space.open() as process:
        process.put(("gate",))

    space.control_job("update", *create_command(program, 100))
    space.control_job("resume")

    state, output = space.wait_for_job_end(60), space.control_job("logs")
    assert output.count("result [200.]") == 2 or (state == "failed" and "diverged" in output)
    assert "result [101.]" not in output
