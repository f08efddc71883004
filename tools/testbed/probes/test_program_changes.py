"""Programs that change in an outage, suspensions of idle workers, and replaced workers."""

import contextlib
import shutil
import time
from collections.abc import Callable, Iterator

from testbed.cluster import Cluster
from testbed.processes import kill_processes, pause_processes
from testbed.space import SERVER_OPTIONS, Space, create_command
from testbed.waiting import poll_until

LEASE_SECONDS = 4
#: The last rank has logged its version, and the new one is slow to repeat that call. The logs of
#: the others are empty, and rank 0 has finished.
VERSIONED_PROGRAM = """
import os, pathlib, sys, time, tuplelog
directory = pathlib.Path(sys.argv[1])
version = (directory / "version").read_text()
with tuplelog.open() as process:
    if process.rank > 0:
        (directory / f"{process.rank}.pid").write_text(str(os.getpid()))
        if process.rank == process.size - 1:
            time.sleep(2 if version == "new" else 0)
            process.put(("version", version))
        elif process.restored_checkpoint is None:
            process.checkpoint(b"", wait=True)
        print("waiting", flush=True)
        while not (directory / "gate").exists():
            time.sleep(0.1)
    process.put(("done", process.rank, version))
"""
RANK_COUNT = 5
#: Only rank 0 has a log. The new version pauses at one of four points before it diverges.
SLOW_PROGRAM = """
import os, sys, time, tuplelog
version, pause_index = sys.argv[1], int(sys.argv[2])
def pause(index):
    time.sleep(40 if (version, index) == ("new", pause_index) else 0)
if os.environ["TUPLELOG_RANK"] == "0":
    pause(0)
    process = tuplelog.open()
    pause(1)
    process.put(("first",))
    pause(2)
    process.put(("second", version if pause_index < 3 else "old"))
    pause(3)
    process.put(("third", version))
else:
    process = tuplelog.open()
    version == "new" and process.put(("done", version))
print("waiting", flush=True)
time.sleep(1000)
"""

#: Rank 0 is blocked, rank 1 idle after its checkpoint, and rank 2 blocked without a checkpoint.
IDLE_PROGRAM = """
import os, sys, time, tuplelog
with tuplelog.open() as process:
    print("restored", process.restored_checkpoint, flush=True)
    term = process.restored_checkpoint or process.take(("term", process.rank, bytes))[2]
    if process.rank < 2 and process.restored_checkpoint is None:
        process.checkpoint(term)
    print("waiting", flush=True)
    while process.rank == 1 and not os.path.exists(sys.argv[1]):
        time.sleep(0.1)
    process.barrier()
    process.put(("result", process.rank, term))
"""
#: Rank 0 computes for long after each restore and each checkpoint, while the others are blocked.
COOPERATIVE_PROGRAM = """
import sys, time, tuplelog
with tuplelog.open() as process:
    step = int(process.restored_checkpoint or 0)
    while step < int(sys.argv[2]):
        print("computing", flush=True)
        time.sleep(0 if process.rank else 4)
        process.allreduce(float(sys.argv[1]))
        step += 1
        if process.allreduce(int(process.is_suspend_requested()), "max"):
            process.suspend(b"%d" % step)
        process.checkpoint(b"%d" % step)
"""
FINISHING_PROGRAM = """
import os, pathlib, sys, time, tuplelog
directory = pathlib.Path(sys.argv[1])
with tuplelog.open() as process:
    (directory / f"{process.rank}.pid").write_text(str(os.getpid()))
    print("waiting", flush=True)
    while not (directory / "gate").exists():
        time.sleep(0.005)
    time.sleep(process.rank * float(sys.argv[2]))
time.sleep(1.5)
(directory / f"{process.rank}.result").touch()
"""


@contextlib.contextmanager
def start_cluster(space: Space, *options: str) -> Iterator[Space]:
    options = ("--agents", "3", "--lease", f"{LEASE_SECONDS}s", *options, "--", *SERVER_OPTIONS)
    with space.start_own_cluster(*options) as own_space:
        yield own_space


def get_pids(cluster: Cluster, *roles: str) -> list[int]:
    return [node.pid for role in roles for node in cluster.get_nodes(role)]


def replace_lost_program(
    space: Space,
    stop: Callable[[Cluster, list[int]], object],
    start: Callable[[Cluster], object] = Cluster.start,
    job_options: tuple[str, ...] = (),
    slot_count: int = RANK_COUNT,
) -> None:
    """`stop` gets the pids of the workers. The program changes on disk before `start`."""
    with start_cluster(space, "--slots", str(slot_count)) as space:
        directory = space.create_directory()
        (directory / "version").write_text("old")
        options = ["-n", str(RANK_COUNT), "--max-failures", "1", *job_options]
        options += ["--program-file", str(directory / "version")]
        space.submit_job(*options, *create_command(VERSIONED_PROGRAM, directory))
        space.wait_for_output("waiting", RANK_COUNT - 1)
        space.wait_for_tuples(("done", 0, "old"), 1)
        time.sleep(1)
        (directory / "version").write_text("new")
        stop(space.cluster, [int(path.read_text()) for path in directory.glob("*.pid")])
        (directory / "gate").touch()
        start(space.cluster)
        space.wait_for_job(1)
        assert "ProgramChanged" in space.control_job("events")
        assert (tuples := space.read_all(("done", int, "new"))) == [], f"committed {tuples}"
        (directory / "version").write_text("old")
        space.control_job("resume")
        space.wait_for_job()
        assert space.read_all(("done", int, str)) == [("done", r, "old") for r in range(RANK_COUNT)]


