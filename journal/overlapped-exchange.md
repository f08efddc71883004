# Hiding the commit of an exchange

## The problem

The ocean example ran 5% slower than in memory. Half of that was the commit of the halo exchange, 2.5 ms in each step
of 100 ms.

## The design

Shards assume one outstanding call per process, so `start_exchange` and `wait_exchange` are the halves of one
`put_and_take_each`, and the protocol is unchanged.

- The session refuses a second call only until the first completes, which depends on timing. The handle therefore
  has its own flag, and refuses calls until `wait_exchange`.
- The background thread of a blocking handle normally waits 10 ms or more before it takes over. That would delay the
  second phase of a chunked put, and make replies look slow to the router. An exchange wakes it at once.
- The checkpoint schedule did not count time in calls, because a replay does not wait. A program that computes almost
  only during exchanges would have exceeded its replay budget. The time between the halves now counts.
- Python lends the memory of an array only during a call, so `start_exchange` copies it.

## Measurements

`tuplelog bench ocean --cycles 2`, alternately, on 32 cores at a load average of 90 to 140:

| | Median time blocked per exchange | Overhead |
|---|---|---|
| Release 0.1 | 8.7, 4.9, 4.5 ms | 21.0, 9.7, 5.9% |
| With the overlap | 0.33, 0.33, 0.37 ms | 7.1, 11.0, 4.4% |

The two builds differ in other changes too. At a load average of 60 to 70, the overhead with the overlap was 5.7 and
10.1% for one cycle, and 3.2 and 2.3% for the default of four. The exchange accounts for about 0.3%. Much of the rest
does not grow with the number of cycles. It is probably the last postprocessing, which nothing overlaps, and the
chunked transfers of each assimilation; that was not profiled. The aim was 1.5%, and no idle machine was measured.
