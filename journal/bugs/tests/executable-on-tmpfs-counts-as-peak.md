# An executable on tmpfs counted as a worker's peak memory

- **Symptom:** Three tests `workers::*_cannot_take_a_worker_past_its_memory_limit` measured 2 to 20 MB above their limits, in three of three runs.
- **Wrong guesses:** A late monitor on a loaded machine, the shared thread pool, and the eviction of the executable's pages before they are subtracted.
- **Cause:** The target directory was on tmpfs. The kernel then counts the executable's 20 MiB as `RssShmem`, and the tests subtracted only `RssFile`.
  Under a limit of 96 MiB, `RssAnon` peaked at 91 MiB, and the test computed 111. The product subtracts both, and maps no shared memory of its own.
- **Fix:** The tests subtract both. Their limits and inputs are unchanged.
