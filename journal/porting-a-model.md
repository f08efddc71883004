# Porting a real model, and getting its results out

## Veros

| Question | Chosen | Rejected |
|---|---|---|
| The checkpoint | The restart file of Veros, through `restart_path`. A lab already trusts it | Named variables: the port would have to list the state of the model |
| NetCDF output | One file for each snapshot, renamed when complete | The appending diagnostics of Veros: a replay appends twice, and a kill can leave a torn HDF5 file |
| The ensemble mean | `allgather`, and the same NumPy code as the plain run | `allreduce`: the plain run would have to copy its order of summation |

Wrong guess: the first version took its cycle from `itt`, the step counter of Veros. The restart file does not have it, so each restored
member started counting from 0, at the right model time. No call diverged, because the forecasts were the same; the members overwrote
earlier snapshots, and the job did not end. The cycle now comes from the model time. Divergence checks cover calls only, so a port needs a
comparison of its files like this one.

## Export

`.npz` is written by the command itself, so that C and Fortran users need no Python client. The `zip` crate writes the container, without
compression, and the `.npy` header is 10 lines. A tuple is one array per field: stacking the matches of a template would need equal
shapes, and all tuples in memory. A checkpoint is read through a read-only replay, which fences nothing but also gathers the log.

## Backup

A stopped cluster is only files, and a copy at another path has its own rollback markers. So the backup is `tar`, and no command was added.

## The wheel

A wheel that is built on Debian 12 needs glibc 2.34. With `maturin --zig`, the nested Cargo that builds the bundled command inherits the
linker, so both binaries need at most `GLIBC_2.28`, and `auditwheel` agrees. `run` and two Python workers also ran an allreduce on glibc 2.28
from conda-forge's sysroot; the servers of that trial ran on the machine's own. The tag is not in `pyproject.toml`, so that
`pip install .` needs no zig.
