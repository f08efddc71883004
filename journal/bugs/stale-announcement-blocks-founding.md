# A server that announced itself and is gone blocks the founding

**Found by** a model that tested the fix for [a second founding](second-founding.md), and did not write the code.

**How it showed.** One server ran for 3 s before the founding, and was then started with an empty directory. The cluster was not
founded in 75 s (2 of 2 runs). 0.2.0 is healthy after 8 s.

**Suspected cause.** The founder waits for every known store, and the address book keeps an old store id even when another has
announced itself at that address.

**Open.** The log names neither the missing store nor a remedy.

**Test.** [`stale_announcement_blocks_founding.py`](../../tools/known_issues/stale_announcement_blocks_founding.py), expected to
fail.
