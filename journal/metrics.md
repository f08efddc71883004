# Metrics

## Problem

A 30-day run needs rates, retention and disk pressure in the lab's Prometheus. Requests must not pay for them, a sum over
servers must count each tuple once although it has three replicas, and no port may open by default.

## Options

Only the last was built; the others were rejected by reasoning, not by measurement.

| Option | Why not |
|---|---|
| Atomic counters in the request handlers | A shared cache line on the data path, and retries would be counted. |
| Ask the shards at each scrape, as `status` does | A scrape would wait on shards exactly when the cluster is unhealthy. |
| Export the replicated operation count of each replica | It falls back to the snapshot's value when a replica restarts. `rate` takes that for a reset, and shows the whole count as one spike. |
| **Keep the last report of each engine, and encode it at the scrape** | Chosen. Engines already report every 100 ms, and the counters of a shard are read in constant time. |

The operation counter adds the difference between two consecutive reports that both list the shard as led here. It never
decreases and never counts an operation twice, but can miss 100 ms before a leader changes. There is no latency
histogram, because it would need a clock reading per request.

The endpoint has its own thread, so that a scraper cannot delay heartbeats. It uses hyper directly, which lets it serve at
most 16 connections for 5 s each. prometheus-client 0.26 escapes label values; a test keeps that true.

## Checks

After a `bench put-take` on three servers, their counters were 206, 122 and 114, and `status` reported 442 operations.
One scrape was 9,865 bytes with 202 samples, and the OpenMetrics parser of the Python Prometheus client accepted it. No
Prometheus server was run, so the queries in the documentation are untested. The effect on throughput was not measured.

## Jobs, agents and recoveries

These are known only to the control leader, which moves, and a scrape of 800 agents would need 800 open ports. `tuplelog metrics`
instead prints what `status` gathers, for a textfile collector. That adds nothing to servers, and still reports a cluster that is
down. Its cost is a timer on one machine, which the rule on `cluster_timestamp_seconds` watches. Agents are counted by rack and
state, so the number of series does not grow with the machines. `promtool` accepts the rules and the output; no Prometheus server ran.

## The slow rank

`status` named only a process without a call for 5 s, so a rank that was merely 4 times slower stayed invisible. Each lease renewal now
carries the time in calls and between calls. Totals since the start would hide a slowdown on day 20, and a window in the control leader
would be lost with it. So the worker scales both down to a sum of 60 s at each renewal. The comparison is with the median of the
process's own group, because the components of a coupled model differ by design. The cost per call is two additions; it was not measured.
