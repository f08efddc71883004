"""Named checkpoints of array views, restart files, and the accessors of a replay."""

import contextlib
import math
import mmap
import random
import shutil
import stat
import subprocess
import time
from pathlib import Path
from typing import Any

import numpy

import tuplelog
from testbed.space import Space, create_command, expect_error

VIEW_CASE_COUNT = 300
ELEMENT_TYPES = ("f8", "f4", ">f8", ">f4", "c16", "c8", "i4", ">i2")


def create_view(base: Any, generator: random.Random) -> Any:
    """Returns a random view of the three-dimensional `base`."""
    steps = (generator.choice((1, 1, 1, 2, 3, -1, -2)) for _ in range(3))
    view = base[tuple(slice(generator.choice((None, None, 1, 2)), None, step) for step in steps)]
    view = view.transpose(generator.sample(range(3), 3))
    views = [view, view, view, view[0], view[0, 0], view[0, 0, 0, ...], view[:0], view.real]
    views += [view[:, None], view.diagonal(), numpy.broadcast_to(view[0], (5, *view[0].shape))]
    return generator.choice([*views, view.copy("K"), base])


def create_variables(seed: int) -> dict[str, Any]:
    generator = random.Random(seed)
    shape = [generator.randint(4, 40) for _ in range(3)]
    element_type = numpy.dtype(generator.choice(ELEMENT_TYPES))
    # An offset of 1 makes the array unaligned, which NumPy reduces through a buffer.
    offset = generator.choice((0, 0, 0, 1))
    memory = bytearray(offset + math.prod(shape) * element_type.itemsize)
    base = numpy.frombuffer(memory, element_type, offset=offset).reshape(shape)
    base[...] = numpy.random.default_rng(seed).normal(0, 1000, shape)
    return {
        f"view{index}": create_view(base, generator) for index in range(generator.randint(1, 3))
    }


def compute_results(variables: dict[str, Any], is_writable: dict[str, bool]) -> dict[str, bytes]:
    """Also writes through each view, so that the results show which views share memory."""
    results = {}
    for name, view in variables.items():
        results[f"type of {name}"] = repr((view.dtype.str, view.shape)).encode()
        results[f"sum of {name}"] = view.sum().tobytes()
        results[f"sum of twice {name}"] = (view * 2).sum().tobytes()
        results[f"ravel of {name}"] = view.ravel("K").tobytes()
        if view.ndim > 0:
            results[f"row sums of {name}"] = view.sum(axis=0).tobytes()
            results[f"product of {name}"] = (view @ numpy.ones(view.shape[-1], "f4")).tobytes()
        if is_writable[name]:
            view += 1
    return results


def test_restored_views(space: Space) -> None:
    """Restored views compute the same bits."""
    process, failures = space.open(), []
    for seed in range(VIEW_CASE_COUNT):
        variables = create_variables(seed)
        is_writable = {name: view.flags.writeable for name, view in variables.items()}
        process.checkpoint(variables, wait=True)
        process.close()
        process = space.open()
        restored = process.restore_variables()
        assert restored is not None
        expected, results = (compute_results(v, is_writable) for v in (variables, restored))
        if names := [name for name in expected if results[name] != expected[name]]:
            failures.append(f"seed {seed}: {names}")
    assert not failures, f"{len(failures)} of {VIEW_CASE_COUNT} differ: {failures[:10]}"


def test_restored_scalars(space: Space) -> None:
    """Scalars keep their types."""
    variables: dict[str, Any] = {
        "int": -(2**63),
        "float": -0.0,
        "bool": True,
        "str": "é\0",
        "bytes": b"\0",
        "float32": numpy.float32(0.1),
        "float64": numpy.float64(0.1),
        "uint8": numpy.uint8(200),
        "uint64": numpy.uint64(2**63 + 1),
        "complex64": numpy.complex64(1 + 2j),
        "numpy bool": numpy.True_,
    }
    space.open().checkpoint(variables, wait=True)
    restored = space.open().restore_variables()
    assert restored is not None
    assert list(restored) == list(variables)
    for name, value in variables.items():
        assert (type(restored[name]), repr(restored[name])) == (type(value), repr(value)), name


