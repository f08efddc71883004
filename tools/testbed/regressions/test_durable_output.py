"""A checkpoint counts only if the earlier writes have left every buffer, and none has failed."""

import os
import re
import subprocess
import sys
import textwrap
from collections.abc import Iterator
from pathlib import Path

import pytest

from testbed.cluster import Cluster
from testbed.network import run_shell
from testbed.space import MIB, Space, create_command
from testbed.waiting import wait_until

# Each writes "before" to three files, saves, and is killed. With an argument, the write fails.
# Each has idle threads of OpenMP or BLAS.
SOURCES = {
    "model.py": """
    import ctypes, os, resource, sys, tuplelog
    os.environ["OPENBLAS_NUM_THREADS"] = "3"
    import numpy
    libc = ctypes.CDLL(None)
    libc.fopen.restype = ctypes.c_void_p
    with tuplelog.open() as process:
        text, binary = open("a", "w"), open("b", "w+b")
        text.write("before")
        binary.write(b"before")
        libc.fputs(b"before", ctypes.c_void_p(libc.fopen(b"c", b"w")))
        if sys.argv[1:]:
            resource.setrlimit(resource.RLIMIT_FSIZE, (1, -1))
        for _ in range(2):
            try:
                process.checkpoint(b"1", wait=True)
                os.kill(os.getpid(), 9)
            except tuplelog.Error as error:
                print(error, flush=True)
                resource.setrlimit(resource.RLIMIT_FSIZE, (-1, -1))
        os._exit(3)
    """,
    "model.c": r"""
    #include <signal.h>
    #include <stdio.h>
    #include <sys/resource.h>
    #include <tuplelog.h>
    #include <unistd.h>
    #include <wchar.h>
    int main(int argument_count, char **arguments) {
      tuplelog_process *process;
      if (tuplelog_open(NULL, &process)) return 1;
      #pragma omp parallel num_threads(3)
      getpid();
      fputs("before", fopen("a", "w"));
      fputs("before", fopen("b", "a+"));
      fputws(L"before", fopen("c", "w"));
      signal(SIGXFSZ, SIG_IGN);
      if (argument_count > 1) setrlimit(RLIMIT_FSIZE, &(struct rlimit){1, RLIM_INFINITY});
      for (int attempt = 0; attempt < 2; attempt++) {
        if (!tuplelog_checkpoint(process, "1", 1, true)) raise(SIGKILL);
        puts(tuplelog_last_error());
        setrlimit(RLIMIT_FSIZE, &(struct rlimit){RLIM_INFINITY, RLIM_INFINITY});
      }
      fflush(stdout);
      _exit(3);
    }
    """,
    "model.f90": """
    program model
      use, intrinsic :: iso_c_binding
      use tuplelog
      type(tuplelog_process) :: process
      integer :: direct_unit, stream_unit, attempt, stat
      interface
        subroutine setrlimit(resource, limits) bind(c)
          import
          integer(c_int), value :: resource
          integer(c_long) :: limits(2)
        end subroutine
      end interface
      call tuplelog_open(process)
      !$omp parallel num_threads(3)
      call sleep(0)
      !$omp end parallel
      open (10, file="a")
      open (newunit=direct_unit, file="b", access="direct", recl=6)
      open (newunit=stream_unit, file="c", access="stream")
      write (10, '(a)', advance="no") "before"
      write (direct_unit, rec=1) "before"
      write (stream_unit) "before"
      call signal(25, 1)
      if (command_argument_count() > 0) call setrlimit(1, [1_c_long, -1_c_long])
      do attempt = 1, 2
        call tuplelog_add_variable(process, "step", attempt, stat=stat)
        call tuplelog_checkpoint_variables(process, wait=.true., stat=stat)
        if (stat == 0) call kill(getpid(), 9)
        print '(a)', tuplelog_last_error()
        call setrlimit(1, [-1_c_long, -1_c_long])
      end do
      stop 3
    end program
    """,
}


