# A state directory of a container image could not be restored

**Found by** a model that tested the reported use cases, and did not write the code.

**How it showed.** After the first crash, every restart failed with "Invalid cross-device link".

**Cause.** A restore renames the old directory. Without `redirect_dir`, an overlay mount refuses that for a directory of a lower layer.

**Fix.** After `EXDEV`, `displace_path` moves the entries one by one. A crash in between leaves a part at each path, and the next restore moves the rest.
A second tester found that a subdirectory with the mode 555 still failed without root: its rename to another parent gets `EACCES` before `EXDEV`. Its entries are now moved one by one too.

**Cost.** The first restore copies the files of the lower layer up before it deletes them; not measured.

**Tests.** `test_state_directory_in_a_lower_overlay_layer_is_restored` and `test_read_only_directory_in_a_lower_overlay_layer_is_restored_without_root`.
