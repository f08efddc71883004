"""Parked scatter attempts. The probes know each tuple, so they notice one that is withheld."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.pool import ThreadPool
from typing import Any

import tuplelog
from testbed.processes import pause_processes, send_signal
from testbed.space import Space, fork_client
from testbed.waiting import poll_until

#: Attempts park from four idle takers per candidate shard on, and there are 12 tuple shards.
TAKER_COUNT = 64
#: With this many waiters, some attempts are parked.
PARKED_WAITER_COUNT = 32

TEMPLATE = ("job", int, int)
#: Their keys cover all shards. Takers discard them.
WARM_UP_JOBS = [("job", key, -1) for key in range(TAKER_COUNT)]
#: The leader cancels a parked attempt after about a second.
CANCELLATION_SECONDS = 4


def create_jobs(count: int) -> list[tuple[str, int, int]]:
    return [("job", index, index) for index in range(count)]


def take_job(process: tuplelog.Process) -> Any:
    while (job := process.take(TEMPLATE)) in WARM_UP_JOBS:
        pass
    return job


def report_job(process: tuplelog.Process) -> None:
    process.put(("done", *take_job(process)[1:]))
    process.finish()


def run_takers(space: Space) -> None:
    with ThreadPool(TAKER_COUNT) as pool:
        pool.map(lambda rank: report_job(space.open(f"taker-{rank}")), range(TAKER_COUNT), 1)


def wait_until_parked(space: Space, producer: tuplelog.Process) -> None:
    """Takers learn from hints that the others are idle, so each needs a hint first."""

    def is_parked() -> bool:
        producer.put_many(WARM_UP_JOBS)
        time.sleep(0.05)
        return bool(space.cluster.get_status()["waiter_count"] >= PARKED_WAITER_COUNT)

    assert poll_until(is_parked, 30), f"{TAKER_COUNT} idle takers did not park"


def collect_results(space: Space, jobs: list[tuple[str, int, int]]) -> None:
    """Each taker reports one of `jobs`, and the others must still be in the space."""
    poll_until(lambda: len(space.read_all(("done", int, int))) >= TAKER_COUNT, 30)
    done = space.read_all(("done", int, int))
    remaining = [job for job in space.read_all(TEMPLATE) if job not in WARM_UP_JOBS]
    assert len(done) == TAKER_COUNT, (
        f"{len(done)} takers got a job; {len(remaining)} jobs remain; "
        f"blocked: {space.cluster.get_status()['blocked']}"
    )
    assert sorted(fields[1:] for fields in done + remaining) == [job[1:] for job in jobs]


def test_single_shard_burst(space: Space) -> None:
    """Tuples on one shard reach takers parked on others."""
    jobs = [("job", 7, index) for index in range(TAKER_COUNT)]
    with fork_client(run_takers, space), space.open() as producer:
        wait_until_parked(space, producer)
        producer.put_many(jobs)
        collect_results(space, jobs)


def test_timed_out_takers(space: Space) -> None:
    """The takers stay connected after their last timeout, so only they can cancel in time."""

    def take_until_stopped(process: tuplelog.Process) -> list[Any]:
        results = [process.take(TEMPLATE, timeout=0.4)]
        while results[-1] is not None or not is_stopped:
            results.append(process.take(TEMPLATE, timeout=0.4))
        return [job for job in results if job not in (None, *WARM_UP_JOBS)]

    takers, is_stopped = [space.open(f"taker-{rank}") for rank in range(TAKER_COUNT)], False
    jobs = create_jobs(300)
    with space.open() as producer, ThreadPoolExecutor(TAKER_COUNT) as executor:
        results = executor.map(take_until_stopped, takers)
        try:
            wait_until_parked(space, producer)
            for job in jobs[:200]:
                producer.put(job)
                time.sleep(0.01)
        finally:
            is_stopped = True
        taken = [job for result in results for job in result]
        producer.put_many(jobs[200:])
        remaining = [job for job in producer.read_all(TEMPLATE) if job not in WARM_UP_JOBS]
    assert sorted(taken + remaining) == jobs, set(jobs) ^ {*taken, *remaining}


def test_paused_takers(space: Space) -> None:
    """A paused taker's attempt is cancelled after a second."""
    jobs = create_jobs(100)
    with fork_client(run_takers, space) as pid, space.open() as producer:
        wait_until_parked(space, producer)
        with pause_processes([pid]):
            time.sleep(CANCELLATION_SECONDS)
            producer.put_many(jobs)
            withheld = set(jobs) - set(producer.read_all(TEMPLATE))
            assert not withheld, f"paused takers were given {withheld}"
        collect_results(space, jobs)


def test_killed_takers(space: Space) -> None:
    """The takers are paused first, so that they are given jobs which they never see."""
    jobs = create_jobs(200)
    with space.open() as producer, fork_client(run_takers, space) as pid:
        # The status takes a part of the second for which an attempt is parked.
        wait_until_parked(space, producer)
        producer.put_many(WARM_UP_JOBS)
        time.sleep(0.2)
        send_signal([pid], signal.SIGSTOP)
        producer.put_many(jobs)
        withheld = set(jobs) - set(producer.read_all(TEMPLATE))
    assert 0 < len(withheld) <= TAKER_COUNT, f"paused takers were given {len(withheld)} jobs"
    with fork_client(run_takers, space):
        collect_results(space, jobs)
