"""Each check accepts a correct history, and reports a minimal violation of its promise."""

import json
import math
from collections.abc import Callable
from pathlib import Path

import pytest

from audit import checks
from audit.history import (
    Call,
    Checkpoint,
    Event,
    Execution,
    History,
    Interval,
    Item,
    Worker,
    build_history,
    read_history,
)
from audit.parameters import (
    ACCOUNT_COUNT,
    END_VALUE,
    INITIAL_BALANCE,
    PARKED_WAITER_COUNT,
    TASKS_PER_BATCH,
)
from audit.probes import PROBE_GROUPS, find_probes
from audit.promises import PROMISES, Check

FIRST, SECOND, UNKNOWN = (Item("tag", 0, name, 0, "digest") for name in ("1", "2", "3"))
SURVIVORS = ("producer", "sink-0", "ring-0", "ring-1")
Mutation = Callable[[History], object]


def create_put(time: float, *items: Item) -> Call:
    execution = Execution(1, time, False, list(items), time + 1, [])
    return Call("producer", int(time), "put", None, None, [execution])


def create_match(
    method: str, time: float, *items: Item, process: str = "consumer", duration: float = 1
) -> Call:
    tag, key = items[0][:2] if items else ("tag", None)
    execution = Execution(1, time, False, [], time + duration, list(items))
    return Call(process, int(time), method, tag, key, [execution])


def create_exchange(sent_keys: list[int], received_keys: list[int]) -> Call:
    sent, received = (
        [Item("edge", key, str(key), 0, "") for key in keys] for keys in (sent_keys, received_keys)
    )
    execution = Execution(1, 7, False, sent, 8, received)
    return Call(f"ring-{sent_keys[0] % 10}", 1, "put_and_take_each", "edge", None, [execution])


def create_history() -> History:
    """FIRST is present from 11 to 30, and SECOND from 21. The consumer crashes at 40."""
    accounts = [Item("account", k, f"a{k}", INITIAL_BALANCE, "") for k in range(ACCOUNT_COUNT)]
    stream = [Item("stream", 0, f"s{value}", value, "") for value in (0, 1, END_VALUE)]
    bag = [
        Item(tag, key, f"{tag}/{key}", key**2, "")
        for tag in ("task0", "result0")
        for key in range(TASKS_PER_BATCH)
    ]
    take = create_match("take", 30, FIRST)
    take.executions.append(Execution(2, 43, True, [], 44, [FIRST]))
    job, result = (Item(tag, 0, tag, 5, "") for tag in ("job", "done"))
    remaining = [SECOND, *accounts, *bag, result]
    return History(
        calls=[
            take,
            create_match("take_many", 5, *stream, process="sink-0"),
            create_put(1, *accounts, *stream, *bag, job, result),
            create_match("take", 5, job, process="producer"),
            create_exchange([710], [701]),
            create_exchange([701], [710]),
            create_put(10, FIRST),
            create_put(20, SECOND),
        ],
        workers=[
            Worker("consumer", 1, "", 0, 1, 0.5, live_time=1),
            Worker("consumer", 2, "", 41, 2, 42, 3, "state", live_time=45, has_finished=True),
            *(Worker(name, 3, "", 0, 1, 0.5, has_finished=True) for name in SURVIVORS),
        ],
        checkpoints=[Checkpoint("consumer", 3, "state", 4)],
        remaining=remaining,
        failure_times={1: 40},
        outages=[Interval(50, 60)],
        waiter_counts=[0, PARKED_WAITER_COUNT],
        final_status={"healthy": True, "chunk_count": 0, "tuple_count": len(remaining)}
        | dict.fromkeys(checks.LOG_COUNTERS, 0),
    )


def add_calls(*calls: Call) -> Mutation:
    return lambda history: history.calls.extend(calls)


def change_successor(**values: object) -> Mutation:
    return lambda history: vars(history.workers[1]).update(values)


def change_replay(**values: object) -> Mutation:
    return lambda history: vars(history.calls[0].executions[1]).update(values)


def change_account(**values: int) -> Mutation:
    def mutate(history: History) -> None:
        account = history.remaining.pop(1)
        key, value = values.get("key", account.key), values.get("value", account.value)
        history.remaining.append(account._replace(key=key, value=value))

    return mutate


