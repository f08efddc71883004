"""Output that a checkpoint cannot flush."""

import zlib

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


def test_checkpoint_flushes_the_files_of_a_program_with_threads(
    space: Space, is_control: bool
) -> None:
    program = """
    import os, sys, threading, tuplelog
    threading.Thread(target=threading.Event().wait, daemon=True).start()
    with tuplelog.open() as process:
        if process.restored_checkpoint is None:
            file = open("records", "w")
            file.write("before")
            sys.argv[1] == "True" and file.flush()
            process.checkpoint(b"1", wait=True)
            os.kill(os.getpid(), 9)
    """
    space.submit_job(*create_command(program, is_control))
    space.wait_for_job()
    assert (space.cluster.working_directory / "records").read_text() == "before"
