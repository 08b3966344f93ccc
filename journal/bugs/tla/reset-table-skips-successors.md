# Successors skipped a predicate after its table was reset

Found by the random specifications of `nesting.rs`, at seed 1211.

**Symptom.** Four successors that a `CONSTRAINT` excludes were kept. An invariant could be skipped on excluded states in the same
way. It was seen only with the small tables of tests; with the defaults it needs a table that changes its deferral within a batch.

**Cause.** A successor is not looked up in a table that held in all sources, if it changes no bit of that table's mask. A table
that is reset within a batch has only the mask of the later rows, but was marked as holding in all of them.

**Fix.** The mark is set before the batch, so that a reset clears it.

**Test.** `regressions::successors_are_tested_after_a_table_is_reset_among_their_sources`.

**Cost.** One more batch of lookups per reset.
