# A checkpoint dropped the attributes of a mapping, or stored addresses

**Found by** a model that tested the Python client, and did not write it. Checkpoints of addresses were a known limit.

**How it showed.** A `dict` subclass with `state.step = 7` was restored without `step`. `memoryview(objects).cast("B")` replaced a good
checkpoint by the addresses of Python objects.

**Cause.** The check for values whose meaning is not in their bytes skipped mappings, and read the format of the view, which a cast replaces.

**Fix.** A `dict` or `UserDict` with attributes or slots beside its items raises `TypeError`. The format of a buffer is read from its exporter, and an
array whose base is an object array, as from `numpy.frombuffer`, is refused.

**What failed.** The first check read `__dict__` with `getattr`. A model that tested it found that this called the `__getattr__` of a mapping
with empty `__slots__`, whose `KeyError` failed a valid checkpoint. It now uses `object.__getattribute__`.

**What cannot be detected.** After `objects.tobytes()` or any other copy, or in a C struct passed as bytes, an address is eight bytes like any
other. Refusing every word that lies in a mapping of the process would refuse counters, packed text and compressed data at random, and
differently in each incarnation, because addresses are randomized. State that the program leaves out never reaches the client. A `Mapping` of
another class keeps its items in attributes, so its further attributes cannot be told from them. Only running the program from the
checkpoint shows such a mistake: a read-only replay reports the first call that differs.

**Cost.** A program that passes such a mapping, and never needed the attributes, must pass `dict(state)`.

**Tests.** `test_mapping_with_attributes_is_refused` and the cases with an object array in `bindings/python/tests/test_self_contained.py`.
