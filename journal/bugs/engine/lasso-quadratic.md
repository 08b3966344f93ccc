# The construction of a lasso was quadratic in its prefix

- **Found by:** An independent, model-run test of the core.
- **Symptom:** A false `<>P` on a counter of 20,001 states had no verdict after 15 s.
- **Cause:** After each failed search for a cycle, which visits every reachable state, the next began one step further.
- **Fix:** After 16 such searches, the next begins at the least state of the last level. That state depends on no plan or cluster.
- **Test:** `fairness::the_rounds_of_a_lasso_are_linear_in_its_prefix`.
- **Cost:** A lasso that needs more than 16 restarts can be longer than before.
