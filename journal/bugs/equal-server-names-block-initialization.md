# Initial servers with one name waited without a stated cause

**Found by** a model that investigated an observation of another model, and reproduced it on three servers.

**How it showed.** Three servers had no `--name`, on machines with one host name. The cluster never served, while `status` said that "3 of its 3 initial servers have registered".

**Cause.** The cluster counts names, so that a replaced disk and its successor count once. `status` counted stores. The wait itself is right, because a name is also the default rack.

**Fix.** `status` counts names, and says to restart the servers with distinct ones. The cluster then serves, with the same directories.

**The rest of the report** was that `run` outlived SIGTERM there. That is intended: a submission that has been sent may still commit, and `run` must then suspend its job. A second signal ends it.

**Cost.** None.

**Test.** `status_explains_that_initial_servers_with_one_name_count_once`.
