"""Saves a checkpoint without waiting and sleeps. The next incarnation must restore that."""

import time

import tuplelog

with tuplelog.open() as process:
    if process.restored_checkpoint is None:
        process.checkpoint(b"state")
        time.sleep(100)
    assert process.restored_checkpoint == b"state"
