# PlusCal tail call false warning

- **Found by:** an independent, model-run test of the fixes.
- **Symptom:** A false warning of a stale translation for `call P(n); return` within `P(n)`, and for a tail call after an assignment and a `with`.
- **Cause:** The first changes only `pc`, so it was compared as a `goto`. In the second, the translator adds no label: at a `with` it forgets the
  earlier assignments of the step.
- **Fix:** Such a jump is compared as a call, and the labeling rules forget those assignments too.
- **Test:** `tla_results::a_tail_call_gives_a_warning_only_after_an_edit`.
- **Cost:** None.
