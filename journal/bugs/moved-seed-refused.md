# A moved seed was refused

**Found by** a model that tested the fixes for [copies](copy-joins-original.md) and damaged stores, and did not write the code.

**How it showed.** The directory of one of two seeds was started on another host, as the manual of 0.2.0 allows. The server
exited, and named the remedy (2 of 2 runs).

**Cause.** `refuse_copy` refused every directory whose recorded seed is still listed, because a copy beside a stopped original looks the same.

**Fix.** Such a server asks the remaining seeds for the status, and starts if every one of its shards has a leader without it. It then
forgets that it was a seed. If it was a copy after all, the original is one old disk beside a serving majority, and is rebuilt. That is
already so for a server that is no seed.

**Rejected.** Starting when nothing answers at the old address, or when any other seed does. That is the state of an original cluster that is
just starting, and several copies could then become its majority.

**Cost.** The refusal takes 20 s. The only seed, or one that a majority needs, still moves only after `seeds` is edited.

**Test.** `cluster_is_found_through_seeds_alone_even_when_one_is_down`. It had expected the refusal beside a serving majority, and now
expects it of a seed that the majority needs.
