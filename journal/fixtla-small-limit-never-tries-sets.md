# A TLA+ search in little memory never tries sets

Case `fixtla-small-limit-never-tries-sets`, found by an independent, model-run test of the TLA+ fixes.

**Symptom.** With a memory limit of 44 to 51 MiB, `--space auto` stays flat on a specification that e242e8c verified on sets.

**Cause.** The fix of [recovery-speculation-exhausts-memory](recovery-speculation-exhausts-memory.md) prepares sets only with
enough free memory, because a cancellation can come too late.

**Fix.** Partial. The threshold is lower if the samples already have all values. The earlier fix stays, because running out of
memory is worse than a slow search, and `--space sets` still works.

**Test.** `spaces::known_issue_a_specification_moves_to_sets_in_little_memory`.

**Cost.** None.
