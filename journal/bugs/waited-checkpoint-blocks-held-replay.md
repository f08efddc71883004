# A waited checkpoint blocked the replay that its hold awaited

**Found by** a model that tested recovery, and did not write it.

**How it showed.** A worker ended each further handle with a waited checkpoint. After one kill, a replay of 10 s took over 60 s. A resume stalled for
30 s for each handle, and one with a valid new command failed.

**Cause.** The successor restored that checkpoint, and saved it again. That is past the frontier of the handle, so it waited for the hold, which
awaited the logs that the same thread replays later.

**Fix.** The own process could block in the same way, so there are three rules for a hold:

| Checkpoint | Rule |
|---|---|
| Of a handle that had finished | It is dropped, like one of a replay. |
| A waited one with the calls and the digest of the restored durable one | It returns at once. |
| One that is due | In an OS process with further handles, none is due past the frontier, unless the log needs trimming. |

Returning early from every waited checkpoint was rejected: the program may then delete the input that the older checkpoint needs.

**Test.** `waited_checkpoint_does_not_block_the_replay_of_later_handles`, on real processes.

**Cost.** A worker with further handles, empty logs and no calls may report no checkpoint to its hold, which then ends after 30 s.

**Limits.** An unfinished handle still waits 30 s if it saves its restored state again with other bytes, and its thread has later logs to replay.
