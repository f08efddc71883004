"""A private network, and its packet filters."""

import contextlib
import ctypes
import os
import subprocess
from collections.abc import Iterable, Iterator
from itertools import permutations
from typing import Final, Literal

CLONE_NEWNS: Final = 0x0002_0000
CLONE_NEWIPC: Final = 0x0800_0000
CLONE_NEWNET: Final = 0x4000_0000


def run_shell(script: str) -> None:
    subprocess.run(["bash", "-ec", script], check=True)


def enter_private_network() -> None:
    """Moves the main thread, and its later threads and children, into new namespaces."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET | CLONE_NEWNS | CLONE_NEWIPC) != 0:
        raise OSError(ctypes.get_errno(), "unshare failed; run as root, or below `unshare -r`")
    os.environ["TESTBED_NAMESPACE_OWNER"] = str(os.getpid())
    run_shell("ip link set lo up; mount --make-rprivate /; mount -t tmpfs tmpfs /dev/shm")


def select_link(first_ip: str, second_ip: str) -> list[str]:
    """Returns the nftables selectors of both directions."""
    return [f"ip saddr {a} ip daddr {b}" for a, b in permutations((first_ip, second_ip))]


@contextlib.contextmanager
def drop_packets(*selectors: str) -> Iterator[None]:
    """Drops what any of the nftables `selectors` matches."""
    rules = "".join(f"{selector} drop; " for selector in selectors)
    table = f"table ip faults {{ chain input {{ type filter hook input priority 0; {rules}}}; }}"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    try:
        yield
    finally:
        run_shell("nft delete table ip faults")


@contextlib.contextmanager
def limit_rate(
    direction: Literal["src", "dst"], ips: Iterable[str], rate: str, queue: str, mtu: int = 1500
) -> Iterator[None]:
    """Sends the packets of `ips` through one `queue` at `rate`, both in the notation of `tc`."""
    run_shell(f"""
        ip link set lo mtu {mtu}
        tc qdisc add dev lo root handle 1: htb
        tc class add dev lo parent 1: classid 1:1 htb rate {rate} burst {2 * mtu} quantum {mtu}
        tc qdisc add dev lo parent 1:1 {queue}
    """)
    for ip in ips:
        run_shell(f"tc filter add dev lo parent 1: u32 match ip {direction} {ip} flowid 1:1")
    try:
        yield
    finally:
        run_shell("tc qdisc delete dev lo root; ip link set lo mtu 65536")
