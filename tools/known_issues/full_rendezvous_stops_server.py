"""A server must restart although the file system of the rendezvous directory is full.

With `control`, that file system has room.
"""

import contextlib
import subprocess

from local_cluster import LocalCluster, run_main


def check_restart(binary: str, is_control: bool) -> tuple[bool, str]:
    with LocalCluster(binary) as cluster:
        cluster.run_command("local", "stop", "--dir", cluster.directory)
        directory = cluster.directory / "rendezvous"
        files = {path: path.read_bytes() for path in directory.iterdir()}
        subprocess.run(
            ["mount", "-t", "tmpfs", "-osize=1m,mode=700", "tmpfs", directory], check=True
        )
        try:
            for path, contents in files.items():
                path.write_bytes(contents)
            with contextlib.suppress(OSError):
                (directory / "filler").write_bytes(bytes(0 if is_control else 2 << 20))
            result = cluster.run_command("local", "start", "--dir", cluster.directory, check=False)
            return (
                result.returncode != 0,
                f"the start exits with {result.returncode}: {result.stderr}",
            )
        finally:
            subprocess.run(["umount", "--lazy", directory], check=True)


run_main(check_restart)
