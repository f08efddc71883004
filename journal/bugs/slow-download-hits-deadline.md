# A slow download passes the deadline of `open`

**Found by** a model that tested leads from earlier reviews, and did not write the code.

**How it showed.** With `deadline=3` and a link of 25 Mbit/s, the restore of 60 MiB failed with "no leader with a majority is
reachable" on a healthy cluster (3 of 3 runs). Without a deadline it took 42 s.

**Suspected cause.** A fetch does not count as progress, and route queries or handshakes probably wait behind the download. That
was not isolated.

**Open.** No fix was tried. Time in which bytes of an awaited reply arrive should not count.

**Test.** [`slow_download_hits_deadline.py`](../../tools/known_issues/slow_download_hits_deadline.py), expected to fail.
