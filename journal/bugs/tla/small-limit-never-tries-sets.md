# A TLA+ search in little memory never tries sets

Case `small-limit-never-tries-sets`, found by an independent, model-run test of the TLA+ fixes.

**Symptom.** With a memory limit of 44 to 51 MiB, `--space auto` stays flat on a specification that e242e8c verified on sets.

**Cause.** The fix of [speculation-exhausts-memory](speculation-exhausts-memory.md) prepares sets only with
enough free memory, because a cancellation can come too late.

**Fix.** Partial. The threshold is lower if the samples already have all values. The earlier fix stays, because running out of
memory is worse than a slow search, and `--space sets` still works.

**Failed attempts.** At its first trial, the flat search of the test holds 34 MB, and the preparation needs 11 MB more. Releasing the
allocator's free pages in every round changed nothing. Preparing sets before the first level verified the test at 48 MiB, but at
44 MiB the planner found no plan. That was not kept, because it takes memory from the small checks that never try sets. In the same
measurement, with one thread, e242e8c ran out of memory in all six runs at 44 and 48 MiB. `--space sets` needs 36 MiB.

**Test.** `spaces::known_issue_a_specification_moves_to_sets_in_little_memory`.

**Cost.** None.
