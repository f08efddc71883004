# Two agents with copies of one directory ran each process twice

Ended in 0.7.0: see [The worker as the only unit on the control shard](../worker-rows.md). The rest describes the releases before that.

**Found by** a model that tested the guards, and did not write them.

**How it showed.** Two agents started from one machine image registered under one id. Both started each process, and
the two workers fenced each other until the job failed.

**Cause.** The id was only a file.

**Fix.** The directory also records its inode, its boot and the name of its agent. An agent with another name keeps the
id only in the very same directory. Otherwise it draws a new one and deletes the records, which name the workers of the
original.

**Wrong guess.** The first version required the same boot everywhere. The Slurm script hands a directory on a shared
file system to another host in each allocation, and would have waited for a lease each time. The boot now counts only on
a local file system.

**Rejected.** Letting the newest start of an agent supersede the others: a delayed poll of a dead predecessor would stop
the workers of the live agent.

A new id whenever the inode or the boot differs, even under the same name, was considered later and not built. A machine image differs from its original
only in the boot, so every reboot would leave a lost agent in the cluster, and discard the exits that it had yet to report.

**Cost.** A machine that returns from a reboot under another name is a new agent. Two copies that also have the same
name are not recognized.

**Test.** `copy_for_another_name_gets_a_new_id_and_no_records`, in `tuplelog-agent`.
`copied_agents_share_id.py` shows the case of one name, and is expected to fail.