VIOLATIONS: list[tuple[Check, Mutation]] = [
    (checks.check_durability, lambda history: history.remaining.remove(SECOND)),
    (checks.check_exclusive_takes, add_calls(create_match("take", 30, FIRST, process="other"))),
    (checks.check_replays, change_replay(received=[SECOND])),
    (checks.check_replays, change_replay(received=[])),
    (checks.check_replays, change_replay(recorded_value=7)),
    (checks.check_single_creation, lambda history: history.remaining.append(FIRST)),
    (checks.check_single_creation, lambda history: history.remaining.append(SECOND)),
    (checks.check_single_creation, add_calls(create_match("take", 32, FIRST))),
    (checks.check_single_creation, add_calls(create_match("read_all", 32, SECOND, SECOND))),
    (checks.check_visible_tuples, add_calls(create_match("read", 32, UNKNOWN))),
    (checks.check_contents, add_calls(create_match("read", 32, SECOND._replace(digest="bad")))),
    (checks.check_contents, add_calls(create_match("read", 12, SECOND))),
    (checks.check_contents, lambda history: setattr(history.calls[0], "key", 5)),
    (checks.check_contents, lambda history: history.remaining.append(UNKNOWN)),
    (checks.check_stale_reads, add_calls(create_match("read", 32, FIRST))),
    (checks.check_empty_results, add_calls(create_match("try_read", 15, duration=20))),
    (checks.check_empty_results, add_calls(create_match("take", 15))),
    (checks.check_empty_results, add_calls(create_match("read_all", 25, FIRST))),
    (checks.check_oldest_match, add_calls(create_match("read", 25, SECOND))),
    (checks.check_outages, add_calls(create_match("read", 52, SECOND))),
    (checks.check_fencing, add_calls(create_match("read", 43, SECOND))),
    (checks.check_restored_checkpoints, change_successor(restored_index=0, restored_digest=None)),
    (checks.check_restored_checkpoints, change_successor(restored_digest="bad")),
    (checks.check_survivors, lambda history: history.failure_times.clear()),
    (checks.check_recovery_times, change_successor(live_time=101)),
    (checks.check_completion, change_successor(has_finished=False)),
    (checks.check_completion, change_successor(error="FencedError: without a fault")),
    (checks.check_trimming, lambda history: history.final_status.update(session_count=1)),
    (checks.check_repair, lambda history: history.final_status.update(healthy=False)),
    (checks.check_repair, lambda history: history.final_status.update(tuple_count=0)),
    (checks.check_bank, change_account(value=0)),
    (checks.check_bank, change_account(key=1)),
    (checks.check_pipeline, add_calls(create_put(7, Item("stream", 0, "lost", 2, "")))),
    (checks.check_bag, add_calls(create_put(7, Item("result0", 0, "repeated", 0, "")))),
    (checks.check_bag, add_calls(Call("master-0", 1, "spawn", None, None))),
    (checks.check_exclusive_takes, add_calls(create_exchange([702], [710]))),
    (checks.check_durability, add_calls(create_exchange([810], []))),
    (checks.check_exchanges, add_calls(create_exchange([810, 820], [802, 801]))),
    (checks.check_exchanges, add_calls(create_exchange([810, 820], [801]))),
    (checks.check_jobs, add_calls(create_put(7, Item("job", 0, "lost", 6, "")))),
    (checks.check_jobs, add_calls(create_put(7, Item("done", 0, "repeated", 5, "")))),
    (checks.check_starvation, add_calls(Call("taker-0", 1, "take", "job", None))),
    (checks.check_parking, lambda history: history.waiter_counts.pop()),
    (checks.check_trimming, lambda history: history.final_status.update(waiter_count=1)),
    (checks.check_chunks, lambda history: history.final_status.update(chunk_count=1)),
]
CHECKS = [promise.evidence for promise in PROMISES if not isinstance(promise.evidence, str)]


@pytest.mark.parametrize("check", CHECKS)
def test_correct_history_passes(check: Check) -> None:
    assert list(check(create_history())) == []


@pytest.mark.parametrize(("check", "mutate"), VIOLATIONS)
def test_violation_is_reported(check: Check, mutate: Mutation) -> None:
    history = create_history()
    mutate(history)
    assert list(check(history))


def test_every_check_has_a_promise_and_a_violation() -> None:
    defined = {check for name, check in vars(checks).items() if name.startswith("check_")}
    assert defined == set(CHECKS) == {check for check, _ in VIOLATIONS}


def test_every_probe_has_a_promise() -> None:
    defined = {name for group in PROBE_GROUPS for name in find_probes(group)}
    assert defined == {row.evidence for row in PROMISES if isinstance(row.evidence, str)}


def test_timeout_may_miss_overlapping_matches() -> None:
    history = create_history()
    history.calls.append(create_match("take", 15, duration=20))
    assert list(checks.check_empty_results(history)) == []


