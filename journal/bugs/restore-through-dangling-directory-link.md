# `restore_file` failed below a dangling link to a directory

**Found by** a model that tested the system and did not write it, as a lead. Another model reproduced it on real processes.

**How it showed.** With `output` as a link to a missing directory, such as the scratch directory of another machine, `restore_file("output/restart")`
failed with "File exists", although it promises to create missing directories.

**Cause.** `create_dir_all` does not follow a dangling link. Only a link in the last component was resolved before it.

**Fix.** The target of a dangling link in any component is created first.

**Cost.** One `lstat` for each component of the path in a restore.

**Test.** `restore_creates_the_target_of_a_dangling_link_to_its_directory` fails without the fix.

**Wrong guess.** A link to the file itself was already right, also if it dangled. Links to a directory or a device, and cycles, are refused.
