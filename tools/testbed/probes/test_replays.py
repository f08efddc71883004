"""Peer checkpoints that a replay saves, further crashes, and replays that later diverge."""

import contextlib
import json
import random
import time
from collections.abc import Iterator
from pathlib import Path

from testbed.cluster import Cluster
from testbed.processes import kill_processes
from testbed.space import SERVER_OPTIONS, Space, create_command
from testbed.waiting import poll_until, wait_until

#: Adds up `STEP_COUNT` terms. Only a replay saves checkpoints, and it is slow. `offset` changes
#: the state in each step, but reaches a call only in every `put_interval`-th. Rank 1 only
#: survives.
PROGRAM = """
import json, os, pathlib, sys, time, tuplelog
directory = pathlib.Path(sys.argv[1])
settings = json.loads((directory / "settings").read_text())
with tuplelog.open() as process:
    if process.rank == 1:
        process.read(("end",))
        sys.exit(process.finish())
    step, total = json.loads(process.restored_checkpoint or "[0, 0]")
    with open(directory / "starts", "a") as starts:
        print(os.getpid(), step, total, file=starts)
    while step < settings["step_count"]:
        total += process.take(("term", step, int))[2] + settings["offset"]
        step += 1
        if step % settings["put_interval"] == 0:
            process.put(("total", step, total))
        if process.incarnation > 1 and process.is_replaying:
            time.sleep(0.1)
            if process.is_checkpoint_due() or step % 10 == 5:
                process.checkpoint(json.dumps([step, total]).encode())
    print("waiting", flush=True)
    process.read(("end",))
    process.put(("result", total))
"""
STEP_COUNT = 120


class Summation:
    def __init__(self, space: Space, put_interval: int) -> None:
        self.space, self._put_interval = space, put_interval
        self.directory: Path = space.create_directory()
        self.command = create_command(PROGRAM, self.directory)

    def set_offset(self, offset: int) -> None:
        settings = {"step_count": STEP_COUNT, "put_interval": self._put_interval, "offset": offset}
        (self.directory / "settings").write_text(json.dumps(settings))

    def get_starts(self) -> list[list[int]]:
        """Returns the pid, the restored step and the restored total of each incarnation."""
        lines = (self.directory / "starts").read_text().splitlines()
        return [[int(word) for word in line.split()] for line in lines]

    def crash_worker(self, *, kills_agent: bool = False) -> None:
        cluster, pid = self.space.cluster, self.get_starts()[-1][0]
        name = cluster.inspect_process("worker-0")["agent"]
        agents = [node.pid for node in cluster.get_nodes("agent") if node.name == name]
        kill_processes([*agents, pid] if kills_agent else [pid])
        assert poll_until(lambda: self.get_starts()[-1][0] != pid, 60), "no worker started"
        cluster.start()

    def verify_result(self) -> None:
        with self.space.open("end") as process:
            process.put(("end",))
        self.space.wait_for_job()
        steps = range(self._put_interval, STEP_COUNT + 1, self._put_interval)
        expected = [("total", step, sum(range(step))) for step in steps]
        assert self.space.read_all(("total", int, int)) == expected
        assert self.space.read_all(("result", int)) == [("result", sum(range(STEP_COUNT)))]


@contextlib.contextmanager
def start_summation(space: Space, put_interval: int, *options: str) -> Iterator[Summation]:
    """Yields a job whose log has every step, and verifies its result at the end of the block."""
    with space.start_own_cluster("--agents", "3", "--lease", "3s", "--", *SERVER_OPTIONS) as space:
        job = Summation(space, put_interval)
        job.set_offset(0)
        space.submit_job("-n", "2", "--max-failures", "1", *options, *job.command)
        with space.open("producer") as producer:
            producer.put_many([("term", step, step) for step in range(STEP_COUNT)])
        space.wait_for_output("waiting", 1)
        try:
            yield job
            job.verify_result()
        except Exception as error:
            error.add_note(f"pid, step and total of each start: {job.get_starts()}")
            raise


def test_crashes_during_replays(space: Space) -> None:
    """A further crash restores the copy of a replay."""
    generator = random.Random(1)
    with start_summation(space, 1, "--standby") as job:
        for kills_agent in (False, False, True, True, False):
            job.crash_worker(kills_agent=kills_agent)
            time.sleep(generator.uniform(2, 3))
        steps = [step for _, step, _ in job.get_starts()]
        assert 0 < steps[2] < STEP_COUNT, f"the second crash restored no copy of a replay: {steps}"


def test_checkpoint_of_diverging_replay(space: Space) -> None:
    """One replay drifts, as on a faulty machine. It saves checkpoints before the log shows that."""
    with start_summation(space, STEP_COUNT // 2) as job:
        job.set_offset(1)
        job.crash_worker()
        job.set_offset(0)
        job.space.wait_for_output("DivergenceError", 1)


def test_checkpoint_of_changed_program(space: Space) -> None:
    with start_summation(space, STEP_COUNT // 2) as job:
        job.space.control_job("suspend", "--timeout", "0s")
        job.set_offset(1)
        job.space.control_job("resume")
        assert "DivergenceError" in job.space.wait_for_job(1)
        job.set_offset(0)
        job.space.control_job("resume")


def test_checkpoint_of_read_only_replay(space: Space) -> None:
    with start_summation(space, STEP_COUNT // 2) as job:
        job.set_offset(1)
        result = job.space.cluster.run("process", "replay", "worker-0", *job.command)
        assert "DivergenceError" in result.stderr, result
        job.set_offset(0)
        job.space.cluster.run_checked("process", "restart", "worker-0")


def test_replay_is_kept_when_a_launcher_hides_the_kill(cluster: Cluster) -> None:
    """A shell exits with the signal number, as `mpiexec` does."""
    program = """
    import os, signal, time, tuplelog
    with tuplelog.open() as process:
        first_step = int(bytes(process.restored_checkpoint or b"0"))
        with open("starts", "a") as file:
            print(first_step, file=file)
        for step in range(first_step, 12):
            if (process.incarnation, step) in [(1, 10), (2, 8)]:
                os.kill(os.getpid(), signal.SIGKILL)
            process.put(("result", step))
            if process.incarnation == 2:
                time.sleep(1)
                process.checkpoint(str(step + 1).encode())
    """
    cluster.start("--agents", "3")
    space = Space(cluster, "job")
    script = '"$@"; exit $(($? % 128))'
    space.submit_job("--", "sh", "-c", script, "sh", *create_command(program)[1:])
    assert wait_until(lambda: space.read_lines("starts")[2:], 150)[0] != "0"
