# A restart applies every `read_all` again

**Found by** a model that tested storage, and did not write the code.

**How it showed.** After 3 minutes of `read_all` on 480,000 tuples, all servers were killed. They served nothing for 80 s or more,
and for 1.5 s without the reads.

**Suspected cause.** Only log bytes trigger a snapshot, or end a batch of apply. Such an entry has about 100 bytes, but pins every
match.

**Open.** No fix was tried. Both limits could count the rows that apply pins, trims and indexes.

**Test.** [`restart_replays_all_reads.py`](../../tools/known_issues/restart_replays_all_reads.py), expected to fail.
