"""A requeue runs the pinned program, wherever the search paths of its allocation lead."""

import os
import sys

import pytest

PROGRAM = """
import model, tuplelog
with tuplelog.open() as process:
    process.put(("opened",))
    process.take(("stop",))
    process.put(("version", model.VERSION))
"""


@pytest.mark.parametrize("later_version", [1, 2])
def test_requeue_with_other_search_paths_keeps_the_pin(space, monkeypatch, later_version):
    root, inherited_path = space.cluster.working_directory, os.environ.get("PYTHONPATH", "")
    (root / "main.py").write_text(PROGRAM)

    def start_allocation(name, version):
        (root / name).mkdir()
        (root / name / "model.py").write_text(f"VERSION = {version}")
        monkeypatch.setenv("PYTHONPATH", f"{root / name}:{inherited_path}")
        space.submit_job("--resume", "--requeued", "--", sys.executable, "-B", "main.py")

    start_allocation("first", 1)
    space.wait_for_tuples(("opened",), 1)
    space.control_job("suspend", "--for-requeue", "--timeout", "0s")
    space.cluster.run_checked("tuple", "put", "--space", space.name, "stop")
    start_allocation("second", later_version)

    space.wait_for_job(expected_status=int(later_version != 1))
    assert space.read_all(("version", int)) == [("version", 1)] * (later_version == 1)
