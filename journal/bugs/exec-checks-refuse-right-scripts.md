# New checks of `exec` refused scripts that release 0.9.0 ran correctly

**Found by** a model that tested the fixes of [what a model restarts from](../restart-state.md) against the manual of 0.9.0, and did not write them. No release had
these regressions.

**Cause.** Each check took a sign of a mistake for the mistake itself, and its tests had only programs that must be refused.

| How it showed | The sign | What is checked now |
|---|---|---|
| A script copied a linked input at its top. After one crash, no successor could checkpoint. | A new modification time | The length and samples of the contents, as at a restore. The time only decides when to read them. |
| `--marker` saved only the first set if `cp -p` wrote the marker. | The same inode, length and time | An inotify event of a write also makes a new version. A `chmod` has none. |
| `--marker` skipped sets when Fortran read a file, which it opens for writing too. | `CLOSE_WRITE` | `MODIFY` |
| `--marker` skipped sets when the model wrote a temporary file that it had unlinked. | `MODIFY` of any file | `EXCL_UNLINK` omits those events. |
| The initial link `../INPUT/grid` was refused, although the script links `INPUT`. | The text of the link | Whether it has resolved by the first put, `publish` or exit, in each incarnation. |
| A script linked `INPUT` only at its cold start, and no successor could put. | A dangling link in a restored tree | Only links that have not resolved at a checkpoint. The index flags the others. |
| A wrapper generated the script of `exec -- bash SCRIPT`, and its pin failed the job. | A file behind an interpreter | It is pinned only if `exec` is the command of the worker, so that nothing ran before it. |
| The launch command failed in a deleted directory. | An error of `getcwd` | Under `exec` the command runs in a deleted directory too, so only relative paths fail. Elsewhere it runs as in 0.9.0. |
| `tuple put result -- -1.2e-5`, which 0.9.0 recommends, was refused. | `--` after a field | Nothing: the first `--` ends the options, as in other commands. |

**Rejected.**

- Making the initial link absolute in the copy: a script that creates its own `INPUT` would silently read another one.
- Checking links only without a checkpoint: the initial state is one, so the restart after a refusal would pass.
- Not pinning a script that is newer than its worker: the clock of a file system cannot order the two, and an edit just before a restart would pass.
- Accepting `--` only before a value that starts with `-`: `result -- "$value"` would fail at the first positive one.
- A full digest of a linked input: it may have terabytes.

**What remains.**

- A write through a link to a large file [can pass](write-between-samples.md) if it keeps the length and misses all samples.
- A restore is refused if a crash has interrupted the copy of a linked input, until the file is completed or deleted. That looks like a model that wrote through
  the link, which gave wrong results with exit code 0, so the check stays. `test_restore_accepts_an_input_that_the_program_copies_again` is its expected failure.
- A successor that still needs an initial link, whose target only the cold start creates, runs without it, as in 0.9.0. It looks like one that needs none.
- `cp -p` of a constant marker on another machine has no event, and looks like a `chmod`.
- `MODIFY` fills the inotify queue sooner. After 16,384 events between two polls, only timestamps order that set.
- Behind a wrapper, `bash cycle.sh` needs `--program-file`, as in 0.9.0.

**Cost.** Up to 16 MiB of reads for each linked directory and incarnation, and a listing of the state directory at each start under `--scratch-dir`. Not measured.

**Tests.** `tools/testbed/regressions/test_exec_compatibility.py` and `first_separator_ends_the_options_at_any_index`.