def kill_cluster(cluster: Cluster, worker_pids: list[int]) -> None:
    kill_processes([*get_pids(cluster, "server", "agent"), *worker_pids])


def test_pin_after_cluster_stop(space: Space) -> None:
    """The pin protects a job whose cluster was stopped."""
    replace_lost_program(space, lambda cluster, _: cluster.stop())


def test_pin_after_cluster_crash(space: Space) -> None:
    replace_lost_program(space, kill_cluster, job_options=("--standby",))


def start_new_machines(cluster: Cluster) -> None:
    for node in cluster.get_nodes("agent"):
        shutil.rmtree(node.data_directory)
    for node in cluster.get_nodes("server"):
        node.remove_rollback_markers()
    cluster.start()


def test_pin_on_new_machines(space: Space) -> None:
    replace_lost_program(space, kill_cluster, start_new_machines, job_options=("--standby",))


def test_pin_with_few_slots(space: Space) -> None:
    """The job has more workers than one agent has slots."""
    replace_lost_program(space, kill_cluster, start_new_machines, slot_count=2)


def test_pin_with_late_machine(space: Space) -> None:
    """The machine of the only rank with a log returns after its lease."""
    commands: list[list[str]] = []

    def stop(cluster: Cluster, worker_pids: list[int]) -> None:
        late_name = cluster.inspect_process(f"worker-{RANK_COUNT - 1}")["agent"]
        nodes = [*cluster.get_nodes("server"), *cluster.get_nodes("agent")]
        commands.extend(node.get_command() for node in nodes if node.name != late_name)
        kill_cluster(cluster, worker_pids)

    def start(cluster: Cluster) -> None:
        pids = [cluster.start_node("early", command) for command in commands]
        time.sleep(3 * LEASE_SECONDS)
        kill_processes(pids)
        cluster.start()

    replace_lost_program(space, stop, start, job_options=("--standby",))


def kill_worker_machines(cluster: Cluster, worker_pids: list[int]) -> None:
    kill_processes([*get_pids(cluster, "agent"), *worker_pids])


def test_pin_after_reboot_of_agents(space: Space) -> None:
    replace_lost_program(space, kill_worker_machines)


def test_pin_after_loss_of_agents(space: Space) -> None:
    def start_late(cluster: Cluster) -> None:
        time.sleep(3 * LEASE_SECONDS)
        cluster.start()

    replace_lost_program(space, kill_worker_machines, start_late)


def test_pin_after_loss_of_workers(space: Space) -> None:
    replace_lost_program(space, lambda _, worker_pids: kill_processes(worker_pids))


def test_barrier_with_slow_replays(space: Space) -> None:
    """The barrier has no timeout. The divergence comes 40 s late, before or after `open`."""
    spaces = [Space(space.cluster, f"slow-{index}") for index in range(4)]
    for index, own in enumerate(spaces):
        command = create_command(SLOW_PROGRAM, "old", index)
        own.submit_job("-n", "2", "--max-failures", "1", *command)
        own.wait_for_output("waiting", 2)
        own.control_job("suspend", "--timeout", "0s")
        own.control_job(
            "update", *(argument if argument != "old" else "new" for argument in command)
        )
        own.control_job("resume")
    for own in spaces:
        assert "DivergenceError" in own.wait_for_job(1)
    tuples = [own.read_all(("done", str)) for own in spaces]
    assert not any(tuples), f"committed {tuples}"


def test_barrier_with_missing_slots(space: Space) -> None:
    """Five independent processes continue in two slots, after a changed program has failed."""
    with space.start_own_cluster("--agents", "3", "--slots", "2", "--spare-slots", "0") as space:
        directory = space.create_directory()
        (directory / "version").write_text("old")
        options = ["-n", str(RANK_COUNT), "--max-failures", "1"]
        space.submit_job(*options, *create_command(VERSIONED_PROGRAM, directory))
        space.wait_for_output("waiting", RANK_COUNT - 1)
        space.control_job("suspend", "--timeout", "0s")
        for node in space.cluster.get_nodes("agent")[1:]:
            space.cluster.run_checked("node", "drain", "--agent", node.name)
        (directory / "gate").touch()
        for version, expected_status in (("new", 1), ("old", 0)):
            (directory / "version").write_text(version)
            space.control_job("resume")
            space.wait_for_job(expected_status)
        assert space.read_all(("done", int, str)) == [("done", r, "old") for r in range(RANK_COUNT)]


