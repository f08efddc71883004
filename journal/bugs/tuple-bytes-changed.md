# The exact encoding of composites made replays diverge

**Found by** a model that tested the [exact encoding](composite-changed-by-restore.md), and did not write it. No release had the bug.

**How it showed.** A worker that printed an integer masked array at its first step diverged after one SIGKILL. After an upgrade of the package, so did 12 of 73 ordinary values, such as `ds * 2` and a seasonal mean.

**Cause.** Tuples had got the encoding of variables. It tells an unset `fill_value` from the default, which printing stores, and it adds the order of a `Dataset` and the types of indexes. A replay compares those bytes.

**Fix.** A field has the bytes of 0.9.0, and only a variable has the exact encoding. A field is refused only if its data or its description would come back different, or not at all.
Two more behaviours of 0.9.0 remain, because later tuples depend on them: a put stores the default `fill_value` in its array, and a received `fill_value` has the dtype of the data. A replay repeats both.

**Not kept.** A `Dataset` in a tuple comes back with its data variables first, a `RangeIndex` as a plain index, and a masked array without added attributes. Every incarnation receives the same.
NumPy itself gives `counts / 2` another `fill_value` if `counts` was printed before. Those are different values, with different bytes, as in 0.9.0.

0.9.0 returned a data variable with the name of its dimension as a coordinate. That stays fixed, so a replay across the upgrade diverges if it puts such a received `Dataset` again.

**Rejected.** An upgrade step for these values: users cannot tell which operations reorder a `Dataset`.

**Test.** `test_generated_fields_have_the_bytes_of_release_0_9` in `bindings/python/tests/test_composites.py` has a digest that 0.9.0 computed.
