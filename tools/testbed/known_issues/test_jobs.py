"""Jobs that hang, fail or leak because of what their program does."""

import sys

import pytest

from testbed.space import Space, create_command
from testbed.waiting import wait_until


def test_mismatch_in_several_groups_can_be_corrected(space: Space, is_control: bool) -> None:
    """The first group fails the job while a member of the second one computes for 40 s."""
    program = """
    import os, sys, time, tuplelog
    with tuplelog.open() as process:
        member = tuplelog.Group("member", [process.rank & ~1, process.rank | 1])
        process.barrier(member)
        time.sleep(float(sys.argv[1]) if process.rank == 3 else 0)
        operation = "max" if process.rank % 2 == 0 and "IS_CORRECTED" not in os.environ else "sum"
        process.put(("total", process.rank, process.allreduce(1, operation, member)))
    """
    space.submit_job("-n", "4", *create_command(program, 0 if is_control else 40))
    wait_until(lambda: space.get_job_state() == "failed", 150)
    wait_until(lambda: "correct the program and resume" in space.control_job("logs"))
    space.control_job("update", "--env", "IS_CORRECTED=1")
    space.control_job("resume")
    assert space.wait_for_job_end(150) == "finished"


def test_crash_loop_with_three_checkpoints_fails_its_job(space: Space, is_control: bool) -> None:
    program = """
    import sys, time, tuplelog
    with tuplelog.open() as process:
        for _ in range(3):
            process.checkpoint(b"%d" % (time.time_ns() * int(sys.argv[1])), wait=True)
        with open("crashes", "a") as file:
            print("crash", file=file)
        raise RuntimeError("the first step always fails")
    """
    # Its checkpoints would otherwise wait for the writes of all parallel tests.
    options = ["--max-failures", "2", "--env", "TUPLELOG_SYNC_OUTPUT=false"]
    space.submit_job(*options, *create_command(program, int(not is_control)))
    # 15 is above the 10 crashes that first checkpoints may hide, and --max-failures.
    wait_until(lambda: len(space.read_lines("crashes")) > 15 or space.get_job_state() == "failed")
    assert space.get_job_state() == "failed"


def test_hung_stream_is_restarted_beside_a_blocked_one(space: Space, is_control: bool) -> None:
    program = """
    import sys, threading, time, tuplelog
    def listen():
        with tuplelog.open(stream=1) as handle:
            handle.complete_restore()
            sys.argv[1] == "False" and handle.take(("stop",))
    with tuplelog.open(stream=0) as process:
        process.complete_restore()
        thread = threading.Thread(target=listen)
        thread.start()
        process.put(("step", 0))
        if process.incarnation == 1:
            print("hung", file=open("events", "a"), flush=True)
            time.sleep(600)
        process.put(("stop",))
        thread.join()
    """
    space.submit_job(
        "--progress-timeout=5s", "--stream-count=2", *create_command(program, is_control)
    )
    wait_until(lambda: space.read_lines("events"))
    assert space.wait_for_job_end(60) == "finished"


def test_closed_restart_file_is_accepted_beside_a_forked_pool(
    space: Space, is_control: bool
) -> None:
    program = """
    import multiprocessing, sys, threading, time, tuplelog
    def run_pools():
        while sys.argv[1] == "False" and not is_done:
            with multiprocessing.Pool(1) as pool:
                pool.map(time.sleep, [0.5])
    is_done, thread = False, threading.Thread(target=run_pools, daemon=True)
    thread.start()
    with tuplelog.open() as process:
        for step in range(2000):
            process.restart_path.write_bytes(bytes(1_000_000))
            try:
                process.checkpoint_file(process.restart_path)
            except ValueError as error:
                print(error)
    # Python can deadlock at its exit while a thread uses a pool.
    is_done = True
    thread.join()
    """
    space.submit_job(*create_command(program, is_control))
    wait_until(lambda: space.get_job_state() == "finished", 120)
    assert space.control_job("logs").count("open for writing") == 0


def test_model_under_exec_that_handles_a_stop_signal_puts_no_partial_result(
    space: Space, is_control: bool
) -> None:
    """The model does not load the client, and the signal reaches nothing else."""
    model = 'trap "echo 0; exit" TERM; mkdir started && kill -$0 $$; echo 1'
    script = 'tuplelog tuple put result "$(sh -c "$0" "$1")"'
    command = ["sh", "-c", script, model, "0" if is_control else "TERM"]
    space.run_job("--", "tuplelog", "exec", "--state-dir", "RESTART", "--", *command)
    assert space.read_all(("result", int)) == [("result", 1)]


@pytest.mark.parametrize(
    "statement",
    [
        "signal.signal(signal.SIGUSR1, print); signal.raise_signal(signal.SIGUSR1)",
        "with contextlib.suppress(tuplelog.Error): tuplelog.open()",
        "process.finish(); ctypes.CDLL(None)._exit(0)",
    ],
    ids=["signal", "refused-open", "_exit"],
)
def test_complete_work_finishes_its_job(space: Space, is_control: bool, statement: str) -> None:
    """Each `statement` leaves the trace of a failure. The command is a pipeline."""
    program = f"""if True:
        import contextlib, ctypes, signal, tuplelog
        print("start", file=open("starts", "a"), flush=True)
        with tuplelog.open() as process:
            process.put(("result", 1))
            {"" if is_control else statement}
    """
    space.submit_job("--", "bash", "-c", '"$0" -c "$1" | cat', sys.executable, program)
    wait_until(lambda: len(space.read_lines("starts")) > 2 or space.get_job_state() != "running")
    assert space.get_job_state() == "finished"
