# Universal order false violation

- **Found by:** an independent, model-run test of the fixes.
- **Symptom:** `\A i \in 1..3 : (i = 3 => x' = 1) /\ (i = 2 => x' > 0)` failed because it read `x'` too early. TLC verifies it. A guard
  with one false and one failing element differed likewise.
- **Cause:** Both evaluators visited 1, 2, 3. `Print` shows that TLC takes the first binding and then the others backwards: in `Init`, in
  an action until every variable is assigned, and always under `ENABLED`.
- **The same mistake elsewhere:** In TLC, the first bound of a quantifier varies fastest. Only the compiled `\E` did that, so
  `\E i, j \in S : P` as a condition ended with exit code 4 if one binding was true and another failed.
- **Fix:** Both evaluators use TLC's orders. A guard over a set of the state first tests all elements in any order, so that its tree
  need not read the whole set, and uses TLC's order only if one fails.
- **Test:** `tla_conformance`, with the recorded answers in `quantifier_order.txt`. TLC needs a larger stack for the cases with 3,000 elements.
- **Cost:** Such a guard no longer ends at its first false element. The nine public benchmarks took 0.9 to 1.25 times their CPU time, in
  single runs of test builds on a loaded machine, with the same counts and digests.
