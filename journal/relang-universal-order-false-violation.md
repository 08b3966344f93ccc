# relang-universal-order-false-violation

- **Found by:** an independent, model-run test of the fixes.
- **Symptom:** `\A i \in 1..3 : (i = 3 => x' = 1) /\ (i = 2 => x' > 0)` fails because it reads `x'` too early. TLC verifies it.
- **Cause:** Both evaluators visit 1, 2, 3. TLC's results imply 1, 3, 2.
- **Not fixed:** Not attempted: another order also changes the order of successors, and with it the states kept under a `VIEW`.
- **Test:** `tla_conformance`, `quantifier_order.txt`, an expected failure.
