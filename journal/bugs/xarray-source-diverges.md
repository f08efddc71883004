# The replay of an array that xarray had loaded diverged

**Found by** a model that tested the Python client, and did not write it.

**How it showed.** A worker loaded a `DataArray` from its `restart_path`, and put it. After a crash the replay got `Divergence`, and the job failed. No answer was wrong.

**Cause.** xarray stores the path in `encoding["source"]`, a tuple keeps `encoding`, and `restart_path` differs in each incarnation.

**Not fixed.** Omitting `source` changes the bytes of such a put, so the replay of a log that an earlier client wrote would diverge instead, also for a path that never changes. A fix needs a rule of the space, as for
the memory order of arrays. The manual names `drop_encoding()`.

**Test.** `test_array_that_was_loaded_from_restart_path_is_replayed` is expected to fail.
