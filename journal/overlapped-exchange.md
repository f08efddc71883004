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

## On an idle machine

`tuplelog bench ocean` with its defaults, which run for 16.2 s in memory, alternately on an idle 32-core AMD EPYC:

| | Median time blocked per exchange | Overhead |
|---|---|---|
| 7501a6a, which has the overlap | 0.20, 0.18, 0.18 ms | 2.36, 1.45, 1.45% |
| Release 0.2.0 | 0.17, 0.17, 0.17 ms | 1.06, 1.21, 1.07% |

Three earlier runs of 0.2.0 gave 1.12, 1.32 and 1.12%. So most of the excess above was the load of the machine, and the
example needed no change. A trace of the calls divides the remaining 185 ms:

| Part | Time |
|---|---|
| 160 exchanges | 27 ms |
| 4 assimilations, in which each tile waits for a put and a take of 256 KiB | about 26 ms each |
| The last postprocessing, which nothing overlaps: 4 MiB is put, and read 8 times | about 50 ms |
