"""Checks of a history. Each yields one message per violation."""

import math
import re
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import accumulate, pairwise

from audit.history import Call, History, Interval, Item
from audit.parameters import (
    ACCOUNT_COUNT,
    END_VALUE,
    INITIAL_BALANCE,
    PARKED_WAITER_COUNT,
    TASKS_PER_BATCH,
)

RECOVERY_LIMIT_SECONDS = 60.0
LOG_COUNTERS = (
    "determinant_count",
    "session_count",
    "retained_bytes",
    "checkpoint_bytes",
    "waiter_count",
)


def check_durability(history: History) -> Iterator[str]:
    remaining = set(history.remaining)
    for item, put in history.puts.items():
        if put.end_time < math.inf and item not in history.takes and item not in remaining:
            yield f"{item} was acknowledged, was never taken, and is missing"


def check_exclusive_takes(history: History) -> Iterator[str]:
    for item, calls in history.takes.items():
        if len({call.process for call in calls}) > 1:
            yield f"{item} was returned by {', '.join(map(str, calls))}"


def check_replays(history: History) -> Iterator[str]:
    for call in history.calls:
        returned = [run for run in call.executions if run.received is not None]
        for first, second in pairwise(returned):
            if (first.received, first.recorded_value) != (second.received, second.recorded_value):
                yield f"{call} has two results: {first} and {second}"


def check_single_creation(history: History) -> Iterator[str]:
    counts = Counter(item.identity for item in history.remaining)
    for item, calls in history.takes.items():
        counts[item.identity] += len(calls)
    for identity, count in counts.items():
        if count > 1:
            yield f"the tuple {identity} was taken or remains {count} times"
    for call in history.calls:
        if call.method == "read_all" and len(set(call.received)) < len(call.received):
            yield f"{call} returned a tuple twice"


def check_visible_tuples(history: History) -> Iterator[str]:
    accounted = history.takes.keys() | set(history.remaining)
    for call in history.calls:
        for item in call.received:
            if item not in accounted:
                yield f"{call} returned {item}, which disappeared without a take"


def check_contents(history: History) -> Iterator[str]:
    for call in history.calls:
        for item in call.received:
            if item not in history.puts or history.puts[item].start_time > call.end_time:
                yield f"{call} returned {item}, which had not been put"
            if call.tag != item.tag or call.key not in (None, item.key):
                yield f"{call} returned {item} for the template ({call.tag}, {call.key})"
    for item in history.remaining:
        if item not in history.puts:
            yield f"{item} remains, and was never put"


def check_stale_reads(history: History) -> Iterator[str]:
    for call in history.calls:
        for item in call.received:
            for take in history.takes.get(item, []):
                if take.end_time < call.start_time:
                    yield f"{call} returned {item} after {take} had removed it"


class PresenceIndex:
    """The intervals in which the tuples that match a template were certainly in the space."""

    def __init__(self, history: History) -> None:
        groups: dict[tuple[str | None, int | None], list[tuple[Interval, Item]]] = defaultdict(list)
        for item in history.puts:
            for key in (item.key, None):
                groups[item.tag, key].append((history.get_presence(item), item))
        self._entries = {template: sorted(entries) for template, entries in groups.items()}
        self._latest_ends = {
            template: list(accumulate((interval.end_time for interval, _ in entries), max))
            for template, entries in self._entries.items()
        }

    def find_matches(self, call: Call, put_before: float, taken_after: float) -> Iterator[Item]:
        entries = self._entries.get((call.tag, call.key), [])
        index = bisect_left(entries, put_before, key=lambda entry: entry[0].start_time) - 1
        while index >= 0 and self._latest_ends[call.tag, call.key][index] > taken_after:
            interval, item = entries[index]
            if interval.end_time > taken_after:
                yield item
            index -= 1


def check_empty_results(history: History) -> Iterator[str]:
    """A `try_` call needs an instant without a match; the others, no match that stays."""
    index = PresenceIndex(history)
    for call in history.calls:
        if call.tag is None or call.end_time == math.inf:
            continue
        if call.method.startswith("try_") and not call.received:
            time = call.start_time
            while time <= call.end_time and (items := list(index.find_matches(call, time, time))):
                time = max(history.get_presence(item).end_time for item in items)
            if time > call.end_time:
                yield f"{call} found nothing, but a match existed at every instant"
        elif call.method == "read_all" or not call.received:
            for item in index.find_matches(call, call.start_time, call.end_time):
                if item not in call.received:
                    yield f"{call} missed {item}, which matched throughout"


