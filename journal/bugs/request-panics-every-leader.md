# A request that panicked a leader went to every successor

**Found by** a model that reviewed the design, and did not write it. It found no trigger.

**Cause.** A leader whose service panics resigns without a reply, and its client repeats the request without limit. On the control shard, such
short terms end no lease. Other code of the services ran outside any `catch_unwind`, so its panic stopped the server: fetches, disconnects, and
the counters of each report. So did the changes of the payload table in an apply.

**Fix.**

| Panic in | Effect now |
|---|---|
| A control command of a client | The working copy returns to the state before it, and the request is refused. The leader stays. |
| The handling of a request | The leader resigns. If the same request panics on that server again, it is also refused, which is fatal for the incarnation. |
| A fetch | It is refused. |
| A disconnect | The leader resigns. |
| A counter of a report | The report omits it. |
| The payload table | The replica stops, and is reopened. |
| The decoder of a snapshot, at the start of a server | The same. It had kept every server of that shard from starting. |

The review proposed to refuse a request at its first panic. But that panic may come from the memory of one leader, and a refusal would then restart a
right program that the next leader serves. For the same reason, a command of the control leader itself still ends its leadership.

**Cost.** A bad request can end one term on each replica, and one more.

**Tests.** `request_that_panics_a_second_service_is_refused`, `panic_in_a_fetch_refuses_only_that`, `panic_in_a_service_ends_only_its_term`,
`panic_in_a_snapshot_at_a_start_stops_only_its_replica_until_that_is_reopened` and `command_of_a_client_that_panics_is_refused_without_an_effect`.
