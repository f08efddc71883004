"""A client that writes each call and its result to a file before the program continues."""

import hashlib
import json
import os
import pickle
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, Literal, NamedTuple

import numpy

import tuplelog
from audit.history import Item

Tuple = tuple[Any, ...]
CheckpointForm = Literal["bytes", "variables", "file"]
STANDBY_VARIABLE = "TUPLELOG_STANDBY_FILE"


class NewTuple(NamedTuple):
    tag: str
    key: int
    value: int
    payload: Any = b""


def compute_digest(payload: Any) -> str:
    """Covers the element type, the shape and the order of an array."""
    if isinstance(payload, numpy.ndarray):
        layout = (payload.dtype.str, payload.shape, payload.flags.f_contiguous)
        payload = repr(layout).encode() + payload.tobytes("A")
    return hashlib.sha1(payload).hexdigest()[:16]


def create_item(fields: Tuple) -> Item:
    return Item(fields[0], fields[1], fields[2], fields[3], compute_digest(fields[4]))


def create_template(tag: str | None, key: int | None) -> Tuple:
    return (str if tag is None else tag, int if key is None else key, str, int, tuplelog.ANY)


class EventLog:
    def __init__(self, directory: Path) -> None:
        name = os.environ["TUPLELOG_PROCESS"]
        self._file = (directory / f"{name}.{os.getpid()}.jsonl").open("xb", buffering=0)
        ip, is_standby = os.environ["TUPLELOG_SOURCE_IP"], STANDBY_VARIABLE in os.environ
        # One record, so that no SIGKILL can leave a standby that looks like a restarted worker.
        self.write("start", process=name, pid=os.getpid(), ip=ip, is_standby=is_standby)

    def write(self, kind: str, **fields: object) -> None:
        event = {"kind": kind, "time": time.monotonic(), **fields}
        self._file.write(json.dumps(event).encode() + b"\n")


class RecordedProcess:
    """Numbers the calls itself, and keeps that counter and `state` in each checkpoint."""

    def __init__(self, process: tuplelog.Process, log: EventLog, form: CheckpointForm) -> None:
        self.process, self._log, self._form = process, log, form
        self._is_standby, self._is_promoting = STANDBY_VARIABLE in os.environ, False
        data = self._restore_checkpoint()
        self._index: int
        self.state: dict[str, Any]
        self._index, self.state = (0, {}) if data is None else pickle.loads(data)
        digest = None if data is None else compute_digest(data)
        log.write("open", incarnation=process.incarnation, index=self._index, digest=digest)

    def put(self, *new_tuples: NewTuple) -> None:
        tuples = self._add_identities(new_tuples)
        self._begin_call("put", sent=tuples)
        if len(tuples) == 1:
            self.process.put(tuples[0])
        else:
            self.process.put_many(tuples)
        self._end_call([])

    def match(self, method: str, tag: str, key: int | None, **options: Any) -> list[Item]:
        """Calls a `method` that takes one template. A `key` of None is a wildcard."""
        self._begin_call(method, tag, key)
        function: Callable[..., Any] = getattr(self.process, method)
        result = function(create_template(tag, key), **options)
        return self._end_call([result] if isinstance(result, tuple) else result or [])

    def take_each(self, tag: str, keys: list[int]) -> list[Item]:
        self._begin_call("take_each", tag)
        items = self._end_call(self.process.take_each([create_template(tag, key) for key in keys]))
        assert [item.key for item in items] == keys, f"take_each({keys}) returned {items}"
        return items

    def put_and_take_each(self, new_tuples: list[NewTuple], keys: list[int]) -> list[Item]:
        """The templates have the tag of the first tuple. Every second call is made in halves."""
        tuples, tag = self._add_identities(new_tuples), new_tuples[0].tag
        self._begin_call("put_and_take_each", tag, sent=tuples)
        templates = [create_template(tag, key) for key in keys]
        if self._index % 2:
            return self._end_call(self.process.put_and_take_each(tuples, templates))
        self.process.start_exchange(tuples, templates)
        return self._end_call(self.process.wait_exchange())

    def call_collective(self, method: str, *arguments: object) -> Any:
        self._begin_call(method)
        result = getattr(self.process, method)(*arguments)
        self._end_call([], compute_digest(numpy.array(0 if result is None else result)))
        return result

    def record(self, value: int) -> int:
        self._begin_call("record")
        result = self.process.record(value)
        self._end_call([], result)
        return int(result)

    def spawn(self, name: str, command: list[str]) -> None:
        self._begin_call("spawn")
        self.process.spawn(name, command)
        self._end_call([])

    def checkpoint(self, *, wait: bool) -> None:
        data = pickle.dumps((self._index, self.state))
        digest, is_replay = compute_digest(data), self.process.is_replaying
        self._log.write("checkpoint", index=self._index, digest=digest)
        if self._form == "file":
            self.process.restart_path.write_bytes(data)
            self.process.checkpoint_file(self.process.restart_path, wait=wait)
        else:
            self.process.checkpoint(data if self._form == "bytes" else {"data": data}, wait=wait)
        if wait and not is_replay:
            self._log.write("commit", index=self._index, digest=digest)

    def _restore_checkpoint(self) -> bytes | None:
        if self._form == "file":
            path = self.process.restart_path
            return path.read_bytes() if self.process.restore_file(path) else None
        if self._form == "variables":
            return (self.process.restore_variables() or {}).get("data")
        return self.process.restored_checkpoint

    def _add_identities(self, new_tuples: Sequence[NewTuple]) -> list[Tuple]:
        prefix = f"{self.process.name}/{self._index + 1}"
        return [
            (tag, key, f"{prefix}/{position}", value, payload)
            for position, (tag, key, value, payload) in enumerate(new_tuples)
        ]

    def _begin_call(
        self,
        method: str,
        tag: str | None = None,
        key: int | None = None,
        sent: Sequence[Tuple] = (),
    ) -> None:
        self._is_promoting = self._is_standby and not self.process.is_replaying
        self._index += 1
        self._log.write(
            "call",
            index=self._index,
            method=method,
            tag=tag,
            key=key,
            sent=[create_item(fields) for fields in sent],
            is_replay=self.process.is_replaying,
        )

    def _end_call(self, tuples: Sequence[Tuple], value: object = None) -> list[Item]:
        items = [create_item(fields) for fields in tuples]
        if self._is_promoting:
            self._is_standby = False
            self._log.write("promotion", incarnation=self.process.incarnation)
        self._log.write("return", received=items, value=value)
        return items
