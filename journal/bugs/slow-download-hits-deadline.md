# A slow download passes the deadline of `open`

**Found by** a model that tested leads from earlier reviews, and did not write the code.

**How it showed.** With `deadline=3` and a link of 25 Mbit/s, the restore of 60 MiB failed with "no leader with a majority is
reachable" on a healthy cluster (3 of 3 runs). Without a deadline it took 42 s.

**Cause.** A fetch counted as stalled from the moment it was sent. The window is 32 MiB, which takes 11 s on that link, and its
connections share the link, so even the first chunk of 4 MiB could take over 3 s. The guess that route queries wait behind the download was wrong:
they never confirm a fetch.

**Fix.** The driver tells the session when part of a large message arrives. A fetch or a gather is stalled only since the last such bytes, or
the last payload. The open of the script now succeeds after 36 s.

**Cost.** If one shard of a download is absent, the deadline starts when the rest of the window has arrived.

**Test.** `download_outlasts_the_deadline_only_while_bytes_arrive`, which covers the session and not the driver.
