"""A real file system on a loop device over volatile_disk.c. Requires root, cc, libfuse3 and the
namespaces of cluster_support.
"""

import os
import re
import subprocess
from pathlib import Path

from cluster_support import run_shell, wait_until


class VolatileDisk:
    def __init__(
        self,
        directory,
        name,
        mount_point,
        size_mib=700,
        mkfs="mkfs.ext4 -q -E nodiscard,lazy_itable_init=0",
        mount_options="defaults",
    ):
        self.root, self.mount_point, self.mount_options = (
            directory / f"{name}.disk",
            mount_point,
            mount_options,
        )
        program = directory / "volatile_disk"
        if not program.exists():
            run_shell(
                f"cc -O2 -o {program} {Path(__file__).with_suffix('.c')} $(pkg-config --cflags"
                " --libs fuse3)"
            )
        self.root.mkdir()
        mount_point.mkdir(parents=True, exist_ok=True)
        self.process = subprocess.Popen([program, self.root, str(size_mib)])
        assert wait_until(lambda: os.path.ismount(self.root), 10, 0.02)
        run_shell(f"{mkfs} {self.root}/image >/dev/null")
        self.mount()

    def send_command(self, command):
        descriptor = os.open(self.root / "control", os.O_WRONLY)
        os.write(descriptor, command.encode())
        os.close(descriptor)

    def fail_next_write_to(self, path):
        """`path` must be contiguous on the disk."""
        listing = subprocess.run(
            ["filefrag", "-e", "-b4096", path], capture_output=True, text=True, check=True
        ).stdout
        extents = [
            tuple(map(int, extent))
            for extent in re.findall(r"^ *\d+: *\d+\.\. *\d+: *(\d+)\.\. *(\d+):", listing, re.M)
        ]
        self.send_command(f"fail {min(extents)[0] * 4096} {(max(extents)[1] + 1) * 4096}")

    def mount(self):
        run_shell(
            f"mount -o loop,{self.mount_options} {self.root}/image {self.mount_point}; chmod 700"
            f" {self.mount_point}"
        )

    def remount(self):
        """Drops the page cache, as a reboot does."""
        run_shell(f"umount {self.mount_point}")
        self.send_command("on")
        self.mount()

    def close(self):
        run_shell(f"umount --lazy {self.mount_point} || true; umount --lazy {self.root}")
