"""Prints the microseconds of each checkpoint. `measure_checkpoints.py` describes the arguments."""

import sys
import time

import numpy

import tuplelog

kind, path = sys.argv[1], sys.argv[5]
element_count, round_count, interval_microseconds = map(int, sys.argv[2:5])
elements = numpy.ones(element_count, dtype=numpy.float64)
with tuplelog.open() as process:
    for _ in range(round_count):
        time.sleep(interval_microseconds / 1e6)
        start_nanoseconds = time.perf_counter_ns()
        if kind == "bytes":
            process.checkpoint(elements.data)
        elif kind == "variables":
            process.checkpoint({"elements": elements})
        else:
            process.checkpoint_file(path)
        print((time.perf_counter_ns() - start_nanoseconds) // 1000)
