# Masked arrays and xarray objects came back different, or not at all

**Found by** two models that tested the Python client, and did not write it.

| How it showed | Cause | Fix |
|---|---|---|
| A restored `Dataset` had its dimensions in another order, and a total changed from 2420 to 2552. | Neither the order of its variables nor that of its dimensions was stored. | A further key of the description, only if the order is not the default. |
| A coordinate stopped following the array of the model. | The constructor of `DataArray` copies coordinates. | `fastpath` |
| A checkpoint changed the fill value of later results from 1e20 to 999999. | The getter of `fill_value` stores the default, which results of another dtype inherit. | The encoder reads the field. |
| A replay diverged after `int16 * 0.01`. | The constructor converts the fill value to the dtype of the data, and arithmetic does not. | The decoder sets the field. |
| An index with a rounded frequency could not be restored. | The setter of pandas validates what its division does not. | The decoder sets the field. Such checkpoints of 0.9.0 now restore. |
| xarray 2023.7 saved what it could not restore. | The decoder used newer names than the encoder. | It uses those that 2023.1 has. |
| `ds["u"].values = x` no longer reached `ds`. | Only memory was shared again, not objects. | A checkpoint numbers the objects that it has twice. |
| A `memoryview` of floats came back as bytes, a `DataTree` as a dict, and attributes of a masked array or a dtype not at all. | No check. | `TypeError` |

The common cause was that the encoder and the decoder each had their own idea of a valid value. Now each save decodes its description, encodes the result, and refuses a difference. No
elements are read, except the labels of indexes. That also guards the private names of the libraries that the decoder needs.

**Failed attempts.** Fixed rules for the class and the dtype of an index refused empty selections, which 0.9.0 accepts. Now those are stored only if the first round trip changes them.
A round trip for each call made the description of a `Dataset` of five variables ten times slower, so the results are cached.

**Not kept.** A tuple [keeps the encoding of 0.9.0](tuple-bytes-changed.md), so only variables have the order, the types of indexes and the exact fill value.

**Test.** `test_generated_values_are_unchanged_by_a_save_and_a_restore` and the tests after it in `bindings/python/tests/test_composites.py`.
