# A test of exhaustion depended on a bug

Case `exhaustion-test-needed-memory-per-level`, found by a run of the tests.

**Symptom.** `a_run_that_exhausts_its_memory_beside_another_is_repeated_alone` hung after the fix of
[known-deep-search-out-of-memory](known-deep-search-out-of-memory.md).

**Cause.** Its counter exhausted 1 MiB after about 8,000 levels only through the memory that each level kept.

**Fix.** The limit is 32 KiB, which the search exhausts after 3,000 to 6,000 levels. The test now also asserts that the search had
found states.

**Failed attempt.** With 1 KiB the run failed before its first state. An independent review found that weaker.

**Test.** The same.

**Cost.** None.
