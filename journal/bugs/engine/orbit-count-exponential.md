# Orbit count exponential

- **Found by:** A regression test for [-violation-hang](../murphi/symmetry-violation-hang.md).
- **Symptom:** With symmetry, a model with a log of 25 bits for each of two processes does not finish on sets. It does with
  `--symmetry off`.
- **Cause:** By reading, orbits are counted on the set of the states that a swap fixes. If the plan puts one process above
  the other, that set has 2^25 nodes.
- **Fix:** None yet. The planner would have to interleave the processes.
- **Test:** `symmetry::known_issue_orbits_of_large_rows_are_counted_on_sets`, which is expected to fail.
- **Cost:** None.
