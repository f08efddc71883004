"""A Fortran program calls `tuplelog_open` 10 times on one variable, and closes it once.

The 9 earlier handles stay allocated, each with its thread. With `control`, the program closes the
variable after each open. The script needs `gfortran`, and the C library of the binary's build.
"""

import subprocess
from pathlib import Path

from local_cluster import LocalCluster, run_main

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2] / "bindings/fortran/src"
MODULES = ["c_api", "errors", "raw_bytes", "real32", "tuples", "calls"]
PROGRAM = """
    program reopen
      use tuplelog_calls
      type(tuplelog_process) :: process
      do i = 1, 10
        call tuplelog_open(process, space="job", name="worker")
        if (command_argument_count() > 0 .or. i == 10) call tuplelog_close(process)
      end do
      call execute_command_line("sleep 2; ls /proc/$PPID/task")
    end program
"""


def run_scenario(binary: str, is_control: bool) -> tuple[bool, str]:
    with LocalCluster(binary) as cluster:
        library = Path(cluster.binary).with_name("libtuplelog_c.so")
        if not library.exists():
            library = library.parents[1] / "lib/libtuplelog.so"
        sources = [str(SOURCE_DIRECTORY / f"tuplelog_{name}.f90") for name in MODULES]
        sources.append(cluster.write_program("reopen.f90", PROGRAM))
        command = ["gfortran", *sources, str(library), f"-Wl,-rpath,{library.parent}"]
        subprocess.run(command, cwd=cluster.root, check=True)
        command = [str(cluster.root / "a.out"), *(["close"] if is_control else [])]
        thread_count = len(subprocess.check_output(command, env=cluster.environment).split())
        return thread_count >= 10, f"the thread count after `tuplelog_close` is {thread_count}"


run_main(run_scenario)
