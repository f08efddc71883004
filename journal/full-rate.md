# The main job at its full rate, with its real tuple sizes

## The questions

One machine carries a third of the rate, so only separate machines can answer these. Each step runs only if the one before it holds.

| Step | Question | Smallest cluster |
|---|---|---|
| 1 | Do 6,400 workers get 300,000 operations/s of heavy-tailed tuples with Zipf keys, and lose a rack in 12 s without a survivor's call over 2 s? Where does the time go? | 20 servers of 4 cores [carry a third](overload-on-separate-machines.md), so 60 servers and 80 worker machines. |
| 2 | Do standbys recover in 3 s under that load? | The same. |
| 3 | Does twice that rate level off, also with large checkpoints, without a restart of a survivor? | The same. |
| 4 | Does step 1 hold beside 5 TB? | A machine has 25 GB of disk, so about 1,000. |
