# A promoted standby fails at the retention limit

**Found by** simulator seed 1009100119. On 0.4.0, its variation 68 fails with the same error.

**How it showed.** A program that saved each checkpoint that was due got `RetentionLimit` at its first new take.

**Cause.** A standby that makes no call for a lease is promoted in the background. During that promotion no checkpoint is due, and one that the program saves is dropped (R19).
A program that was told to save none may use the whole limit from that answer on, but these two answers were not recorded.

**Fix.** Both count as a declined checkpoint.

**A wrong guess.** The seed passed on 0.4.0, so joint changes seemed to be the cause. They had only changed its timing.

**Test.** `retention_limit_spares_a_program_that_could_save_nothing_during_such_a_promotion`. It was not reproduced on real processes.
