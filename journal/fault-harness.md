# The fault harness and the history checker

Written from the promises and the public interface, by someone who had not written the system.

## What to check, and how

**Problem.** An hour of history is millions of calls. A general linearizability search (Knossos, Porcupine) is
exponential in the worst case, and a scatter template joins all keys into one object, so it cannot be split by key.
I did not try one.

**Choice.** Every tuple has a unique id, so each has one put and at most one take. The incarnations of a process are
merged into logical calls; by I1 a call takes effect between its first invocation and its first return, in any
incarnation. A tuple then certainly exists from its acknowledgement (or first sighting) until its take begins. "No match"
is wrong if the union of those intervals covers the call; a timeout or `read_all` is wrong if one interval does. That is
one sweep per template. Measured: 197,990 calls (47 MB) in 1.6 s of CPU and 139 MiB, in the dev profile.

**Cost.** It is sound but incomplete: two results that are each possible alone, but not together, pass. A tuple taken
twice and one put twice look the same from outside, so P2 and P3 share one check.

## The workload

- A ring or a barrier would stop every worker when one is down, and so remove the load during faults. Instead each tag
  has a local rule that rules out deadlock: take only as many as you have put; bounded waits on a pool that is usually
  empty; a reply that a responder or a spawned child owes.
- Random traffic rarely separates a linearizable "no match" from a shard-by-shard scan. So each worker moves a token
  between shards, putting the next before it takes the last, while the others `try_read` it.
- Every outcome is mixed into the random state, so one wrong replay changes all later calls.
- The end of the run is a `record` of whether a file exists. An auditor then empties the space, which turns a lost
  tuple into a wrong "no match" and makes every counter of `status` 0.
- Wrong guess: that a random agent has workers. Processes do not move back after a lease expires, and several
  `PauseWorker` faults in the logs had no target. Machine faults now prefer an agent with workers.

## Results

13 runs of 30 to 240 s (seeds 1 to 12, 3 to 5 initial servers, one run on 2 cores), on a 32-core machine with a load
average of about 60: 1,258,816 calls, 567 faults, no violation, hang or leak. The longest recovery was 10.4 s (the
lease is 10 s) and the longest call 3.1 s, both without the time of outage rounds. I had expected to spend the time on
bugs, and found none. Server logs confirm that the disk faults were detected: by the witness, by peers, and by checksums
of frames and snapshots.

So I ran the harness on the planted bugs of `cargo xtask planted-bugs`, once each (seed 5, 150 s):

| Planted bug | Result |
|---|---|
| no read pin | caught in the first round: a replay got bytes that did not decode |
| snapshot without the session row | caught: a reply was taken twice |
| no fence | **missed** |
| trim before the checkpoint commits | **missed** |
| vote with an old disk | **missed** |
| acknowledge before the sync | not run: SIGKILL keeps the page cache |

My explanations of the misses, not verified: a deterministic zombie is behind its successor, so shards refuse it on its
sequence number anyway; that form of early trimming needs a zombie's checkpoint; an old disk does harm only when its
vote is decisive, and the schedule does not arrange that. Such narrow interleavings are the simulator's job. The harness
covers what the simulator replaces: threads, sockets, TLS, files, agents and signals.

All three are [caught now](known-faults.md#the-fault-harness), the old disk only with 3 servers.

## Not covered

Full disks and failed syncs, power loss (`tuplelog-faults record` is the workload for it), packet loss or delay short of
a cut, the async client, array fields, job suspension, and the order of tuples within a shard.

## Power loss on separate machines

Three 8-core VMs with one server each and a fourth with 24 workers (`tuplelog-faults record --seconds 130
--step-rate 300`), commit c105b24. The hypervisor dropped unsynced writes and killed the server without
closing its sockets: once on each server alone, and four times on all three at once. The witness files were
on the same disk. The history of 249,927 calls and 131,119 tuples passed every check, nothing leaked, no
store was retired, and the longest call took 5.3 s (servers were restarted after 3 to 4 s). Limit: direct
writes survive this kind of power loss even without a sync, so it tests the directory operations, the
witness and recovery more than the `fdatasync` of the log. The simulator covers that.

## One hour

`cargo xtask faults --seconds 3600 --seed 100 --servers 5` at commit 56d908b, on a machine that other work kept at a load
of 70 to 300: 936 faults, 700 restarts, 13 fenced incarnations, 1,395,903 calls of which 75,772 were replayed, and no
violation. The longest recovery was 10.2 s and the longest call 15.2 s.

After the review and the speed work (109c67e with the cap on upload buffers), 600 s with seed 200 passed too: 152 faults
and 256,789 calls.
