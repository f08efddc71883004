# Limits and disks on real clusters

`crates/tuplelog-cli/tests/commands/{limits,disks}.rs` run three server processes against each limit and each kind of disk damage. They found two
bugs that no test of a single crate had; the simulator found the first below.

## A server on a full disk could not start

Opening wrote the first frame of the boot and failed without space. It now queues that frame like any other. The trap: the store reported the
mark of the new boot before it was durable. A peer would have remembered it, and after another restart would have taken the disk for an old
copy. The boot history now holds durable marks only.

## A cluster full of chunks never drained

With 1 MiB tuples on 128 MiB file systems, the consumer took everything, and the producers still waited 120 s later. Taken tuples stay pinned until
the consumer's checkpoint, and none became due. From the code, there were two causes:

- A reply carried the pressure of its own log. The chunk log was full, but a waiting consumer talks only to tuple shards, and forgets a pressure
  after 2 s. Replies now carry at least the highest pressure of the server. This is in the network threads, so the simulator does not have it.
- Pressure made a checkpoint due only 3 s after the previous one, and the consumer was done sooner. A consumer in a `take` without a timeout would never
  ask again. Under pressure a checkpoint is now also due once the process retains 1 MiB and twice its last checkpoint.

I applied both at once, so I do not know whether either alone would pass the test. A process that took its tuples before the pressure rose and
is blocked in `take` still pins them: only the program can checkpoint.

## A repaired payload still cost the whole store

The scrub repaired a flipped byte on each server, and the cluster then did not start again. Recovery refuses a segment with a damaged frame, and needed
that segment as the last one, or for the entries of other replicas. A repair now starts a new segment if the damage is in the head, and asks every replica
with unsaved entries in the damaged segment for a snapshot. Skipping damaged frames in recovery was the alternative; it cannot know what else the frame held.

## The reserve

The quota is enforced by admission, so writes that are already admitted land beyond the threshold. With a reserve of 4 segments and a quota of 268.4 MB, 1 MiB puts
waited at 233.8 MB and the directory peaked at 267.2 MB. With 1/32 of the capacity added, they waited at 225.4 MB and it peaked at 255.2 MB (4,000-byte tuples: 230.5 and 250.4 MB).
One run each, with four producers. Thousands of producers on so small a quota could exceed it.

## Not covered

If another program takes the last free byte, the servers wait and continue when it frees space; they keep no ballast file with which to drain by themselves.
A client that sent 5,000 fetches for 4.5 GB and read nothing raised its server's peak memory to 219-228 MB, against 100-144 MB on the others.

## The control log on a full quota

On two cores, the test of small checkpoints at a quota of 256 MiB exceeded it by 1 to 3 MB in 8 of 12 runs. We first suspected the reuse of segments under high
pressure; turning that off changed nothing. A listing of the files at the peak showed a new spare segment of 8 MB in the control log, which has no quota and doubles its
segments. Under a quota they are now at most 1/256 of it.
