# A server does not start while the rendezvous directory is on a full file system

**Found by** the model that fixed the rebuild of unreadable stores, in one of its tests.

**How it shows.** The server exits with "cannot publish the address". Its data is intact, and it starts once the file system has room.

**Cause.** A server writes its address to a new file at each start. Its reserve of disk space covers only its own data directory.

**Fix.** If the file does not fit, the server creates a symbolic link whose target is the text. A short target is stored in the inode, and needs no
data block. The start and stop tokens had the same fault, and are stored in the same way, so a sole replica starts too, and still refuses an old copy.

**Rejected.** A server that starts without its entry cannot be found by new clients. Links in every case would break copy tools that follow them.

**Cost.** One more sync at a start. Such a link is dangling, and stays until its record is replaced.

**Limits.** It was tested on tmpfs only. A link cannot be created without inodes, nor on ext4 for an address of more than 25 characters, as most of IPv6 are, since it keeps only 59 bytes
in the inode. The server then overwrites the entry that its crash has left (`test_crashed_server_starts_while_the_rendezvous_directory_has_no_inodes`). It still does not start if it has one replica, and so needs a new start token.
By reading, neither does one without an entry, but one of three servers started after a clean stop in 4 of 4 runs.

**Test.** `servers_start_and_refuse_an_old_copy_while_the_rendezvous_directory_is_full`.
`test_sole_server_starts_while_the_rendezvous_directory_has_no_inodes` is expected to fail.
