# A rank on a machine that was cut off wrote into the restored directory

**Found by** a model that tested the caveats of the manual, and did not write it.

**How it showed.** The old rank ended its step 3 s after the restore, and the new rank read its file.

**Cause.** A successor waits only for the lock of the OS process that opened. The manual forbade the layout, but only `exec` refused it.

**Fix.** `restore_file` and `restore_directory` refuse any path but `restart_path` in a gang with fewer streams than machines.

**Rejected or wrong.** A lock on every machine would allow the layout. But the successor would then wait for as long as any machine is cut off, which is the
fault that a gang must survive.

**Cost.** A gang whose rank 0 alone writes a fixed path was right, and is refused too: the client cannot tell who writes. To exempt `restore_file` would not be
right either. Its rename detaches only a rank that has the file open, and a rank that opens it later writes the restored one.

**Test.** `test_gang_restores_only_to_a_private_path`.
