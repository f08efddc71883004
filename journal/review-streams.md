# Review of streams, the control log, durable output and backups

A reader who wrote none of it read the changes after 5985f2cd, for executions that lose data, give a wrong answer, restart a survivor, panic a replica or hang a correct
program. Only the two findings were run; everything under "Ruled out" is reasoning from the code.

## Found

**A checkpoint within a staged file published a partial file.** A model that appends each day to the staging path of its monthly file, and checkpoints daily, follows
every sentence of the manual. Its successor gets an empty staging directory, and publishes the rest of the month without an error.

| Option | Verdict |
|---|---|
| A sentence in the manual | The wrong file appears only after a crash, so no trial shows it. |
| Give the successor the staged file of its predecessor | That has the writes after the checkpoint too, and a fenced incarnation may still append. |
| Refuse the checkpoint while the staged file exists (chosen) | It fails in the first trial. It costs one `stat` for each unpublished path. |

The error ends the handle, because one of several streams that caught it would number its parts differently. Test: `test_checkpoint_within_a_staged_file_is_refused`.

**The progress timeout killed a worker at the verification or the `finish` of its busy stream.** A call of any stream is progress, so the others may call more rarely than the
timeout. But a stream was ignored once it was verified behind a closed barrier, or marked. The idle time of the worker then jumped to that of its quiet streams, and the leader killed it
within a second. A replay that lasts longer than the timeout reaches the same point, so the job can fail. Such a stream now counts with the time since its last call began or ended.
Test: `verification_or_finish_of_the_busy_stream_restarts_the_progress_timeout`.

## Ruled out

| Suspicion | Why it is none |
|---|---|
| A proposal is dropped, and the working copy diverges | Commands wait during a transfer of the leadership. They are dropped only with the leadership, and so with the service. |
| The working copy is dropped while the machine lags | It is dropped with the last output, when every entry has applied. A running thread owns it. |
| A reply precedes its entry | Every output, even a refusal, waits for `Applied`. Reads use the applied state. |
| A snapshot between two parts, or a new leader after some | The snapshot has the staged bytes. A part with offset 0 replaces them. |
| A change that the difference misses | No row has a hand-written `PartialEq`. Each of the three skipped fields is set or cleared by every command. |
| A wrong bound in the B+ tree after a removal | A first child never moves to another index, and its bound is unused. |
| `handle_admission` finds no flushable checkpoint, because a `suspend` has replaced an unsynced part | A part is solicited only after the sync of the previous one, so it starts a sync of its own. The final part waits for the next. |
| A constant part is skipped as a repeated checkpoint | That test only decides the promotion of a standby. |
| Streams restore different checkpoints, because a `finish` abandons the complete one between their opens | A stream that restored from holders finishes only after a flush or its refusal. Both need the reports of all streams. |
| An old incarnation calls on a stream that has not been fenced yet | Its call depends only on calls that completed before their fences, which the successor has gathered. |
| The return of a lent slot within `finish` leaves a missing assignment | It closes the streams, so none is marked, and the assignment is not read. |
| The feed frees a retained checkpoint | One page has both the mark and the finish, and the complete set of a compacted feed omits retained processes. |
| A standby or a fenced incarnation publishes out of order | Each renames a logged file, which it consumes, or passes through a marker. A cleanup follows the whole replay. |
| A restore resets a replica that alone has a write | Without the option, the kept replicas are a quorum of each membership of the longest log. |
| Overload evicts or repairs servers as hung | Any completed write resets the stall. A stall of 5 s hands over the data shards that the server leads, if another member has none, and pauses rebalancing. A repair needs one write to last the whole repair delay, on at most half of the servers. |

## Missed

A trial as a user found two losses that this reading had seen and accepted: a replay did not recreate [a missing file](durable-output.md#a-missing-file), and `finish` deleted a staged file that was never
published. Both are fixed.

## Left as it is

- A command that panics on the leader ends each leadership for as long as its client repeats it. No such command is known.
- The conversion was read, but no stored state besides the fixtures was converted.