def check_oldest_match(history: History) -> Iterator[str]:
    index = PresenceIndex(history)
    for call in history.calls:
        for item in call.received:
            if call.key is not None and item in history.puts:
                put_time = history.puts[item].start_time
                for older in index.find_matches(call, put_time, call.end_time):
                    yield f"{call} returned {item} although {older} is older"


def check_outages(history: History) -> Iterator[str]:
    for outage in history.outages:
        for call in history.calls:
            if outage.start_time < call.start_time and call.end_time < outage.end_time:
                yield f"{call} started and returned while no shard had a majority"


def check_fencing(history: History) -> Iterator[str]:
    for call in history.calls:
        for run in call.executions:
            if run.is_replay or run.received is None:
                continue
            for worker in history.workers_by_process[call.process]:
                has_fenced = not worker.is_standby and worker.open_time < run.start_time
                if has_fenced and worker.incarnation > run.incarnation:
                    yield f"{call} succeeded in the replaced incarnation {run.incarnation}"


def check_restored_checkpoints(history: History) -> Iterator[str]:
    for worker in history.workers:
        if worker.incarnation == 0:
            continue
        own = [entry for entry in history.checkpoints if entry.process == worker.process]
        name = f"incarnation {worker.incarnation} of {worker.process}"
        if worker.restored_digest not in {None, *(entry.digest for entry in own)}:
            yield f"{name} restored bytes that were never checkpointed"
        committed = (entry.call_index for entry in own if entry.commit_time < worker.start_time)
        if worker.restored_index < (expected := max(committed, default=0)):
            yield f"{name} restored call {worker.restored_index}, but {expected} was committed"


def check_survivors(history: History) -> Iterator[str]:
    for process, workers in history.workers_by_process.items():
        for old, new in pairwise(workers):
            if history.failure_times.get(old.pid, math.inf) > new.start_time:
                yield f"{process} was restarted at {new.start_time:.1f}; pid {old.pid} had no fault"


def measure_recovery_times(history: History) -> Iterator[tuple[str, float]]:
    """Yields the seconds from each failure until a later worker is past its replay."""
    for process, workers in history.workers_by_process.items():
        for position, worker in enumerate(workers):
            later = workers[position + 1 :]
            if later and worker.pid in history.failure_times:
                live_time = min(successor.live_time for successor in later)
                if live_time < math.inf or not worker.has_finished:
                    yield process, live_time - history.failure_times[worker.pid]


def check_recovery_times(history: History) -> Iterator[str]:
    for process, seconds in measure_recovery_times(history):
        if seconds > RECOVERY_LIMIT_SECONDS:
            yield f"{process} resumed after {seconds:.1f} s"


def check_completion(history: History) -> Iterator[str]:
    """The only valid errors tell a worker that another one replaced it or finished for it."""
    for process, workers in history.workers_by_process.items():
        if not any(worker.has_finished for worker in workers):
            yield f"{process} did not finish"
        lost = [worker for worker in workers if worker.pid in history.failure_times]
        for worker in workers:
            valid_errors = {"FencedError", "AlreadyFinishedError"} if worker in lost else set()
            if any(other.has_finished for other in lost):
                valid_errors.add("AlreadyFinishedError")
            if worker.error and worker.error.partition(":")[0] not in valid_errors:
                yield f"{process} failed with {worker.error}"


def check_trimming(history: History) -> Iterator[str]:
    for counter in LOG_COUNTERS:
        if (value := history.final_status.get(counter)) != 0:
            yield f"{counter} is {value} after every process has finished"


def check_repair(history: History) -> Iterator[str]:
    if not history.final_status.get("healthy"):
        yield f"the cluster is not healthy: {history.final_status.get('problems')}"
    if (count := history.final_status.get("tuple_count")) != len(history.remaining):
        yield f"tuple_count is {count}, but read_all returned {len(history.remaining)} tuples"


