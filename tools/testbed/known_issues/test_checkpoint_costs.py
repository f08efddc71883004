"""Checkpoints that are slowed by the files of their program, or by those of others."""

import subprocess

from testbed.network import run_shell
from testbed.regressions.test_durable_output import run_client
from testbed.space import Space, create_command
from testbed.waiting import poll_until, wait_until

# It appends 50 compressed records, with a checkpoint after each, and prints the bytes that its
# main thread has written. The argument is the number of records in a chunk.
NETCDF_SOURCE = r"""
#include <assert.h>
#include <netcdf.h>
#include <stdio.h>
#include <stdlib.h>
#include <tuplelog.h>
enum { RECORD_LENGTH = 10000 };
int main(int argument_count, char **arguments) {
  int file, dimensions[2], variable, record[RECORD_LENGTH];
  size_t chunk[] = {atoi(arguments[1]), RECORD_LENGTH}, written_bytes;
  tuplelog_process *process;
  assert(!tuplelog_open(NULL, &process) && !nc_create("history.nc", NC_NETCDF4, &file));
  assert(!nc_def_dim(file, "time", NC_UNLIMITED, &dimensions[0]));
  assert(!nc_def_dim(file, "x", RECORD_LENGTH, &dimensions[1]));
  assert(!nc_def_var(file, "depth", NC_INT, 2, dimensions, &variable));
  assert(!nc_def_var_chunking(file, variable, NC_CHUNKED, chunk));
  assert(!nc_def_var_deflate(file, variable, 0, 1, 1) && !nc_enddef(file));
  for (size_t step = 0; step < 50; step++) {
    for (int index = 0; index < RECORD_LENGTH; index++) record[index] = rand();
    size_t start[] = {step, 0}, count[] = {1, RECORD_LENGTH};
    assert(!nc_put_vara_int(file, variable, start, count, record));
    assert(!tuplelog_checkpoint(process, &step, sizeof step, false));
  }
  assert(!nc_close(file));
  assert(fscanf(fopen("/proc/thread-self/io", "r"), "%*s %*s wchar: %zu", &written_bytes) == 1);
  return printf("%zu", written_bytes) < 0;
}
"""


def test_checkpoints_compress_each_record_once(space: Space, is_control: bool) -> None:
    """The control has one record in a chunk."""
    directory = space.cluster.working_directory
    (directory / "model.c").write_text(NETCDF_SOURCE)
    run_shell(f"cd {directory}; cc model.c $(pkg-config --cflags --libs tuplelog netcdf)")
    record_count = "1" if is_control else "50"
    result = run_client(space, "env", "TUPLELOG_SYNC_OUTPUT=false", "./a.out", record_count)
    result.check_returncode()
    assert int(result.stdout) < 3 * (directory / "history.nc").stat().st_size


def test_checkpoint_waits_for_no_file_system_that_it_has_not_written(
    space: Space, is_control: bool
) -> None:
    """A delay of `sync` replaces the slow file system, which would stall all other tests.

    The control declares the directory of the program.
    """
    program = """
    import os, pathlib, sys, tuplelog
    os.environ["TUPLELOG_SYNC_OUTPUT"] = sys.argv[1]
    process = tuplelog.open(space="output", name="main")
    pathlib.Path("opened").touch()
    process.checkpoint(b"1", wait=True)
    pathlib.Path("saved").touch()
    """
    directory = space.cluster.working_directory
    options = "-f --seccomp-bpf -o /dev/null -e trace=sync -e inject=sync:delay_enter=60s"
    command = create_command(program, "/dev/shm" if is_control else "true")
    environment = space.cluster.get_environment()
    subprocess.Popen(["strace", *options.split(), *command], cwd=directory, env=environment)
    wait_until((directory / "opened").exists, 120)
    assert poll_until((directory / "saved").exists, 10)
