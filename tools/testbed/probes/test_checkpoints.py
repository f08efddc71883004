"""Peer checkpoints that are lost, stale, or from a history that a restore has discarded."""

import contextlib
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from testbed.cluster import Cluster, Node, copy_directory
from testbed.processes import kill_processes, pause_processes
from testbed.space import SERVER_OPTIONS, Space
from testbed.waiting import poll_until, wait_until

#: Until a report, its calls do not depend on the terms, so no call hash can reveal a wrong state.
PROGRAM = """
import os, pathlib, sys, tuplelog
process = tuplelog.open()
state = (process.restored_checkpoint or b"").decode()
with open(sys.argv[1], "a") as file:
    file.write(f"{os.getpid()}:{state}\\n")
while True:
    _, term = process.take(("term", str))
    if term == "report":
        process.put(("state", state))
        continue
    state += term
    if term.isupper():
        process.checkpoint(state.encode(), wait=term == "D")
"""


class Accumulator(contextlib.ExitStack):
    """A cluster with one worker that joins terms, and checkpoints after each upper-case one.

    It waits for the checkpoint only after a `D`.
    """

    def __init__(self, space: Space, *options: str) -> None:
        super().__init__()
        self.cluster = Cluster(space.cluster.directory.with_name(space.name))
        self.cluster.start("--agents", "3", "--lease", "5s", "--", *SERVER_OPTIONS)
        self.callback(self.cluster.stop)
        self.space, self._options = Space(self.cluster, space.name), options
        self._starts_path = self.cluster.directory / "starts"
        self._starts_path.touch()

    def submit_job(self) -> None:
        command = [*self._options, "--", sys.executable, "-c", PROGRAM, str(self._starts_path)]
        self.cluster.run_checked("run", "--detach", "--space", self.space.name, *command)

    def get_last_start(self) -> tuple[int, str]:
        """Returns the pid of the newest worker, and the state that it restored."""
        pid, state = self._starts_path.read_text().splitlines()[-1].split(":")
        return int(pid), state

    def inspect_process(self) -> dict[str, Any]:
        return self.cluster.inspect_process("worker-0")

    def partition_agents(self) -> tuple[Node, list[Node]]:
        """Returns the agent of the worker, and the others."""
        agents = {node.name: node for node in self.cluster.get_nodes("agent")}
        return agents.pop(self.inspect_process()["agent"]), list(agents.values())

    def add_terms(self, terms: str) -> None:
        with self.space.open(f"producer-{time.monotonic_ns()}") as producer:
            for term in terms:
                producer.put(("term", term))
            is_taken = poll_until(lambda: not producer.try_read(("term", str)), 60)
        assert is_taken, f"the worker takes no terms: {self.inspect_process()}"

    def wait_until_held(self, sequence: int) -> None:
        key = "held_checkpoint_sequence"
        assert poll_until(lambda: self.inspect_process()[key] == sequence, 30), (
            self.inspect_process()
        )

    def restart_worker(self) -> None:
        pid, _ = self.get_last_start()
        kill_processes([pid])
        wait_until(lambda: self.get_last_start()[0] != pid, 60), self.inspect_process()

    def verify_state(self, expected: str) -> None:
        with self.space.open(f"verifier-{time.monotonic_ns()}") as verifier:
            verifier.put(("term", "report"))
            result = verifier.take(("state", str), timeout=60)
        assert result == ("state", expected), f"{result}, not {expected}: {self.inspect_process()}"

    def back_up_servers(self) -> None:
        servers = self.cluster.get_nodes("server")
        with pause_processes([node.pid for node in servers]):
            for node in servers:
                copy_directory(node.data_directory, node.data_directory.with_suffix(".backup"))

    def restore_servers(self, *, keeps_worker: bool = False) -> None:
        """The agents keep running, and keep their copies."""
        servers = self.cluster.get_nodes("server")
        kill_processes(node.pid for node in servers)
        if not keeps_worker:
            kill_processes([self.get_last_start()[0]])
        for node in servers:
            copy_directory(node.data_directory.with_suffix(".backup"), node.data_directory)
            node.remove_rollback_markers()
        self.cluster.start()

    def discard_terms(self, terms: str) -> None:
        """Starts the job, and returns it to the state `aDb` once a holder has `terms` too."""
        self.submit_job()
        self.add_terms("aDb")
        self.space.wait_for_counter("waiter_count", 1)
        self.back_up_servers()
        self.add_terms(terms)
        self.wait_until_held(len("aDb" + terms))
        self.restore_servers()


