"""The workers: `python -m audit.workloads ROLE HISTORY_DIRECTORY`.

Each role is one step function, which returns whether to continue. The tuple `("stop", 0, ...)`
ends the job.
"""

import secrets
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy

import tuplelog
from audit.parameters import (
    ACCOUNT_COUNT,
    ARRAY_WORKER_COUNT,
    END_VALUE,
    INITIAL_BALANCE,
    MODEL_COUNT,
    REDUCER_COUNT,
    RING_SIZE,
    SOLVERS_PER_BATCH,
    TAKER_COUNT,
    TAKER_TIMEOUTS_SECONDS,
    TASKS_PER_BATCH,
)
from audit.recording import CheckpointForm, EventLog, NewTuple, RecordedProcess

#: Around the chunk threshold (32 KiB) and the largest chunk (4 MiB).
PAYLOAD_SIZES = (1_000, 32_700, 32_768, 33_000, 200_000, 64_000, 8_000, 500_000)
MULTI_CHUNK_SIZE = 4 * 2**20 + 4096
MODEL_STATE_BYTES = 2_000_000
MODEL_FORMS: tuple[CheckpointForm, ...] = ("bytes", "variables", "file")
STEP_DELAYS_SECONDS = {"array": 0.25, "master": 0.5, "filter": 0.0, "sink": 0.03, "taker": 0.0}


def is_stop_requested(client: RecordedProcess) -> bool:
    return bool(client.match("try_read", "stop", 0))


def create_bytes(seed: int, size: int) -> bytes:
    return numpy.random.default_rng(seed).bytes(size)


def transfer_money(client: RecordedProcess, step: int) -> bool:
    """Locks two accounts by taking them, in the order of their keys. Low keys are the busiest."""
    if step == 0 and client.process.rank == 0:
        client.put(*(NewTuple("account", key, INITIAL_BALANCE) for key in range(ACCOUNT_COUNT)))
    generator = numpy.random.default_rng(client.record(secrets.randbits(62)))
    weights = 1 / numpy.arange(1, ACCOUNT_COUNT + 1)
    keys = sorted(generator.choice(ACCOUNT_COUNT, 2, replace=False, p=weights / weights.sum()))
    [first] = client.match("take", "account", int(keys[0]))
    # The short timeout races with the put of another teller.
    match client.match("take", "account", int(keys[1]), timeout=0.005):
        case [second]:
            amount = int(generator.integers(-first.value, second.value + 1))
            client.put(
                NewTuple("account", first.key, first.value + amount),
                NewTuple("account", second.key, second.value - amount),
            )
        case _:
            client.put(NewTuple("account", first.key, first.value))
    return step % 10 != 0 or not is_stop_requested(client)


def produce_stream(client: RecordedProcess, step: int) -> bool:
    if step % 10 == 0 and is_stop_requested(client):
        client.put(NewTuple("stream", 0, END_VALUE))
        return False
    size = 40_000 if step % 16 == 0 else 1000
    client.put(NewTuple("stream", 0, step, create_bytes(step, size)))
    return True


def forward_stream(client: RecordedProcess, step: int) -> bool:
    [item] = client.match("take", "stream", 0)
    client.put(NewTuple("stream", 1, item.value, item.digest.encode()))
    return item.value != END_VALUE


def consume_stream(client: RecordedProcess, step: int) -> bool:
    """Leaves a tuple in each step that nobody takes, so that every disk fault has data to lose."""
    items = client.match("take_many", "stream", 1, max_count=8)
    size = 50_000 if step % 20 == 0 else 200
    client.put(NewTuple("archive", step, len(items), create_bytes(step, size)))
    return items[-1].value != END_VALUE


