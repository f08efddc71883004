"""Groups of several jobs and launches in one space, and corrections of random mismatches."""

import contextlib
import json
import random
import time
from itertools import product
from typing import Any

import tuplelog
from testbed.processes import kill_processes, pause_processes
from testbed.space import SERVER_OPTIONS, Space, create_command, fork_client

#: Makes the collectives of `plan[rank]`. Each is a call, a root or operation, the name and the
#: job ranks of a group, and a delay. A member has the value `base` + 10 * step + its group rank.
PROGRAM = """
import json, pathlib, sys, time, tuplelog
plan, base = json.loads(pathlib.Path(sys.argv[1]).read_text()), int(sys.argv[2])
with tuplelog.open() as process:
    results = json.loads(process.restored_checkpoint or "[]")
    for step, (call, parameter, group, delay) in list(enumerate(plan[process.rank]))[len(results):]:
        time.sleep(delay)
        prefix = process.name.rpartition("-")[0]
        group = tuplelog.Group(group[0], [f"{prefix}-{rank}" for rank in group[1]])
        value = base + 10 * step + process.get_group_rank(group)
        values = [value + 100 * rank for rank in range(group.size)]
        arguments = {
            "barrier": [],
            "allreduce": [value, parameter],
            "reduce": [value, "sum", parameter],
            "broadcast": [value, parameter],
            "gather": [value, parameter],
            "scatter": [values if process.get_group_rank(group) == parameter else None, parameter],
            "alltoall": [values],
        }.get(call, [value])
        results.append(getattr(process, call)(*arguments, group))
        if (step + process.rank) % 3 == 0:
            process.checkpoint(json.dumps(results).encode(), wait=process.rank % 2 == 0)
    process.put(("result", base, process.rank, json.dumps(results)))
"""
#: All ranks but `paused_rank` wait for the gate. Each crashes once after the call.
PAUSED_PROGRAM = """
import os, pathlib, sys, time, tuplelog
directory, paused_rank, call = pathlib.Path(sys.argv[1]), int(sys.argv[2]), sys.argv[3]
with tuplelog.open() as process:
    process.barrier()
    if process.rank == paused_rank:
        (directory / "pid").write_text(str(os.getpid()))
        print("calling", flush=True)
    while process.rank != paused_rank and not (directory / "gate").exists():
        time.sleep(0.05)
    eval(call)
    if process.record(os.getpid()) == os.getpid():
        os.kill(os.getpid(), 9)
    process.put(("result", process.rank, process.allreduce(1)))
"""
SLOW_EXIT_PROGRAM = """
import atexit, sys, time, tuplelog
with tuplelog.open() as process:
    atexit.register(time.sleep, 1 if process.rank == 1 else 3)
    process.barrier()
    process.gather(1, 0) if (process.rank, sys.argv[1]) == (1, "wrong") else process.allreduce(1)
"""
ROOTED_CALLS = ("reduce", "broadcast", "gather", "scatter")
CALLS = (*ROOTED_CALLS, "barrier", "allreduce", "allgather", "alltoall", "maxloc")
MISMATCH_KINDS = ("call", "root", "size", "rank", "name", "absent rank")
STEP_COUNT = 3
Call = tuple[str, Any]
#: For each rank and step, a call, its parameter, its group and its delay.
Plan = list[list[list[Any]]]


def draw_call(generator: random.Random, size: int, names: tuple[str, ...] = CALLS) -> Call:
    name = generator.choice(names)
    if name == "allreduce":
        return name, generator.choice(["sum", "max"])
    return name, generator.randrange(size) if name in ROOTED_CALLS else None


def create_plan(calls: list[Call], size: int, name: str = "group") -> Plan:
    return [[[*call, [name, list(range(size))], 0] for call in calls] for _ in range(size)]


def compute_result(call: Call, first_value: int, rank: int, size: int) -> object:
    (name, parameter), values = call, [first_value + member for member in range(size)]
    root_value = values[parameter] if name in ROOTED_CALLS else 0
    return {
        "barrier": None,
        "allreduce": sum(values) if parameter == "sum" else max(values),
        "reduce": sum(values) if rank == parameter else None,
        "broadcast": root_value,
        "gather": values if rank == parameter else None,
        "scatter": root_value + 100 * rank,
        "allgather": values,
        "alltoall": [value + 100 * rank for value in values],
        "maxloc": [values[-1], size - 1],
    }[name]


def verify_results(space: Space, calls: list[Call], size: int, base: int) -> None:
    results = [json.loads(fields[3]) for fields in space.read_all(("result", base, int, str))]
    expected = [
        [compute_result(call, base + 10 * step, rank, size) for step, call in enumerate(calls)]
        for rank in range(size)
    ]
    assert results == expected, f"{results}, expected {expected}"


