# `put_file` stored a truncated file

**Found by** a model that tested the system against reports of other projects, and did not write it.

**How it showed.** Beside a program that rewrote the file in place, 9 of 2,966 accepted puts stored 0 bytes.

**Cause.** The check for writers dropped its read lease before the first read. A file of up to 4 MiB was then read once, and compared with nothing. The lease
even held a writer in its `open` until that moment.

**Fix.** `StableReader` is the only way to read a file of the program, and keeps its lease until the first pass has ended. Without a lease, the version is also
queried before the search for writers: a truncation just after that search passed for an empty file, in `checkpoint_file` too.

**Cost.** A writer waits in its `open` during the first pass, and the put is then refused. A short file without a lease is read twice. Not measured.

**Test.** `test_put_file_stores_no_part_of_a_file_that_is_rewritten`.
