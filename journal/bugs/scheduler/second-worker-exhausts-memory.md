# Second worker exhausts memory

- **Found by:** An independent, model-run test of the fixes of the scheduler.
- **Symptom:** A specification with a large constant was verified on one worker, but ran out of memory on two.
- **Cause:** The first level of a joining worker is wide. All its threads compared a state at once, and each built the
  constant in the reference interpreter.
- **Fix:** The interpreter evaluates constants under a lock.
- **Test:** `tla_search::threads_share_the_evaluation_of_a_large_constant`.
- **Cost:** None.