def run_client(space: Space, *command: str) -> subprocess.CompletedProcess[str]:
    variables = {"TUPLELOG_SPACE": "output", "TUPLELOG_PROCESS": "main"}
    return subprocess.run(
        command,
        cwd=space.cluster.working_directory,
        env=space.cluster.get_environment() | variables,
        capture_output=True,
        text=True,
        timeout=60,
    )


def build_program(directory: Path, name: str, source: str) -> list[str]:
    (directory / name).write_text(textwrap.dedent(source))
    if name.endswith(".py"):
        return [sys.executable, name]
    compiler, package = (
        ("cc", "tuplelog") if name.endswith(".c") else ("gfortran", "tuplelog-fortran")
    )
    flags = f"-pthread -fopenmp $(pkg-config --cflags --libs {package})"
    run_shell(f"cd {directory}; {compiler} {name} {flags}")
    return ["./a.out"]


@pytest.mark.parametrize("name", SOURCES)
def test_checkpoint_flushes_open_files_or_fails_its_handle(space: Space, name: str) -> None:
    directory = space.cluster.working_directory
    command = build_program(directory, name, SOURCES[name])
    result = run_client(space, *command)
    assert result.returncode == -9, result
    assert [(directory / file).read_text() for file in "abc"] == 3 * ["before"]

    result = run_client(space, *command, "fail")
    assert (result.returncode, result.stdout.count("cannot flush")) == (3, 2), result


# Each saves and finishes while the buffer of the file "a" is in use, and prints its size.
CONCURRENT_SOURCES = {
    "unlocked-stream.c": r"""
    #include <pthread.h>
    #include <stdio.h>
    #include <sys/stat.h>
    #include <tuplelog.h>
    #include <unistd.h>
    static int ends[2];
    static void *write_file(void *input) {
      putc_unlocked('x', fopen("a", "w"));
      fgetc(input);
      return NULL;
    }
    int main(void) {
      tuplelog_process *process;
      pthread_t thread;
      struct stat status;
      if (tuplelog_open(NULL, &process) || pipe(ends)) return 1;
      FILE *input = fdopen(ends[0], "r");
      pthread_create(&thread, NULL, write_file, input);
      while (!ftrylockfile(input)) funlockfile(input);
      if (tuplelog_checkpoint(process, "1", 1, true) || tuplelog_finish(process)) return 1;
      stat("a", &status);
      dprintf(1, "%ld", status.st_size);
      _exit(0);
    }
    """,
    "forked-child.c": r"""
    #include <stdio.h>
    #include <sys/stat.h>
    #include <sys/wait.h>
    #include <tuplelog.h>
    #include <unistd.h>
    int main(void) {
      tuplelog_process *process;
      struct stat status;
      int exit_status;
      fputs("pending", fopen("a", "w"));
      if (!fork()) _exit(tuplelog_open(NULL, &process) || tuplelog_finish(process));
      wait(&exit_status);
      stat("a", &status);
      printf("%ld", status.st_size);
      return exit_status != 0;
    }
    """,
    "parallel-region.f90": """
    program model
      use omp_lib
      use tuplelog
      type(tuplelog_process) :: process
      integer :: status(13), unit
      call tuplelog_open(process)
      !$omp parallel num_threads(2)
      if (omp_get_thread_num() == 1) then
        open (newunit=unit, file="a", access="stream")
        write (unit) "pending"
      end if
      !$omp barrier
      if (omp_get_thread_num() == 0) call tuplelog_finish(process)
      !$omp end parallel
      call stat("a", status)
      print *, status(8)
    end program
    """,
    "unformatted-write.f90": """
    program model
      use tuplelog
      type(tuplelog_process) :: process
      integer :: status(13)
      call tuplelog_open(process)
      open (10, file="a", access="stream")
      write (10) "pending", save_step()
      print *, status(8)
      call tuplelog_finish(process)
    contains
      integer function save_step()
        call tuplelog_add_variable(process, "step", 1)
        call tuplelog_checkpoint_variables(process)
        call stat("a", status)
        save_step = 1
      end function
    end program
    """,
}