def test_open_restart_file(space: Space) -> None:
    """A file that is open for writing is refused."""
    process = space.open()
    path = process.restart_path
    path.write_bytes(b"complete")
    process.checkpoint_file(path, wait=True)
    for mode in ("wb", "ab", "r+b"):
        with path.open(mode), expect_error(ValueError, f"the file in mode {mode}"):
            process.checkpoint_file(path, wait=True)
    with path.open("ab") as file:
        child = subprocess.Popen(["sleep", "60"], stdout=file)
    try:
        with expect_error(ValueError, "the file that a child writes"):
            process.checkpoint_file(path, wait=True)
        with expect_error(ValueError, "suspend_file of that file"):
            process.suspend_file(path)
    finally:
        child.kill()
        child.wait()
    path.write_bytes(b"mapped")
    with path.open("r+b") as file:
        mapping = mmap.mmap(file.fileno(), 0)
    with mapping, expect_error(ValueError, "the mapped file"):
        process.checkpoint_file(path, wait=True)
    assert space.open().restored_checkpoint == b"complete"


def restore_in_replay(space: Space, path: Path) -> str:
    """Returns the standard error of a replay that restores its checkpoint to `path`."""
    command = create_command(f"import tuplelog; tuplelog.open().restore_file({str(path)!r})")
    return space.cluster.run("process", "replay", "--space", space.name, "main", *command).stderr


def test_shared_restart_file(space: Space) -> None:
    """A second handle of the process restores while the first is between a write and its commit."""
    directory = space.create_directory()
    path, link, alias = directory / "restart", directory / "link", directory / "alias"
    link.symlink_to(path)
    alias.symlink_to(directory)
    live = space.open()
    path.write_bytes(b"step 2")
    path.chmod(0o640)
    live.checkpoint_file(link, wait=True)
    path.write_bytes(b"step 4")
    for spelling in (path, link, alias / "restart"):
        assert "ValueError" in restore_in_replay(space, spelling), spelling
        assert path.read_bytes() == b"step 4", spelling
    successor = space.open()
    assert successor.restart_path != live.restart_path
    live.close()
    assert successor.restore_file(link)
    assert link.is_symlink()
    assert (path.read_bytes(), stat.S_IMODE(path.stat().st_mode)) == (b"step 2", 0o640)


def test_emptied_restart_directory(space: Space) -> None:
    """The model deletes everything in the directory before it writes, hidden files included."""
    directory = space.create_directory()
    path, live = directory / "restart", space.open()
    path.write_bytes(b"step 2")
    live.checkpoint_file(path, wait=True)
    shutil.rmtree(directory)
    directory.mkdir()
    path.write_bytes(b"step 4")
    restore_in_replay(space, path)
    with contextlib.suppress(ValueError):
        live.checkpoint_file(path, wait=True)
        assert (data := space.open().restored_checkpoint) == b"step 4", f"{data!r} was committed"


def test_replayed_sequences(space: Space) -> None:
    """sequence is the same in a replay."""

    def run_program() -> list[int]:
        process, sequences = space.open(), []
        for step in range(5):
            process.start_exchange([("edge", step)], [("edge", step)])
            time.sleep(0 if process.is_replaying else 0.2)
            sequences.append(process.sequence)
            process.wait_exchange()
            sequences += [process.sequence, process.is_suspend_requested(), process.sequence]
            process.barrier(tuplelog.Group("alone", [process.name]))
            process.take(("absent", int), timeout=0.01)
            process.put(("sequence", process.sequence))
        return sequences

    assert run_program() == run_program()


def test_exports(space: Space) -> None:
    """Exported variables and tuples have their values."""
    directory, process = space.create_directory(), space.open()
    for seed in range(40):
        variables = create_variables(seed)
        variables.update(step=seed, name="é", data=b"\1\2")
        process.checkpoint(variables, wait=True)
        variables["data"] = [1, 2]
        path = directory / f"{seed}.npz"
        space.cluster.run_checked("process", "export", "--space", space.name, "main", str(path))
        with numpy.load(path) as exported:
            for name, value in variables.items():
                assert numpy.array_equal(exported[name], value), f"{name} of seed {seed}"
    arrays = [create_variables(seed)["view0"] for seed in range(40)]
    process.put_many(("array", seed, array) for seed, array in enumerate(arrays))
    path = directory / "tuples.npz"
    space.cluster.run_checked("tuple", "export", "--space", space.name, str(path))
    with numpy.load(path) as exported:
        assert len(exported) == 3 * len(arrays)
        by_seed = {int(exported[f"{i}/1"]): exported[f"{i}/2"] for i in range(len(arrays))}
    assert all(numpy.array_equal(by_seed[seed], array) for seed, array in enumerate(arrays))
