# A test of exhaustion depended on a bug

Case `exhaustion-test-needed-memory-per-level`, found by a run of the tests.

**Symptom.** `a_run_that_exhausts_its_memory_beside_another_is_repeated_alone` hung after the fix of
[-search-out-of-memory](../engine/deep-search-out-of-memory.md).

**Cause.** Its counter exhausted 1 MiB after about 8,000 levels only through the memory that each level kept.

**Fix.** The limit is 32 KiB, which the search exhausted after 3,000 to 6,000 levels when measured. The assertions are unchanged.

**Failed attempts.** With 1 KiB the run failed before its first state, which an independent review found weaker. An added
assertion that the suspended run lists states depends on a report reaching the leader in time, so it was removed. With it, this
test or one beside it failed once in 96 runs under load; the output of that run was not kept, so its cause is unconfirmed.

**Test.** The same.

**Cost.** None.
