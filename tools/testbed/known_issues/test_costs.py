"""Right programs that a guard against lost data slows down."""

import sys

import pytest

from testbed.regressions.scripts import write_file
from testbed.space import Space, create_command
from testbed.waiting import poll_until


def has_running_spare(space: Space) -> bool:
    return any(group["running_count"] for group in space.cluster.get_status()["spares"])


def test_docstring_that_names_the_rank_variable_keeps_the_spares(
    space: Space, is_control: bool
) -> None:
    docstring = '"""Gets its rank from the handle, since a spare has no TUPLELOG_RANK."""\n'
    program = "import time, tuplelog\nwith tuplelog.open() as process: time.sleep(600)\n"
    write_file(space, "model.py", docstring * (not is_control) + program)
    space.submit_job("--spares", "--", sys.executable, "model.py")
    assert poll_until(lambda: has_running_spare(space), 20)
    assert not poll_until(lambda: not has_running_spare(space), 3)


@pytest.mark.parametrize("trigger", ["disabled_collector", "reopened_file"])
def test_checkpoint_beside_a_file_without_a_stream_does_not_search_the_heap(
    space: Space, is_control: bool, trigger: str
) -> None:
    """`os.open` stands in for a C library, such as NetCDF."""
    program = """
    import gc, os, statistics, sys, time, tuplelog
    sys.argv[1] == "disabled_collector" and gc.disable()
    heap = [[index] for index in range(3_000_000)]
    descriptor, durations = os.open("history", os.O_WRONLY | os.O_CREAT), []
    with tuplelog.open() as process:
        for step in range(30):
            if sys.argv[1] == "reopened_file":
                os.close(descriptor)
                descriptor = os.open("history", os.O_WRONLY)
            process.put(("step", step))
            start_time = time.thread_time()
            process.checkpoint({"step": step})
            durations.append(time.thread_time() - start_time)
    print(statistics.median(durations), file=open("duration", "w"), flush=True)
    """
    command = create_command(program, "none" if is_control else trigger)
    space.run_job("--env", "TUPLELOG_SYNC_OUTPUT=false", *command).check_returncode()
    [duration] = space.read_lines("duration")
    print("median CPU seconds of a checkpoint:", duration)
    assert float(duration) < 0.02
