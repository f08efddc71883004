"""What the clients of one run sent and received, joined across incarnations.

Every time is CLOCK_MONOTONIC of one machine, in seconds.
"""

import json
import math
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import cached_property
from itertools import pairwise
from pathlib import Path
from typing import Any, NamedTuple

Event = dict[str, Any]
TAKE_METHODS = frozenset({"take", "try_take", "take_each", "put_and_take_each", "take_many"})
#: A stalled call can still complete this long before the replacement of its worker takes effect.
DECISION_SECONDS = 3


class Item(NamedTuple):
    """A tuple `(tag, key, identity, value, payload)`, with a digest instead of the payload."""

    tag: str
    key: int
    identity: str
    value: int
    digest: str


@dataclass
class Execution:
    """One execution of a call. `end_time` is infinite if it did not return."""

    incarnation: int
    start_time: float
    is_replay: bool
    sent: list[Item]
    end_time: float = math.inf
    received: list[Item] | None = None
    recorded_value: object = None


@dataclass
class Call:
    """A logical call. It takes effect between its first start and its first return."""

    process: str
    index: int
    method: str
    tag: str | None
    key: int | None
    executions: list[Execution] = field(default_factory=list)

    @cached_property
    def start_time(self) -> float:
        return min(execution.start_time for execution in self.executions)

    @cached_property
    def end_time(self) -> float:
        return min(execution.end_time for execution in self.executions)

    @cached_property
    def received(self) -> list[Item]:
        """The distinct results of all executions, with repetitions inside one result kept."""
        items: list[Item] = []
        for execution in self.executions:
            known = set(items)
            items += [item for item in execution.received or [] if item not in known]
        return items

    def __str__(self) -> str:
        return f"{self.method} {self.index} of {self.process}"


@dataclass
class Worker:
    """One operating system process. `incarnation` is 0 if its `open` did not return.

    The `open_time` of a standby is the return of its first call past the log, which promoted it.
    """

    process: str
    pid: int
    ip: str
    start_time: float
    incarnation: int = 0
    open_time: float = math.inf
    restored_index: int = 0
    restored_digest: str | None = None
    live_time: float = math.inf
    error: str | None = None
    has_finished: bool = False
    #: It started as a standby, and is not known to have been promoted.
    is_standby: bool = False
    #: When its calls returned, apart from replayed ones.
    return_times: list[float] = field(default_factory=list)


class Checkpoint(NamedTuple):
    """`commit_time` is infinite unless the worker waited for the commit."""

    process: str
    call_index: int
    digest: str
    commit_time: float


class Interval(NamedTuple):
    start_time: float
    end_time: float


@dataclass
class History:
    calls: list[Call] = field(default_factory=list)
    workers: list[Worker] = field(default_factory=list)
    checkpoints: list[Checkpoint] = field(default_factory=list)
    #: The tuples in the space after the job.
    remaining: list[Item] = field(default_factory=list)
    remaining_chunk_count: int = 0
    promotion_count: int = 0
    #: When each worker was killed, cut off or suspended, by pid.
    failure_times: dict[int, float] = field(default_factory=dict)
    #: The intervals in which no server could reach another.
    outages: list[Interval] = field(default_factory=list)
    #: The `waiter_count` of the cluster after each fault.
    waiter_counts: list[int] = field(default_factory=list)
    final_status: dict[str, Any] = field(default_factory=dict)

    @cached_property
    def puts(self) -> dict[Item, Call]:
        return {item: call for call in self.calls for run in call.executions for item in run.sent}

    @cached_property
    def takes(self) -> dict[Item, list[Call]]:
        takes = defaultdict(list)
        for call in self.calls:
            if call.method in TAKE_METHODS:
                for item in call.received:
                    takes[item].append(call)
        return dict(takes)

    @cached_property
    def workers_by_process(self) -> dict[str, list[Worker]]:
        """Omits the standbys that had no effect. Their calls are still checked."""
        workers = defaultdict(list)
        for worker in sorted(self.workers, key=lambda worker: worker.start_time):
            if worker.has_finished or not worker.is_standby:
                workers[worker.process].append(worker)
        return dict(workers)

    def add_impairment(self, ip: str, impairment: Interval, min_stall_seconds: float) -> None:
        """A worker on `ip` has failed only if its successor started during `impairment`.

        It must also have completed no new call for `min_stall_seconds`, just before that.
        """
        for workers in self.workers_by_process.values():
            for old, new in pairwise(workers):
                if old.ip == ip and impairment.start_time < new.start_time < impairment.end_time:
                    # A standby runs beside the old worker until its promotion.
                    end_time = max(new.start_time, new.open_time)
                    returns = [t for t in old.return_times if impairment.start_time < t < end_time]
                    times = [impairment.start_time, *returns]
                    if any(
                        min(later, impairment.end_time) - earlier >= min_stall_seconds
                        for earlier, later in pairwise([*times, end_time])
                        if later >= times[-1] - DECISION_SECONDS
                    ):
                        known_time = self.failure_times.get(old.pid, math.inf)
                        self.failure_times[old.pid] = min(known_time, impairment.start_time)

    def add_external_put(self, item: Item) -> None:
        """Adds a put at an unknown time. It must precede the first use of `puts`."""
        execution = Execution(1, -math.inf, False, [item])
        self.calls.append(Call("operator", len(self.calls), "put", None, None, [execution]))

    def get_presence(self, item: Item) -> Interval:
        """Returns the interval in which `item` was certainly in the space."""
        take_times = (call.start_time for call in self.takes.get(item, []))
        return Interval(self.puts[item].end_time, min(take_times, default=math.inf))


def build_history(logs: Iterable[list[Event]]) -> History:
    """Joins `logs`, which has the events of one worker in each element."""
    history = History()
    calls: dict[tuple[str, int, str], Call] = {}
    for start, *events in logs:
        worker = Worker(start["process"], start["pid"], start["ip"], start["time"])
        worker.is_standby = start["is_standby"]
        history.workers.append(worker)
        for event in events:
            time = event["time"]
            match event["kind"]:
                case "open":
                    worker.incarnation, worker.open_time = event["incarnation"], time
                    worker.restored_index, worker.restored_digest = event["index"], event["digest"]
                case "promotion":
                    worker.incarnation, worker.open_time = event["incarnation"], time
                    worker.is_standby = False
                    history.promotion_count += 1
                case "call":
                    identity = (worker.process, event["index"], event["method"])
                    call = calls.setdefault(identity, Call(*identity, event["tag"], event["key"]))
                    sent = [Item(*item) for item in event["sent"]]
                    execution = Execution(worker.incarnation, time, event["is_replay"], sent)
                    call.executions.append(execution)
                    if not execution.is_replay:
                        worker.live_time = min(worker.live_time, time)
                case "return":
                    execution.end_time, execution.recorded_value = time, event["value"]
                    execution.received = [Item(*item) for item in event["received"]]
                    if not execution.is_replay:
                        worker.return_times.append(time)
                case "checkpoint" | "commit":
                    commit_time = time if event["kind"] == "commit" else math.inf
                    history.checkpoints.append(
                        Checkpoint(worker.process, event["index"], event["digest"], commit_time)
                    )
                case "error":
                    worker.error = event["error"]
                case "finish":
                    worker.has_finished = True
                    worker.live_time = min(worker.live_time, time)
    history.calls = list(calls.values())
    return history


def read_events(path: Path) -> list[Event]:
    """Omits a last line that SIGKILL truncated."""
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]]


def read_history(directory: Path) -> History:
    return build_history(filter(None, map(read_events, sorted(directory.glob("*.jsonl")))))