def test_stale_holders(space: Space) -> None:
    """The holders miss a durable checkpoint, which trims the log behind their copies."""
    with Accumulator(space) as job:
        job.submit_job()
        job.add_terms("aB")
        job.wait_until_held(2)
        job.restart_worker()
        assert job.get_last_start()[1] == "aB", "the peer checkpoint was not used"
        agent, holders = job.partition_agents()
        with pause_processes([node.pid for node in holders]):
            job.add_terms("cDeFg")
            kill_processes([agent.pid, job.get_last_start()[0]])
        job.verify_state("aBcDeFg")
        assert job.get_last_start()[1].startswith("aBcD")


def test_lost_holders(space: Space) -> None:
    """Losing every agent with its files loses only time."""
    with Accumulator(space) as job:
        job.submit_job()
        job.add_terms("aDbCe")
        job.wait_until_held(4)
        time.sleep(3)
        agents = job.cluster.get_nodes("agent")
        kill_processes([*(node.pid for node in agents), job.get_last_start()[0]])
        for node in agents:
            shutil.rmtree(node.data_directory)
        job.cluster.start()
        job.verify_state("aDbCe")


def test_copy_past_the_frontier(space: Space) -> None:
    """A copy ahead of a restored cluster is not used."""
    with Accumulator(space) as job:
        job.discard_terms("xY")
        job.verify_state("aDb")


def test_overtaken_copy(space: Space) -> None:
    """After the restore, the log grows past the sequence number of the discarded checkpoint."""
    with Accumulator(space) as job:
        job.discard_terms("xY")
        job.add_terms("cefg")
        job.restart_worker()
        job.verify_state("aDbcefg")
        kill_processes([job.partition_agents()[0].pid, job.get_last_start()[0]])
        job.verify_state("aDbcefg")


def test_reused_process_id(space: Space) -> None:
    """The backup predates the job, so the next job gets the ids of the discarded one."""
    with Accumulator(space) as job:
        job.back_up_servers()
        job.submit_job()
        job.add_terms("xY")
        job.wait_until_held(2)
        job.restore_servers()
        job.submit_job()
        job.add_terms("abc")
        job.restart_worker()
        job.verify_state("abc")


def test_hidden_copy(space: Space) -> None:
    """The holders return with a discarded checkpoint of a higher incarnation."""
    with Accumulator(space) as job:
        job.submit_job()
        job.add_terms("aDb")
        job.back_up_servers()
        for term in "wxY":
            job.restart_worker()
            job.add_terms(term)
        job.wait_until_held(6)
        agent, holders = job.partition_agents()
        kill_processes([agent.pid])
        with ThreadPoolExecutor() as executor, pause_processes([node.pid for node in holders]):
            old_pid, _ = job.get_last_start()
            restore = executor.submit(job.restore_servers)
            assert poll_until(lambda: job.get_last_start()[0] != old_pid, 60), "no worker started"
            job.add_terms("cefg")
        restore.result()
        for _ in range(3):
            time.sleep(2)
            job.restart_worker()
            job.verify_state("aDbcefg")


def test_standby_on_discarded_copy(space: Space) -> None:
    with Accumulator(space, "--standby") as job:
        job.discard_terms("xY")
        job.add_terms("cefg")
        kill_processes([job.partition_agents()[0].pid, job.get_last_start()[0]])
        job.verify_state("aDbcefg")


def test_copy_at_the_frontier(space: Space) -> None:
    """The backup has the take before the checkpoint, but as a waiter without a result."""
    with Accumulator(space) as job:
        job.discard_terms("Y")
        job.verify_state("aDb")


def test_worker_outlives_restore(space: Space) -> None:
    """The restore returns two terms to the space that the running worker has already added."""
    with Accumulator(space) as job:
        job.submit_job()
        job.add_terms("aDb")
        with pause_processes([job.get_last_start()[0]]), job.space.open() as producer:
            producer.put_many([("term", term) for term in "cef"])
            job.back_up_servers()
        job.verify_state("aDbcef")
        job.restore_servers(keeps_worker=True)
        job.verify_state("aDbcef")
