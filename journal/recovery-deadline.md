# The period follows from the cost and the deadline (R30)

## The problem

The period was 100 times the pause, and at most what a replay budget of 30 s held. The pause is a tenth of what a checkpoint costs, and
the budget knew nothing of the start of the program. One that needed 55 s to start recovered in 72 s, and a rack without spare slots
never did. `status` had no warning for either.

## The sum

    3 s of slack + lease + start + download + 2 x replay <= 60 s

From 0.6.0 on it also [counts the second start and lease](bugs/second-start-misses-deadline.md). The rest of this section is the earlier reasoning.

The process chooses its period by it, and `status` reports by it. "A second crash" has several readings:

| Reading | Time | Covered |
|---|---|---|
| The replacement crashes at the end of its replay; 60 s from the first fault | lease + download + 2 x (start + age) | Yes, except for the second start |
| A holder is lost too; 60 s from that loss | lease + start + download + age + one period | Yes |
| A second machine is lost at the end of the replay; 60 s from the first fault | 2 x (lease + start + download + age) + one period | No: it needs a period of about 4 s, which 100 MB cannot have at 2% |

Counting the start twice would leave nothing for a program that needs 25 s, although it survives each crash within 60 s. With the sum
as it is, the default period never exceeds 16 s. Without the second crash it could be 32 s.

| Choice | Alternative (argued, not built) | Why |
|---|---|---|
| The shim passes the time of the launch | The start time of the process, from `/proc` | A wrapper script that loads modules starts the program later. |
| Set-up after `open` is the excess of the first step over all later ones | The time until the first call | A program with steps of 15 s would be charged 15 s of start. A set-up that only the first incarnation does is still charged, until the first restart. |
| A process reports only while it is too slow | Every process reports | No timer wakes a healthy program. So `status` gives a verdict and its reasons, but no time for a rack that meets the deadline. |
| If no replay could meet the deadline, only the budget counts | The shortest period | Checkpoints every 2 s would cost much and save nothing. |
| The period is a power of two | Any multiple of 2 s | Processes that measure different costs would pause at different times. |

## The cost

It is the sum of the pause, the processor time of both agents, and the delay of calls: their time during a transfer, less the same number of
calls at their mean time between transfers. Each term is the median of three. Comparing the rate of steps inside and outside the transfer
would catch everything at once, but a transfer of 5 MB is shorter than one step.

Processor time counts as if the worker had lost it. That is right for one worker per core, too high for an idle machine, and four times
too low for eight busy workers on two cores, where only the pause and the delay of calls show the rest.

## On separate machines

`figures-separate-machines.md` has the set-up and the new figures. The previous release ran beside them, on other machines of the same kind. Its
benchmark does not overlap the exchange, so its step without checkpoints is 221 ms instead of 205.

| 120 x 100 MB | Previous: step, ms | Lost, s | New: step, ms | Lost, s |
|---|---|---|---|---|
| a rack | 273, 250 | 37.2, 40.6 | 243, 261, 253 | 26.2, 24.2, 31.7 |
| with standbys | 278, 253 | 28.4, 30.5 | 252, 249, 245 | 22.8, 27.0, 24.4 |
| and another machine 14 s later | 248 | 61.5 | 242, 257, 294 | 54.8, 52.8, 45.6 |
| 6,400 x 5 MB, with standbys | 358 | 10.2 | 236, 226 | 16.9, 24.2 |

- The gain is in the steps after the recovery; the last process catches up about as early as before.
- The aim of 3% for checkpoints of 100 MB is far off. Cycles without a checkpoint take 2.1 s, those with one 2.7 s, and some 3 to 5 s. A holder needs 550 ms
  for a new buffer and 100 ms for a reused one, and I attribute the long cycles to new buffers in the workers. Processor time says 2% at 16 s, so eight
  workers on two cores are charged too little, and the deadline forbids a longer period anyway.
- At 5 MB, R30 did what it says, and that is a trade: the cost fell to 4 and 9%, and the period grew to 8 or 16 s, so a recovery takes
  longer. The aim of 8 s lost needs `--replay-budget` there, which was not measured.
- **A crash at the end of the replay took 64.8 s in one run**, with a copy that was 37 s old. The transfer deadline was a fraction of the period, so a
  process with a long period went last, saw a slow transfer, halved its period, went first, and doubled it again. The median of three hid the slow
  one. Now the longer period has the earlier deadline, and the schedule plans for the slowest of three. That change has a unit test, but was
  not measured on separate machines, and all figures precede it.
- In the run that had not finished after 74 s, seven replacements were blocked on their frontier call by a neighbour's second replay, and crashed
  only when that ended, after 58 s. That is a chain of three crashes, which the sum does not cover.

Not built: saving each checkpoint just before its turn on the link. For a round of T seconds it would lower the oldest copy from P + T to about
P + T/8, and no worker would need a second buffer. It multiplies the pauses of a coupled job by up to eight, which is small only since the pause is.
