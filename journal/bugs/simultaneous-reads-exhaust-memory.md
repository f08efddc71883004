# Each reader costs every server up to 25 MB

**Found by** a model that tested the limits of 0.9.0, and did not write it.

**How it showed.** 128 processes each called `read_all` on the same 64 MB. Every server grew from 0.17 to 3.3 GiB within 3 s.

**Cause.** Replies were copied into the queues of their connections, which had limits only for each connection. Uploads had a budget, but a permit ended after 1 s even while its bytes arrived,
and large calls needed none.

**Fix.** One budget for all unsent replies (`clients/reply_budget.rs`). Above it, matches lose their inline payloads and large fetches are refused, which clients of every release handle. The servers now grow to 0.5 GiB,
and the calls take 23 s on links that need 21.8 s. An upload keeps a permit while its bytes arrive, and large calls have a budget of their own: 256 of 4 MB
add 264 MiB to a server instead of 1,203.

**Not chosen.** Fetches that wait on the server would time out at their clients, and be sent twice. With a plain sum, a dozen throttled or dead readers would hold the budget for minutes, and starve every recovery.
So a queue that would last over a minute does not count.

**Costs.** A cached chunk counts for each of its readers, although they share its memory, so a large broadcast can meet refusals. Throttled readers each still hold their window.

**Tests.** `test_simultaneous_readers_share_one_budget_of_replies`, `test_simultaneous_large_calls_share_one_budget_of_uploads` and `test_throttled_readers_do_not_starve_another`.
