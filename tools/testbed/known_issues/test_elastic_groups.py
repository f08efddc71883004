"""Elastic groups that lose members, or hang."""

import subprocess

from testbed.space import Space, create_command
from testbed.waiting import poll_until, wait_until


def test_shared_crash_retires_nobody_beside_a_slow_member(space: Space, is_control: bool) -> None:
    """The control needs all members."""
    program = """
    import time, tuplelog
    with tuplelog.open() as process:
        time.sleep(15 if process.rank == 0 and process.incarnation == 1 else 0)
        raise RuntimeError("every member fails")
    """
    options = f"-n 3 --min-count {3 if is_control else 1} --on-failure retire --max-failures 3"
    space.submit_job(*options.split(), *create_command(program))
    wait_until(lambda: space.get_job_state() == "failed", 120)
    assert "retire" not in str(space.get_events())


def test_analysis_selects_members_with_list_members_after_a_scale(
    space: Space, is_control: bool
) -> None:
    """The members get the added rank only at their next `update_members`, after the analysis."""
    program = """
    import tuplelog
    with tuplelog.open() as process:
        process.update_members()
        process.put(("state", process.rank))
        process.read(("analysis",))
    """
    analysis = """
    import sys, tuplelog
    with tuplelog.open(space=sys.argv[1], name="analysis") as process:
        for rank in process.list_members("worker"):
            process.take_from(f"worker-{rank}", ("state", rank))
        process.put(("analysis",))
    """
    space.submit_job("-n", "2", "--min-count", "1", *create_command(program))
    wait_until(lambda: len(space.read_all(("state", int))) == 2)
    if not is_control:
        space.control_job("scale", "3")
    command = create_command(analysis, space.name)[1:]
    with subprocess.Popen(command, env=space.cluster.get_environment()) as child:
        poll_until(lambda: child.poll() is not None, 20)
        child.kill()
    assert child.returncode == 0
