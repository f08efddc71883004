# A restore missed a write below a linked directory, and took new files there for old ones

**Found by** two models that tested [links in restart directories](../restart-state.md#links), and did not write them.

| How it showed | Cause | Fix |
|---|---|---|
| A model rewrote its state below a link to a directory, and crashed before its next checkpoint. It restarted from the later files. | Only a link to a file had a fingerprint. | That of a directory sums the hashes of the paths and of the samples of its listed files. A restore is refused if only the second sum differs. |
| A model added one output file there in each cycle. After one crash, every checkpoint was refused. Release 0.9.0 recovered. | The restore recorded what the crashed incarnation had written, and the replay wrote that again with another timestamp. | Unless the fingerprint matches, each listed file may change once after a restore. |
| By reading, one set of new files in 65,536 left the first sum unchanged, and the restore was refused. A test that searches for such a name confirmed it. | That sum has 16 bits. | The restore is accepted if the oldest files alone have the whole fingerprint. |

**What remains.** The mode of a link has 31 free bits, so a restore cannot tell which files are new, and compares nothing if any is. Adding entries to the index would fail a worker that moves to an
older agent during an upgrade. A [write between the samples](write-between-samples.md) of a large file can pass too.
The refusal, now one in 32,768 because a fingerprint has two forms, stays possible if a file was also deleted, if a new one has an old modification time, or if new ones displace others from the 256 listed entries.

| Further attempt | Result |
|---|---|
| Sort the files by age, take any prefix with the saved path hash for the old set, and compare its contents | Each prefix is another chance of a collision in 16 bits. In 40,000 simulated restores of a right program whose old set is no prefix, it refused 4 with 8 files, 49 with 64, and 146 with 256. |
| Append a hash for each file to the checkpoint, where older releases would ignore it | By reading, they refuse a checkpoint that is longer than its index says. |
| Tell a write between the samples by the status of the file | The inode, length and blocks were equal after a `touch` and after such a write, and both change the times. |
| Read the whole target | 0.5 to 1.6 s for each GiB from a local disk, for every worker at each restore. An input of 100 GiB would miss the 60 s. |
| Append those hashes to the index | By reading, every release decodes that with `from_bytes_exact`. |

So a fix for the new files is left to try: a second stored form of a tree, with a hash for each listed file and the time of the checkpoint. It must wait for a wire version that no older agent has.

**Cost.** None in reads. The restore is now also refused if a crash has interrupted the copy of an input below a linked directory.

**Tests.** `test_write_below_a_linked_directory_is_refused_by_the_next_checkpoint_and_restore` and `test_successor_rewrites_the_new_files_of_a_linked_directory`.
The unit test `new_file_of_a_linked_directory_is_no_change_although_the_path_hash_is_equal` has the collision.
`test_restore_notices_a_write_beside_a_new_file_of_a_linked_directory` and `new_file_with_an_old_time_is_no_change_although_the_path_hash_is_equal` are expected to fail.
