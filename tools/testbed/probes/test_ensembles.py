"""Members of an elastic group agree on every list and result, whenever one of them is retired."""

import json
import os
import random
import time
from collections import Counter, defaultdict
from functools import partial
from typing import Any

import pytest

from testbed.cluster import Cluster
from testbed.processes import kill_processes
from testbed.space import SERVER_OPTIONS, Space, create_command
from testbed.waiting import wait_until

#: Each cycle updates the members, runs one collective, and passes a tuple to the next member. The
#: file `blow-up-RANK` makes that member die at a random instant of its next cycle.
PROGRAM = """
import json, os, pathlib, random, sys, threading, numpy, tuplelog
directory = pathlib.Path(sys.argv[1])

def write_record(cycle, key, value):
    log.write(json.dumps([process.rank, cycle, key, value]).encode() + b"\\n")

def run_collective(cycle, ranks, group):
    index, root = ranks.index(process.rank), cycle % len(ranks)
    length = [100_000, 1, 5000][cycle // 6 % 3]
    create_value = lambda rank, recipient=0: numpy.full(length, cycle * 1000 + rank + recipient)
    own, values = create_value(process.rank), [create_value(rank) for rank in ranks]
    messages = [create_value(process.rank, rank) for rank in ranks]
    received = [create_value(rank, process.rank) for rank in ranks]
    call, expected = [
        (lambda: process.allreduce(own, "sum", group), sum(values)),
        (lambda: process.allgather(own, group), values),
        (lambda: process.broadcast(own, root, group), values[root]),
        (lambda: process.gather(own, root, group), values if index == root else None),
        (lambda: process.scatter(messages, root, group), received[root]),
        (lambda: process.alltoall(messages, group), received),
    ][cycle % 6]
    result = call()
    write_record(cycle, "is_correct", bool(numpy.array_equal(result, expected)))

def run_cycle(cycle, fatal_stage=None):
    def enter_stage(*stages):
        if fatal_stage in stages:
            # Successors make no further call, so the member is retired where this one dies.
            marker = directory / f"crashed-{process.rank}"
            if marker.exists():
                os._exit(1)
            marker.touch()
            threading.Timer(random.expovariate(100), os._exit, [1]).start()

    enter_stage(0)
    ranks = process.update_members()
    if cycle >= 0:
        write_record(cycle, "ranks", ranks)
    if process.rank not in ranks:
        return None
    group, stage = tuplelog.Group("ensemble", ranks), "failed_first"
    is_stopped = process.record(int((directory / "stop").exists()))
    try:
        enter_stage(1)
        operand = numpy.array([cycle, is_stopped])
        cycle, is_stopped = process.allreduce(operand, "max", group).tolist()
        write_record(cycle, "ranks", ranks)
        stage = "failed_second"
        enter_stage(2, 3)
        run_collective(cycle, ranks, group)
        stage = "completed"
    except tuplelog.MembershipChangedError:
        pass
    if cycle >= 0:
        write_record(cycle, "stage", stage)
    if stage != "completed":
        return cycle + (cycle >= 0)
    sender = ranks[ranks.index(process.rank) - 1]
    enter_stage(4)
    process.put(("ring", process.rank, cycle))
    message = process.take_from(f"worker-{sender}", ("ring", sender, cycle))
    write_record(cycle, f"has_message_of_{sender}", message is not None)
    return None if is_stopped else cycle + 1

with tuplelog.open() as process:
    log = open(directory / f"{os.getpid()}.jsonl", "ab", buffering=0)
    cycle = int(process.restored_checkpoint or (0 if process.rank < int(sys.argv[2]) else -1))
    while cycle is not None:
        if process.record(int((directory / f"blow-up-{process.rank}").exists())):
            run_cycle(cycle, fatal_stage=(cycle + process.rank) % 5)
            os._exit(1)
        cycle = run_cycle(cycle)
        if cycle is not None and random.random() < 0.1:
            process.checkpoint(str(cycle).encode())
"""
MEMBER_COUNT, ROUND_COUNT = 6, 12
SEEDS = [int(seed) for seed in os.environ.get("TESTBED_SEEDS", "1").split()]


