# Locks, markers and ballast on the file systems of a lab

| Problem | Chosen | Rejected, and why |
|---|---|---|
| NFSv3 keeps the lock of a dead machine, so the next allocation never starts | The newcomer makes `lock-probe` nonempty, and takes over unless the holder empties it within 10 s. Epochs make a wrong takeover safe. A directory of format 1 is never taken over, because its server has no epoch. | No lock: two supervised servers would supersede each other forever. A heartbeat in the file: a sync each second on the disk of the log. The boot id of the holder: it says nothing about a holder on another machine. |
| systemd's `RemoveIPC` deletes the rollback markers | The server checks their link counts each second, and writes them again from its mapping, under the epoch of the data directory. | |
| A server in a container deleted the markers of other clusters, whose directories it could not see | A server deletes no markers but its own. Those of a deleted cluster stay, a few KB until the reboot. | Recording the mount namespace: its number is reused. |
| `fallocate` succeeds on ZFS and reserves nothing | The ballast compares its blocks with its length, and is then written out with random data. | A list of file system types. |

The tests hold the lock from another process, and make the ballast sparse themselves. None of this has run on NFSv3 or ZFS.
