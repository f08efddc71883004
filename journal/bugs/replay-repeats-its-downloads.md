# A replay downloads each tuple several times

**Found by** a model that tested the limits of 0.9.0, and did not write it.

**How it showed.** On a link of 80 Mbit/s, a replay of about 120 MB received 2.4 to 5.5 times that. The worker resumed after 39 to 88 s instead of about 30.

**Cause.** The prefetch window is 32 MiB, but a fetch timed out 750 ms after it was sent, even while earlier replies arrived. One timeout sent every fetch at that server again, and the server answered each copy.
[Copies of replicas](slow-copy-repeats-data.md) had the same bug, and only they had been fixed.

**Fix.** The rule of [busy links](busy-link-restarts-workers.md): arriving bytes restart the timeouts. A timed-out lease renewal no longer moves the fetches of a server that is delivering.
The worker resumes after 24 s, and receives each tuple once.

**Test.** `test_replay_downloads_its_tuples_once`, in which 0.9.0 receives 3.1 times the tuples.
