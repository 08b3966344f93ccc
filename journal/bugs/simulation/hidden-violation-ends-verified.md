# Hidden violation ends verified

- **Found by:** An independent, model-run test of the fixes.
- **Symptom:** Under a `VIEW` or an unproved `SYMMETRY`, a violation that walks had found and replayed was not announced. If the search
  finished, the run was "verified" with a warning, and exited with 0.
- **Cause:** The number of walks depended on time and memory, so their violation could not bind the verdict of a finished search.
- **Argument:** Suppose that every violation of walks is a verdict, and that a finished verdict is a function of the model and options. Then every walk
  that any attempt can take must precede "verified". So the walks cannot get a share of the time. They need a quota that the search's own progress raises.
- **Fix:** They are one sequence within such a quota, and every violation is announced and binds the verdict. This differs from the
  [first such attempt](pause-changes-view-verdict.md) wherever that one failed:

  | Failure | Now |
  |---|---|
  | A hidden history made steps arbitrarily slow or large | Each step and each walk has a budget of evaluated nodes, and the quota is charged for them. |
  | A second model and its widenings exhausted the memory | The walks use the model of the search, with caches of a fixed size. |
  | A hidden counter overflowed | That ends only its walk. |
  | The quota grew with the square root of the states | It is linear up to 268 million states. |

  The pool no longer cancels walks, which would make the verdict depend on memory. Its condition also held for uncharged memory of any other run.
- **Failed attempt:** Walks for searches of any size. A recorded case of 5 states has an unsound `VIEW`, and expects the verdict of TLC.
- **Test:** `view_walks`, above all `a_finished_search_has_the_violation_of_its_walks` and `a_pause_does_not_change_*`.
- **Cost:** On ten verified configurations of 11,000 to 2.7 million states, the walks took 0.05 to 0.95 s of CPU time: 1 to 15% of the runs beyond
  200,000 states, and 14 to 48% of the smaller ones (single runs of the test profile on 4 threads). Under a `VIEW` or an unproved `SYMMETRY`, a long
  search on many threads gets fewer walks than its former 5%, and a search of up to 4,096 states none. After a restart of member 0 they begin again.
  Their memory cannot be given up: of eight of those configurations, two that had just fit 32 and 48 MiB no longer did. All fit 64 MiB.
