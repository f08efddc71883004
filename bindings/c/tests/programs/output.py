"""Prints, waits for the tuple ("continue",), prints, checkpoints and is killed."""

import signal

import tuplelog

print("started")
with tuplelog.open() as process:
    if process.restored_checkpoint is None:
        print("waiting")
        process.take(("continue",))
        print("before the checkpoint", end="")
        process.checkpoint(b"1", wait=True)
        signal.raise_signal(signal.SIGKILL)
