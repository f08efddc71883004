# One group name in two spaces fails a job

**Open. Found by** a model that tested the fix for [equal ranks](equal-ranks-form-arbitrary-groups.md), and did not write it.

**How it shows.** The workers of one job have further handles in two spaces, and each set forms a group of the same name. The second
gets "other processes have formed the group" in every incarnation, and the job fails. 0.3.0 does so too.

**Cause.** A job stores its formed groups by name, without the space. A fix changes that stored key, and was not tried.

**Test.** [`group_name_collides_across_spaces.py`](../../tools/known_issues/group_name_collides_across_spaces.py), expected to fail.
