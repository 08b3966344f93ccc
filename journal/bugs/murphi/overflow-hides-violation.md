# Overflow hides violation

- **Found by:** An independent, model-run test of the Murphi checks.
- **Symptom:** A closure of 2^170 states ended the run as incomplete, although a violation lay 3 steps deep.
- **Cause:** It was counted before it was checked, and an overflow was final.
- **Fix:** An overflow in a round of closure order restarts the search in level order.
- **Test:** `spaces::a_count_overflow_in_a_closure_hides_no_violation`.
- **Cost:** Without a violation, the run ends only when its levels reach 2^128 states.
