"""Runs the case that its argument names, as group.c does. In collectives it is rank 2."""

import sys

import numpy
import pytest

import tuplelog

GRID = [[1, 2, 3], [4, 5, 6]]

process = tuplelog.open()
if sys.argv[1] == "collectives":
    group = tuplelog.Group("languages", ["c", "fortran", "python", "rust"])
    assert process.broadcast(None, 0, group).tolist() == GRID
    assert process.broadcast(None, 1, group) == 42
    assert process.scatter(None, 1, group) == 12
    assert process.gather(12, 1, group) is None
    assert process.allgather(12, group) == [10, 11, 12, 13]
    assert process.allreduce(12, "max", group) == 13
    assert process.allreduce(numpy.array([1, 0.5]), "sum", group).tolist() == [4, 2]
    process.barrier(group)
    assert process.alltoall([2, 12, 22, 32], group) == [20, 21, 22, 23]
    assert process.reduce(2, "sum", 1, group) is None
    assert (process.minloc(12, group), process.maxloc(12, group)) == ((10, 0), (13, 3))
    # The Fortran member stores the result in an array of float32.
    with pytest.raises(tuplelog.CollectiveError, match=r"stores it in Float32 \[2, 3\].*aborted"):
        process.broadcast(numpy.ones((2, 3)), 0, tuplelog.Group("pair", ["python", "fortran"]))
elif sys.argv[1] == "variables":
    variables = process.restore_variables()
    assert variables is not None
    assert variables["grid"].tolist() == GRID
    process.checkpoint({**variables, "step": numpy.int32(variables["step"] + 1)}, wait=True)
elif sys.argv[1] == "suspend":
    process.suspend({"is_requested": process.is_suspend_requested()})
elif sys.argv[1] == "suspend-bytes":
    process.suspend(bytearray(b"bytes"))
elif sys.argv[1] == "suspend-file":
    process.suspend_file("suspended")
else:
    assert process.restore_file("restored")
    process.checkpoint_file("written", wait=True)
