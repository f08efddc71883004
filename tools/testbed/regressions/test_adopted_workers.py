"""An agent that is killed during its stop leaves no worker that survives the death of a stream."""

import signal

from testbed.cluster import Cluster
from testbed.processes import kill_processes, send_signal
from testbed.space import Space, create_command
from testbed.waiting import poll_until, wait_until

PROGRAM = """
    import multiprocessing, os, signal, time, tuplelog
    def run_stream(index):
        with tuplelog.open(stream=index) as process:
            process.complete_restore()
            for step in range(100_000):
                process.put(("step", index, step))
                with open(f"steps-{index}", "a") as file:
                    print(process.incarnation, os.getpid(), file=file)
                # Stream 0 makes no call that could report the death of stream 1.
                time.sleep(0.1 if index else 600)
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    children = [multiprocessing.Process(target=run_stream, args=(index,)) for index in range(2)]
    for child in children:
        child.start()
    signal.signal(signal.SIGTERM, lambda *_: open("signaled", "w").close())
    for child in children:
        child.join()
"""


def test_dead_stream_restarts_its_worker_after_an_interrupted_agent_stop(cluster: Cluster) -> None:
    cluster.start("--agents", "1", "--lease", "60s", "--", "--threads", "2")
    space, agent = Space(cluster, "job"), cluster.get_nodes("agent")[0]
    space.submit_job("--stream-count=2", "--max-failures=10", *create_command(PROGRAM))
    wait_until(lambda: space.read_lines("steps-0") and space.read_lines("steps-1"), 120)
    send_signal([agent.pid], signal.SIGTERM)
    poll_until((cluster.working_directory / "signaled").exists, 5)
    kill_processes([agent.pid])
    cluster.start()
    step_count = len(space.read_lines("steps-1"))
    steps = wait_until(lambda: space.read_lines("steps-1")[step_count + 20 :], 120)
    incarnation, pid = map(int, steps[-1].split())
    kill_processes([pid])
    assert poll_until(lambda: int(space.read_lines("steps-1")[-1].split()[0]) > incarnation, 90)