@pytest.mark.parametrize("name", CONCURRENT_SOURCES)
def test_checkpoint_touches_no_buffer_that_may_be_in_use(space: Space, name: str) -> None:
    command = build_program(space.cluster.working_directory, name, CONCURRENT_SOURCES[name])
    result = run_client(space, *command)
    assert (result.returncode, result.stdout.strip()) == (0, "0"), result


def test_checkpoint_flushes_reopened_files_but_no_copy_of_a_fork(space: Space) -> None:
    program = """
    import os, pathlib, tempfile, tuplelog
    # The search takes so long that its result is reused.
    objects = [[] for _ in range(1_000_000)]
    spooled, inherited = tempfile.SpooledTemporaryFile(9, "w"), open("inherited", "w")
    inherited.write("once")
    if pid := os.fork():
        assert os.waitpid(pid, 0)[1] == 0
        inherited.close()
        os._exit(pathlib.Path("inherited").read_text() != "once")
    with tuplelog.open() as process:
        for step in range(1, 4):
            file = open("log", "a")
            for _ in range(2):
                file.write("x")
                process.checkpoint(b"1")
            assert os.path.getsize("log") == 2 * step and not spooled._rolled
            file.close()
    os._exit(0)
    """
    result = run_client(space, sys.executable, "-c", textwrap.dedent(program))
    assert result.returncode == 0, result


class ThinVolume:
    """An ext4 file system whose backing store has only the blocks that are in use."""

    def __init__(self, directory: Path) -> None:
        self.backing, self.path = directory / "backing", directory / "volume"
        self.image = self.backing / "image"
        run_shell(f"mkdir {self.backing} {self.path}; mount -t tmpfs tmpfs {self.backing}")
        run_shell(f"""
            mkfs.ext4 -q -b 4096 -E nodiscard,lazy_itable_init=0 {self.image} 32M
            fallocate --length 32M {self.image}
        """)
        groups = subprocess.run(["dumpe2fs", self.image], capture_output=True, text=True).stdout
        for first, last in re.findall(r"(?m)^  Free blocks: (\d+)-(\d+)", groups):
            offset, length = int(first) * 4096, (int(last) - int(first) + 1) * 4096
            run_shell(f"fallocate --punch-hole --offset {offset} --length {length} {self.image}")
        run_shell(f"mount -o loop {self.image} {self.path}")

    def set_full(self, is_full: bool) -> None:
        size = self.image.stat().st_blocks * 512 if is_full else 64 * MIB
        run_shell(f"mount -o remount,size={size} {self.backing}")


@pytest.fixture
def space(cluster: Cluster) -> Space:
    cluster.start("--agents", "2")
    return Space(cluster, "output")


@pytest.fixture
def volume(space: Space) -> Iterator[ThinVolume]:
    volume = ThinVolume(space.cluster.working_directory)
    yield volume
    run_shell(f"umount --lazy {volume.path} {volume.backing}")


WRITER = """
import os, sys, time, tuplelog
from pathlib import Path
events, volume, action = Path(sys.argv[1]), Path(sys.argv[2]), sys.argv[3]
def pause(name):
    (events / name).touch()
    while not (events / f"{name}-end").exists():
        time.sleep(0.01)
def write_output():
    pause("started")
    # The error leaves the blocks of an earlier file unusable until the next mount.
    (volume / f"{time.time_ns()}.nc").write_bytes(b"x" * 2**20)
    pause("written")
with tuplelog.open() as process:
    if process.rank == 1:
        pause("neighbor")
        try:
            process.checkpoint(b"1", wait=True)
        finally:
            (events / "neighbor-saved").touch()
    elif action != "exit" and process.restored_checkpoint is None:
        write_output()
        if action != "finish":
            process.checkpoint(b"1", wait=action != "background")
        # The first incarnation gives its agent time to accept the checkpoint.
        for _ in range(100 * (action == "background" and process.incarnation == 1)):
            time.sleep(0.05)
            process.is_checkpoint_due()
if action == "exit":
    write_output()
"""


