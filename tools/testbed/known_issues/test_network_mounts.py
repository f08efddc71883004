"""Write errors of a network file system on which the program itself has no open file."""

from testbed.regressions.test_network_mounts import run_writer
from testbed.space import Space


def test_checkpoint_fails_after_a_write_error_of_a_child_on_an_undeclared_mount(
    space: Space, is_control: bool
) -> None:
    """The control declares the mount."""
    statement = (
        "import subprocess; "
        "child = subprocess.Popen('cat', stdin=subprocess.PIPE, stdout=descriptor); "
        "os.closerange(descriptor, descriptor + 1); process.checkpoint(b'1', wait=True)"
    )
    assert (
        "Input/output error" in run_writer(space, None if is_control else "true", statement).stderr
    )
