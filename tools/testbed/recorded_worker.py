"""A worker that writes its calls in the format of `tuplelog check`: `python THIS DIRECTORY`.

Ranks pass tuples around a ring, share a bag, reduce, and leave an archive that they take at the
end, which the file `DIRECTORY/stop` requests. A second argument limits the archive of each rank to
that many tuples. It must also run on the previous release.
"""

import json
import os
import random
import sys
import time
import zlib
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy

import tuplelog

Json = Any

#: Around the chunk threshold (32 KiB) and above the largest chunk (4 MiB).
PAYLOAD_SIZES = (1_000, 32_700, 32_768, 33_000, 200_000, 4 * 2**20 + 4096)
PAYLOAD_WEIGHTS = (400, 10, 10, 10, 10, 1)
ELEMENT_TYPES = ("u1", "i2", "f4", "f8", "c16")
#: The step of a process that empties its archive.
LAST_STEP = 2**31


def create_fields(tag: str, key: int, tuple_id: int) -> tuple[Any, ...]:
    generator = random.Random(tuple_id)
    [size] = generator.choices(PAYLOAD_SIZES, PAYLOAD_WEIGHTS)
    element_type = numpy.dtype(generator.choice(ELEMENT_TYPES))
    shape = (4, size // 4 // element_type.itemsize)
    values = numpy.random.default_rng(tuple_id).integers(0, 100, shape, dtype="u1")
    return (tag, key, tuple_id, values.astype(element_type, order="F" if tuple_id % 2 else "C"))


def describe_tuple(fields: tuple[Any, ...]) -> Json:
    """The digest covers the element type, the shape and the order of the array."""
    tag, key, tuple_id, array = fields
    layout = repr((array.dtype.str, array.shape, array.flags.f_contiguous)).encode()
    return {
        "tag": tag,
        "key": key,
        "id": tuple_id,
        "digest": zlib.crc32(layout + array.tobytes("A")),
    }


class RecordedProcess:
    def __init__(self, directory: Path) -> None:
        name, machine = os.environ["TUPLELOG_PROCESS"], os.environ["TUPLELOG_SOURCE_IP"]
        self._file = (directory / f"{name}.{time.monotonic_ns()}.jsonl").open("xb", buffering=0)
        self.write_event({"start": {"process": name, "machine": machine}})
        self.process = tuplelog.open()
        self.rank, self.size = self.process.rank or 0, self.process.size or 1
        state = self._restore_state()
        self.call_count, self.step = (0, 0) if state is None else map(int, state.split()[:2])
        checkpoint = state and self._describe_checkpoint(state)
        self.write_event(
            {"open": {"incarnation": self.process.incarnation, "checkpoint": checkpoint}}
        )

    def write_event(self, event: Json) -> None:
        self._file.write(
            json.dumps({"time_ns": time.monotonic_ns(), "event": event}).encode() + b"\n"
        )

    def record_call(self, call: Json, execute: Callable[[], Json]) -> Json:
        self.write_event({"invoke": call})
        self.write_event({"return": (outcome := execute() or "done")})
        self.call_count += 1
        return outcome

    def put_tuples(self, *tags_and_keys: tuple[str, int]) -> None:
        first_id = (self.call_count * self.size + self.rank) * 16
        tuples = [
            create_fields(*pair, first_id + index) for index, pair in enumerate(tags_and_keys)
        ]
        self.record_call(
            {"put": [*map(describe_tuple, tuples)]}, lambda: self.process.put_many(tuples)
        )

    def take_tuple(self, tag: str, key: int | None, wait: str = "forever") -> bool:
        def execute() -> Json:
            take = self.process.take if wait == "forever" else self.process.try_take
            fields = take((tag, int if key is None else key, int, tuplelog.ANY))
            return {"tuples": [describe_tuple(fields)] if fields else []}

        call = {"take": {"template": {"tag": tag, "key": key}, "wait": wait}}
        return bool(self.record_call(call, execute)["tuples"])

    def agree_on_stop(self, is_requested: bool) -> bool:
        value = int(is_requested)
        value = self.record_call({"record": value}, lambda: {"value": self.process.record(value)})[
            "value"
        ]
        member = {"group": "world", "rank": self.rank, "size": self.size, "root": 0}
        call = {
            "collective": member | {"operation": "allreduce", "operand": value, "element_count": 1}
        }
        return bool(
            self.record_call(call, lambda: {"sums": [self.process.allreduce(value)]})["sums"][0]
        )

    def save_checkpoint(self, wait: bool) -> None:
        """The rank selects the form: bytes, variables, or a file."""
        state = b"%d %d " % (self.call_count, self.step) + random.Random(self.step).randbytes(
            300_000
        )
        self.write_event({"checkpoint": self._describe_checkpoint(state)})
        if self.rank % 3 == 2:
            self.process.restart_path.write_bytes(state)
            self.process.checkpoint_file(self.process.restart_path, wait=wait)
        else:
            self.process.checkpoint({"state": state} if self.rank % 3 else state, wait=wait)
        if wait:
            self.write_event("checkpoint_committed")

    def _restore_state(self) -> bytes | None:
        if self.rank % 3 == 2:
            path = self.process.restart_path
            return path.read_bytes() if self.process.restore_file(path) else None
        if self.rank % 3 == 1:
            return (self.process.restore_variables() or {}).get("state")
        return self.process.restored_checkpoint

    def _describe_checkpoint(self, state: bytes) -> Json:
        return {"call_count": self.call_count, "digest": zlib.crc32(state)}


def run_steps(client: RecordedProcess, stop_path: Path, max_archive_length: int) -> None:
    while client.step != LAST_STEP and not client.agree_on_stop(stop_path.exists()):
        next_rank = (client.rank + 1) % client.size
        client.put_tuples(("ring", next_rank), ("bag", client.step), ("archive", client.rank))
        client.take_tuple("ring", client.rank)
        client.take_tuple("bag", None)
        if client.step >= max_archive_length:
            client.take_tuple("archive", client.rank)
        client.step += 1
        if not client.process.is_replaying:
            time.sleep(0.02)
        if client.step % 97 == 20 or client.process.is_checkpoint_due():
            client.save_checkpoint(wait=client.step % 97 == 20 and not client.process.is_replaying)
    client.step = LAST_STEP
    while client.take_tuple("archive", client.rank, "never"):
        if client.process.is_checkpoint_due():
            client.save_checkpoint(wait=False)
    client.record_call("finish", client.process.finish)


if __name__ == "__main__":
    max_archive_length = int(sys.argv[2]) if len(sys.argv) > 2 else LAST_STEP
    run_steps(RecordedProcess(Path(sys.argv[1])), Path(sys.argv[1], "stop"), max_archive_length)
