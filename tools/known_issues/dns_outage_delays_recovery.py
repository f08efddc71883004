"""A process resumes within 60 s after the loss of its rack, also while DNS does not answer.

The seeds are host names, and the rendezvous directory has the address of every server. One server
and one worker machine are killed. `control` leaves DNS up. `machine` kills no server.
"""

import socket
import struct
import threading
import time

from testbed import SERVER_PORT, Cluster, run_scenario, run_shell, wait_until

NAME_SERVERS = ["10.77.3.1", "10.77.3.2", "10.77.3.3"]
RECOVERY_TIMEOUT = 200

# A member of a group that sums one integer per step, until the file "stop" exists.
STEPPING_WORKER = """
with tuplelog.open() as process:
    state = process.restore_variables() or {"step": 0, "total": 0}
    step, total = state["step"], state["total"]
    write_event("open", step=step)
    while not process.allreduce(process.record(int((directory / "stop").exists())), "max"):
        total += process.allreduce(step + process.rank, "sum")
        step += 1
        time.sleep(0.05)
        if process.is_checkpoint_due():
            process.checkpoint({"step": step, "total": total})
    size = process.size
    assert total == size * step * (step - 1) // 2 + step * size * (size - 1) // 2
    write_event("result", step=step)
"""


def serve_names(address):
    """Answers a query of type A for sN.cluster.test with the address of the server sN."""
    listener = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    listener.bind((address, 53))
    while True:
        query, source = listener.recvfrom(512)
        question = query[12 : query.index(0, 12) + 5]
        is_known = question[-4:-2] == b"\0\1" and question[:2] == b"\2s"
        answer = (
            b"\xc0\x0c" + struct.pack(">HHIH4B", 1, 1, 60, 4, 10, 77, 1, int(question[2:3]) + 1)
            if is_known
            else b""
        )
        listener.sendto(
            query[:2] + struct.pack(">5H", 0x8180, 1, is_known, 0, 0) + question + answer, source
        )


def run_outage(binary, directory, mode=""):
    for address in NAME_SERVERS:
        threading.Thread(target=serve_names, args=[address], daemon=True).start()
    (directory / "resolv.conf").write_text(
        "".join(f"nameserver {address}\n" for address in NAME_SERVERS)
    )
    run_shell(f"mount --bind {directory}/resolv.conf /etc/resolv.conf")
    seeds = [f"--seed=s{index}.cluster.test:{SERVER_PORT}" for index in range(3)]
    cluster = Cluster(binary, directory, init_options=seeds).start_all()
    cluster.start_run(cluster.write_worker(STEPPING_WORKER), "-n", 3)
    victim = cluster.wait_for_events("open", 3)[0]
    time.sleep(3)

    if mode != "control":
        cluster.add_rules("dns", [f"ip daddr {address} drop" for address in NAME_SERVERS])
    cluster.kill_machines([victim["machine"]] + ([] if mode == "machine" else ["s2"]))
    killed_at = time.monotonic()
    wait_until(lambda: len(cluster.read_events("open")) > 3, RECOVERY_TIMEOUT)
    starts, opens = (
        [round(event["time"] - killed_at, 1) for event in cluster.read_events(kind)[3:]]
        for kind in ("start", "open")
    )
    if not opens:
        return (
            False,
            (
                f"{victim['process']} has not recovered {RECOVERY_TIMEOUT} s after the kill; starts"
                f" after the kill: {starts}"
            ),
        )
    return (
        opens[0] < 60,
        f"{victim['process']} started {starts[0]} s and opened {opens[0]} s after the kill",
    )


run_scenario(run_outage)