def run_batch(client: RecordedProcess, batch: int) -> bool:
    """Fills a bag, spawns its solvers, and collects the results."""
    client.put(*(NewTuple(f"task{batch}", key, key) for key in range(TASKS_PER_BATCH)))
    for index in range(SOLVERS_PER_BATCH):
        command = [sys.executable, "-m", "audit.workloads", "solver", sys.argv[2]]
        client.spawn(f"solver-{batch}-{index}", command)
    for _ in range(TASKS_PER_BATCH):
        client.match("take", f"result{batch}", None)
    return not is_stop_requested(client)


def solve_task(client: RecordedProcess, step: int) -> bool:
    """The bag is full before a solver starts, so a false "no match" would abandon a task."""
    batch = client.process.name.split("-")[1]
    tasks = client.match("try_take", f"task{batch}", None)
    for task in tasks:
        client.put(NewTuple(f"result{batch}", task.key, task.value**2))
    return bool(tasks)


def create_array(seed: int, size: int) -> Any:
    element_type = numpy.dtype(("u1", "i2", "f4", "f8", "c16")[seed % 5])
    generator = numpy.random.default_rng(seed)
    values = generator.integers(0, 100, (4, size // 4 // element_type.itemsize), dtype="u1")
    return values.astype(element_type, order="F" if seed % 2 else "C")


def exchange_arrays(client: RecordedProcess, step: int) -> bool:
    """An all-to-all exchange. Rank 0 sends the decision to stop as the value of its tuples."""
    rank = client.process.rank or 0
    peers = [peer for peer in range(ARRAY_WORKER_COUNT) if peer != rank]
    is_last = rank == 0 and is_stop_requested(client)
    size = MULTI_CHUNK_SIZE if step % 30 == rank else PAYLOAD_SIZES[step % len(PAYLOAD_SIZES)]
    array = create_array(step * ARRAY_WORKER_COUNT + rank, size)
    client.put(*(NewTuple("halo", peer * 10 + rank, int(is_last), array) for peer in peers))
    client.match("read", "halo", rank * 10 + peers[0])
    items = client.take_each("halo", [rank * 10 + peer for peer in peers])
    client.state["field"] = create_bytes(int(items[0].digest, 16), 300_000)
    return not is_last and not any(item.value for item in items)


def exchange_edges(client: RecordedProcess, step: int) -> bool:
    """A key is the step, the receiver and the sender in decimal, so each step uses other shards."""
    rank = client.process.rank or 0
    peers = [peer for peer in range(RING_SIZE) if peer != rank]
    is_last = rank == 0 and step % 10 == 0 and is_stop_requested(client)
    payload = create_bytes(step * RING_SIZE + rank, 40_000 if step % 16 == rank else 1000)
    items = client.put_and_take_each(
        [NewTuple("edge", step * 100 + peer * 10 + rank, int(is_last), payload) for peer in peers],
        [step * 100 + rank * 10 + peer for peer in peers],
    )
    return not is_last and not any(item.value for item in items)


def reduce_terms(client: RecordedProcess, step: int) -> bool:
    """Each rank has its own bit, so that a repeated or missing term changes the sum."""
    rank = client.process.rank or 0
    is_last = rank == 0 and step % 10 == 0 and is_stop_requested(client)
    total, stop_count = client.call_collective("allreduce", numpy.array([step << rank, is_last]))
    assert total == step * (2**REDUCER_COUNT - 1), f"the sum of step {step} is {total}"
    return bool(stop_count == 0)


def advance_model(client: RecordedProcess, step: int) -> bool:
    """Uses every collective, and checkpoints so often that each buffer is being reused."""
    rank, root, ranks = client.process.rank or 0, step % MODEL_COUNT, range(MODEL_COUNT)
    terms = [numpy.full(6000 if step % 5 == 0 else 3, step + peer) for peer in ranks]
    cases: list[tuple[str, list[Any], Any]] = [
        ("allgather", [terms[rank]], terms),
        ("alltoall", [[term * rank for term in terms]], [terms[rank] * peer for peer in ranks]),
        ("reduce", [terms[rank], "sum", root], sum(terms) if rank == root else None),
        ("maxloc", [(rank - root) % MODEL_COUNT], (MODEL_COUNT - 1, (root - 1) % MODEL_COUNT)),
        ("broadcast", [terms[rank], root], terms[root]),
        ("gather", [terms[rank], root], terms if rank == root else None),
        ("scatter", [terms if rank == root else None, root], terms[rank]),
    ]
    method, arguments, expected = cases[step % len(cases)]
    result = client.call_collective(method, *arguments)
    assert numpy.array_equal(result, expected), f"{method} of step {step} returned {result}"
    client.state["field"] = bytes([step % 251]) * (MODEL_STATE_BYTES + step % 3 * 100_000)
    is_last = rank == 0 and step % 10 == 0 and is_stop_requested(client)
    return not client.call_collective("allreduce", is_last, "or")


def dispatch_jobs(client: RecordedProcess, step: int) -> bool:
    """Keeps a bag nearly empty. Bursts over all shards make the takers park; others hit one."""
    if step % 10 == 0 and is_stop_requested(client):
        client.put(*(NewTuple("job", 0, END_VALUE) for _ in range(TAKER_COUNT)))
        return False
    payload = create_bytes(step, 40_000 if step % 10 == 0 else 100)
    keys = {1: [*range(TAKER_COUNT)], 11: [0] * 12}.get(step % 20, [step])
    client.put(*(NewTuple("job", key, step, payload) for key in keys))
    return True


def take_job(client: RecordedProcess, step: int) -> bool:
    rank = client.process.rank or 0
    timeout = TAKER_TIMEOUTS_SECONDS[rank % len(TAKER_TIMEOUTS_SECONDS)]
    jobs = client.match("take", "job", None, timeout=timeout)
    for job in jobs:
        client.put(NewTuple("done", job.key, job.value))
    return not any(job.value == END_VALUE for job in jobs)


def move_token(client: RecordedProcess, step: int) -> bool:
    """Puts the next token before it takes the previous one, so that one always exists."""
    client.put(NewTuple("token", step, step))
    if step > 0:
        client.match("take", "token", step - 1)
    return step % 10 != 0 or not is_stop_requested(client)


def observe_space(client: RecordedProcess, step: int) -> bool:
    client.match("try_read", "token", None)
    client.match("try_read", "account", step % ACCOUNT_COUNT)
    client.match("try_read", "archive", step * 7919 % (step // 4 + 1))
    if step % 5 == 0:
        client.match("read_all", "account", None)
        client.match("read", "stream", None, timeout=0.01)
    return step % 10 != 0 or not is_stop_requested(client)


ROLES: dict[str, Callable[[RecordedProcess, int], bool]] = {
    "teller": transfer_money,
    "source": produce_stream,
    "filter": forward_stream,
    "sink": consume_stream,
    "master": run_batch,
    "solver": solve_task,
    "array": exchange_arrays,
    "ring": exchange_edges,
    "reducer": reduce_terms,
    "model": advance_model,
    "dispatcher": dispatch_jobs,
    "taker": take_job,
    "relay": move_token,
    "observer": observe_space,
}


def run_steps(client: RecordedProcess, role: str) -> None:
    while ROLES[role](client, step := client.state.get("step", 0)):
        client.state["step"] = step + 1
        if step % 97 == 20:
            client.checkpoint(wait=True)
        elif client.process.is_checkpoint_due() or (role == "model" and step % 3 == 0):
            client.checkpoint(wait=False)
        if not client.process.is_replaying:
            time.sleep(STEP_DELAYS_SECONDS.get(role, 0.02))


def run_worker(role: str, history_directory: Path) -> None:
    log = EventLog(history_directory)
    try:
        with tuplelog.open() as process:
            form = MODEL_FORMS[process.rank or 0] if role == "model" else "bytes"
            run_steps(RecordedProcess(process, log, form), role)
            log.write("finish")
    except Exception as error:
        log.write("error", error=f"{type(error).__name__}: {error}")
        raise


if __name__ == "__main__":
    run_worker(sys.argv[1], Path(sys.argv[2]))
