# A flat liveness check ran out of memory with several threads

- **Found by:** An independent, model-run test.
- **Symptom:** 2 million states ended as out of memory at 64 MiB with 3 to 5 threads, while their graph was linked. Two threads sufficed.
- **Cause:** Only a thread itself can release the free memory that it caches. The check has threads of its own, which never did that, and those of the search kept theirs while they were idle.
- **Fix:** The threads of the search end once the graph is loaded, and those of the check release their memory before a task if the process needs it.
  With 4 threads, the peak was 53 to 54 MB instead of over 64 MB. Either change alone left 55 to 64 MB.
- **Test:** `resource_limits::the_threads_of_a_search_leave_their_memory_to_its_liveness_check`. Without the fix, its model failed in 6 of 6 runs.
- **Cost:** One atomic load per task. A later round of the search starts its threads again. [Performance](../../../docs/performance.md) has the time of a flat liveness check with all fixes.
