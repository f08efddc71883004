# A further handle without checkpoints delays every suspension

**Found by** a model that tested the fix for [further handles](further-handles-without-owner.md), and did not write the code.

**How it showed.** A worker put progress tuples through a second handle that has no state. `job suspend` took 60 s instead of 2 s.
That fix caused this.

**Suspected cause.** A suspension awaits every further handle, and this one is never idle.

**Open.** The program can avoid it by saving an empty checkpoint on that handle when one is due.

**Test.** [`further_handle_delays_suspension.py`](../../tools/known_issues/further_handle_delays_suspension.py), expected to fail.