def test_no_barrier_for_survivors(space: Space) -> None:
    """Every server restarts while the workers are paused, and one worker is killed."""
    with start_cluster(space) as space:
        directory = space.create_directory()
        (directory / "version").write_text("old")
        space.submit_job("-n", str(RANK_COUNT), *create_command(VERSIONED_PROGRAM, directory))
        space.wait_for_output("waiting", RANK_COUNT - 1)
        pids = [int(path.read_text()) for path in directory.glob("*.pid")]
        with pause_processes(pids):
            kill_processes([*get_pids(space.cluster, "server"), pids[0]])
            space.cluster.start()
            time.sleep(2 * LEASE_SECONDS)
        (directory / "gate").touch()
        start_time = time.monotonic()
        assert space.wait_for_job().count("waiting") == RANK_COUNT, "a survivor was restarted"
        assert (seconds := time.monotonic() - start_time) < 20, f"it took {seconds} s"


def test_suspension_of_idle_workers(space: Space) -> None:
    """A suspension awaits no idle or blocked worker."""
    with start_cluster(space) as space:
        gate = space.create_directory() / "gate"
        space.submit_job("-n", "3", *create_command(IDLE_PROGRAM, gate))
        terms = [("term", rank, b"term-%d" % rank) for rank in range(3)]
        with space.open() as producer:
            producer.put_many(terms)
        for round_count in (1, 2):
            space.wait_for_output("waiting", 3 * round_count)
            start_time = time.monotonic()
            space.control_job("suspend", "--timeout", "50s")
            assert (seconds := time.monotonic() - start_time) < 20, f"it took {seconds} s"
            space.cluster.stop()
            for node in space.cluster.get_nodes("agent"):
                shutil.rmtree(node.data_directory)
            space.cluster.start()
            space.control_job("resume")
        gate.touch()
        output = space.wait_for_job()
        assert output.count("restored b'term-0'") == output.count("restored b'term-1'") == 2, output
        assert space.read_all(("result", int, bytes)) == [("result", *term[1:]) for term in terms]


def test_suspension_of_cooperative_workers(space: Space) -> None:
    """Each suspension finds rank 0 without a call since its checkpoint, or since its restore."""
    space.submit_job("-n", "3", *create_command(COOPERATIVE_PROGRAM, 0, 100))
    space.wait_for_output("computing", 6)
    for version in (1, 2, 3):
        time.sleep(1)
        space.control_job("suspend")
        output_count = space.control_job("logs").count("computing")
        space.control_job("branch", f"{space.name}-{version}")
        space.control_job("update", *create_command(COOPERATIVE_PROGRAM, version, 100))
        space.control_job("resume")
        space.wait_for_output("computing", output_count + 3)
    space.control_job("cancel")


def test_finish_during_replacement(space: Space) -> None:
    """The ranks finish in turn while they are replaced. Each writes a file afterwards."""
    count = 12

    def restart_processes(space: Space) -> None:
        for rank in reversed(range(count)):
            space.cluster.run("process", "restart", "--space", space.name, f"worker-{rank}")

    def suspend_job(space: Space) -> None:
        space.cluster.run("job", "suspend", space.name, "--timeout", "0s")
        space.cluster.run("job", "resume", space.name)

    def drain_agent(space: Space) -> None:
        name = space.cluster.get_nodes("agent")[0].name
        space.cluster.run_checked("node", "drain", "--agent", name, "--wait")
        space.cluster.run_checked("node", "activate", name)

    def finish_job(space: Space, replace: Callable[[Space], None]) -> None:
        directory = space.create_directory()
        space.submit_job("-n", str(count), *create_command(FINISHING_PROGRAM, directory, 0.04))
        space.wait_for_output("waiting", count)
        (directory / "gate").touch()
        time.sleep(0.1)
        replace(space)
        space.wait_for_job()
        is_written = poll_until(lambda: len(list(directory.glob("*.result"))) == count, 10)
        assert is_written, f"{space.name}: {sorted(p.name for p in directory.glob('*.result'))}"

    with start_cluster(space) as space:
        for replace in (restart_processes, suspend_job, drain_agent):
            finish_job(Space(space.cluster, replace.__name__), replace)


def test_finish_after_lease(space: Space) -> None:
    """The worker returns before its agent, and before its replacement has opened the process."""
    with start_cluster(space) as space:
        directory = space.create_directory()
        _, *command = create_command(FINISHING_PROGRAM, directory, 0)
        script = 'test -e "$0/gate" && sleep 6; exec "$@"'
        space.submit_job("--", "sh", "-c", script, str(directory), *command)
        space.wait_for_output("waiting", 1)
        name = space.cluster.inspect_process("worker-0")["agent"]
        with pause_processes([n.pid for n in space.cluster.get_nodes("agent") if n.name == name]):
            with pause_processes([int((directory / "0.pid").read_text())]):
                (directory / "gate").touch()
                assert poll_until(
                    lambda: space.cluster.inspect_process("worker-0")["agent"] not in (name, None),
                    30,
                )
            time.sleep(0.7)
        space.wait_for_job()
        assert poll_until((directory / "0.result").exists, 10), "the code after finish did not run"