@pytest.mark.parametrize(
    ("action", "location", "first_observer"),
    [
        ("background", "working", "program"),
        ("background", "other", "neighbor"),
        ("wait", "working", "program"),
        ("wait", "other", "neighbor"),
        ("wait", "declared", "neighbor"),
        ("wait", "declared", "program"),
        ("gang", "working", "program"),
        ("finish", "other", None),
        ("exit", "working", "program"),
        ("exit", "declared", None),
    ],
)
def test_write_error_restarts_the_worker_before_its_file(
    space: Space, volume: ThinVolume, action: str, location: str, first_observer: str | None
) -> None:
    """`first_observer` is another worker or program, whose `syncfs` gets the error first."""
    events = space.cluster.working_directory
    options = ["-n", "2"] if first_observer == "neighbor" else []
    if action == "gang":
        options += ["--machine-count", "2"]
    if location == "declared":
        options += ["--env", f"TUPLELOG_SYNC_OUTPUT={volume.path}"]
    if location == "working":
        space.cluster.working_directory = volume.path
    space.submit_job(*options, *create_command(WRITER, events, volume.path, action))
    space.cluster.working_directory = events
    wait_until((events / "started").exists)
    if first_observer == "neighbor":
        wait_until((events / "neighbor").exists)

    volume.set_full(True)
    (events / "started-end").touch()
    wait_until((events / "written").exists)
    os.sync()
    volume.set_full(False)
    if first_observer == "program":
        subprocess.run(["sync", "--file-system", volume.path], capture_output=True)
    if first_observer == "neighbor":
        (events / "neighbor-end").touch()
        wait_until((events / "neighbor-saved").exists)
    (events / "written-end").touch()
    space.wait_for_job()

    wait_until(lambda: subprocess.run(["umount", volume.path]).returncode == 0)
    run_shell(f"mount -o loop {volume.image} {volume.path}")
    assert max(volume.path.glob("*.nc")).read_bytes().count(b"x") == MIB


@pytest.mark.parametrize("trigger", ["thread-local", "finalizer"])
def test_checkpoint_returns_beside_threads_and_cyclic_garbage(space: Space, trigger: str) -> None:
    program = """
    import faulthandler, gc, sys, threading, time, tuplelog
    trigger = sys.argv[2]
    class Solver:
        def __init__(self):
            self.workspace = threading.local() if trigger == "thread-local" else None
            self.cycle = self
        def __del__(self):
            if trigger == "finalizer":
                # Releases the GIL, as the close of a file does.
                time.sleep(0.01)
    barrier = threading.Barrier(9)
    def run_steps():
        while True:
            barrier.wait()
    for _ in range(8):
        threading.Thread(target=run_steps, daemon=True).start()
    with tuplelog.open(sys.argv[1], "frames", "main") as process, open("log", "w"):
        # Moves the next collection across the allocations of a checkpoint.
        for object_count in range(max(gc.get_threshold()[0] - 100, 0), gc.get_threshold()[0]):
            faulthandler.dump_traceback_later(60, exit=True)
            barrier.wait()
            gc.collect()
            (thread := threading.Thread(target=time.sleep, args=[0.008])).start()
            Solver()
            objects = [[] for _ in range(object_count)]
            process.checkpoint(b"1")
            thread.join()
            del objects
    assert gc.isenabled()
    """
    command = create_command(program, space.cluster.client_file, trigger)[1:]
    directory = space.create_directory()
    result = subprocess.run(command, cwd=directory, capture_output=True, text=True, timeout=300)
    assert result.returncode == 0, result.stderr[-300:]
