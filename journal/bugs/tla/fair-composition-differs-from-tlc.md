# Fair composition differs from TLC

- **Found by:** An independent, model-run comparison of random compositions with TLC.
- **Symptom:** Three specifications with `WF_vars(A \cdot B)` had another verdict than in TLC: one violation and two "verified".
- **Cause:** TLC's verdicts contradict TLA+. It verifies `<>(x = 2)` for `x = 0 /\ [][A]_x /\ WF_x(A)` with `A == (x' = 1) \cdot (x' = 0)`, although `x` is always 0.
  With the equivalent `A == x' = 0`, it reports the violation.
- **Check:** A separate script computed the relations of 3,000 random actions over 27 states, and their fair cycles. The formulas had `WF` or `SF`,
  whole or partial subscripts, and the fairness in the specification or in the property. 2,884 had its verdict, and its count if verified. The other 116 ended with
  the documented error for a variable that the left operand does not assign.
- **Fix:** None. `docs/tla.md` lists the difference.
- **Test:** `tla_conformance`, with two fair compositions in `differences.txt`.
