# A deadline that was ignored

## Problem

An `open` with a `deadline` was reported to hang at times on a partly available cluster. The deadline counted from the last time that
some server had named the target of the request as the leader of its shard. That does not show that the shard can commit.

| Fault, before the change | Result |
|---|---|
| Servers killed, paused or not restarted; 2, 3 and 5 servers; 420 opens with deadlines of 3 to 15 s | all failed, up to 2 s late |
| The log write of the only replica hangs, and its server still answers for routes; deadline of 5 s | the open had not returned after 120 s |

The first guess was the control shard, which keeps naming a dead leader. That may explain the lateness in the first row, but no hang: the
client also finds that server silent.

## Options

| Option | Verdict |
|---|---|
| Make servers stop naming leaders that cannot commit | Every fault that they do not detect would again disable the deadline. |
| Count from the start of the call | It fails a large transfer that makes progress, and a take that waits for a tuple. |
| A request that waits for no tuple is stalled until it is answered. An answer to another part of a transfer restarts that time. | Chosen. |
| Test each shard on which a request is blocked with a confirmed read | Chosen, four times per deadline. A handle without a deadline sends none. |

A blocked take on a hung leader can therefore exceed its deadline by a quarter, plus the interval of the checks.
