# A connection that stalls on a full link repeats its downloads

**Found by** the models that wrote the code, with `tools/testbed/bursts.py` on a loaded machine.

**How it showed.** 96 processes called `read_all` behind one capped link, which carried 1.18 to 1.38 times the necessary bytes.

**Cause.** Only the bytes of its own server protected a request. On a full link one connection stalls for seconds, while the others move. At 100 Mbit/s, a request to a leader was
then repeated after 4 s, on the same connection, and its page of matches was sent twice. At 1 Gbit/s, a route query that was 250 ms late moved all fetches of its server. Most of those had
just been sent again after a refusal, and so counted as young.

**Fix.** Bytes of a long message from any server show that the link is busy. A request to a leader then waits 30 s, as a large upload does, and a fetch may pause for twice its age.
The age of a refused fetch includes its earlier attempts.

| Link, bytes of each process | Before: use, bytes | After: use, bytes |
|---|---|---|
| 100 Mbit/s, 4 MB | 0.71, 0.75 and 0.79; 1.38, 1.31 and 1.24 times | 0.92; 1.06 times |
| 1 Gbit/s, 32 MB | 0.72 to 0.75; 1.18 to 1.21 times | 0.77, 0.81 and 0.83; 1.08, 1.08 and 1.07 times |

These are debug builds on three cores of a loaded machine. In the last run the link was full from the third second to the last but one, so the backoff of the 80,000 or so refused fetches does not leave it idle.

`job resume` now uses 0.82 of the link at 100 Mbit/s, and 0.65 and 0.63 at 1 Gbit/s, with at most 1.07 times the bytes. That includes the start and the end of 96 workers on the same three cores.
At 1 Gbit/s the link is not full in between either. That was not examined on more cores.

**A wrong guess.** Replaced connections were suspected. There were 7 of them, against over 200 timeouts.

**Cost.** If a server dies without closing its connections, a fetch that had been refused for seconds can wait up to 8 s instead of 0.75 s.

**Tests.** `request_is_not_repeated_while_bytes_of_another_server_fill_the_link` and `timeout_of_a_refused_fetch_grows_with_its_age`.
