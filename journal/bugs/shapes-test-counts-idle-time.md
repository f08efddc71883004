# The test of 65 template shapes counted the time of idle servers

**Found by** a model that ran the tests of the command line on a loaded machine.

**How it showed.** `reads_with_65_shapes_of_template_build_each_index_once` failed once: its second cycle of reads used 89 CPU ticks of the servers, and the
first 167. The limit is half. Each cycle took 8.9 s. Alone, they use 5 and 98 ticks.

**Cause.** The test assumed that CPU time is independent of other load. But three idle servers of a debug build use 95 ticks in 9 s.

**Fix.** The test measures the rate of the idle servers, and subtracts it from both cycles. The limit is the same.
