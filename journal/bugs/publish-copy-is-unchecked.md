# `tuplelog publish` to another file system lost data

**Found by** a model that tested it with unmodified models, and did not write it.

**How it showed.** A source that was still being written was published as final, and deleted. On a FUSE model of a network file system, `EDQUOT` at `close` left
4,096 of 1,048,576 bytes. Both jobs exited with 0.

**Cause.** `fs::copy` ignores the result of `close`, and the check for writers saw only the copy.

**Fix.** The source is opened as a `StableReader` before any effect, so an open one is refused with exit code 1 on any file system. The copy is synced and
closed through the descriptor that wrote it, and only then is the source deleted. `restore_file` ignored the result of `close` too.

**Cost.** One more `fsync` of a file that is already clean at the second. Not measured.

**Test.** `test_publish_command_refuses_an_open_source_and_keeps_it`, `test_publish_command_reports_a_lost_write_of_its_copy` and
`test_restore_file_reports_a_lost_write`.
