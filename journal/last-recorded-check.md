# The recorded check of 0.12.1

A model that had not written the code extended a recorded load and its checker. The runs have values of several chunks, gangs, `exec`, elastic groups, standbys, five replicas, full and damaged disks, power losses on ext4,
capped links, and a relay that delays, reorders and duplicates packets. The machine was overloaded throughout, so call rates were low, and narrow races are poorly sampled.

| Build | Runs | Calls | Faults | Result |
|---|---|---|---|---|
| 702568c9 (0.12.0) | 70 | 195,000 | 1,845 | No violation. Eleven more failed for faults of the scripts. |
| b0d7d3d9 | 16 | 108,000 | 479 | No tuple was lost or repeated, and the longest recovery took 52 s. One replaced incarnation [got the wrong error](bugs/replaced-gang-gets-sync-error.md). One run gave no result. |

**The run without a result** had power losses, and reached its timeout of 430 s at a load of 200 to 380. Its record was on a private tmpfs, and is gone, so a hang of the product is not excluded. The same seed and three others then passed.

Five tests of the rolling upgrade from 0.9.0 and of the recorded job passed on b0d7d3d9.

## The scripts of the bugs of 0.9.0

Of 98 scripts, 94 passed on 0.12.0. One showed a bug: release 0.6.0 refused the restore of its backup, which is fixed. One does not pause the shim, and one waits too briefly for 3,000 jobs; both pass once that is corrected.
One failed in its set-up on the overloaded machine, and then passed three times.

## Bursts

`tools/testbed/bursts.py` ran once on 0.12.0, on six cores of which the host took 30%. It missed its targets there: the links carried 34 to 74% useful bytes instead of 80%, three of ten bursts lost 7 or 8 leaderships, and one moved
1.21 times the necessary bytes. Those misses were not separated from the load of the machine.
