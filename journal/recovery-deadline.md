# The period follows from the cost and the deadline (R30)

## The problem

The period was 100 times the pause, and at most what a replay budget of 30 s held. The pause is a tenth of what a checkpoint costs, and
the budget knew nothing of the start of the program. One that needed 55 s to start recovered in 72 s, and a rack without spare slots
never did. `status` had no warning for either.

## The sum

    3 s of slack + lease + start + download + 2 x replay <= 60 s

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
