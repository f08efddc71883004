"""Inputs to which a restart directory links."""

import contextlib

from testbed.space import Space


def test_restore_accepts_an_input_that_the_program_copies_again(
    space: Space, is_control: bool
) -> None:
    """A crash has interrupted the copy that the program makes after each restore."""
    (path := space.create_directory() / "RESTART").mkdir()
    (grid := path.with_name("grid")).write_text("complete")
    (path / "grid").symlink_to(grid)
    with contextlib.closing(space.open()) as process:
        process.checkpoint_directory(path, wait=True)
    grid.write_text("complete" if is_control else "comp")
    is_restored = False
    with contextlib.closing(space.open()) as process, contextlib.suppress(ValueError):
        is_restored = process.restore_directory(path)
    assert is_restored


def test_restore_notices_a_deleted_target(space: Space, is_control: bool) -> None:
    """The model has linked its next restart file, and deleted the saved one."""
    (path := space.create_directory() / "RESTART").mkdir()
    (target := path.with_name("day-1")).write_text("100")
    (path / "ocean").symlink_to(target)
    with contextlib.closing(space.open()) as process:
        process.checkpoint_directory(path, wait=True)
    if not is_control:
        target.unlink()
    with contextlib.closing(space.open()) as process, contextlib.suppress(ValueError):
        process.restore_directory(path)
        assert (path / "ocean").exists()