def test_call_that_did_not_return_may_have_no_effect() -> None:
    history = create_history()
    history.calls.append(create_put(32, UNKNOWN))
    history.calls[-1].executions[0].end_time = math.inf
    assert list(checks.check_durability(history)) == []


def create_start_event(pid: int, *, is_standby: bool) -> Event:
    fields = {"process": "consumer", "pid": pid, "ip": "", "is_standby": is_standby}
    return {"kind": "start", "time": pid, **fields}


@pytest.mark.parametrize(
    ("is_standby", "later_events", "expected_count"),
    [
        (True, [], 0),
        (True, [{"kind": "promotion", "time": 3, "incarnation": 2}], 1),
        (True, [{"kind": "finish", "time": 3}], 1),
        (False, [], 1),
    ],
)
def test_only_a_standby_without_effect_may_start_beside_a_survivor(
    is_standby: bool, later_events: list[Event], expected_count: int
) -> None:
    second_log = [create_start_event(2, is_standby=is_standby), *later_events]
    history = build_history([[create_start_event(1, is_standby=False)], second_log])
    assert len(list(checks.check_survivors(history))) == expected_count


def test_logs_of_two_incarnations_form_one_call(tmp_path: Path) -> None:
    for pid in (1, 2):
        call = {"index": 1, "method": "take", "tag": "tag", "key": 0, "sent": []}
        events = [
            create_start_event(pid, is_standby=False),
            {"kind": "open", "time": pid, "incarnation": pid, "index": 0, "digest": None},
            {"kind": "call", "time": pid, "is_replay": pid == 2, **call},
            {"kind": "return", "time": 3, "received": [FIRST], "value": None},
        ]
        text = "".join(json.dumps(event) + "\n" for event in events)
        (tmp_path / f"consumer.{pid}.jsonl").write_text(text[:-9] if pid == 1 else text)
    [joined] = read_history(tmp_path).calls
    assert (joined.start_time, joined.end_time, joined.received) == (1, 3, [FIRST])


def test_standby_replaces_a_survivor_only_if_its_machine_was_silent() -> None:
    history = create_history()
    history.workers.append(Worker("producer", 4, "", 20, 2, 21, is_standby=True))
    history.failure_times.clear()
    for ip, silence, expected_count in (
        ("other", Interval(40, 42), 1),
        ("", Interval(30, 32), 1),
        ("", Interval(40, 42), 0),
    ):
        history.add_impairment(ip, silence, 0.5)
        assert len(list(checks.check_survivors(history))) == expected_count


@pytest.mark.parametrize(
    ("return_times", "min_stall_seconds", "expected_count"),
    [
        ([35, 40], 8, 1),
        ([35, 40], 4, 0),
        # The worker had stalled, but has completed calls for 7 s since.
        ([*range(35, 42)], 4, 1),
    ],
)
def test_loss_of_packets_excuses_only_the_restart_of_a_stalled_worker(
    return_times: list[float], min_stall_seconds: float, expected_count: int
) -> None:
    old = Worker("producer", 1, "", 0, return_times=return_times)
    history = History(workers=[old, Worker("producer", 2, "", 41, 2, 42)])
    history.add_impairment("", Interval(30, 50), min_stall_seconds)
    assert len(list(checks.check_survivors(history))) == expected_count


FINISHED_LINE = "tuplelog: job 1 finished: 2 of 2 processes finished, restart count 1\n"
KILLED_LINE = "tuplelog: {} failed after it had called finish: killed by signal 9\n"
CRASHED_LINE = "tuplelog: {} failed after it had called finish: exit code 1\n"


@pytest.mark.parametrize(
    ("exit_status", "stderr", "is_correct"),
    [
        (0, FINISHED_LINE, True),
        (1, FINISHED_LINE, False),
        (1, KILLED_LINE.format("killed") + FINISHED_LINE, True),
        (0, KILLED_LINE.format("killed") + FINISHED_LINE, False),
        (1, CRASHED_LINE.format("killed") + FINISHED_LINE, False),
        (1, KILLED_LINE.format("recovered") + FINISHED_LINE, False),
        (1, KILLED_LINE.format("killed") + "tuplelog: job 1 failed: 1 of 2 processes", False),
    ],
)
def test_only_a_fault_after_finish_explains_a_failed_exit(
    exit_status: int, stderr: str, is_correct: bool
) -> None:
    workers = [
        Worker("killed", 1, "", 0, incarnation=1),
        Worker("recovered", 2, "", 0, incarnation=1),
        Worker("recovered", 3, "", 6, incarnation=2),
    ]
    history = History(workers=workers, failure_times={1: 5, 2: 5})
    assert checks.is_job_exit_correct(history, exit_status, stderr) == is_correct
