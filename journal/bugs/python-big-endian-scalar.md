# A big-endian array without dimensions was stored as uninitialized memory

**Found by** a model that tested the Python client with several versions of NumPy, and did not write it.

**How it showed.** With NumPy 1.24 to 2.2, a time step of 3600.0 from `numpy.fromfile(f, ">f8").squeeze()` was restored as 0.0.

**Cause.** Before NumPy 2.3, a buffered `nditer` does not fill its buffer from a 0-d operand that it must cast. The tests pin NumPy 2.4.6.

**Fix.** `split_array` iterates over `numpy.atleast_1d` of the array. It costs nothing. The Python tests then passed once with NumPy 1.24.0,
the oldest that the package allows. CI still runs only the pinned version.

**Test.** The case "big-endian without dimensions" in `bindings/python/tests/test_views.py`. It shows this bug only with an old NumPy.
