# A long list of spaces made every command that needs it hang

Found by a model that tested the guards against bad input, and did not write them.

**How it showed.** After 135 spaces with 256 long key declarations each, `space list`, `space delete` and `run` got no answer, for good.

**Cause.** The lists of spaces and jobs were one response each. A server closes the connection rather than send more than a frame, and the
client retries.

**Fix.** Both lists have pages of 4 MiB. A shorter page is the last, so the usual list still costs one request, which `run` makes 20 times a second.

**Cost.** A list of several pages is no single snapshot.

**Test.** `list_of_spaces_may_exceed_a_frame`.
