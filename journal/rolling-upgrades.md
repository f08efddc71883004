# Upgrades of one node at a time

## Problem

A run of 30 days meets a release. Until 0.8.0 every release raised the wire version and refused any other, so an upgrade suspended every job.
0.8.0 had shipped without any provision: it refuses a first frame with another version or one more byte, and closes a connection at an unknown
variant. Its workers and shims also outlive the upgrade of their agent. [The rules](../docs/internals/versions.md) describe the result.

## What changes between versions

| Option | Judgement |
|---|---|
| A version for each connection, with fields that depend on it | Relays, forwarded requests and datagrams would need transcoding, and messages contain stored types, whose `with_format` would have to select two versions. |
| Each release only reads what the next one writes | No state and no command, but every new message would take two releases. |
| Only append variants, and gate the new *requests* (chosen) | One function lists them. An old peer never asks, so it never gets a new answer. |

## Where the active version is

| Option | Judgement |
|---|---|
| In the control state and the map | The first design. It needs a new field in both, and a report of versions to the leader. An old leader decodes none of them. |
| In `store.json` of each server, spread by handshakes (chosen) | It only rises, and only once every server has it, so a server that lags behind is merely cautious. The same number makes an old release refuse the directory. |
| Raised automatically with the last server, as in etcd | No command, but no way back after a day of use. |

The check of `upgrade finish` is in the command, so a server can go back between the check and the activation. That is safe, because its peers then refuse it.
Agents are not refused. They are treated as workers are, which stay old anyway.

## Getting past the handshake of 0.8.0

| Option | Judgement |
|---|---|
| Send version 12, and dial again after a refusal | Two handshakes, and a warning in the old server, for each connection of a mixed cluster. |
| Hide the version in an ignored field, such as the payload of a probe | It works once. |
| ALPN (chosen) | A TLS server without it ignores the offer. It costs no round trip. |

A server lists an agent while a connection of it is open, so a release that has gone back leaves no stale entry. `status` asks each server.

## Freezing the wire

A generator builds one message for each variant through `Deserialize`: 575 for the public messages. The bytes alone would not show two swapped fields of one
type, so the fixture also has the `Debug` text, at the price of repeating renames there. The first sweep of renames came minutes later, and cost one `sed`.

## Servers

A stopping server evicts itself, and waits at most 1 s while it leads a shard that an unevicted peer could take. So servers that stop together do not wait for each other.

I expected to save an election timeout of 0.6 s. That was wrong: the followers of 0.8.0 already campaign when the connection closes. Six clients put small tuples into
3 local servers, and one server got SIGTERM. Release builds ran alternately, 6 times with 5 stops each, on 4 cores of a machine with a load above 100.

| | Longest call after a stop: median, maximum | The same without a stop | Exit, median |
|---|---|---|---|
| 0.8.0 | 49 ms, 74 ms | 27 ms, 130 ms | 17 ms |
| With the handover | 24 ms, 114 ms | 24 ms, 110 ms | 59 ms |

So the handover hides a stop in the noise, and gains about 25 ms. With 5 servers, 15 stops each had medians of 51 and 24 ms, and maxima of 99 and 221 ms.

## Agents

| Option | Judgement |
|---|---|
| Exit, and let the next agent adopt the workers | What 0.8.0 does at SIGHUP, so one command upgrades both. It loses the peer checkpoints, and every shim starts heartbeats. |
| The descriptor store of systemd | It exists only there. |
| `exec` with the descriptors of the copies and of the watchdog (chosen) | The shims stay children of the process. So the successor must reap them, and spares, which end with their parent, are killed first. |

The state is named by an option and not by a variable: workers would inherit a variable, and 0.8.0 would ignore it and keep the memory for ever.

## Waiting

`status` is still healthy just after a restart, because the control leader believes a report for 3 s. So `upgrade wait` asks each server itself, and needs 3 s without a problem.

## Test

`tools/testbed/test_rolling_upgrade.py` runs both real releases. CI has one, so it imitates 0.8.0 by a TLS configuration without ALPN, and starts clusters from the stored data of earlier releases.

Its [figures](../docs/reference/performance.md#an-upgrade-from-080) are from release builds. Two runs with a debug build of the new release, at loads above 150, had longest calls of 2.2 s and 1.8 s,
both while a server of 0.8.0 was replaced. Their cause was not traced.

The test first failed with a `Divergence`, which looked like a difference between the releases. It was its own script: `set -e` ignores a command substitution that fails in an argument, so a killed
launch had put an empty string.
