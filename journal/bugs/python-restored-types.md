# A writable `memmap` and an enumerator were restored as plain values

**Found by** a model that tested the Python client, and did not write it.

**How it showed.** After one kill, a job succeeded with wrong output. The rows that the worker then wrote to its restored `memmap`
never reached the file, and `phase is Phase.FORCED` was false for the restored `int`.

**Cause.** Variables had the checks of fields, which admit both types. A field is sent; a variable takes the place of the original.

**Fix.** `checkpoint` refuses both as variables, before any effect, and names the conversion. Both stay valid as fields.

**Wrong guess.** [An earlier fix](python-restored-layout.md) kept the enumerator, since released programs may convert it themselves.
But those that do not are silently wrong, and only after a crash.

**Rejected.** Reopening the file at the restore: it may be on another machine, and has the writes that followed the checkpoint.

**Cost.** A program that stored either must convert it first. A plain array that views a writable mapping is accepted, since that is
the conversion.

**Test.** `test_variable_that_would_be_restored_as_another_type_is_refused`.
