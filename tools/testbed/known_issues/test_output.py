"""Output that a checkpoint cannot flush."""

import zlib

from testbed.regressions.test_durable_output import build_program, run_client
from testbed.space import Space, create_command


def test_checkpoint_flushes_the_buffer_of_a_library(space: Space, is_control: bool) -> None:
    program = """
    import gzip, os, sys, tuplelog
    with tuplelog.open() as process:
        if process.restored_checkpoint is None:
            file = gzip.open("records.gz", "wb")
            file.write(b"before")
            sys.argv[1] == "True" and file.flush()
            process.checkpoint(b"1", wait=True)
            os.kill(os.getpid(), 9)
    """
    space.submit_job(*create_command(program, is_control))
    space.wait_for_job()
    data = (space.cluster.working_directory / "records.gz").read_bytes()
    assert zlib.decompressobj(wbits=31).decompress(data) == b"before"


def test_checkpoint_flushes_the_buffer_of_a_filter(space: Space, is_control: bool) -> None:
    program = """
    import os, subprocess, sys, tuplelog
    with tuplelog.open() as process:
        if process.restored_checkpoint is None:
            child = subprocess.Popen("exec sort > records", shell=True, stdin=subprocess.PIPE)
            child.stdin.write(b"before")
            child.stdin.flush()
            sys.argv[1] == "True" and child.communicate()
            process.checkpoint(b"1", wait=True)
            child.kill()
            os.kill(os.getpid(), 9)
    """
    (path := space.cluster.working_directory / "records").touch()
    space.submit_job(*create_command(program, is_control))
    space.wait_for_job()
    assert path.read_text() == "before\n"


def test_checkpoint_in_a_parallel_region_flushes_a_new_unit(space: Space, is_control: bool) -> None:
    source = f"""
    program model
      use tuplelog
      type(tuplelog_process) :: process
      integer :: unit = 10
      call tuplelog_open(process)
      open ({"unit" if is_control else "newunit"}=unit, file="a", access="stream")
      write (unit) "before"
      !$omp parallel num_threads(2)
      !$omp master
      call tuplelog_add_variable(process, "step", 1)
      call tuplelog_checkpoint_variables(process, wait=.true.)
      call kill(getpid(), 9)
      !$omp end master
      !$omp end parallel
    end program
    """
    directory = space.cluster.working_directory
    run_client(space, *build_program(directory, "model.f90", source))
    assert (directory / "a").read_text() == "before"


def test_checkpoint_flushes_a_unit_whose_file_another_unit_reads(
    space: Space, is_control: bool
) -> None:
    source = f"""
    program model
      use tuplelog
      type(tuplelog_process) :: process
      integer :: unit
      call tuplelog_open(process)
      open (10, file="a", action="write", access="stream")
      {"" if is_control else 'open (newunit=unit, file="a", action="read")'}
      write (10) "before"
      call tuplelog_add_variable(process, "step", 1)
      call tuplelog_checkpoint_variables(process, wait=.true.)
      call kill(getpid(), 9)
    end program
    """
    directory = space.cluster.working_directory
    run_client(space, *build_program(directory, "model.f90", source))
    assert (directory / "a").read_text() == "before"
