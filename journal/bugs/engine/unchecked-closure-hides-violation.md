# Unchecked closure hides violation

- **Found by:** An independent, model-run test of the engine.
- **Symptom:** A violation after 7 steps was not found, because a closure counted a clock up to 4 * 10^12.
- **Cause:** A closure is checked only at its end.
- **Fix:** After a closure has overrun, one thread searches in level order for a quarter of the timeout, and after further
  overruns for all of it. A violation there restarts the search in that order. Timeouts grow geometrically, so the depth is
  bounded only by memory.
- **Load:** That search now also continues until it has done 500,000 units of work on sets per second of its time. The timeouts
  still depend on the clock, and no test shows the difference.
- **Not chosen:** A check of the partial closure: it may never leave the clock. A quarter of every timeout: 1 of 75 runs on a
  loaded machine still missed a deadline of 20 s.
- **Test:** `plan_tests::a_closure_that_never_ends_hides_no_shallow_violation`.
- **Cost:** A closure that is interrupted once takes up to a quarter longer, and one that is interrupted again up to twice as
  long.