class Ensemble:
    def __init__(self, cluster: Cluster, standby: str) -> None:
        cluster.start("--servers", "4", "--agents", "2", "--lease", "3s", "--", *SERVER_OPTIONS)
        self.cluster, self.space = cluster, Space(cluster, "ensemble")
        self.directory = self.space.create_directory()
        options = f"-n {MEMBER_COUNT} --min-count 1 --on-failure retire --max-failures 2"
        command = create_command(PROGRAM, self.directory, MEMBER_COUNT)
        self.space.submit_job(*options.split(), f"--standby={standby}", *command)

    def read_records(self) -> list[Any]:
        texts = [path.read_text() for path in self.directory.glob("*.jsonl")]
        return [json.loads(line) for text in texts for line in text.split("\n")[:-1]]

    def get_last_members(self) -> tuple[int, list[int]]:
        """Returns the last completed cycle, and its ranks."""
        records = self.read_records()
        cycle = max((cycle for _, cycle, _, value in records if value == "completed"), default=-1)
        lists = (value for _, own, key, value in records if (own, key) == (cycle, "ranks"))
        return cycle, next(lists, [])

    def wait_for_members(self, excluded_ranks: set[int]) -> list[int]:
        first_cycle, _ = self.get_last_members()

        def find_members() -> list[int] | None:
            cycle, ranks = self.get_last_members()
            return ranks if cycle > first_cycle + 2 and excluded_ranks.isdisjoint(ranks) else None

        return wait_until(find_members, 90)

    def inject_fault(self, generator: random.Random) -> None:
        agent = generator.choice(self.cluster.get_nodes("agent"))
        match generator.randrange(4):
            case 0:
                kill_processes([generator.choice(self.cluster.get_nodes("server")).pid])
            case 1:
                kill_processes(agent.list_worker_pids()[:2])
            case 2:
                agent.kill_machine()
            case _:
                kill_processes(node.pid for node in self.cluster.get_nodes("server"))
        time.sleep(generator.choice([0, 0.5, 4]))
        self.cluster.start()


@pytest.mark.parametrize("standby", ["cold", "hot"])
@pytest.mark.parametrize("seed", SEEDS)
def test_members_agree_under_retirements_scaling_and_kills(
    cluster: Cluster, seed: int, standby: str
) -> None:
    ensemble, generator = Ensemble(cluster, standby), random.Random(seed)
    retired_ranks: set[int] = set()
    for _ in range(ROUND_COUNT):
        ranks = ensemble.wait_for_members(retired_ranks)
        # The lowest rank coordinates. Two others remain, since only members know the cycle.
        for rank in {ranks[0], generator.choice(ranks[:-2] or ranks)} if len(ranks) > 3 else []:
            (ensemble.directory / f"blow-up-{rank}").touch()
            retired_ranks.add(rank)
        time.sleep(generator.expovariate(10))
        ensemble.inject_fault(generator)
        count = generator.randint(len(ranks) - 1, MEMBER_COUNT + 2) if len(ranks) > 4 else 6
        ensemble.space.control_job("scale", str(count))
    ensemble.wait_for_members(retired_ranks)
    (ensemble.directory / "stop").touch()
    ensemble.space.wait_for_job()

    outcomes = defaultdict(set)
    for _, cycle, key, value in ensemble.read_records():
        outcomes[cycle, key].add(json.dumps(value))
    assert {key: values for key, values in outcomes.items() if len(values) > 1} == {}
    assert [
        key for key, values in outcomes.items() if key[1] == "is_correct" and "false" in values
    ] == []
    # A tuple that `take_from` did not find never appears, and one that it found is gone.
    for _, sender, cycle in ensemble.space.read_all(("ring", int, int)):
        assert (cycle, f"has_message_of_{sender}") not in outcomes
    counts = Counter((key.rstrip("0123456789"), *values) for (_, key), values in outcomes.items())
    print({outcome: count for outcome, count in counts.items() if outcome[0] != "ranks"})


def test_mismatch_is_corrected_whenever_a_member_is_retired_during_it(cluster: Cluster) -> None:
    program = """
    import os, sys, threading, numpy, tuplelog
    victim, delay, is_corrected = int(sys.argv[1]), float(sys.argv[2]), "IS_CORRECTED" in os.environ
    with tuplelog.open() as process:
        while True:
            ranks = process.update_members()
            # A call that has raised MembershipChangedError is logged, so the correction repeats it.
            marker = f"interrupted-{sys.argv[3]}-{len(ranks)}"
            is_wrong = process.rank % 2 == 0 and (not is_corrected or os.path.exists(marker))
            operation = "max" if is_wrong else "sum"
            if process.rank == victim and not is_corrected:
                threading.Timer(delay, os._exit, [1]).start()
            try:
                group = tuplelog.Group("ensemble", ranks)
                total = process.allreduce(numpy.full(50_000, 2**process.rank), operation, group)
                break
            except tuplelog.MembershipChangedError:
                open(marker, "w").close()
        process.put(("total", process.rank, int(total[-1]), sum(2**rank for rank in ranks)))
    """

    def has_failed(space: Space) -> bool:
        return space.get_job_state() == "failed"

    cluster.start("--agents", "1", "--", *SERVER_OPTIONS)
    generator, survivor_counts = random.Random(SEEDS[0]), Counter[int]()
    for index in range(40):
        space = Space(cluster, f"mismatch-{index}")
        options = ["-n", "4", "--min-count", "2", "--on-failure", "retire", "--max-failures", "1"]
        victim, delay = generator.randrange(4), generator.expovariate(15)
        command = create_command(program, victim, delay, index)
        space.submit_job(*options, *command)
        wait_until(partial(has_failed, space), 90)
        space.control_job("update", "--env", "IS_CORRECTED=1")
        space.control_job("resume")
        assert space.wait_for_job_end(60) == "finished", space.control_job("logs")
        totals = space.read_all(("total", int, int, int))
        assert {row[2:] for row in totals} == {(sum(2 ** row[1] for row in totals),) * 2}
        survivor_counts[len(totals)] += 1
    print(survivor_counts)
