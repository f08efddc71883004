# The output of another process split a notice

**Found by** a model that ran the Slurm tests. `file_system_error_on_batch_host_does_not_end_chain` hung once, because an error of `touch` was in
the middle of the line "job 1 suspended", for which it waits.

**Cause.** Standard error is unbuffered, so `print_notice!` wrote each formatted part separately.

**Fix.** It formats the line first, and writes it once. The Slurm test is unchanged.

**Test.** `notice_is_one_write`.
