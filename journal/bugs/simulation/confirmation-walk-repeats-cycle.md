# Confirmation walk repeats cycle

- **Found by:** An independent, model-run test of the fix of [-possible-confirmed-by-sample](../commands/stays-possible-confirmed-by-sample.md).
- **Symptom:** A "stays possible" violation that had taken under a second missed a deadline of 20 s.
- **Cause:** The interpreter's walk repeated a cycle of two states with a slow rule, until it had 20,000 steps.
- **Fix:** It prefers the successors that it has visited least, and evaluates a state at most three times.
- **Test:** `confirmation::the_interpreter_does_not_repeat_a_slow_cycle`.
- **Cost:** One hash per successor.
