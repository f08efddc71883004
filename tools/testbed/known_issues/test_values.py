"""Values that differ between incarnations without the program's doing."""

from testbed.space import Space, create_command


def test_array_that_was_loaded_from_restart_path_is_replayed(
    space: Space, is_control: bool
) -> None:
    """The tests have no backend of xarray, so the program sets `source` as `load_dataset` does."""
    program = """
    import os, sys, numpy, xarray, tuplelog
    with tuplelog.open() as process:
        array = xarray.DataArray(numpy.arange(3.0))
        array.encoding["source"] = str(process.restart_path)
        process.put(("sst", array.drop_encoding() if sys.argv[1] == "True" else array))
        process.record(1)
        if process.incarnation == 1:
            os.kill(os.getpid(), 9)
    """
    result = space.run_job("--max-failures=2", *create_command(program, is_control))
    assert result.returncode == 0, result.stderr