def add_mismatch(generator: random.Random, plan: Plan, step: int, kind: str) -> bool:
    """Changes `step` of `plan` in some ranks. Returns whether the members must get an error."""
    size = len(plan)
    for rank in generator.sample(range(size), generator.choice([1, size // 2])):
        entry = plan[rank][step]
        if kind == "root" and entry[0] in ROOTED_CALLS:
            entry[1] = (entry[1] + 1) % size
        elif kind in ("call", "root"):
            entry[:2] = draw_call(generator, size, tuple(c for c in CALLS if c != entry[0]))
        elif kind == "size":
            entry[2][1] += range(size, size + generator.choice([1, 200]))
        elif kind == "rank":
            entry[2][1] = entry[2][1][1:] + entry[2][1][:1]
            break
        elif kind == "name":
            entry[2][0] = "misspelled"
    if kind == "absent rank":
        for entries in plan:
            entries[step][2][1].append(size)
    plan[generator.randrange(size)][step][3] = generator.choice([0, 0, 1.5])
    return kind not in ("name", "absent rank")


def correct_mismatch(space: Space, seed: int) -> None:
    """Runs up to two wrong programs, and then one whose call at that step may be yet another."""
    generator, path = random.Random(seed), space.create_directory() / "plan"
    size, step = generator.choice([2, 3, 3, 5, 18]), generator.randrange(STEP_COUNT)
    calls = [draw_call(generator, size) for _ in range(STEP_COUNT)]
    # A misspelled name in a formed group omits a collective, which has another remedy.
    kinds = MISMATCH_KINDS if step == 0 else MISMATCH_KINDS[:4]
    for attempt in range(generator.choice([1, 2])):
        plan = create_plan(calls, size)
        expects_error = add_mismatch(generator, plan, step, kind := generator.choice(kinds))
        path.write_text(json.dumps(plan))
        path.with_suffix(f".{attempt}").write_text(json.dumps(plan))
        if attempt == 0:
            options = ["-n", str(size), "--max-failures", generator.choice("125")]
            space.submit_job(*options, *create_command(PROGRAM, path, 0))
        else:
            space.control_job("resume")
        for _ in range(generator.choice([0, 2, 6])):
            time.sleep(generator.uniform(0, 0.4))
            name = f"worker-{generator.randrange(size)}"
            space.cluster.run("process", "restart", "--space", space.name, name)
        if expects_error:
            output = space.wait_for_job(1)
            assert "CollectiveError" in output, output[-3000:]
        else:
            space.wait_for_output("rank", 1)
            space.control_job("suspend", "--timeout", "1s")
        if step > 0 and kind in ("size", "rank"):
            # The other members are blocked in their logged call, which must therefore stay.
            break
        if generator.random() < 0.5:
            calls[step] = draw_call(generator, size)
    path.write_text(json.dumps(create_plan(calls, size)))
    space.control_job("resume")
    assert "DivergenceError" not in (output := space.wait_for_job()), output[-3000:]
    verify_results(space, calls, size, 0)
    assert space.read_all((tuplelog.ANY,) * 19) == []


def test_random_mismatches(space: Space) -> None:
    """A correction resumes random mismatches and kills."""
    for seed in range(16):
        correct_mismatch(Space(space.cluster, f"mismatch-{seed}"), seed)


def correct_unseen_mismatch(space: Space, size: int, paused_rank: int, correction: str) -> None:
    """One member is paused in its wrong call, and killed before it has seen the abort."""
    directory = space.create_directory()
    options = ["-n", str(size), "--max-failures", "1"]
    wrong_call = f"process.gather(1, 0) if process.rank == {paused_rank} else process.barrier()"
    space.submit_job(*options, *create_command(PAUSED_PROGRAM, directory, paused_rank, wrong_call))
    space.wait_for_output("calling", 1)
    time.sleep(1)
    with pause_processes([int((directory / "pid").read_text())]):
        (directory / "gate").touch()
        time.sleep(3)
        assert "CollectiveError" not in space.control_job("logs")
        kill_processes([int((directory / "pid").read_text())])
    assert "CollectiveError" in space.wait_for_job(1)
    space.control_job("update", *create_command(PAUSED_PROGRAM, directory, -1, correction))
    space.control_job("resume")
    space.wait_for_job()
    assert space.read_all(("result", int, int)) == [("result", r, size) for r in range(size)]
    assert space.read_all((tuplelog.ANY,) * 19) == []


def test_unseen_mismatches(space: Space) -> None:
    corrections = ("process.barrier()", "process.allreduce(1)", "None", "process.put(('other',))")
    cases = product(((3, 1), (18, 0), (18, 5)), corrections)
    for index, ((size, paused_rank), correction) in enumerate(cases):
        correct_unseen_mismatch(
            Space(space.cluster, f"unseen-{index}"), size, paused_rank, correction
        )


def test_mismatch_with_slow_exits(space: Space) -> None:
    """The wrong member restarts, and may repeat its call, while the others are still exiting."""
    with space.start_own_cluster("--agents", "3", "--", *SERVER_OPTIONS) as space:
        space.submit_job("-n", "3", *create_command(SLOW_EXIT_PROGRAM, "wrong"))
        space.wait_for_output("CollectiveError", 3)
        space.cluster.run("process", "restart", "worker-1")
        space.wait_for_job(1)
        space.control_job("update", *create_command(SLOW_EXIT_PROGRAM, "corrected"))
        space.control_job("resume")
        space.wait_for_job()


def test_jobs_with_one_group_name(space: Space) -> None:
    """Groups of suspended, cancelled and running jobs wait while two other jobs complete."""
    directory = space.create_directory()
    calls: list[Call] = [*((name, 1) for name in ROOTED_CALLS), ("allreduce", "sum")]
    cases = [(0, "suspend"), (0, "cancel"), (0, None), (2, "suspend"), (2, "cancel"), (2, None)]
    job_ids = []
    for index, (blocked_step, verb) in enumerate([*cases, (None, None), (None, None)]):
        plan, path = create_plan(calls, 3), directory / f"plan-{index}"
        if blocked_step is not None:
            plan[index % 3][blocked_step][3] = 1000
        path.write_text(json.dumps(plan))
        _, *command = create_command(PROGRAM, path, 1000 * index)
        job_file = directory / "job.toml"
        job_file.write_text(
            f'[[group]]\nname = "job-{index}"\ncount = 3\ncommand = {json.dumps(command)}'
        )
        space.submit_job(str(job_file))
        jobs = json.loads(space.cluster.run_checked("--json", "job", "list"))
        job_ids.append(str(max(job["id"] for job in jobs)))
        if verb:
            time.sleep(2)
            options = ["--timeout", "0s"] if verb == "suspend" else []
            space.cluster.run_checked("job", verb, job_ids[-1], *options)
    for index in (6, 7):
        space.cluster.run_checked("job", "attach", job_ids[index])
        verify_results(space, calls, 3, 1000 * index)
    assert len(space.read_all(("result", int, int, str))) == 6
    for index in (0, 3):
        (directory / f"plan-{index}").write_text(json.dumps(create_plan(calls, 3)))
        space.cluster.run_checked("job", "resume", job_ids[index])
        space.cluster.run_checked("job", "attach", job_ids[index])
        verify_results(space, calls, 3, 1000 * index)


def run_member(space: Space, group_name: str, launch: int, rank: int, step_count: int) -> None:
    with space.open(f"launch-{launch}-{rank}") as process:
        group = tuplelog.Group(group_name, [f"launch-{launch}-{rank}" for rank in range(3)])
        process.put(("opened", launch, rank))
        results = [process.allgather(launch, group) for _ in range(step_count)]
        if step_count < STEP_COUNT:
            time.sleep(1000)
        process.put(("result", launch, rank, repr(results)))


def test_launches_with_one_group_name(space: Space) -> None:
    """Each even launch is killed while one rank is late, and the next starts at once.

    The new launch starts with the rank that the old one lacks. At the end the old ones recover.
    """

    def start_launch(stack: contextlib.ExitStack, launch: int, step_counts: dict[int, int]) -> None:
        name = "/group" if launch % 4 >= 2 else "group"
        for rank, step_count in step_counts.items():
            stack.enter_context(fork_client(run_member, space, name, launch, rank, step_count))
            space.wait_for_tuples(("opened", launch, rank), 1)
        time.sleep(0.5)

    def complete_launch(launch: int, first_rank: int) -> None:
        with contextlib.ExitStack() as stack:
            start_launch(stack, launch, {(first_rank + i) % 3: STEP_COUNT for i in range(3)})
            expected = [("result", launch, r, repr([[launch] * 3] * STEP_COUNT)) for r in range(3)]
            with space.open(f"reader-{launch}") as reader:
                results = [reader.read((*fields[:3], str), timeout=20) for fields in expected]
            assert results == expected, f"{results}, expected {expected}"

    launches = range(0, 12, 2)
    for launch in launches:
        late_rank = launch % 3
        with contextlib.ExitStack() as stack:
            step_counts = dict.fromkeys(range(3), STEP_COUNT) | {late_rank: launch // 8}
            start_launch(stack, launch, step_counts)
        complete_launch(launch + 1, late_rank)
    for launch in launches:
        complete_launch(launch, 0)
