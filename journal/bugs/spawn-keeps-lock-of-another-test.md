# A child of one test kept the lock of another

**Found by** a run of all tests on a busy machine.

**How it showed.** `directories_can_be_swapped` was refused a restart path that it had just unlocked.

**Cause.** Another test of that executable started `cat` with `posix_spawn`, which runs no fork handlers. The child got the descriptor of a lock file that was
being locked, and so kept the lock until its `exec`.

**Reproduction.** Plain repetition for 40 s showed nothing. With `strace` delaying `fcntl` by 60 ms and `execve` by 2 s, 7 of 10 runs failed, and none of 10 after the fix.

**Fix.** That test starts its child with `fork`, which waits until the descriptor is closed.

**What remains.** A thread of a worker can call `posix_spawn` in the same interval. Its child would have to stay before its `exec` until the worker has unlocked that
file and locks it again. That has not been seen.
