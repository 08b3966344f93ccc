# Shrinking exceeds memory limit

- **Found by:** An independent, model-run test of the fix of [hidden-violation-ends-verified](hidden-violation-ends-verified.md).
- **Symptom:** Under a `VIEW`, a check ended as out of memory at 64 MiB, and had a longer schedule at 72 MiB than at 1 GiB.
- **Cause:** Its walks had 8 MiB, but shrinking had the 128 MiB of a simulation.
- **Fix:** It has the caches of those walks.
- **Test:** `view_walks::the_schedule_of_a_hidden_violation_does_not_depend_on_the_memory_limit`.
- **Cost:** Shrinking repeats more evaluations.