def check_bank(history: History) -> Iterator[str]:
    accounts = [item for item in history.remaining if item.tag == "account"]
    if (keys := sorted(item.key for item in accounts)) != list(range(ACCOUNT_COUNT)):
        yield f"the remaining accounts are {keys}"
    if (total := sum(item.value for item in accounts)) != ACCOUNT_COUNT * INITIAL_BALANCE:
        yield f"the total balance is {total}, expected {ACCOUNT_COUNT * INITIAL_BALANCE}"


def check_pipeline(history: History) -> Iterator[str]:
    produced = [item for item in history.puts if (item.tag, item.key) == ("stream", 0)]
    calls = sorted((c for c in history.calls if c.process == "sink-0"), key=lambda c: c.index)
    values = [item.value for call in calls for item in call.received]
    if values != [*range(len(produced) - 1), END_VALUE]:
        yield f"the {len(values)} values at the sink are not the {len(produced)} of the source"


def check_bag(history: History) -> Iterator[str]:
    results = Counter((item.tag, item.key, item.value) for item in history.puts)
    for tag in {item.tag for item in history.puts if item.tag.startswith("task")}:
        for key in range(TASKS_PER_BATCH):
            if (count := results[tag.replace("task", "result"), key, key**2]) != 1:
                yield f"task {key} of {tag} has {count} results"
    spawn_count = sum(call.method == "spawn" for call in history.calls)
    solver_count = sum(name.startswith("solver") for name in history.workers_by_process)
    if spawn_count != solver_count:
        yield f"{spawn_count} calls of spawn started {solver_count} processes"


def check_jobs(history: History) -> Iterator[str]:
    counts = Counter((item.tag, item.value) for item in history.puts)
    for value in {value for tag, value in counts if tag in ("job", "done")}:
        if (job_count := counts["job", value]) != (done_count := counts["done", value]):
            yield f"{job_count} jobs with the value {value} have {done_count} results"


def check_starvation(history: History) -> Iterator[str]:
    job_counts: Counter[str] = Counter()
    for call in history.calls:
        if call.tag == "job":
            job_counts[call.process] += sum(item.value != END_VALUE for item in call.received)
    for process, count in job_counts.items():
        if count == 0:
            yield f"{process} got none of {job_counts.total()} jobs"


def check_parking(history: History) -> Iterator[str]:
    """Without this, the other checks could pass on a history that has no parked attempt."""
    if max(history.waiter_counts, default=0) < PARKED_WAITER_COUNT:
        yield f"waiter_count was {history.waiter_counts}, never {PARKED_WAITER_COUNT} or more"


def check_exchanges(history: History) -> Iterator[str]:
    """The key of each template is that of the tuple at its index, with the two ranks swapped."""
    for call in history.calls:
        for run in call.executions:
            if call.method == "put_and_take_each" and run.received is not None:
                sent_keys = [item.key for item in run.sent]
                expected = [key // 100 * 100 + key % 10 * 10 + key // 10 % 10 for key in sent_keys]
                if (keys := [item.key for item in run.received]) != expected:
                    yield f"{call} returned the keys {keys}, expected {expected}"


def check_chunks(history: History) -> Iterator[str]:
    if (count := history.final_status.get("chunk_count")) != history.remaining_chunk_count:
        yield f"chunk_count is {count}; the remaining tuples have {history.remaining_chunk_count}"


def is_job_exit_correct(history: History, exit_status: int, stderr: str) -> bool:
    """A finished job exits with 1 only for workers that a fault ended between finish and exit."""
    names = re.findall(r"^tuplelog: (\S+) .* after it had called finish", stderr, re.MULTILINE)
    causes = re.findall(r"^tuplelog: \S+ failed after it had called finish: (.*)", stderr, re.M)

    def has_last_worker_failed(name: str) -> bool:
        workers = history.workers_by_process[name]
        return max(workers, key=lambda worker: worker.incarnation).pid in history.failure_times

    return (
        re.search(r"job \d+ finished: (\d+) of \1 processes", stderr) is not None
        and exit_status == (1 if names else 0)
        and all(cause == "killed by signal 9" for cause in causes)
        and all(map(has_last_worker_failed, names))
    )
