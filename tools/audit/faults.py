"""The fault schedule. A disk is damaged only while the cluster is healthy, so it is a minority."""

import contextlib
import json
import random
import shutil
import signal
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import permutations
from pathlib import Path

from audit.cluster import (
    COMMAND_TIMEOUT_SECONDS,
    LOG_KINDS,
    Cluster,
    Node,
    copy_directory,
    corrupt_files,
    drop_packets,
    is_running,
    kill_processes,
    pause_processes,
    select_link,
    send_signal,
    throttle_process,
    wait_until,
)
from audit.history import Interval
from audit.parameters import TAKER_COUNT

SPACE = "audit"
#: Longer than the default lease of 10 s.
LEASE_EXPIRY_SECONDS = 13
#: For a machine to be heard again, and for the last of its standbys to start.
RECONNECTION_SECONDS = 5
#: Half of the silence that starts a standby.
MIN_STANDBY_STALL_SECONDS = 0.5
TAKER_NAMES = [f"taker-{rank}" for rank in range(TAKER_COUNT)]


def parse_pid(log_path: Path) -> int:
    return int(log_path.stem.rpartition(".")[2])


class FaultInjector:
    def __init__(self, cluster: Cluster, history_directory: Path, seed: int) -> None:
        self.failure_times: dict[int, float] = {}
        self.outages: list[Interval] = []
        #: The address of each machine that lost packets or was briefly silent, and when.
        self.impairments: list[tuple[str, Interval]] = []
        self._cluster, self._history_directory = cluster, history_directory
        self._random = random.Random(seed)

    def get_schedule(self) -> list[Callable[[], None]]:
        return [
            self.kill_workers,
            self.kill_server,
            self.pause_server,
            self.kill_rack,
            self.cut_off_machine,
            self.partition_servers,
            self.degrade_links,
            self.kill_agent,
            self.restart_servers_rapidly,
            self.drain_server,
            self.declare_server_lost,
            self.wipe_disk,
            self.restore_old_disk,
            self.kill_all_servers,
            self.restart_suspended_cluster,
            self.corrupt_disk,
            self.pause_takers,
            self.degrade_client_links,
            self.throttle_server,
            self.corrupt_different_logs,
            self.pause_holders,
            self.kill_holders,
        ]

    def get_short_schedule(self) -> list[Callable[[], None]]:
        return [
            self.kill_workers,
            self.kill_rack,
            self.partition_servers,
            self.kill_all_servers,
            self.restart_suspended_cluster,
        ]

    def get_standby_schedule(self) -> list[Callable[[], None]]:
        return [
            self.kill_workers,
            self.silence_machines,
            self.kill_rack,
            self.interrupt_promotions,
            self.partition_servers,
            self.pause_holders,
            self.cut_off_machine,
            self.kill_agent,
            self.kill_holders,
            self.interrupt_promotions,
            self.kill_all_servers,
            self.restart_suspended_cluster,
            self.silence_machines,
        ]

    def get_model_schedule(self) -> list[Callable[[], None]]:
        return [
            self.kill_models,
            self.interrupt_resumes,
            self.degrade_machine,
            self.kill_models,
            self.kill_rack,
            self.silence_machines,
            self.kill_holders,
            self.kill_models,
            self.restart_servers_rapidly,
            self.interrupt_resumes,
            self.pause_holders,
            self.degrade_machine,
            self.kill_all_servers,
            self.kill_models,
        ]

    def kill_models(self) -> None:
        """Kills the workers with large checkpoints or logs, and their successors as they open."""
        for _ in range(8):
            name = f"{self._random.choice(['model', 'model', 'array'])}-{self._random.randrange(3)}"
            for delay_limit_seconds in (0.1, 0.3, 1.5):
                self._kill_process(name)
                time.sleep(self._random.uniform(0, delay_limit_seconds))

    def interrupt_resumes(self) -> None:
        """Suspends without checkpoints, and kills workers and a server at the barrier."""
        for _ in range(2):
            with self._replace_all_workers():
                self._cluster.run_checked("job", "suspend", SPACE, "--timeout", "0s")
                wait_until(lambda: not self._find_workers(), COMMAND_TIMEOUT_SECONDS)
            self._cluster.run_checked("job", "resume", SPACE)
            self._kill_process("array-0")
            self.kill_server()

    def degrade_machine(self) -> None:
        """One machine loses packets for longer than the lease. Only stalled workers may move."""
        agent, percent = self._choose_busy_agent(), self._random.choice([25, 60])
        start_time, loss = time.monotonic(), f"numgen random mod 100 < {percent}"
        with drop_packets(f"ip saddr {agent.ip} {loss}", f"ip daddr {agent.ip} {loss}"):
            time.sleep(LEASE_EXPIRY_SECONDS)
        time.sleep(RECONNECTION_SECONDS)
        self.impairments.append(
            (agent.ip, Interval(start_time, time.monotonic() + RECONNECTION_SECONDS))
        )

    def kill_workers(self, count: int = 12) -> None:
        """Kills one role twice in a row, so that the second kill tends to interrupt a replay.

        Two takers die with it. They are chosen separately, because they outnumber the rest.
        """
        for _ in range(count // 2):
            others = sorted(set(self._find_workers().values()) - set(TAKER_NAMES))
            names = [self._random.choice(others), *self._random.sample(TAKER_NAMES, 2)]
            for _ in range(2):
                pids = [pid for pid, owner in self._find_workers().items() if owner in names]
                self._mark_failed(pids)
                kill_processes(pids)
                time.sleep(self._random.uniform(0.15, 0.6))

    def kill_server(self) -> None:
        kill_processes([self._choose_node("server").pid])
        self.kill_workers(6)
        self._cluster.start()

    def pause_server(self) -> None:
        with pause_processes([self._choose_node("server").pid]):
            self.kill_workers(8)

    def kill_rack(self) -> None:
        agent = self._choose_busy_agent()
        servers = [node for node in self._cluster.get_nodes("server") if node.rack == agent.rack]
        kill_processes(node.pid for node in [agent, *servers])
        workers = self._find_workers(agent.ip)
        self._mark_failed(workers)
        kill_processes(workers)
        time.sleep(LEASE_EXPIRY_SECONDS)
        self._cluster.start()

    def cut_off_machine(self) -> None:
        """Its workers outlive their lease, and return beside their successors."""
        agent = self._choose_busy_agent()
        # A running agent would kill them before they could make a call.
        with pause_processes([agent.pid]):
            with drop_packets(f"ip saddr {agent.ip}", f"ip daddr {agent.ip}"):
                time.sleep(1)
                self._mark_failed(self._find_workers(agent.ip), time.monotonic() - 1)
                time.sleep(LEASE_EXPIRY_SECONDS - 1)
            time.sleep(3)

    def partition_servers(self) -> None:
        """Clients reach every server, and no server reaches another."""
        pairs = permutations(self._cluster.get_nodes("server"), 2)
        with drop_packets(*(f"ip saddr {a.ip} ip daddr {b.ip}" for a, b in pairs)):
            start_time = time.monotonic()
            time.sleep(4)
            self.outages.append(Interval(start_time, time.monotonic()))

    def degrade_links(self) -> None:
        """One server receives nothing from its peers, and another loses 15% of its packets."""
        isolated, lossy, *others = self._random.sample(self._cluster.get_nodes("server"), 5)
        selectors = [f"ip saddr {node.ip} ip daddr {isolated.ip}" for node in [lossy, *others]]
        with drop_packets(*selectors, f"ip saddr {lossy.ip} numgen random mod 100 < 15"):
            self.kill_workers(10)

    def kill_agent(self) -> None:
        """Its workers must outlive the lease without a restart."""
        kill_processes([self._choose_busy_agent().pid])
        time.sleep(LEASE_EXPIRY_SECONDS)
        self._cluster.start()

    def restart_servers_rapidly(self) -> None:
        """Kills up to a majority, before the previous ones have caught up."""
        for _ in range(10):
            servers = self._cluster.get_nodes("server")
            victims = self._random.sample(servers, self._random.randint(1, 3))
            kill_processes(node.pid for node in victims)
            self.kill_workers(2)
            self._cluster.start()

    def drain_server(self) -> None:
        """Kills another server while the replicas move."""
        drained, victim = self._random.sample(self._cluster.get_nodes("server"), 2)
        self._cluster.wait_until_healthy()
        self._cluster.run_checked("node", "drain", drained.name)
        kill_processes([victim.pid])
        self.kill_workers(4)
        self._cluster.start()
        self._cluster.run_checked("node", "drain", drained.name, "--wait")
        self._cluster.run_checked("node", "activate", drained.name)

    def declare_server_lost(self) -> None:
        """It returns with its outdated replicas after they have been rebuilt."""
        server = self._stop_one_healthy_server()
        self.kill_workers(10)
        self._cluster.run_checked("node", "declare-lost", server.name)
        self._cluster.wait_until_healthy()
        self._cluster.start()
        self._cluster.run_checked("node", "activate", server.name)

    def wipe_disk(self) -> None:
        server = self._stop_one_healthy_server()
        shutil.rmtree(server.data_directory)
        self._cluster.start()
        self.kill_workers(4)

    def restore_old_disk(self) -> None:
        """Offers a majority that lacks acknowledged calls: the old disk and a server that lags."""
        server = self._stop_one_healthy_server()
        copy = self._cluster.directory / "old-disk"
        copy_directory(server.data_directory, copy)
        self._cluster.start()
        self._cluster.wait_until_healthy()
        nodes = {node.name: node for node in self._cluster.get_nodes("server")}
        server = nodes.pop(server.name)
        lagging, *current = self._random.sample(list(nodes.values()), len(nodes))
        with pause_processes([lagging.pid]):
            time.sleep(3)
            send_signal((node.pid for node in current), signal.SIGSTOP)
            kill_processes([server.pid])
        shutil.rmtree(server.data_directory)
        copy.rename(server.data_directory)
        with ThreadPoolExecutor() as executor:
            restart = executor.submit(self._cluster.start)
            time.sleep(4)
            send_signal((node.pid for node in current), signal.SIGCONT)
            restart.result()

    def kill_all_servers(self) -> None:
        self._cluster.wait_until_healthy()
        kill_processes(node.pid for node in self._cluster.get_nodes("server"))
        self.kill_workers(2)
        self._cluster.start()

    def restart_suspended_cluster(self) -> None:
        """The end of a batch allocation. The machines of the next one have no rollback markers."""
        with self._replace_all_workers():
            self._cluster.run_checked("job", "suspend", SPACE, "--timeout", "2s")
            self._cluster.stop()
            for server in self._cluster.get_nodes("server"):
                server.remove_rollback_markers()
        self._cluster.start()
        self._cluster.run_checked("job", "resume", SPACE)

    def corrupt_disk(self) -> None:
        """Overwrites bytes under a running server, makes it serve replays, and restarts it."""
        self._cluster.wait_until_healthy()
        server = self._choose_node("server")
        corrupt_files(server.data_directory.rglob("*"), self._random)
        self.kill_workers(10)
        kill_processes([server.pid])
        self._cluster.start()

    def pause_takers(self) -> None:
        """Pauses shorter and longer than a parked attempt lasts. Some takers die meanwhile."""
        for seconds in (0.3, 0.9, 1.1, 3):
            takers = [pid for pid, name in self._find_workers().items() if name in TAKER_NAMES]
            paused = self._random.sample(takers, len(takers) // 4)
            with pause_processes(paused):
                time.sleep(seconds)
                self._mark_failed(paused[:3])
                kill_processes(paused[:3])
            time.sleep(1)

    def degrade_client_links(self) -> None:
        """Only the workers and agents lose packets to one server, first 30% and then all."""
        server = self._choose_node("server")
        agents = self._cluster.get_nodes("agent")
        selectors = [text for agent in agents for text in select_link(agent.ip, server.ip)]
        with drop_packets(*(f"{selector} numgen random mod 100 < 30" for selector in selectors)):
            self.kill_workers(12)
        with drop_packets(*selectors):
            self.kill_workers(12)
            time.sleep(3)

    def throttle_server(self) -> None:
        """The servers that forward calls for it hang or die, and so do the callers."""
        self._cluster.wait_until_healthy()
        slow, killed, *others = self._random.sample(self._cluster.get_nodes("server"), 5)
        with throttle_process(slow.pid):
            time.sleep(6)
            for server in others:
                with pause_processes([server.pid]):
                    self.kill_workers(2)
            kill_processes([killed.pid])
            self.kill_workers(6)
        self._cluster.start()

    def corrupt_different_logs(self) -> None:
        """Damages a majority of the servers at once, but only one replica of each shard."""
        self._cluster.wait_until_healthy()
        servers = self._random.sample(self._cluster.get_nodes("server"), len(LOG_KINDS))
        kill_processes(node.pid for node in servers)
        for server, kind in zip(servers, LOG_KINDS, strict=True):
            corrupt_files(server.data_directory.glob(f"*/{kind}-*/*"), self._random)
        self._cluster.start()
        self.kill_workers(6)

    def pause_holders(self) -> None:
        """Two agents miss checkpoints, and offer their stale copies to the next recoveries."""
        agents = self._random.sample(self._cluster.get_nodes("agent"), 2)
        with pause_processes([node.pid for node in agents]):
            time.sleep(4)
            self.kill_workers(4)
        self.kill_workers()

    def kill_holders(self) -> None:
        """Every peer checkpoint of the killed workers is lost."""
        kill_processes(node.pid for node in self._cluster.get_nodes("agent"))
        self.kill_workers(6)
        self._cluster.start()

    def silence_machines(self) -> None:
        """Each machine returns at about the time at which its standbys are promoted."""
        for agent in self._cluster.get_nodes("agent"):
            with self._silence_machine(agent):
                time.sleep(self._random.uniform(1, 4))
            time.sleep(1)

    def interrupt_promotions(self) -> None:
        """Kills the control leader and half of the standbys, soon after those have started."""
        for _ in range(3):
            self._cluster.wait_until_healthy()
            shards, servers = (
                self._cluster.get_status()["shards"],
                self._cluster.get_nodes("server"),
            )
            old_workers = self._find_workers().keys()
            with self._silence_machine(self._choose_busy_agent()):
                time.sleep(self._random.uniform(1.5, 3.5))
                kill_processes(node.pid for node in servers if node.name == shards[0]["leader"])
                victims = sorted(self._find_workers().keys() - old_workers)[::2]
                self._mark_failed(victims)
                kill_processes(victims)
                time.sleep(self._random.uniform(0, 3))
            self._cluster.start()

    def kill_everything(self) -> None:
        """Leaves the cluster stopped."""
        nodes = [*self._cluster.get_nodes("agent"), *self._cluster.get_nodes("server")]
        start_time = time.monotonic()
        kill_processes(node.pid for node in nodes)
        # A worker that an agent had just started has no history file yet.
        time.sleep(3)
        workers = self._find_workers()
        self._mark_failed(workers, start_time)
        kill_processes(workers)

    @contextlib.contextmanager
    def _silence_machine(self, agent: Node) -> Iterator[None]:
        """The machine first loses one server, so that its batches are left partly applied."""
        start_time = time.monotonic()
        with drop_packets(*select_link(agent.ip, self._choose_node("server").ip)):
            time.sleep(0.3)
        with drop_packets(f"ip saddr {agent.ip}", f"ip daddr {agent.ip}"):
            yield
        end_time = time.monotonic() + RECONNECTION_SECONDS
        self.impairments.append((agent.ip, Interval(start_time, end_time)))

    @contextlib.contextmanager
    def _replace_all_workers(self) -> Iterator[None]:
        start_time = time.monotonic()
        workers, old_logs = self._find_workers(), set(self._history_directory.iterdir())
        yield
        new_logs = set(self._history_directory.iterdir()) - old_logs
        self._mark_failed([*workers, *map(parse_pid, new_logs)], start_time)

    def _kill_process(self, name: str) -> None:
        """Waits until the process `name` has a worker, and kills it."""
        wait_until(lambda: name in self._find_workers().values(), COMMAND_TIMEOUT_SECONDS)
        pids = [pid for pid, owner in self._find_workers().items() if owner == name]
        self._mark_failed(pids)
        kill_processes(pids)

    def _stop_one_healthy_server(self) -> Node:
        self._cluster.wait_until_healthy()
        server = self._choose_node("server")
        kill_processes([server.pid])
        return server

    def _choose_node(self, role: str) -> Node:
        return self._random.choice(self._cluster.get_nodes(role))

    def _choose_busy_agent(self) -> Node:
        return max(self._cluster.get_nodes("agent"), key=lambda a: len(self._find_workers(a.ip)))

    def _find_workers(self, ip: str | None = None) -> dict[int, str]:
        """Returns the process names of the running workers, by pid."""
        workers = {}
        for path in self._history_directory.iterdir():
            if is_running(parse_pid(path)):
                with path.open() as file:
                    line = file.readline()
                if line and ip in (None, (start := json.loads(line))["ip"]):
                    workers[start["pid"]] = start["process"]
        return workers

    def _mark_failed(self, pids: Iterable[int], failure_time: float | None = None) -> None:
        for pid in pids:
            self.failure_times.setdefault(pid, failure_time or time.monotonic())
