# A concurrent release caused a false "out of memory"

- **Symptom:** `fairness::a_finite_violation_is_found_behind_a_large_level` once ended as out of memory after its first state, on a loaded machine. About 40 repetitions did not.
- **Wrong guess:** That the search, which now widens after that state, repeats it on a second thread with buffers of its own. A repeated level already stays on the calling thread.
- **Cause:** The pool releases free memory, measures the process, and stops a run that is still above its limit. But mimalloc unmaps on one thread at a time, and
  `mi_collect` returns at once on the others. The pool itself asks all threads to release, so one of them can be first. In the monitor's trace of 16 runs, three had a release
  that freed nothing just after the widening, followed by one that freed 200 MB. One measured 473.4 MB, where 475.1 MB stop the run.
- **Fix:** Before it cancels or stops anything, the pool waits up to 1 s for the releases of other threads, and then releases and measures again.
- **Rejected:** One mutex around all releases. Near the limit every thread releases every few milliseconds, and they would take turns.
- **Left:** A purge that mimalloc starts by itself, 10 s after memory was freed, is not awaited.
- **Test:** `memory_pool::tests::a_run_is_not_stopped_while_another_thread_releases_memory`.
- **Cost:** A second release per measurement above 97% of the usable memory, during which other threads that release wait.
