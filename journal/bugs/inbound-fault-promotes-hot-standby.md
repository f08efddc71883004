# A fault of the inbound link gets a live worker replaced by its hot standby

**Found by** a model that tested changes to the leases, and did not write them. Release 0.9.0 does the same.

**How it showed.** With `--standby=hot`, the packets to one machine were dropped, or queued at 2 Mbit/s behind a tuple of 1.5 MB. Its worker was replaced after 2.2 to 3.3 s of a lease of 10 s, in six of six runs.
Its datagrams reached the servers throughout, with gaps of at most 0.4 s, where P6 requires a silence of 1 s. No data was lost.

**Cause,** inferred and not traced. A sender leaves both homes after missed replies, and cannot connect to new ones. The former homes then report its silence, and its other datagrams count as no evidence.

**Not fixed.** Heartbeats to a former home until a new one answers are left to try.

**Test.** `test_inbound_queue_promotes_no_hot_standby` is expected to fail.
