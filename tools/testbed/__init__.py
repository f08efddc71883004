"""Tests of real clusters, through the `tuplelog` command and the Python client."""
