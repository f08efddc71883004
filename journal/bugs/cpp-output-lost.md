# Lines of an unsynchronized `std::cout` were lost in a crash

**Found by** a model that tested the C++ client, and did not write it.

**How it showed.** After `std::ios::sync_with_stdio(false)`, a kill discarded up to 8 KiB of lines from before the last checkpoint. No
replay prints them again. The tuples were right.

**Cause.** That call gives the stream a buffer in the program, and a checkpoint flushes only C's `stdout`.

**No fix.** The C library cannot flush it safely: an unsynchronized stream has no lock, so a flush would race with any other thread that
prints. Setting `std::unitbuf` in the header would undo what the program asked for. The manual had promised too much, and now says which
buffers a checkpoint flushes.
