# A replica copy over a slow link repeats its data

**Found by** a model that tested the moves of replicas, and did not write them. 0.4.0 has it too.

**How it showed.** A copy sent 1.1 to 1.5 times its data at 1 Gbit/s, and 3.4 times at 100 Mbit/s. At 40 Mbit/s, 160 MiB were unfinished after 220 s. The shard lacks
that copy meanwhile.

**Cause.** `poll_due_requests` repeats the request for a piece after 0.25 to 4 s, and the source answers again while its first answer is in transit.
The duplicates keep the response time above that limit.

**Fix.** Each piece that arrives restarts the timeouts of the requests behind it. That alone took 80 MiB at 40 Mbit/s from over 5.4 times the data, unfinished after 90 s, to 2.4 times.
The first requests for payloads also wait the full 4 s, since the list before them shows nothing about the link. That gave 1.0 times, in 19 s. With 3 s it was 1.4.

**A regression** failed `new_replica_avoids_a_source_that_only_the_leader_reaches`. The requests to one source now had different timeouts, and the first that the leader took over raised
the response time by which the others were judged. All requests now leave a source that has been found unreachable.

**Cost.** A lost first request is repeated after 4 s instead of 0.25 s.

**A second fix.** Below about 25 Mbit/s, three pieces of 4 MiB that shared the link took over 4 s, and a copy at 15 Mbit/s had sent twice its data after 90 s. A higher limit would delay
the recovery from each lost message. So a copy now starts with one request, and adds one for each response that takes under half of the limit. Only a duplicate response, which shows that a request was slow rather than
lost, raises the limit. The first request goes to the leader: at a source that the new replica could not reach, it held up the whole copy, and the same test failed again.

**Its cost.** While every piece takes over 2 s because the disks of the sources are slow, a copy reads from one source at a time.

**Test.** `copy_over_a_slow_link_sends_its_data_once` in the simulation, and `test_copy_over_a_slow_link_sends_its_data_once` on a real link of 15 Mbit/s.
