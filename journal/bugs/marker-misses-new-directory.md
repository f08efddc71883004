# `--marker` saved a set whose new directory the script had changed

**Found by** a model that tested it with unmodified models, and did not write it.

**How it showed.** The model wrote each set in a new directory, and the script moved a file out of the last one at once. The successor restored the set without that file, and made a cold start.

**Cause.** A directory got its inotify watch only after its set was saved. Until then only its timestamp counted, with a tolerance of one tick.

**Fix.** A directory gets its watch as soon as inotify reports it, at most once in each millisecond. At first only each poll did that, every 0.25 s. One that gets its watch after the marker has no tolerance, unless it contains the marker.

A read of the marker through a writable descriptor, as in Fortran, also hid every earlier change. Its close now counts only after a write or a `touch`.

**What remains.** A directory that changes within the clock tick of the marker, before `exec` has had a processor to watch it. A replaced state directory may wait for the next poll.
No complete fix exists without privileges: inotify watches only a directory that exists, and until then a right set has the same times. Skipping a set with equal times would skip every set that a model renames into the tree just
before its marker.

| Prototype | Result |
|---|---|
| A thread watches each directory as soon as inotify reports it | It saw the change in 199 of 200 sets of a shell script, and in 147 of 200 of a Python model. So it only narrows the window, which the fix now does too. |
| Skip a set whose unwatched directory has the time of the marker | 197 of 200 right sets of 1 MiB, whose last file is small, had equal times. None had if the model called `fstat`, after which Linux 6.13 or later gives finer times. |

**Cost.** One listing of the tree after each new directory, for at most half the time, and up to 1,000 wakeups of `exec` each second while the model writes in a watched directory. Not measured.

**Tests.** `test_marker_watches_a_new_directory_before_the_next_poll`, `test_marker_does_not_save_a_change_in_a_new_directory` and `test_marker_does_not_save_a_change_in_the_same_tick`.
`test_marker_saves_no_new_directory_that_changed_in_its_tick` is expected to fail.
