# A crash lost the records that HDF5 and NetCDF had buffered at a checkpoint

**Found by** a model that tested the caveats of the manual, and did not write the code.

**How it showed.** A model appended a record to an open history file, saved a checkpoint and was killed. The record was missing, and no replay wrote it again.

**Cause.** A checkpoint flushed only the buffers of the language's runtime.

**Fix.** `library_buffers.rs` finds each loaded copy of HDF5 and NetCDF, and lists its open files. It calls `H5Fflush` for a serial file of HDF5 or NetCDF-4, and `nc_sync` for a classic one.
Neither is thread-safe, so this happens only while no other thread can run the program.

| Rejected or wrong | Reason |
|---|---|
| Ask `H5Fget_access_plist` for the driver (built first) | It duplicates the communicator of a parallel file. That is collective, so a checkpoint of rank 0 hung. `H5Fget_mpi_atomicity` is local. |
| `nc_sync` of a NetCDF-4 file | By reasoning, it ends the define mode, and the program's own `nc_enddef` then fails. So an attribute that is updated after the last record stays buffered. |
| Flush Python's `GzipFile` (built, then removed) | It adds a block to the compressed bytes. A tester's program that put such a file then diverged in its replay. |
| Match a classic file only by a `stat` of its path (built first) | It missed a relative path after a `chdir`. The file name now matches too. |
| Flush an HDF5 file that only a dataset keeps open | By reasoning, closing the temporary id of a parallel file is collective. |

**Cost.** A whole checkpoint call took 0.5 to 0.9 ms with netCDF4 1.7.6 and h5py 3.16 loaded and three files open, against under 0.1 ms without those packages (medians of 30, debug build).
Each flush compresses every open chunk in full. A tester wrote 400 records in deflated chunks of 100, with a checkpoint after each: 6.35 s of CPU time, against 0.19 s with release 0.10.0, which lost them at a crash.
The bytes of such a file can depend on the times of the checkpoints; its contents do not.

**Tests.** `test_checkpoint_flushes_a_netcdf_file`, `test_checkpoint_makes_no_collective_call_of_hdf5` and `test_checkpoint_changes_no_byte_of_a_gzip_file`. The wheels above, with HDF5 2, were checked once.
`test_checkpoint_flushes_the_buffer_of_a_library`, `test_checkpoint_flushes_the_buffer_of_a_filter` and `test_checkpoints_compress_each_record_once` are expected to fail.

## Idle threads that counted as the program's

**Found by** a model that tested the clients, and did not write them. With NumPy of conda-forge on two cores, or after `import xarray` beside pyarrow, no checkpoint flushed HDF5 or NetCDF.

**Cause.** A library was identified by the name under which it was loaded, which in conda is the link `libcblas.so.3`. And `libarrow` starts a thread of the jemalloc that it contains.
The testbed sets `OPENBLAS_NUM_THREADS=1`, which hid the first.

**Fix.** Every match of a library also accepts its `DT_SONAME`, which is read from memory. A thread with the name that jemalloc gives it is no thread of the program, whichever library contains that.

**What remains.** Any other idle pool, such as that of Arrow after it has read a table, still prevents this flush. One rule for all is left to try in Python: flush with the GIL held, if no other thread has a thread state, and only
extension modules import the symbols of those libraries. It is no proof, since such a module may have a native thread, and a wrong flush [corrupts the file](flush-raced-with-threads.md).

**Tests.** `test_library_that_is_loaded_through_a_link_is_identified_by_its_soname` and `test_thread_of_jemalloc_does_not_prevent_a_flush`. The packages of conda-forge were checked once.
