# A restore is a new cluster

## Problem

A backup was a `tar` of the cluster directory, so the copy had the cluster id and the store ids of its original. Everything that outlived a restore could
then take the copy for its own cluster: [added servers](bugs/added-server-destroys-restore.md), [workers](bugs/later-open-hides-restore.md),
[paused clients](bugs/paused-check-hides-restore.md), [exit reports](bugs/exit-report-outlives-restore.md) and [the original itself](bugs/copy-joins-original.md).
Each fix guessed which side was the old one, and each left a case. [Copies of different ages](bugs/copies-of-different-ages.md) were noticed only after they had served.

## Decision

`restore` creates a new cluster id and a new TLS authority. No connection between the two clusters completes its handshake, and a store or an agent
directory that is given the other credentials fails the comparison of its recorded id. None of the cases above needs a rule then.

| Option | Verdict |
|---|---|
| A restore epoch in every message | Every component needs a rule for it, and two restores of one backup get the same epoch. |
| New credentials only, as the runbook had | An operator copies the new files to an old server, which then joins. |
| New store ids too | Memberships, placements and marks name them, in logs and snapshots. The cluster id alone separates the stores. |
| A logical export and import | It needs a running cluster, and cannot read a shard without a majority. |
| *Chosen:* copy the log files, and write new identities | No log is modified unless it needs a repair. |

The detection of old disks stays, for one restored machine and for restores by hand. It got no new rule.

## Many machines

One command that writes every store would pass all data through one machine. So the first step reads only the manifests, and writes one small file for each server. The
second step consumes that file. Without it, repeating the second step a month later would have set the new cluster back under its own id, which is the
very bug.

## What shows that a set is from one time

The plan was to compare stop tokens. They do not suffice: a killed server has none, and without a shared directory no part sees those of the others. The marks that
replicas keep of their peers do, and they are the evidence that the running cluster would use. Sole replicas have no peer, so their histories are compared.
The manifest therefore has a summary of each log, from a read-only run of the recovery. That also finds a damaged log at the time of the backup.

## Continuing without a majority

| Option | Verdict |
|---|---|
| Force a membership of the survivor alone | A sole voter without a marker waits for a map, which the control shard then cannot send. The placement would also have to be rewritten, in the control state. |
| Copy the survivor to the other stores offline | The payloads are in segments that shards share, and the stores are on other machines. |
| An empty replica that starts as a founding member | It has index 1, so a leader with a whole log would replay old membership changes against the wrong start. |
| *Chosen:* keep the membership, make lost members empty replicas under their old ids, and erase the marks | The existing verification makes the longest log the vote floor. The only new code in a running replica is an empty one that knows its peers. |

These were reasoned, and only the last was built. Old copies are kept, because one may be longer than a current replica that lagged.

It refuses a control shard that is older than other stores, even with the option: that would give out process ids which the tuple shards already have. A
surviving control replica that merely lagged cannot be told from a current one, so the report lists that shard, and the runbook says to export and start anew.

## Founding

With seeds, every machine could get the bootstrap token back, and [two waits](bugs/second-founding.md) of 10 s and 30 s guessed whether a cluster existed. Now `init` writes the claim
into the data directory of the first server, and the token of such a cluster is ignored. The claim fixes the store id, so a copied image runs as one store. The logs are added at the first start,
because their number follows from options of the server.

## Measurements

Three local servers on one virtual disk, a development build, 4 cores, while other builds kept the load average near 70. Sources were in the page cache after the first run. Each time includes the syncs.

| Input | `cp -a` and 16 parallel `sync` | `backup` | `restore` |
|---|---|---|---|
| A new cluster, 9 MiB | not measured | 0.07 s | 0.15 s; 0.26 s from the `tar` of 0.6.0 |
| 200,300 tuples; 5.7 GiB on disk, of which 4.2 GiB are needed | 13.5, 3.3, 2.9 s | 2.9, 1.5, 1.6 s | 2.7, 2.3, 2.5 s |

The backup omits spare segments and ballast, and writes zeros as holes, so it took 3.7 GiB. With two of the three servers deleted, the restore took 0.8 s. The cluster served 3.9 s later,
had all 200,300 tuples, and was healthy after another 1.7 s.
