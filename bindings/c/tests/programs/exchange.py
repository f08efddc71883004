"""Puts a 1000 x 6 array and a mask, and checks those of each language in the arguments."""

import sys

import numpy

import tuplelog

expected = numpy.arange(1000.0)[:, None] + numpy.arange(6) / 8
with tuplelog.open() as process:
    process.put(("array", "python", expected))
    mask = expected[:2, :3] > 0.2
    process.put(("mask", "python", mask))
    for language in sys.argv[1:]:
        match = process.read(("array", language, numpy.ndarray), timeout=120)
        assert match is not None
        numpy.testing.assert_array_equal(match[2], expected, strict=True)
        match = process.read(("mask", language, numpy.ndarray), timeout=120)
        assert match is not None
        numpy.testing.assert_array_equal(match[2], mask, strict=True)
