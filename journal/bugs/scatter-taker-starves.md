# A scatter taker starves beside keyed takers

**Found by** a model that tested the core, and did not write the code.

**How it showed.** A taker that blocked first with a scatter template got 0 of 600 matching tuples, and three keyed takers got 200
each (3 of 3 runs). With four scatter takers it got 169.

**Suspected cause.** `put_tuple` hands the tuple to the oldest waiter, so the leader sends no hint. A scatter taker parks only
after a hint, and so never enters the queue.

**Open.** No fix was tried. A watch that has stood for long could get a hint also for a tuple that was handed over.

**Test.** [`scatter_taker_starves.py`](../../tools/known_issues/scatter_taker_starves.py), expected to fail.
