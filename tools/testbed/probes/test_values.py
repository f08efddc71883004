"""Slices and files, compared with what NumPy and the file system give; restricted credentials."""

import random
from pathlib import Path

import numpy
import pytest

import tuplelog
from testbed.space import MIB, Space, create_command


def draw_index(generator: random.Random, length: int) -> int | slice:
    if length > 0 and generator.random() < 0.3:
        return generator.randrange(-length, length)
    start, stop = (
        generator.choice([None, generator.randint(-length - 2, length + 2)]) for _ in "ab"
    )
    return slice(start, stop, generator.choice([None, 1, 2, 7, length + 1]))


def test_slices_equal_those_of_numpy_also_in_a_replay(space: Space) -> None:
    shapes = [(0, 3), (1,), (5, 0, 2), (7, 9), (4097,), (3, 5, 7, 2), (1100, 1000), (9, 301, 403)]
    for _ in range(2):
        generator, process = random.Random(1), space.open()
        for key, shape in enumerate(shapes * 2):
            element_type = generator.choice(["u1", "i2", "f8", "c16", "?"])
            values = numpy.random.default_rng(key).integers(0, 200, shape).astype(element_type)
            array = numpy.asfortranarray(values) if key >= len(shapes) else values
            # The bytes move the array across the boundaries of chunks.
            padding = bytes(generator.choice([0, 1, 4 * MIB - 50]))
            process.put(("array", key, padding, array, key))
            for _ in range(20):
                lengths = shape[: generator.randint(1, len(shape))]
                index = tuple(draw_index(generator, length) for length in lengths)
                fields = process.read_slice(("array", key, bytes, numpy.ndarray, int), index)
                assert (fields[2] == padding, fields[4]) == (True, key)
                numpy.testing.assert_array_equal(fields[3], array[index], str(index), strict=True)
        process.close()


def test_files_equal_bytes_around_every_boundary(space: Space) -> None:
    directory = space.create_directory()
    offsets = (-60, -30, -1, 0, 1)
    lengths = [0, 1, *(base + offset for base in (32 * 1024, 4 * MIB) for offset in offsets)]
    for _ in range(2):
        process = space.open()
        for length in lengths:
            contents = random.Random(length).randbytes(length)
            (directory / "sent").write_bytes(contents)
            process.put_file(("file", length), directory / "sent")
            process.put(("file", length, contents))
            assert process.take(("file", length, bytes))[2] == contents
            assert process.take_file(("file", length), directory / "received") == ("file", length)
            assert (directory / "received").read_bytes() == contents
        process.close()
    assert sorted(path.name for path in directory.iterdir()) == ["received", "sent"]


def issue_credential(space: Space, *options: str) -> Path:
    directory = space.create_directory() / "credential"
    arguments = ["--dir", str(space.cluster.directory), "--output-dir", str(directory), *options]
    space.cluster.run_checked("credentials", "issue", *arguments)
    return directory / "client.toml"


WAITING_PROGRAM = """
import tuplelog
process = tuplelog.open()
process.put(("secret", 1, b"contents"))
process.checkpoint(b"state", wait=True)
print("ready", flush=True)
process.take(("never",))
"""
READS = (
    "space inspect own",
    "tuple list --space own",
    "job events own",
    "process list --space own",
    "process inspect worker-0 --space own",
    "process history worker-0 --space own --contents",
    "process export worker-0 exported --space own --format raw",
)
WRITES = (
    "tuple put --space own item 1",
    "tuple take --space own --timeout 10s item 1",
    "space set-limits own --replay-budget 20s",
    "process restart worker-0 --space own",
    "job suspend own --timeout 0s",
    "job resume own",
    "job cancel own",
    "space delete own --force",
)
ADMINISTRATION = (
    "run --detach --space own --name other -- true",
    "job update own --max-failures 3",
    "job branch own copy",
    "space upgrade own copy",
    "node drain agent-0",
    "node declare-lost server-0",
    "node remove server-0",
)


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ("--read-only", READS),
        ("--read-only --space own", READS),
        ("--space own", READS + WRITES),
        ("--space other", ()),
    ],
)
def test_credential_allows_only_its_commands(
    space: Space, options: str, expected: tuple[str, ...]
) -> None:
    own = Space(space.cluster, "own")
    own.submit_job(*create_command(WAITING_PROGRAM))
    own.wait_for_output("ready", 1)
    cluster_file = issue_credential(own, *options.split())
    allowed = []
    for command in READS + ADMINISTRATION + WRITES:
        result = space.cluster.run("--cluster", str(cluster_file), *command.split())
        print(command, result.returncode, result.stdout[:200], result.stderr)
        if result.returncode == 0:
            allowed.append(command)
    assert tuple(allowed) == expected
    if WRITES[0] not in expected:
        with pytest.raises(tuplelog.Error):
            tuplelog.open(cluster=cluster_file, space="own", name="external", deadline=30)
        assert own.get_job_state() == "running"
        assert space.cluster.inspect_process("worker-0")["incarnation"] == 1
        assert len(own.read_all(("secret", int, bytes))) == 1


def test_tuple_of_exactly_the_limit_arrives_intact_and_is_replayed(space: Space) -> None:
    """It needs about 13 GB of memory, and 5 GB of disk."""
    payload = numpy.arange(4096 * MIB // 8, dtype="u8").tobytes()
    options = ("--servers", "1", "--agents", "0", "--", "--disk-quota", "24GiB")
    with space.start_own_cluster(*options) as own_space:
        for incarnation in (1, 2):
            process = own_space.open(deadline=300)
            process.put((payload,))
            is_intact = process.take((bytes,)) == (payload,)
            assert (is_intact, process.incarnation) == (True, incarnation)
            process.close()
