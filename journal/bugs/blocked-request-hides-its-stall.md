# A worker whose large packets were dropped moved late, or never

**Found by** a model that measured a ring with collectives beside a faulty machine, and did not write the code.

**How it showed.** A machine dropped its outgoing packets above 1,400 bytes. Of its four workers, the first moved after 11 s, and the last after 18 to 61 s in 12 runs. One had not moved after 75 s.

**Cause.** An `allreduce` of 16 members is one request of 4 KB that may wait for tuples. Such a request counts as stalled only while its shard is not known to be healthy. It blocked each
new connection for 1 s, and any route that arrived in that time began the stall again. So the stall reached the lease only by chance. The earlier guess, renewals at only two servers, was wrong.

**Fix.** Once a connection has failed under a request of full-size packets, a route excuses it only after it has stayed on one connection for 2 s. All 48 workers of 12 runs then moved after 11.0 to 12.2 s.

**Failed attempt.** A query behind the request was to confirm its arrival. That still took up to 55 s: the trace showed the request excused within milliseconds, on connections that failed 1 s later. Why was not found.

**Test.** `request_that_blocks_each_connection_is_stalled_although_its_shard_is_healthy`, and the probe `test_lossy_machine`.
