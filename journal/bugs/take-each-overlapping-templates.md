# Overlapping templates of a `take_each` can block it

**Suspected by** a model that tested the core, and did not write it. **It is unchanged, because no order of the takes is right.**

**How it shows.** With the tuples `("a", 1, 5)` and `("a", 1, 6)`, `take_each([("a", int, 5), ("a", 1, int)])` blocks. The keyed template goes first, and takes the only match of the scatter.

**Why it stays.** With `("a", 1, 5)` and `("a", 2, 5)`, the other order blocks. The call removes each tuple as it arrives, and a take is never undone, so it cannot know the assignment that later tuples will need.
The manual promised one match for each template and no assignment, and now says so. A new order would also change the sequence numbers of stored logs.
