# Checkpoints of named variables

## The problem

Each program serialized its own state. Python lost shapes and memory order, or used pickle. Fortran had a tuple
format that no other language could read, and copied each array three times: into the tuple, into its encoding, and
into the client.

## Options

| Option | Judgement |
|---|---|
| An encoded `Tuple` | It has no names, and is limited to 64 fields and 64 MiB. |
| `.npz` | Other tools read it. It adds a ZIP library and a second checksum pass, and cannot tell a Python `int` from a 0-d array. |
| A list of pointers that the checkpoint call copies | Fortran passes a temporary for a strided section, which is gone when the subroutine returns. |
| A builder that copies each variable as it is added (built) | It makes one copy, the buffer becomes the checkpoint, and decoded arrays share the restored buffer. |

The Fortran tuple format was never released, and is removed.

## What needed care

- As a field, a NumPy scalar becomes a built-in number. In a checkpoint that would cause a divergence: a `float32`
  array times a `numpy.float64` is `float64`, and times a `float` is `float32`. Scalars are stored as arrays without
  dimensions, and the order flag, which means nothing for those, tells them from a 0-d `ndarray`. C and Fortran may
  restore them as scalars.
- Python copied every restored checkpoint into `bytes` at the open. It now does so on first use.
- C first decoded the checkpoint for each variable. Decoding scans every bool array, so it now decodes once.
- A restart file is stored by content. A path would depend on the disk of the machine that died. The file is read
  before the call returns, because the model overwrites it next time, and restored by a rename, because a fenced
  incarnation may have it open.
