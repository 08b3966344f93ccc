# A wide level runs on one thread

- **Symptom:** A specification generated by Quint showed "depth 0, 16 distinct" for 350 of its 462 s, inside `explore_narrow_levels`. That input was not available.
  One with 4 initial states, 9,600 successors and an expensive guard in those shows the same.
- **Cause:** The narrow loop and the choice of the width looked only at the level that had just been expanded. After a small, quick level, the next ran on one thread, however large it was.
- **Fix:** Both also predict a wide level if the last one has sent at least 4,096 successors, and 64 per entry. The ratio spares dense graphs, whose small levels send mostly duplicates.
- **Result:** On 3 busy cores, alternating runs of the development build took 10.7, 10.8 and 8.5 s before, and 4.9, 3.5 and 4.4 s after.
- **Cost:** Widening repeats the last level. One state with 500,000 successors that have none took 1.6 to 1.7 s before, and 1.9 to 2.0 s after.
- **Left:** The count of states is still published only between levels. A first expensive level of fewer than 4,096 states still runs on one thread.
- **Not reproduced:** Another generated specification ran for 24 s under `--deadline 10s`. 20 inputs with huge initial predicates, successor lists, values, invariants and
  expansions of definitions, under deadlines of 2 to 12 s on a busy machine, ended at most 1.03 s late.
- **Test:** The case "few states have many successors" of `width::tests::a_search_uses_only_the_members_that_help_it`.
