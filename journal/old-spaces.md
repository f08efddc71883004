# Spaces of earlier releases

**Problem.** A stored log must replay with the calls that wrote it, so each fix of a batch, a key or a collective applied only to new spaces. Old
spaces kept three wrong answers for ever: a split batch, a vector that did not match, and two totals after an accepted divergence.

Each old rule binds something different, and that decides how it can end.

| Rule | It binds | How it ends |
|---|---|---|
| The split of a batch | the log of one process | `last_format_7_call` is the frontier at the first open under this release. A batch that starts after it follows the current rule. |
| The order in the key of a vector | every stored tuple | A new template that compares a vector is refused, and so is a new job. `space upgrade` and `job branch` copy the tuples with new keys. |
| The version of the collectives | all members, at different calls | It stays. What made it wrong is refused: an accepted divergence, and two lists for one name. |

`SpaceVersion` replaces two flags, of which one also stood for a third rule. It has no variant for format 2: a branch of such a space has
current keys and collectives of version 1, so that fact belongs to the processes. A first design with four variants could not
represent the stored branches.

## Where an accepted divergence is refused

- *In `job resume`.* The control shard does not know whether the calls after a checkpoint include a collective, and for a process from before 0.3.0, not
  even whether it has a group. It would refuse every old job, also those for which the option is safe.
- *At the start of the collective.* The acceptance is stored, so the original program would be refused too.
- *By comparing exactly, from the first old collective of the replay.* Chosen. The replay barrier keeps every worker from a new call until all have compared their logs,
  the original program still resumes, and the error says why the option did not apply. It lasts to the end of the replay, because a put is compared
  only at a later call.

## `space upgrade` makes a second space

Replacing the space under its name would be more convenient. But external processes cannot be stopped, so a put between the last check of the copy and the
exchange of the names would be acknowledged and lost. With a new name, it stays in the old space.

**Cost.** A stored job from before 0.3.0 that compares vectors in its templates stops at its next such call, although it may have been right. It
continues in a branch, or with a wildcard. One that used a group name for two lists in turn cannot continue.

**Tests.** `tests/commands/old_spaces.rs` runs on the stored servers of formats 2 to 4.
