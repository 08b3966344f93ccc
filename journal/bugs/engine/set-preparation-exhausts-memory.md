# Set preparation exhausts memory

- **Found by:** An independent, model-run test of the search.
- **Symptom:** A TLA+ counter to 400,000 was verified with 64 MiB, but out of memory with each of ten limits from 72 to 144 MiB.
- **Cause:** The pool [cancelled the preparation of sets](../tla/speculation-exhausts-memory.md) in time. But neither the export of the decision trees nor their
  translation into terms read the stop flag, and they took 100 MiB.
- **Fix:** Both end at a stop, for the first version. A later version is not interrupted, since its session outlives the stop. The case verified with 14 limits from 56 to 144 MiB.
- **Test:** `spaces::a_preparation_of_sets_that_exceeds_the_memory_leaves_the_search_flat` and `regressions::a_stop_ends_the_export_of_decision_trees`.
- **Cost:** One atomic load per node of a tree.
