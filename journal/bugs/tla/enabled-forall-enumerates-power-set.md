# Enabled forall enumerates power set

- **Found by:** an independent, model-run test of the fixes.
- **Symptom:** After e22e140, `\A s \in SUBSET (1..23)` under `ENABLED` was refused, although its first subset decides. In a guard it always had been.
- **Cause:** TLC's order in an action starts from both ends of the set, so both evaluators enumerated it.
- **Fix:** A quantifier that assigns nothing creates the subsets one at a time. The descending ones are the complements of the ascending ones.
- **Regression:** Sampling then no longer abandoned such a guard in a state that the search never reaches, and ran out of memory
  (case `forall-subset-exhausts-memory`). Each subset now counts against its elements.
- **Test:** `tla_conformance`, with the recorded answers in `quantifier_order.txt`, and `tla_search::sampling_abandons_a_search_for_a_subset_*`.
- **Cost:** Such a guard over 10 to 19 elements that holds takes about twice the CPU time.
